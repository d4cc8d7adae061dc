package dev.zaffre.coordinator.flight;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Reads the values that a client binds to a prepared statement. They may have other types than the suggested ones. */
final class ParameterReader {
    private ParameterReader() {}

    /** Returns the only row of {@code stream}, as the objects that {@code SqlStatement} accepts. */
    static List<@Nullable Object> readValues(FlightStream stream) {
        List<@Nullable Object> values = new ArrayList<>();
        long rowCount = 0;
        while (stream.next()) {
            VectorSchemaRoot root = stream.getRoot();
            rowCount += root.getRowCount();
            if (rowCount > 1) {
                throw new ZaffreException(
                        ErrorCode.UNSUPPORTED, "The parameters have " + rowCount + " or more rows, expected 1");
            }
            if (root.getRowCount() == 1) {
                root.getFieldVectors().forEach(vector -> values.add(readValue(vector)));
            }
        }
        return values;
    }

    private static @Nullable Object readValue(FieldVector vector) {
        if (vector.getField().getDictionary() != null) {
            throw createTypeError(vector, "a dictionary");
        }
        if (vector.isNull(0)) {
            return null;
        }
        Object value = vector.getObject(0);
        return switch (vector.getField().getType()) {
            case ArrowType.Int type when type.getIsSigned() -> value;
            case ArrowType.Bool _, ArrowType.Binary _, ArrowType.LargeBinary _, ArrowType.BinaryView _ -> value;
            case ArrowType.FloatingPoint _ when value instanceof Float || value instanceof Double -> value;
            case ArrowType.Decimal _ -> value;
            case ArrowType.Timestamp type when type.getTimezone() == null -> value;
            case ArrowType.Utf8 _, ArrowType.LargeUtf8 _, ArrowType.Utf8View _ -> value.toString();
            case ArrowType.Date _ when vector instanceof DateDayVector days -> LocalDate.ofEpochDay(days.get(0));
            case ArrowType.Date _
            when vector instanceof DateMilliVector millis -> millis.getObject(0).toLocalDate();
            default -> throw createTypeError(vector, vector.getField().getType().toString());
        };
    }

    private static ZaffreException createTypeError(FieldVector vector, String typeName) {
        return new ZaffreException(
                ErrorCode.UNSUPPORTED,
                "The type of parameter '" + vector.getName() + "' is " + typeName + ", which is not supported");
    }
}
