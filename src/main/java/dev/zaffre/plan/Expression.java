package dev.zaffre.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.base.Splitter;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression over the columns of a batch. Every expression is deterministic. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expression {
    Type type();

    /** The input column at {@code index}. */
    record ColumnReference(int index, Type type) implements Expression {}

    /** A constant; {@code text} is its canonical form, and absent for NULL. */
    record Literal(Type type, @Nullable String text) implements Expression {
        /** Returns the literal for an object that {@link dev.zaffre.columnar.JavaValues} describes. */
        public static Literal of(Type type, @Nullable Object value) {
            return new Literal(
                    type,
                    switch (value) {
                        case null -> null;
                        case byte[] bytes -> HexFormat.of().formatHex(bytes);
                        case BigDecimal decimal
                        when type.equals(Type.NUMERIC) ->
                            Numeric.normalize(decimal).toPlainString();
                        case BigDecimal decimal ->
                            decimal.setScale(type.scale()).toPlainString();
                        case Interval(int months, int days, long microseconds) ->
                            months + " " + days + " " + microseconds;
                        default -> value.toString();
                    });
        }

        /** Returns {@code number} in the narrowest DECIMAL with its scale, or as a NUMERIC if there is none. */
        public static Literal ofDecimal(BigDecimal number) {
            int scale = Math.max(0, number.scale());
            long integerDigitCount = (long) number.precision() - number.scale();
            if (integerDigitCount > Numeric.MAX_EXPONENT) {
                throw new ZaffreException(ErrorCode.INVALID_VALUE, "No SQL type can hold the value " + number);
            }
            long precision = Math.max(0, integerDigitCount) + scale;
            return of(precision <= Type.MAX_PRECISION ? Type.decimal((int) precision, scale) : Type.NUMERIC, number);
        }

        /** Returns the object that {@link dev.zaffre.columnar.JavaValues} describes. */
        public @Nullable Object getValue() {
            if (text == null) {
                return null;
            }
            return switch (type.kind()) {
                case BOOLEAN -> Boolean.valueOf(text);
                case TINYINT, SMALLINT, INTEGER, BIGINT -> Long.valueOf(text);
                case REAL -> (double) Float.parseFloat(text);
                case DOUBLE -> Double.valueOf(text);
                case DECIMAL, NUMERIC -> new BigDecimal(text);
                case VARCHAR -> text;
                case VARBINARY -> HexFormat.of().parseHex(text);
                case DATE -> LocalDate.parse(text);
                case TIMESTAMP -> LocalDateTime.parse(text);
                case TIMESTAMPTZ -> Instant.parse(text);
                case INTERVAL -> {
                    long[] fields = Splitter.on(' ')
                            .splitToStream(text)
                            .mapToLong(Long::parseLong)
                            .toArray();
                    yield Interval.create(fields[0], fields[1], fields[2]);
                }
            };
        }
    }

    /**
     * A string literal, NULL or parameter that has yet to take the type of its context. It exists only while a statement is bound.
     *
     * @param typeListener receives the types that a parameter takes; absent for a literal
     */
    record Untyped(@Nullable String text, @Nullable Consumer<Type> typeListener) implements Expression {
        @Override
        public Type type() {
            return Type.VARCHAR;
        }

        public boolean isParameter() {
            return typeListener != null;
        }

        /** Reports that the value takes {@code type}, and returns its text as a VARCHAR. */
        public Literal resolve(Type type) {
            if (typeListener != null) {
                typeListener.accept(type);
            }
            return new Literal(Type.VARCHAR, text);
        }
    }

    /** A function call. {@link ScalarFunction} states the argument types that the planner ensures. */
    record Call(ScalarFunction function, List<Expression> arguments, Type type) implements Expression {}

    /**
     * The last argument of {@link ScalarFunction#APPLY}, whose value is that of the last step. In a step, the first column indexes
     * denote the other arguments, and the following ones the earlier steps. To a rewrite it is a constant, so its columns stay as they are.
     */
    record Lambda(List<Expression> steps) implements Expression {
        @Override
        public Type type() {
            return steps.getLast().type();
        }
    }
}
