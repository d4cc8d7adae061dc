package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.choose;
import static dev.zaffre.sql.logical.Scalars.test;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Types;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Rewrites a relation that a plan evaluates several times, so that its rows do not depend on the order of its input. */
final class Repeatability {
    private Repeatability() {}

    /** Breaks the ties of each LIMIT and window in {@code relation}, seeds its random values and makes its DOUBLE sums precise. */
    static Relation makeRepeatable(Relation relation, ColumnRegistry columns) {
        return switch (Relations.mapInputs(relation, input -> makeRepeatable(input, columns))) {
            case Sort sort -> Relations.breakTies(sort, columns.list(Relations.findOutputs(sort)), columns);
            case RandomColumn random ->
                replaceRandomColumn(random, columns.list(Relations.findOutputs(random.input())), columns);
            case Window window ->
                Relations.breakTies(window, columns.list(Relations.findOutputs(window.input())), columns);
            case Aggregate aggregate -> replaceApproximateSums(aggregate, columns);
            case Relation other -> other;
        };
    }

    /** Returns a sum whose rounding does not depend on the order of the rows, from the results of COUNT and POWER_SUMS. */
    static Expression computePreciseSum(ColumnReference count, ColumnReference powerSums) {
        return choose(
                test(ScalarFunction.GREATER_THAN, count, toLiteral(0)),
                call(ScalarFunction.PRECISE_SUM, Type.DOUBLE, powerSums));
    }

    /** Derives the random value of a row from the seed, its {@code fields}, and its number among the rows that equal it. */
    static Relation replaceRandomColumn(RandomColumn random, List<ColumnReference> fields, ColumnRegistry columns) {
        List<ColumnReference> keys = fields.stream().filter(columns::hasSqlType).toList();
        WindowBuilder windows = new WindowBuilder(columns, _ -> false);
        ColumnReference copyNumber = windows.addRowNumber(new WindowBuilder.Keys(keys, List.of()));
        Expression value = call(
                ScalarFunction.UNIFORM_HASH,
                Type.DOUBLE,
                Relations.<Expression>concatenate(List.of(toLiteral(random.seed()), copyNumber), keys));
        return new Extend(windows.build(random.input(), null), Map.of(random.column(), value));
    }

    private static Relation replaceApproximateSums(Aggregate aggregate, ColumnRegistry columns) {
        Map<ColumnReference, Expression> arguments = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>(aggregate.aggregations());
        Map<ColumnReference, Expression> sums = new LinkedHashMap<>();
        aggregate.aggregations().forEach((result, aggregation) -> {
            if (aggregation.function() == Function.SUM && Types.isApproximate(result.type())) {
                ColumnReference argument =
                        columns.assign(cast(requireNonNull(aggregation.argument()), Type.DOUBLE), arguments);
                ColumnReference count = columns.create(Type.BIGINT);
                ColumnReference powerSums = columns.create(Type.VARBINARY);
                aggregations.remove(result);
                aggregations.put(count, new Aggregation(Function.COUNT, argument));
                aggregations.put(powerSums, new Aggregation(Function.POWER_SUMS, argument));
                sums.put(result, computePreciseSum(count, powerSums));
            }
        });
        return Relations.extend(
                new Aggregate(Relations.extend(aggregate.input(), arguments), aggregate.keys(), aggregations), sums);
    }
}
