package dev.zaffre.sql.function;

import static dev.zaffre.plan.AggregateCall.Function.COUNT;
import static dev.zaffre.plan.AggregateCall.Function.MAX;
import static dev.zaffre.plan.AggregateCall.Function.MIN;
import static dev.zaffre.plan.AggregateCall.Function.SUM;
import static dev.zaffre.sql.function.Arithmetic.decrement;
import static dev.zaffre.sql.function.Arithmetic.divide;
import static dev.zaffre.sql.function.Arithmetic.multiply;
import static dev.zaffre.sql.function.Arithmetic.subtract;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.common.base.Splitter;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Expresses an aggregate function that needs no order with the engine's primitives, for a group or a window's frame. */
record AggregateFunctions(AggregatePrimitives primitives, boolean isDistinct) {
    static final Set<String> NAMES = Set.copyOf(Splitter.on(' ')
            .splitToList("count count_if sum avg min max any_value arbitrary bool_and every bool_or"
                    + " stddev stddev_samp stddev_pop variance var_samp var_pop"
                    + " corr covar_pop covar_samp regr_slope regr_intercept"));

    /** The widest input whose variance is computed from exact sums. */
    private static final int MAX_EXACT_VARIANCE_DIGITS = 12;

    Expression bind(Arguments arguments) {
        String name = arguments.functionName();
        if (name.matches("corr|covar_.*|regr_.*")) {
            arguments.requireCount(2, 2);
            return bindCovariance(name, List.of(arguments.coerce(0, Type.DOUBLE), arguments.coerce(1, Type.DOUBLE)));
        }
        arguments.requireCount(name.equals("count") ? 0 : 1, 1);
        Coercions coercions = arguments.coercions();
        Input argument =
                new Input(arguments.size() == 0 ? Scalars.TRUE : Scalars.resolveText(arguments.get(0)), primitives);
        boolean isInterval = argument.value.type().equals(Type.INTERVAL);
        Supplier<Input> number = () -> new Input(arguments.getNumber(0), primitives);
        Supplier<Input> condition = () -> new Input(coercions.coerce(arguments.get(0), Type.BOOLEAN), primitives);
        if (name.equals("min") || name.equals("max")) {
            Types.requireOrdered(argument.value);
        }
        return switch (name) {
            case "count" -> argument.map(ComparisonKeys::toKey).count();
            case "count_if" ->
                condition.get().map(value -> createCase(value, Scalars.TRUE)).count();
            case "sum" -> isInterval ? sumIntervals(argument) : bindSum(number.get());
            case "avg" ->
                isInterval
                        ? call(
                                ScalarFunction.DIVIDE,
                                Type.INTERVAL,
                                sumIntervals(argument),
                                cast(argument.map(ComparisonKeys::toKey).count(), Type.DOUBLE))
                        : bindAverage(number.get());
            case "min", "any_value", "arbitrary" -> argument.accumulate(MIN, argument.value.type());
            case "max" -> argument.accumulate(MAX, argument.value.type());
            case "bool_and", "every" -> condition.get().accumulate(MIN, Type.BOOLEAN);
            case "bool_or" -> condition.get().accumulate(MAX, Type.BOOLEAN);
            default -> bindVariance(name, number.get());
        };
    }

    /** An expression to aggregate. */
    private record Input(Expression value, AggregatePrimitives primitives) {
        Input map(UnaryOperator<Expression> mapper) {
            return new Input(mapper.apply(value), primitives);
        }

        ColumnReference count() {
            return accumulate(COUNT, Type.BIGINT);
        }

        ColumnReference sumExactly() {
            Type type = value.type();
            boolean isNarrow = type.isInteger() && !type.equals(Type.BIGINT);
            return accumulate(SUM, isNarrow ? Type.BIGINT : Type.decimal(Type.MAX_PRECISION, type.scale()));
        }

        ColumnReference sumPowers() {
            return map(number -> cast(number, Type.DOUBLE)).accumulate(Function.POWER_SUMS, Type.VARBINARY);
        }

        ColumnReference accumulate(Function primitive, Type type) {
            return primitives.accumulate(primitive, value, type);
        }
    }

    private Expression sumIntervals(Input interval) {
        if (isDistinct) {
            throw createUnsupportedError("A sum or average of DISTINCT intervals is not supported");
        }
        return call(
                ScalarFunction.MAKE_INTERVAL,
                Type.INTERVAL,
                Stream.of(
                                ScalarFunction.INTERVAL_MONTHS,
                                ScalarFunction.INTERVAL_DAYS,
                                ScalarFunction.INTERVAL_MICROSECONDS)
                        .map(field -> cast(
                                interval.map(value -> call(field, Type.BIGINT, value))
                                        .sumExactly(),
                                Type.BIGINT))
                        .toList());
    }

    private Expression bindSum(Input number) {
        if (number.value.type().equals(Type.NUMERIC)) {
            return call(
                    ScalarFunction.FINISH_NUMERIC_SUM,
                    Type.NUMERIC,
                    number.accumulate(Function.NUMERIC_SUM, Type.VARBINARY));
        }
        if (!Types.isApproximate(number.value.type())) {
            return number.sumExactly();
        }
        return number.accumulate(SUM, Type.DOUBLE);
    }

    /** Sums the products of the deviations from the means. That is exactly 0 if either argument is constant. */
    private Expression sumDeviationProducts(Input dependent, Input independent) {
        Expression dependentDeviations = sumApproximateDeviations(dependent);
        Expression independentDeviations = sumApproximateDeviations(independent);
        Expression error = call(ScalarFunction.PRODUCT_ERROR, Type.DOUBLE, dependent.value, independent.value);
        return createCase(
                isEitherZero(dependentDeviations, independentDeviations),
                multiply(dependentDeviations, independentDeviations),
                call(
                        ScalarFunction.DEVIATION_PRODUCT_SUM,
                        Type.DOUBLE,
                        dependent.sumPowers(),
                        independent.sumPowers(),
                        new Input(multiply(dependent.value, independent.value), primitives).sumPowers(),
                        new Input(error, primitives).accumulate(SUM, Type.DOUBLE),
                        cast(dependent.count(), Type.DOUBLE)));
    }

    private Expression bindCovariance(String name, List<Expression> numbers) {
        refuseDistinct(name);
        Input dependent = new Input(
                createCase(createPredicate(ScalarFunction.IS_NOT_NULL, numbers.getLast()), numbers.getFirst()),
                primitives);
        Input independent = new Input(
                createCase(createPredicate(ScalarFunction.IS_NOT_NULL, numbers.getFirst()), numbers.getLast()),
                primitives);
        Expression productSum = sumDeviationProducts(dependent, independent);
        Expression divisor = switch (name) {
            case "covar_pop" -> dependent.count();
            case "covar_samp" -> decrement(dependent.count());
            case "corr" ->
                bindCorrelationDivisor(sumApproximateDeviations(dependent), sumApproximateDeviations(independent));
            default -> sumApproximateDeviations(independent);
        };
        Expression quotient = createCase(
                createPredicate(ScalarFunction.GREATER_THAN, dependent.count(), toLiteral(0)),
                divideIfPositive(productSum, divisor));
        return name.equals("regr_intercept")
                ? subtract(bindAverage(dependent), multiply(quotient, bindAverage(independent)))
                : quotient;
    }

    /** The result is NULL if either sum of squared deviations is 0, even if the other is NaN. */
    private static Expression bindCorrelationDivisor(Expression firstSum, Expression secondSum) {
        return createCase(
                Scalars.not(isEitherZero(firstSum, secondSum)),
                call(ScalarFunction.SQRT, Type.DOUBLE, multiply(firstSum, secondSum)));
    }

    private static Expression isEitherZero(Expression first, Expression second) {
        return or(List.of(
                Arithmetic.compareWithZero(ScalarFunction.EQUAL, first),
                Arithmetic.compareWithZero(ScalarFunction.EQUAL, second)));
    }

    private static Expression divideIfPositive(Expression dividend, Expression divisor) {
        return createCase(Arithmetic.compareWithZero(ScalarFunction.GREATER_THAN, divisor), divide(dividend, divisor));
    }

    private void refuseDistinct(String name) {
        if (isDistinct) {
            throw createUnsupportedError(name + "(DISTINCT) is not supported");
        }
    }

    private Expression bindAverage(Input argument) {
        Type type = argument.value.type();
        // The sum is NULL whenever the count is 0.
        return Types.isApproximate(type)
                ? divide(bindSum(argument), argument.count())
                : call(ScalarFunction.DIVIDE, Type.NUMERIC, bindSum(argument), argument.count());
    }

    private Expression bindVariance(String name, Input number) {
        refuseDistinct(name);
        Type type = number.value.type();
        boolean isExact =
                type.isExactNumeric() && Types.countIntegerDigits(type) + type.scale() <= MAX_EXACT_VARIANCE_DIGITS;
        Input argument = number.map(
                value -> cast(value, isExact ? Type.decimal(MAX_EXACT_VARIANCE_DIGITS, type.scale()) : Type.DOUBLE));
        Expression divisor = subtract(argument.count(), toLiteral(name.endsWith("_pop") ? 0 : 1));
        Expression variance =
                divideIfPositive(isExact ? sumExactDeviations(argument) : sumApproximateDeviations(argument), divisor);
        return name.startsWith("stddev") ? call(ScalarFunction.SQRT, Type.DOUBLE, variance) : variance;
    }

    /**
     * Returns the sum of the squared deviations from the mean, as a DOUBLE. They are summed exactly around the rounded mean,
     * because the square of the sum would overflow for large inputs.
     */
    private static Expression sumExactDeviations(Input argument) {
        Expression sum = argument.sumExactly();
        Expression roundedMean = call(ScalarFunction.DIVIDE, argument.value.type(), sum, argument.count());
        Expression remainder = subtract(sum, multiply(roundedMean, argument.count()));
        Expression squareSum = argument.map(value -> multiply(value, value)).sumExactly();
        Expression deviations = subtract(squareSum, multiply(roundedMean, Arithmetic.add(sum, remainder)));
        Expression correction = divide(cast(multiply(remainder, remainder), Type.DOUBLE), argument.count());
        return subtract(deviations, correction);
    }

    /** As {@link #sumExactDeviations}, and exactly 0 for equal finite values. */
    private static Expression sumApproximateDeviations(Input argument) {
        Expression minimum = argument.accumulate(MIN, Type.DOUBLE);
        Expression maximum = argument.accumulate(MAX, Type.DOUBLE);
        return createCase(
                createPredicate(ScalarFunction.EQUAL, minimum, maximum),
                call(ScalarFunction.SUBTRACT, Type.DOUBLE, maximum, minimum),
                call(
                        ScalarFunction.SQUARED_DEVIATION_SUM,
                        Type.DOUBLE,
                        argument.sumPowers(),
                        cast(argument.count(), Type.DOUBLE)));
    }
}
