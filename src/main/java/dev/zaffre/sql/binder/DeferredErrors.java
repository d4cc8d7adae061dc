package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.findIds;
import static dev.zaffre.sql.logical.Relations.unite;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Rewrites a query that its readers cannot filter, so that a value which fails is passed on as its error. Only a reader that
 * evaluates that column of that row then fails, as if the query were inlined.
 *
 * @param isStored whether the query is evaluated with all its columns. Otherwise, only the values that may need a filter are rewritten
 */
record DeferredErrors(ColumnRegistry columns, boolean isStored) {
    /** A column as its {@code value}, which is NULL where it fails, and the result of CATCH_ERROR. */
    record Outcome(ColumnReference value, ColumnReference error) {
        Expression createCheckedValue() {
            return Scalars.rethrowError(error, value);
        }
    }

    /** The {@code rows} lack the columns that {@code outcomes} has. */
    record Captured(Relation rows, Map<ColumnReference, Outcome> outcomes) {}

    /** The {@code rows} lack the columns that {@code values} computes from them. */
    private record Deferred(Relation rows, Map<ColumnReference, Expression> values) {
        Deferred(Relation rows) {
            this(rows, Map.of());
        }
    }

    /** Captures the errors of those {@code outputs} that neither {@code strictIds} has nor decide which rows there are. */
    Captured captureErrors(Relation rows, List<ColumnReference> outputs, BitSet strictIds) {
        return capture(defer(rows, strictIds), outputs::contains);
    }

    /** Returns {@code rows} behind a barrier, above which a condition still guards the values that can fail. */
    Relation addBarrier(Relation rows) {
        Deferred deferred = defer(rows, new BitSet());
        return Relations.extend(new Relation.Barrier(deferred.rows, /* hidesRows= */ false), deferred.values);
    }

    private Deferred defer(Relation node, BitSet strictIds) {
        return switch (node) {
            case Extend extend -> deferAssignments(extend, strictIds);
            case Relation.Filter _, Relation.Sort _ -> {
                Deferred input = defer(Relations.listInputs(node).getFirst(), addReadIds(strictIds, node));
                yield new Deferred(Relations.mapInputs(node, _ -> input.rows), input.values);
            }
            case Relation.Barrier barrier
            when isStored -> {
                Deferred input = restore(capture(defer(barrier.input(), strictIds), _ -> true));
                yield new Deferred(new Relation.Barrier(input.rows, barrier.hidesRows()), input.values);
            }
            case Relation.Window window -> {
                Deferred input = defer(window.input(), addReadIds(strictIds, window));
                yield new Deferred(window.withInput(input.rows), input.values);
            }
            case Join join -> deferJoin(join, addReadIds(strictIds, join));
            case Union union -> deferUnion(union, strictIds);
            case Aggregate aggregate when isStored -> deferAggregate(aggregate, strictIds, List.of());
            case Relation.Expand expand when isStored -> deferExpand(expand, strictIds);
            default -> new Deferred(node);
        };
    }

    private static BitSet addReadIds(BitSet strictIds, Relation node) {
        return unite(strictIds, findIds(Relations.listExpressions(node)));
    }

    private Deferred deferAssignments(Extend extend, BitSet strictIds) {
        List<Expression> strictValues = extend.assignments().entrySet().stream()
                .filter(assignment -> strictIds.get(assignment.getKey().index()))
                .map(Map.Entry::getValue)
                .toList();
        Deferred input = defer(extend.input(), unite(strictIds, findIds(strictValues)));
        Map<ColumnReference, Expression> values = new LinkedHashMap<>(input.values);
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        BitSet deferredIds = findIds(input.values.keySet());
        extend.assignments().forEach((column, definition) -> {
            Expression value = Scalars.substitute(definition, input.values);
            boolean isDeferred = !strictIds.get(column.index())
                    && (Scalars.reads(definition, deferredIds)
                            || (isStored ? Scalars.canFail(value) : Scalars.mayNeedFilter(value)));
            (isDeferred ? values : assignments).put(column, value);
        });
        return new Deferred(Relations.extend(input.rows, assignments), values);
    }

    /** A side that may be extended with NULLs computes its values before the join. */
    private Deferred deferJoin(Join join, BitSet strictIds) {
        Deferred left = defer(join.left(), strictIds);
        Deferred right = join.kind().emitsRightColumns() ? defer(join.right(), strictIds) : new Deferred(join.right());
        if (join.kind().preservesRight()) {
            left = restore(capture(left, _ -> true));
        }
        if (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL) {
            right = restore(capture(right, _ -> true));
        }
        Map<ColumnReference, Expression> values = new LinkedHashMap<>(left.values);
        values.putAll(right.values);
        return new Deferred(join.withInputs(left.rows, right.rows), values);
    }

    private Deferred deferUnion(Union union, BitSet strictIds) {
        List<Captured> inputs = new ArrayList<>();
        for (int inputIndex = 0; inputIndex < union.inputs().size(); inputIndex++) {
            List<ColumnReference> sources = union.inputColumns().get(inputIndex);
            BitSet strictSourceIds = new BitSet();
            for (int index = 0; index < sources.size(); index++) {
                if (strictIds.get(union.columns().get(index).index())) {
                    strictSourceIds.set(sources.get(index).index());
                }
            }
            inputs.add(captureErrors(union.inputs().get(inputIndex), sources, strictSourceIds));
        }
        List<ColumnReference> outputs = new ArrayList<>(union.columns());
        List<List<ColumnReference>> sourceLists = new ArrayList<>();
        union.inputColumns().forEach(sources -> sourceLists.add(new ArrayList<>(sources)));
        List<Relation> relations =
                new ArrayList<>(inputs.stream().map(Captured::rows).toList());
        Map<ColumnReference, Expression> values = new LinkedHashMap<>();
        for (int index = 0; index < union.columns().size(); index++) {
            if (!hasOutcome(inputs, sourceLists, index)) {
                continue;
            }
            Outcome result = createOutcome(outputs.get(index));
            values.put(outputs.set(index, result.value), result.createCheckedValue());
            outputs.add(result.error);
            for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
                List<ColumnReference> sources = sourceLists.get(inputIndex);
                Outcome source = inputs.get(inputIndex).outcomes.get(sources.get(index));
                if (source == null) {
                    source = new Outcome(sources.get(index), columns.create(Type.VARCHAR));
                    relations.set(
                            inputIndex, Relations.addNullColumns(relations.get(inputIndex), List.of(source.error)));
                }
                sources.set(index, source.value);
                sources.add(source.error);
            }
        }
        return new Deferred(new Union(relations, outputs, sourceLists), values);
    }

    private static boolean hasOutcome(List<Captured> inputs, List<List<ColumnReference>> sourceLists, int index) {
        return IntStream.range(0, inputs.size())
                .anyMatch(inputIndex -> inputs.get(inputIndex)
                        .outcomes
                        .containsKey(sourceLists.get(inputIndex).get(index)));
    }

    /** Each copy of a row has the errors of the values that it copies. */
    private Deferred deferExpand(Relation.Expand expand, BitSet strictIds) {
        BitSet strictInputIds = new BitSet();
        for (List<Expression> projections : expand.projectionLists()) {
            for (int index = 0; index < projections.size(); index++) {
                if (strictIds.get(expand.columns().get(index).index())
                        || !(projections.get(index) instanceof ColumnReference)) {
                    strictInputIds.or(findIds(List.of(projections.get(index))));
                }
            }
        }
        BitSet readIds = findIds(Relations.listExpressions(expand));
        Captured input = capture(defer(expand.input(), strictInputIds), column -> readIds.get(column.index()));
        List<ColumnReference> outputs = new ArrayList<>(expand.columns());
        List<List<Expression>> projectionLists = new ArrayList<>();
        expand.projectionLists().forEach(projections -> projectionLists.add(new ArrayList<>(projections)));
        Map<ColumnReference, Expression> values = new LinkedHashMap<>();
        for (int index = 0; index < expand.columns().size(); index++) {
            int columnIndex = index;
            if (projectionLists.stream().noneMatch(list -> input.outcomes.containsKey(list.get(columnIndex)))) {
                continue;
            }
            Outcome result = createOutcome(outputs.get(index));
            values.put(outputs.set(index, result.value), result.createCheckedValue());
            outputs.add(result.error);
            for (List<Expression> projections : projectionLists) {
                Outcome source = input.outcomes.get(projections.get(index));
                projections.set(index, source == null ? projections.get(index) : source.value);
                projections.add(source == null ? new Literal(Type.VARCHAR, null) : source.error);
            }
        }
        return new Deferred(new Relation.Expand(input.rows, outputs, projectionLists), values);
    }

    /**
     * A group has the error of any of its rows. An argument that can only overflow stays, so that a materialized view can answer it.
     *
     * @param distinctKeys the keys that only remove the duplicates of a DISTINCT aggregate above, and so decide none of its rows
     */
    private Deferred deferAggregate(Aggregate aggregate, BitSet strictIds, List<ColumnReference> distinctKeys) {
        BitSet strictInputIds = findIds(aggregate.keys().stream()
                .filter(key -> strictIds.get(key.index()) || !distinctKeys.contains(key))
                .toList());
        List<ColumnReference> arguments = new ArrayList<>(distinctKeys);
        List<ColumnReference> distinctArguments = new ArrayList<>();
        aggregate.aggregations().forEach((result, aggregation) -> {
            ColumnReference argument = aggregation.argument();
            if (argument != null) {
                arguments.add(argument);
                if (columns.isDistinctResult(result)) {
                    distinctArguments.add(argument);
                }
                Expression definition = columns.findDefinition(argument);
                if (strictIds.get(result.index()) || (definition != null && canOnlyOverflow(definition))) {
                    strictInputIds.set(argument.index());
                }
            }
        });
        Captured input = capture(
                aggregate.input() instanceof Aggregate inner
                        ? deferAggregate(inner, strictInputIds, distinctArguments)
                        : defer(aggregate.input(), strictInputIds),
                arguments::contains);
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>();
        Map<ColumnReference, Expression> values = new LinkedHashMap<>();
        List<ColumnReference> keys = new ArrayList<>();
        for (ColumnReference key : aggregate.keys()) {
            Outcome outcome = input.outcomes.get(key);
            keys.addAll(outcome == null ? List.of(key) : List.of(outcome.value, outcome.error));
            if (outcome != null) {
                values.put(key, outcome.createCheckedValue());
            }
        }
        aggregate.aggregations().forEach((result, aggregation) -> {
            Outcome argument = input.outcomes.get(aggregation.argument());
            if (argument == null) {
                aggregations.put(result, aggregation);
                return;
            }
            Outcome outcome = createOutcome(result);
            aggregations.put(outcome.value, new Aggregation(aggregation.function(), argument.value));
            aggregations.put(outcome.error, new Aggregation(AggregateCall.Function.MAX, argument.error));
            values.put(result, outcome.createCheckedValue());
        });
        return new Deferred(new Aggregate(input.rows, keys, aggregations), values);
    }

    private static boolean canOnlyOverflow(Expression value) {
        return value instanceof Expression.Call call
                && Scalars.canFail(call)
                && !Scalars.mayNeedFilter(call)
                && !Scalars.isCall(call.arguments().getFirst(), ScalarFunction.RETHROW_ERROR);
    }

    private Captured capture(Deferred deferred, Predicate<ColumnReference> isRequired) {
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        Map<ColumnReference, Outcome> outcomes = new LinkedHashMap<>();
        deferred.values.forEach((column, value) -> {
            if (isRequired.test(column)) {
                Expression error = Scalars.call(ScalarFunction.CATCH_ERROR, Type.VARCHAR, value);
                Outcome outcome = createOutcome(column);
                assignments.put(outcome.value, createCase(createPredicate(ScalarFunction.IS_NULL, error), value));
                assignments.put(outcome.error, error);
                outcomes.put(column, outcome);
            }
        });
        return new Captured(Relations.extend(deferred.rows, assignments), outcomes);
    }

    private static Deferred restore(Captured captured) {
        Map<ColumnReference, Expression> values = new LinkedHashMap<>();
        captured.outcomes.forEach((column, outcome) -> values.put(column, outcome.createCheckedValue()));
        return new Deferred(captured.rows, values);
    }

    private Outcome createOutcome(ColumnReference column) {
        return new Outcome(columns.create(column), columns.create(new Literal(Type.VARCHAR, null)));
    }
}
