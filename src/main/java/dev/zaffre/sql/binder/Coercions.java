package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.function.Uuids;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.ParameterContexts;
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
        if (!type.equals(Types.findCommonType(value.type(), type))
                && !(type.isInteger() && Types.isWholeNumber(value.type()))) {
            throw createInvalidError("Expected a value of type " + type + ", not " + value.type());
        }
        return cast(value, type);
    }

    /** Gives an untyped {@code value} the type that suits an operation with {@code otherType}, without rounding it. */
    static Expression adapt(Expression value, Type otherType) {
        if (!(value instanceof Literal literal) || !isUntyped(literal)) {
            return value;
        }
        ParameterContexts.recordCoercion(literal, otherType);
        String text = Objects.requireNonNullElse(literal.text(), "").strip();
        if (otherType.isExactNumeric() && text.matches("[+-]?(\\d{1,38}(\\.\\d{0,38})?|\\.\\d{1,38})")) {
            BigDecimal number = new BigDecimal(text);
            Literal decimal = Literal.of(
                    Types.createDecimal(Math.max(0, number.precision() - number.scale()), number.scale()), number);
            return otherType.isInteger()
                    ? Objects.requireNonNullElse(Comparisons.convertExactly(decimal, otherType), decimal)
                    : decimal;
        }
        return parseLiteral(literal, otherType);
    }

    static Literal parseLiteral(Literal literal, Type type) {
        ParameterContexts.recordCoercion(literal, type);
        if (type.equals(literal.type())) {
            return literal;
        }
        if (literal.text() == null) {
            return new Literal(type, literal.text());
        }
        if (cast(literal, type) instanceof Literal parsed) {
            return parsed;
        }
        throw createInvalidError("'" + literal.text() + "' is not a valid " + type.getCastName());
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
        Type first = operands.getFirst().type();
        Type second = operands.getLast().type();
        if (first.equals(second) || (first.isExactNumeric() && second.isExactNumeric())) {
            return operands;
        }
        return Types.isNumeric(first) && Types.isNumeric(second)
                ? operands.stream().map(operand -> cast(operand, Type.DOUBLE)).toList()
                : unify(operands);
    }

    static Expression compare(ScalarFunction operator, Expression left, Expression right) {
        if (left.type().equals(Type.VARCHAR)
                && !isUntyped(left)
                && right instanceof Literal
                && right.type().equals(Type.BOOLEAN)) {
            // A flag in the names of partition directories is imported as text.
            return compare(operator, cast(left, Type.BOOLEAN), right);
        }
        Expression comparison = call(operator, Type.BOOLEAN, makeCompatible(left, right));
        List<Expression> operands = isUntyped(left) ? List.of(right, left) : List.of(left, right);
        if (!operands.getFirst().type().equals(Type.VARBINARY) || !isUuidText(operands.getLast())) {
            return comparison;
        }
        // A column without a Parquet annotation may hold either the 16 bytes or the 36 characters.
        Expression uuidBytes = cast(cast(operands.getLast(), Type.UUID), Type.VARBINARY);
        List<Expression> comparisons =
                List.of(comparison, call(operator, Type.BOOLEAN, operands.getFirst(), uuidBytes));
        return switch (operator) {
            case EQUAL, IS_NOT_DISTINCT_FROM -> or(comparisons);
            case NOT_EQUAL -> and(comparisons);
            default -> comparison;
        };
    }

    private static boolean isUuidText(Expression value) {
        return value instanceof Literal literal
                && literal.getValue() instanceof String text
                && Uuids.isCanonicalText(text);
    }

    /** Returns {@code value IN (candidates)}. */
    static Expression compareWithList(Expression value, List<Expression> candidates) {
        Set<Expression> literals = new LinkedHashSet<>();
        List<Expression> alternatives = new ArrayList<>();
        // As in PostgreSQL, several constants convert to their common type with the value, whereas = widens REAL.
        List<Expression> constants =
                candidates.stream().filter(Literal.class::isInstance).toList();
        boolean comparesReals = value.type().equals(Type.REAL)
                && constants.size() > 1
                && findCommonType(concatenate(List.of(value), constants)).equals(Type.REAL);
        for (Expression candidate : candidates) {
            Expression operand =
                    comparesReals && candidate instanceof Literal ? coerce(candidate, Type.REAL) : candidate;
            Expression equality = compare(ScalarFunction.EQUAL, value, operand);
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
        // A driver would truncate a fraction for a parameter that is described as an integer.
        Expression number = adapt(value, ParameterContexts.isUnresolved(value) ? Type.decimal(1, 0) : Type.INTEGER);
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
