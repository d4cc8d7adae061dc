package dev.zaffre.sql.parser;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Literal;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.Locale;

/** Gives literals their types. A string has the type VARCHAR until its context gives it another. */
final class Literals {
    private Literals() {}

    static Literal read(Token token) {
        String text = token.text();
        return switch (token.kind()) {
            case NUMBER -> readNumber(new BigDecimal(text), text.indexOf('e') < 0 && text.indexOf('E') < 0, token);
            case BINARY_STRING -> {
                if (text.length() % 2 != 0 || !text.chars().allMatch(HexFormat::isHexDigit)) {
                    throw token.createSyntaxError();
                }
                yield new Literal(Type.VARBINARY, text.toLowerCase(Locale.ROOT));
            }
            default -> new Literal(Type.VARCHAR, text);
        };
    }

    static Literal readNumber(BigDecimal value, boolean isExact, Token token) {
        int precision = Math.max(value.precision(), value.scale());
        if (!isExact || precision > Type.MAX_PRECISION) {
            if (Double.isInfinite(value.doubleValue())) {
                throw token.position().createError(ErrorCode.INVALID_SQL, "The number " + value + " is out of range");
            }
            return Literal.of(Type.DOUBLE, value.doubleValue());
        }
        int bitCount = value.unscaledValue().bitLength();
        if (value.scale() == 0 && !token.text().endsWith(".") && bitCount < Long.SIZE) {
            return Literal.of(bitCount < Integer.SIZE ? Type.INTEGER : Type.BIGINT, value.longValueExact());
        }
        return Literal.of(Type.decimal(precision, value.scale()), value);
    }
}
