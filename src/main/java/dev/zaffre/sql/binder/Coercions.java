package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Implicit conversions. As in PostgreSQL, a string literal or NULL takes the type that its context requires. */
final class Coercions {
    private Coercions() {}

    static boolean isUntyped(Expression value) {
        return value instanceof Literal && value.type().equals(Type.VARCHAR);
    }

    /** Converts {@code value} to {@code type}, to which its own type must convert implicitly. */
    static Expression coerce(Expression value, Type type) {
        if (isUntyped(value)) {
            return parseLiteral((Literal) value, type);
        }
        if (!type.equals(Types.findCommonType(value.type(), type))) {
            throw createInvalidError("Expected a value of type " + type + ", not " + value.type());
        }
        return cast(value, type);
    }

    /** Gives an untyped {@code value} the type that suits an operation with {@code otherType}, without rounding it. */
    static Expression adapt(Expression value, Type otherType) {
        if (!(value instanceof Literal literal) || !isUntyped(literal)) {
            return value;
        }
        String text = Objects.requireNonNullElse(literal.text(), "").strip();
        if (otherType.isExactNumeric() && text.matches("[+-]?(\\d{1,38}(\\.\\d{0,38})?|\\.\\d{1,38})")) {
            BigDecimal number = new BigDecimal(text);
            Literal decimal = Literal.of(
                    Types.createDecimal(Math.max(0, number.precision() - number.scale()), number.scale()), number);
            return Objects.requireNonNullElse(Comparisons.convertExactly(decimal, otherType), decimal);
        }
        return parseLiteral(literal, otherType);
    }

    static Literal parseLiteral(Literal literal, Type type) {
        if (literal.text() == null || type.equals(Type.VARCHAR)) {
            return new Literal(type, literal.text());
        }
        if (cast(literal, type) instanceof Literal parsed) {
            return parsed;
        }
        throw createInvalidError("'" + literal.text() + "' is not a valid " + type);
    }

    /** Returns the type that all of {@code values} convert to. */
    static Type findCommonType(List<Expression> values) {
        Type typedCommon = values.stream()
                .filter(value -> !isUntyped(value))
                .map(Expression::type)
                .reduce(Coercions::requireCommonType)
                .orElse(Type.VARCHAR);
        return values.stream()
                .map(value -> adapt(value, typedCommon).type())
                .reduce(typedCommon, Coercions::requireCommonType);
    }

    /** Converts {@code values} to their common type. */
    static List<Expression> unify(List<Expression> values) {
        Type type = findCommonType(values);
        return values.stream().map(value -> cast(adapt(value, type), type)).toList();
    }

    /** Returns two operands that are compatible, as {@link ScalarFunction} defines it. */
    static List<Expression> makeCompatible(Expression left, Expression right) {
        List<Expression> operands = List.of(adapt(left, right.type()), adapt(right, left.type()));
        return operands.stream().allMatch(operand -> operand.type().isExactNumeric()) ? operands : unify(operands);
    }

    static Expression compare(ScalarFunction operator, Expression left, Expression right) {
        return call(operator, Type.BOOLEAN, makeCompatible(left, right));
    }

    /** Returns {@code value IN (candidates)}. */
    static Expression compareWithList(Expression value, List<Expression> candidates) {
        Set<Expression> literals = new LinkedHashSet<>();
        List<Expression> alternatives = new ArrayList<>();
        for (Expression candidate : candidates) {
            Expression equality = compare(ScalarFunction.EQUAL, value, candidate);
            List<Literal> values = Comparisons.listEqualValues(equality);
            if (!values.isEmpty() && ((Call) equality).arguments().getFirst().equals(value)) {
                literals.addAll(values);
            } else {
                alternatives.add(equality);
            }
        }
        if (!literals.isEmpty()) {
            ScalarFunction function = literals.size() == 1 ? ScalarFunction.EQUAL : ScalarFunction.IN;
            alternatives.addFirst(call(function, Type.BOOLEAN, concatenate(List.of(value), literals)));
        }
        return or(alternatives);
    }

    /** Returns {@code value} as a number, or throws INVALID_SQL if it is none. */
    static Expression requireNumber(Expression value) {
        Expression number = adapt(value, Type.INTEGER);
        if (!Types.isNumeric(number.type())) {
            throw createInvalidError("Expected a number, not " + number.type());
        }
        return number;
    }

    private static Type requireCommonType(Type first, Type second) {
        Type common = Types.findCommonType(first, second);
        if (common == null) {
            throw createInvalidError("The types " + first + " and " + second + " do not match");
        }
        return common;
    }
}
