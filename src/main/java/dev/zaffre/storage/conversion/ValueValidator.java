package dev.zaffre.storage.conversion;

import com.google.common.math.LongMath;
import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.stream.IntStream;

/** Refuses imported numbers outside their column's type. Parquet can represent them, but queries rely on the type. */
final class ValueValidator {
    private ValueValidator() {}

    /** Throws DATA_CORRUPT unless each of the first {@code rowCount} of {@code values} is valid for their type. */
    static void requireValidValues(Vector values, int rowCount, String columnName) {
        if (!hasValidValues(values, rowCount)) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "column %s has a value that is not a valid %s".formatted(columnName, values.type()));
        }
    }

    private static boolean hasValidValues(Vector values, int rowCount) {
        Type type = values.type();
        if (type.kind() == Type.Kind.DECIMAL && type.getLayout() == Layout.INT128) {
            return IntStream.range(0, rowCount)
                    .allMatch(row -> values.isNull(row)
                            || Int128.fitsPrecision(values.getLow(row), values.getHigh(row), type.precision()));
        }
        long maximum = switch (type.kind()) {
            case TINYINT -> Byte.MAX_VALUE;
            case SMALLINT -> Short.MAX_VALUE;
            case DECIMAL -> LongMath.pow(10, type.precision()) - 1;
            default -> Long.MAX_VALUE;
        };
        long minimum = type.kind() == Type.Kind.DECIMAL ? -maximum : ~maximum;
        for (int row = 0; maximum < Long.MAX_VALUE && row < rowCount; row++) {
            long value = values.getLong(row);
            if ((value < minimum || value > maximum) && !values.isNull(row)) {
                return false;
            }
        }
        return true;
    }
}
