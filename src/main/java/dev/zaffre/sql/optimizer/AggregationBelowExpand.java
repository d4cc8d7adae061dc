package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Aggregates the input of an {@link Expand} by all the columns that any of its copies is grouped by, so that grouping
 * sets and DISTINCT aggregates copy groups instead of rows.
 */
public record AggregationBelowExpand(ColumnRegistry columns, Estimator estimator, double minReduction) {
    AggregationBelowExpand(ColumnRegistry columns, Estimator estimator) {
        this(columns, estimator, 4);
    }

    Relation rewrite(Relation relation) {
        Relation rewritten = relation instanceof Aggregate aggregate ? pushBelowExpand(aggregate) : relation;
        return Relations.mapInputs(rewritten, this::rewrite);
    }

    /** Returns {@code aggregate} itself unless the early aggregation divides the rows by {@code minReduction}. */
    public Relation pushBelowExpand(Aggregate aggregate) {
        if (aggregate.input() instanceof Expand expand) {
            return pushBelowExpand(aggregate, expand, List.of());
        }
        // Grouping sets add a row for each empty set.
        return aggregate.input() instanceof Union union
                        && union.inputs().size() == 2
                        && union.inputs().getFirst() instanceof Expand expand
                        && union.inputs().getLast() instanceof Values values
                        && Stream.of(
                                        union.columns(),
                                        values.columns(),
                                        union.inputColumns().getFirst(),
                                        union.inputColumns().getLast())
                                .allMatch(expand.columns()::equals)
                ? pushBelowExpand(aggregate, expand, values.rows())
                : aggregate;
    }

    private Relation pushBelowExpand(Aggregate aggregate, Expand expand, List<List<Literal>> addedRows) {
        List<List<Expression>> projectionLists = selectKeys(aggregate, expand, expand.projectionLists());
        List<ColumnReference> earlyKeys = columns.list(
                Relations.findIds(projectionLists.stream().flatMap(List::stream).toList()));
        if (earlyKeys.isEmpty()
                || estimator.estimateRowCount(expand.input())
                        < minReduction * estimator.estimateGroupCount(expand.input(), earlyKeys)
                || !aggregate.aggregations().values().stream()
                        .allMatch(aggregation -> ignoresRows(aggregation, expand, addedRows))) {
            return aggregate;
        }
        List<List<Literal>> rows = selectKeys(aggregate, expand, addedRows);
        List<ColumnReference> outputs = new ArrayList<>(aggregate.keys());
        Map<ColumnReference, Expression> arguments = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> partials = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>();
        aggregate.aggregations().forEach((result, aggregation) -> {
            Literal absent = new Literal(result.type(), null);
            Map<Expression, Expression> partialsByArgument = new HashMap<>();
            for (int listIndex = 0; listIndex < projectionLists.size(); listIndex++) {
                Expression argument = expand.projectionLists()
                        .get(listIndex)
                        .get(expand.columns().lastIndexOf(aggregation.argument()));
                projectionLists
                        .get(listIndex)
                        .add(
                                Scalars.isNull(argument)
                                        ? absent
                                        : partialsByArgument.computeIfAbsent(argument, _ -> {
                                            ColumnReference partial = columns.create(result.type());
                                            partials.put(
                                                    partial,
                                                    new Aggregation(
                                                            aggregation.function(),
                                                            columns.assign(argument, arguments)));
                                            return partial;
                                        }));
            }
            rows.forEach(row -> row.add(absent));
            outputs.add(columns.create(result.type()));
            merges.put(result, new Aggregation(aggregation.function().getMergeFunction(), outputs.getLast()));
        });
        Relation groups = new Aggregate(Relations.extend(expand.input(), arguments), earlyKeys, partials);
        return new Aggregate(
                Relations.addRows(new Expand(groups, outputs, projectionLists), outputs, rows),
                aggregate.keys(),
                merges);
    }

    private static boolean ignoresRows(Aggregation aggregation, Expand expand, List<List<Literal>> rows) {
        return aggregation.argument() != null
                && rows.stream()
                        .allMatch(row -> Scalars.isNull(row.get(expand.columns().lastIndexOf(aggregation.argument()))));
    }

    /** Returns a mutable list of the values of the group keys for each of {@code rows}. */
    private static <T> List<List<T>> selectKeys(Aggregate aggregate, Expand expand, List<List<T>> rows) {
        return rows.stream()
                .<List<T>>map(row -> aggregate.keys().stream()
                        .map(key -> row.get(expand.columns().lastIndexOf(key)))
                        .collect(Collectors.toCollection(ArrayList::new)))
                .toList();
    }
}
