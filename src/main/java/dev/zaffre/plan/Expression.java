package dev.zaffre.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.zaffre.columnar.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.List;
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
                        case BigDecimal decimal ->
                            decimal.setScale(type.scale()).toPlainString();
                        default -> value.toString();
                    });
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
                case DECIMAL -> new BigDecimal(text);
                case VARCHAR -> text;
                case VARBINARY -> HexFormat.of().parseHex(text);
                case DATE -> LocalDate.parse(text);
                case TIMESTAMP -> LocalDateTime.parse(text);
            };
        }
    }

    /** A function call. {@link ScalarFunction} states the argument types that the planner ensures. */
    record Call(ScalarFunction function, List<Expression> arguments, Type type) implements Expression {}
}
