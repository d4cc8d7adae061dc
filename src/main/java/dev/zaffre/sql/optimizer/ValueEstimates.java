package dev.zaffre.sql.optimizer;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.optimizer.ColumnEstimate.Range;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates the values of expressions from those of the {@code columns} that they read. */
record ValueEstimates(ColumnEstimate.Provider columns) {
    private static final double DEFAULT_DAY_COUNT = 3_650;
    private static final Map<String, Integer> DAYS_PER_UNIT =
            Map.of("day", 1, "week", 7, "month", 30, "quarter", 91, "year", 365);

    /** Returns nothing if the values of {@code value} are unknown. */
    @Nullable
    ColumnEstimate findEstimate(Expression value) {
        ColumnEstimate estimate = switch (value) {
            case ColumnReference column -> columns.findEstimate(column);
            case Call call when !call.type().equals(Type.BOOLEAN) -> findResultEstimate(call);
            case Call _ -> null;
            default -> ColumnEstimate.ofComputed(1);
        };
        return estimate == null && value.type().equals(Type.BOOLEAN) ? ColumnEstimate.ofComputed(2) : estimate;
    }

    private @Nullable ColumnEstimate findResultEstimate(Call call) {
        List<Expression> arguments = call.arguments();
        if (call.function() == ScalarFunction.CAST
                && call.type().isInteger()
                && arguments.getFirst().type().isInteger()) {
            return findEstimate(arguments.getFirst());
        }
        OptionalDouble distinctCount = switch (call.function()) {
            case CASE ->
                combineCounts(
                        IntStream.range(0, arguments.size())
                                .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
                                .mapToObj(arguments::get)
                                .toList(),
                        Double::sum);
            case COALESCE -> combineCounts(arguments, Double::sum);
            default -> combineCounts(arguments, (first, second) -> Math.min(first * second, Estimator.MAX_ROW_COUNT));
        };
        OptionalDouble smallest = DoubleStream.concat(distinctCount.stream(), findMaxResultCount(call).stream())
                .min();
        return smallest.isPresent() ? ColumnEstimate.ofComputed(smallest.getAsDouble()) : null;
    }

    /** Returns nothing if one of the distinct counts of {@code values} is unknown. */
    private OptionalDouble combineCounts(List<Expression> values, DoubleBinaryOperator combiner) {
        double[] counts = new double[values.size()];
        for (int index = 0; index < counts.length; index++) {
            ColumnEstimate estimate = findEstimate(values.get(index));
            if (estimate == null) {
                return OptionalDouble.empty();
            }
            counts[index] = estimate.distinctCount();
        }
        return OptionalDouble.of(Arrays.stream(counts).reduce(combiner).orElse(1));
    }

    /** Returns the number of results that {@code call} can have, however many values its arguments have. */
    private OptionalDouble findMaxResultCount(Call call) {
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case MODULO ->
                arguments.getLast() instanceof Literal divisor
                                && call.type().isInteger()
                                && divisor.getValue() instanceof Number number
                        ? OptionalDouble.of(Math.abs(number.doubleValue()))
                        : OptionalDouble.empty();
            case EXTRACT ->
                switch (String.valueOf(((Literal) arguments.getFirst()).text())) {
                    case "epoch", "millisecond", "microsecond" -> OptionalDouble.empty();
                    case "doy" -> OptionalDouble.of(366);
                    case "year" -> OptionalDouble.of(1 + countDays(arguments.getLast()) / 365);
                    default -> OptionalDouble.of(60);
                };
            case DATE_TRUNC -> {
                Integer dayCount = DAYS_PER_UNIT.get(String.valueOf(((Literal) arguments.getFirst()).text()));
                yield dayCount == null
                        ? OptionalDouble.empty()
                        : OptionalDouble.of(countDays(arguments.getLast()) / dayCount);
            }
            case CAST ->
                call.type().equals(Type.DATE)
                        ? OptionalDouble.of(countDays(arguments.getFirst()))
                        : OptionalDouble.empty();
            default -> OptionalDouble.empty();
        };
    }

    private double countDays(Expression time) {
        if (time instanceof Call call && call.function() == ScalarFunction.TO_LOCAL_TIME) {
            return countDays(call.arguments().getFirst());
        }
        ColumnEstimate estimate = time instanceof ColumnReference column ? columns.findEstimate(column) : null;
        Range range = estimate == null ? null : estimate.range();
        return range == null ? DEFAULT_DAY_COUNT : Math.ceil(range.end()) - Math.floor(range.start());
    }
}
