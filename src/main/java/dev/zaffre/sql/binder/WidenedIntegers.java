package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.binder.TrackedValue.Origin;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterContexts;
import java.util.List;
import java.util.Optional;

/**
 * Tracks the integers whose type is wider than in PostgreSQL. A series of integers and {@code ntile} are BIGINT, so their sum is
 * a DECIMAL, whose division must nevertheless truncate.
 */
final class WidenedIntegers {
    private WidenedIntegers() {}

    /** Returns the origin of the result of the call {@code name}, if its {@code resultType} is wider than in PostgreSQL. */
    static Optional<Origin> findOrigin(String name, List<TrackedValue> operands, Type resultType) {
        if (!Types.isWholeNumber(resultType)) {
            return Optional.empty();
        }
        boolean isWidened = switch (name) {
            case "ntile" -> true;
            case Operation.SERIES -> resultType.isInteger() && operands.stream().allMatch(WidenedIntegers::fitsInteger);
            case "sum" -> hasOrigin(operands, Origin.WIDENED_INTEGER);
            default ->
                (name.equals("/") || ExtractedFields.keepsOperandType(name))
                        && (resultType.isInteger()
                                ? hasOrigin(operands, Origin.WIDENED_INTEGER)
                                        && operands.stream().allMatch(WidenedIntegers::fitsInteger)
                                : unifiesToBigint(operands));
        };
        return isWidened
                ? Optional.of(resultType.isInteger() ? Origin.WIDENED_INTEGER : Origin.WIDENED_BIGINT)
                : Optional.empty();
    }

    /** Returns whether the call {@code name} has a DECIMAL operand, and divides integers in PostgreSQL. */
    static boolean isIntegerDivision(String name, List<TrackedValue> operands) {
        return name.equals("/") && unifiesToBigint(operands);
    }

    /** Returns the quotient of two whole numbers, truncated towards zero. */
    static Expression divide(Expression left, Expression right) {
        ParameterContexts.recordIntegerDivision();
        Expression dividend = Coercions.adapt(left, Type.BIGINT);
        Expression divisor = Coercions.adapt(right, Type.BIGINT);
        return Scalars.call(
                ScalarFunction.DIVIDE,
                Type.decimal(Type.MAX_PRECISION, 0),
                Arithmetic.subtract(dividend, Arithmetic.bind(ScalarFunction.MODULO, dividend, divisor)),
                divisor);
    }

    private static boolean unifiesToBigint(List<TrackedValue> operands) {
        return hasOrigin(operands, Origin.WIDENED_BIGINT) && operands.stream().allMatch(WidenedIntegers::fitsBigint);
    }

    static boolean fitsBigint(TrackedValue operand) {
        return fitsInteger(operand)
                || operand.value().type().isInteger()
                || operand.origins().contains(Origin.WIDENED_BIGINT);
    }

    /** Returns whether {@code operand}, which may be a condition or untyped, leaves a common type of {@code integer} as it is. */
    private static boolean fitsInteger(TrackedValue operand) {
        if (operand.value() instanceof Literal literal && literal.getValue() instanceof String text) {
            return text.strip().matches("[+-]?\\d+");
        }
        Type type = operand.value().type();
        return !Types.isNumeric(type)
                || (type.isInteger() && !type.equals(Type.BIGINT))
                || operand.origins().contains(Origin.WIDENED_INTEGER);
    }

    private static boolean hasOrigin(List<TrackedValue> operands, Origin origin) {
        return operands.stream().anyMatch(operand -> operand.origins().contains(origin));
    }
}
