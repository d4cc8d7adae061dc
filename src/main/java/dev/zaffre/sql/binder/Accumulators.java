package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.TRUE;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Expand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The primitive aggregates of one aggregation. DISTINCT ones become a second aggregation on top of a first. */
final class Accumulators {
    private record Accumulator(Aggregation aggregation, boolean isDistinct) {}

    private final ColumnRegistry columns;
    private final Map<Accumulator, ColumnReference> results = new LinkedHashMap<>();

    Accumulators(ColumnRegistry columns) {
        this.columns = columns;
    }

    /** Returns the column that will hold the result; equal aggregates share one. */
    ColumnReference add(
            AggregateCall.Function function, @Nullable ColumnReference argument, boolean isDistinct, Type type) {
        return results.computeIfAbsent(
                new Accumulator(new Aggregation(function, argument), isDistinct), _ -> columns.create(type));
    }

    List<ColumnReference> listArguments() {
        return listArguments(_ -> true);
    }

    Relation aggregate(Relation input, List<ColumnReference> keys) {
        List<ColumnReference> distinctArguments = listArguments(Accumulator::isDistinct);
        if (distinctArguments.isEmpty()) {
            Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>();
            results.forEach((accumulator, result) -> aggregations.put(result, accumulator.aggregation()));
            return createAggregate(input, keys, aggregations);
        }
        return distinctArguments.size() == 1
                ? aggregateTwice(input, keys, Accumulator::aggregation)
                : aggregateExpanded(input, keys, distinctArguments);
    }

    /**
     * Groups by {@code finerKeys}, applies {@code step}, and groups by {@code keys}. No aggregate may be DISTINCT.
     *
     * @param stepOutputs the columns that {@code step} computes; only the second aggregation reads them
     * @param rowCount receives the size of each finer group, for {@code step}
     */
    Relation aggregateAround(
            Relation input,
            List<ColumnReference> finerKeys,
            ColumnReference rowCount,
            UnaryOperator<Relation> step,
            Set<ColumnReference> stepOutputs,
            List<ColumnReference> keys) {
        Map<ColumnReference, Aggregation> inner = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> outer = new LinkedHashMap<>();
        inner.put(rowCount, new Aggregation(AggregateCall.Function.COUNT_ROWS, null));
        results.forEach((accumulator, result) -> {
            Aggregation aggregation = accumulator.aggregation();
            outer.put(
                    result,
                    stepOutputs.contains(aggregation.argument())
                            ? aggregation
                            : addPartial(aggregation, result.type(), inner));
        });
        return createAggregate(step.apply(createAggregate(input, finerKeys, inner)), keys, outer);
    }

    /** Adds {@code aggregation} to {@code inner}, and returns the one that merges its results. */
    private Aggregation addPartial(Aggregation aggregation, Type type, Map<ColumnReference, Aggregation> inner) {
        ColumnReference partial = columns.createPartial(type);
        inner.put(partial, aggregation);
        return new Aggregation(aggregation.function().getMergeFunction(), partial);
    }

    /** Groups by the keys and the DISTINCT arguments, then by the keys. {@code rewriter} gives the aggregates over {@code input}. */
    private Relation aggregateTwice(
            Relation input, List<ColumnReference> keys, Function<Accumulator, Aggregation> rewriter) {
        Set<ColumnReference> innerKeys = new LinkedHashSet<>(keys);
        Map<ColumnReference, Aggregation> inner = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> outer = new LinkedHashMap<>();
        results.forEach((accumulator, result) -> {
            Aggregation aggregation = rewriter.apply(accumulator);
            if (accumulator.isDistinct()) {
                innerKeys.add(requireNonNull(aggregation.argument()));
                outer.put(result, aggregation);
                columns.markDistinctResult(result);
            } else {
                outer.put(result, addPartial(aggregation, result.type(), inner));
            }
        });
        return createAggregate(createAggregate(input, List.copyOf(innerKeys), inner), keys, outer);
    }

    /** Emits each row once for each DISTINCT argument, with NULL for the others. The first copy also feeds the plain aggregates. */
    private Relation aggregateExpanded(
            Relation input, List<ColumnReference> keys, List<ColumnReference> distinctArguments) {
        record Slot(Expression value, int copyIndex, boolean isDistinct) {}
        Function<Accumulator, Slot> findSlot = accumulator -> {
            ColumnReference argument = accumulator.aggregation().argument();
            return new Slot(
                    argument == null ? TRUE : argument,
                    accumulator.isDistinct() ? distinctArguments.indexOf(requireNonNull(argument)) : 0,
                    accumulator.isDistinct());
        };
        Map<Slot, ColumnReference> slots = new LinkedHashMap<>();
        results.keySet()
                .forEach(accumulator ->
                        slots.computeIfAbsent(findSlot.apply(accumulator), slot -> columns.create(slot.value())));
        List<List<Expression>> projectionLists = new ArrayList<>();
        for (int copyIndex = 0; copyIndex < distinctArguments.size(); copyIndex++) {
            List<Expression> projections = new ArrayList<>(keys);
            for (Slot slot : slots.keySet()) {
                projections.add(
                        slot.copyIndex() == copyIndex
                                ? slot.value()
                                : new Literal(slot.value().type(), null));
            }
            projectionLists.add(projections);
        }
        return aggregateTwice(
                new Expand(input, concatenate(keys, slots.values()), projectionLists), keys, accumulator -> {
                    AggregateCall.Function function = accumulator.aggregation().function();
                    return new Aggregation(
                            function == AggregateCall.Function.COUNT_ROWS ? AggregateCall.Function.COUNT : function,
                            slots.get(findSlot.apply(accumulator)));
                });
    }

    private Relation createAggregate(
            Relation input, List<ColumnReference> keys, Map<ColumnReference, Aggregation> aggregations) {
        return ComparisonKeys.createAggregate(input, keys, aggregations, columns);
    }

    private List<ColumnReference> listArguments(Predicate<Accumulator> predicate) {
        return results.keySet().stream()
                .filter(predicate)
                .flatMap(accumulator ->
                        Stream.ofNullable(accumulator.aggregation().argument()))
                .distinct()
                .toList();
    }
}
