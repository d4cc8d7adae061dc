package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.choose;
import static dev.zaffre.sql.logical.Scalars.test;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Makes the floating-point sums of a query independent of the order of the rows, if several branches of its plan have some.
 * The query may compare those, or they may be copies of one relation.
 */
final class ReproducibleSums {
    private final ColumnRegistry columns;
    private final Map<ColumnReference, ColumnReference> binsByResult = new HashMap<>();

    ReproducibleSums(ColumnRegistry columns) {
        this.columns = columns;
    }

    Relation rewrite(Relation root) {
        return countSummingBranches(root) > 1 ? replaceSums(root) : root;
    }

    private static int countSummingBranches(Relation node) {
        boolean hasSum = switch (node) {
            case Aggregate aggregate -> aggregate.hasApproximateSum();
            case Window window -> window.calls().values().stream().anyMatch(ReproducibleSums::isApproximateSum);
            case Snapshot _ -> true; // Its sums are already replaced.
            default -> false;
        };
        return Math.max(
                hasSum ? 1 : 0,
                Relations.listInputs(node).stream()
                        .mapToInt(ReproducibleSums::countSummingBranches)
                        .sum());
    }

    private static boolean isApproximateSum(WindowCall call) {
        return call.function() == WindowCall.Function.SUM && call.type().equals(Type.DOUBLE);
    }

    Relation replaceSums(Relation node) {
        return switch (Relations.mapInputs(node, this::replaceSums)) {
            case Aggregate aggregate -> replaceAggregations(aggregate);
            case Window window -> replaceCalls(window);
            case Relation other -> other;
        };
    }

    private Relation replaceAggregations(Aggregate aggregate) {
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>();
        Map<ColumnReference, Expression> results = new LinkedHashMap<>();
        aggregate.aggregations().forEach((result, aggregation) -> {
            if (!aggregation.isApproximateSum()) {
                aggregations.put(result, aggregation);
                return;
            }
            ColumnReference bins = binsByResult.computeIfAbsent(result, _ -> columns.create(Type.VARBINARY));
            Expression sums = call(ScalarFunction.ROUND_BINNED_SUMS, Type.VARBINARY, bins);
            if (aggregation.function() == Function.POWER_SUMS) {
                // The second aggregation of a query with DISTINCT aggregates merges the results of the first.
                ColumnReference argument = requireNonNull(aggregation.argument());
                aggregations.put(
                        bins,
                        new Aggregation(
                                Function.BINNED_POWER_SUMS,
                                argument.type().equals(Type.VARBINARY) ? binsByResult.get(argument) : argument));
                results.put(result, sums);
            } else {
                ColumnReference count = columns.create(Type.BIGINT);
                aggregations.put(count, new Aggregation(Function.COUNT, aggregation.argument()));
                aggregations.put(bins, new Aggregation(Function.BINNED_SUM, aggregation.argument()));
                results.put(result, readSum(count, sums));
            }
        });
        return Relations.extend(new Aggregate(aggregate.input(), aggregate.keys(), aggregations), results);
    }

    /** The sum of a frame gets 106 bits, so that it rounds as the sum of a group with the same rows does. */
    private Relation replaceCalls(Window window) {
        Map<ColumnReference, WindowCall> calls = new LinkedHashMap<>();
        Map<ColumnReference, Expression> results = new LinkedHashMap<>();
        window.calls().forEach((result, call) -> {
            if (!isApproximateSum(call)) {
                calls.put(result, call);
                return;
            }
            ColumnReference count = columns.create(Type.BIGINT);
            ColumnReference sums = columns.create(Type.VARBINARY);
            calls.put(count, new WindowCall(WindowCall.Function.COUNT, call.argument(), call.frame(), 0, count.type()));
            calls.put(
                    sums,
                    new WindowCall(WindowCall.Function.POWER_SUMS, call.argument(), call.frame(), 0, sums.type()));
            results.put(result, readSum(count, sums));
        });
        return Relations.extend(
                new Window(
                        window.input(),
                        window.partitionKeys(),
                        window.order(),
                        window.tieBreakers(),
                        calls,
                        window.rankLimit()),
                results);
    }

    private static Expression readSum(ColumnReference count, Expression sums) {
        return choose(
                test(ScalarFunction.GREATER_THAN, count, toLiteral(0)),
                call(ScalarFunction.PRECISE_SUM, Type.DOUBLE, sums));
    }
}
