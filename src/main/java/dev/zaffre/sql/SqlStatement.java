package dev.zaffre.sql;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.parser.ClientOffsets;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A SQL text and the values of its parameters. Like literals, a string and NULL take the type of their context. */
public record SqlStatement(String text, List<Literal> parameters, ClientOffsets offsets) {
    /** Up to this year, the microseconds since 1970 fit a long. */
    private static final int MAX_YEAR = 290_000;

    private static final long PARAMETER_OBJECT_BYTES = 72;

    public SqlStatement(String text) {
        this(text, List.of());
    }

    public SqlStatement(String text, List<Literal> parameters) {
        this(text, parameters, ClientOffsets.NONE);
    }

    public SqlStatement withOffsets(ClientOffsets newOffsets) {
        return new SqlStatement(text, parameters, newOffsets);
    }

    /** Binds booleans, numbers, strings, byte arrays, LocalDates, LocalDateTimes and Literals, or throws INVALID_VALUE. */
    public static SqlStatement create(String text, List<? extends @Nullable Object> values) {
        UserText.requireUnicode(text, "The SQL text");
        List<Literal> parameters = new ArrayList<>();
        for (Object value : values) {
            if (value instanceof String string) {
                UserText.requireUnicode(string, "Parameter " + (parameters.size() + 1));
            }
            parameters.add(toLiteral(value));
        }
        return new SqlStatement(text, List.copyOf(parameters));
    }

    public long estimateHeapBytes() {
        return Character.BYTES * computeLength() + PARAMETER_OBJECT_BYTES * parameters.size();
    }

    /** Returns the characters of the text and the values. */
    public long computeLength() {
        return text.length()
                + parameters.stream()
                        .mapToLong(parameter -> String.valueOf(parameter.text()).length())
                        .sum();
    }

    public static Literal toLiteral(@Nullable Object value) {
        return switch (value) {
            case null -> new Literal(Type.VARCHAR, null);
            case Literal literal -> literal;
            case String _ -> Literal.of(Type.VARCHAR, value);
            case Boolean _ -> Literal.of(Type.BOOLEAN, value);
            case Byte _, Short _, Integer _ -> Literal.of(Type.INTEGER, value);
            case Long _ -> Literal.of(Type.BIGINT, value);
            case Float number -> Literal.of(Type.REAL, number.doubleValue());
            case Double _ -> Literal.of(Type.DOUBLE, value);
            case BigInteger number -> toDecimalLiteral(new BigDecimal(number));
            case BigDecimal number -> toDecimalLiteral(number);
            case byte[] _ -> Literal.of(Type.VARBINARY, value);
            case LocalDate date when Math.abs(date.getYear()) <= MAX_YEAR -> Literal.of(Type.DATE, date);
            case LocalDateTime time
            when Math.abs(time.getYear()) <= MAX_YEAR ->
                Literal.of(Type.TIMESTAMP, time.truncatedTo(ChronoUnit.MICROS));
            default -> throw createRangeError(value);
        };
    }

    /** A number that no DECIMAL can hold is a DOUBLE, as in a SQL text. */
    private static Literal toDecimalLiteral(BigDecimal number) {
        int precision = Math.max(number.precision(), number.scale());
        if (number.scale() >= 0 && precision <= Type.MAX_PRECISION) {
            return Literal.of(Type.decimal(precision, number.scale()), number);
        }
        if (Double.isInfinite(number.doubleValue())) {
            throw createRangeError(number);
        }
        return Literal.of(Type.DOUBLE, number.doubleValue());
    }

    private static ZaffreException createRangeError(Object value) {
        return new ZaffreException(ErrorCode.INVALID_VALUE, "No SQL type can hold the parameter value " + value);
    }
}
