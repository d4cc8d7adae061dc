package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Relations.findIds;
import static dev.zaffre.sql.logical.Relations.findOutputs;
import static dev.zaffre.sql.logical.Relations.unite;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.KeySource;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.RuntimeFilter;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives a relation that has at least the keys of another, so that a subquery can evaluate it once more. It omits what can fail, what
 * may differ between evaluations, and the joins that remove few rows.
 */
record RepeatableSuperset(Estimator estimator, boolean keepsFilters, UnaryOperator<Snapshot> snapshotMapper) {
    private static final double MAX_JOIN_FRACTION = 0.8;

    /** {@code isEqual} if it has each row of the original equally often, and no other. It may lack any column. */
    private record Rows(Relation relation, boolean isEqual) {
        Rows addRows() {
            return new Rows(relation, false);
        }

        boolean canEvaluate(Expression value) {
            return Scalars.readsOnly(value, findOutputs(relation))
                    && !Scalars.canFail(value)
                    && (isEqual || !Scalars.readsCharacters(value));
        }
    }

    /** Returns a superset of {@code node}; absent if none has {@code keys}. */
    @Nullable
    Relation findRows(Relation node, List<Expression> keys) {
        Rows rows = relaxNode(node, findIds(keys), /* needsEqualRows= */ false);
        return rows != null && keys.stream().allMatch(rows::canEvaluate) ? rows.relation() : null;
    }

    /** As {@link #findRows}, but absent unless the result has no other keys. */
    @Nullable
    Relation findEqualRows(Relation node, List<Expression> keys) {
        Rows rows = relaxNode(node, findIds(keys), /* needsEqualRows= */ true);
        return rows != null && rows.isEqual() && keys.stream().allMatch(rows::canEvaluate) ? rows.relation() : null;
    }

    /** Keeps the columns {@code readIds} where it can, and with {@code needsEqualRows} also what only affects the number of rows. */
    private @Nullable Rows relaxNode(Relation node, BitSet readIds, boolean needsEqualRows) {
        return switch (node) {
            case Scan scan
            when scan.findLookupKey() == null -> {
                List<Expression> filters = Scalars.listMovableConjuncts(scan.filters(), _ -> true);
                boolean isEqual = filters.size() == scan.filters().size();
                yield new Rows(isEqual ? scan : new Scan(scan.table(), scan.columns(), filters), isEqual);
            }
            case Relation.Values _ -> new Rows(node, true);
            case Snapshot snapshot -> new Rows(snapshotMapper.apply(snapshot), true);
            case Filter filter -> relaxFilter(filter, readIds, needsEqualRows);
            case Extend extend -> relaxExtend(extend, readIds, needsEqualRows);
            case RuntimeFilter filter -> relaxRuntimeFilter(filter, readIds, needsEqualRows);
            case Aggregate aggregate -> relaxAggregate(aggregate, readIds, needsEqualRows);
            case Join join when !join.kind().preservesRight() -> relaxJoin(join, readIds, needsEqualRows);
            case Union union -> relaxUnion(union, readIds);
            case Sort _, Relation.Window _, Relation.RandomColumn _, Relation.Unnest _ -> {
                Rows input = relaxNode(Relations.listInputs(node).getFirst(), readIds, false);
                yield input == null ? null : input.addRows();
            }
            default -> null;
        };
    }

    private @Nullable Rows relaxFilter(Filter filter, BitSet readIds, boolean needsEqualRows) {
        Rows input = relaxNode(filter.input(), unite(readIds, findIds(filter.conjuncts())), needsEqualRows);
        if (input == null) {
            return null;
        }
        List<Expression> conjuncts = Scalars.listMovableConjuncts(filter.conjuncts(), input::canEvaluate);
        return new Rows(
                Relations.filter(input.relation(), conjuncts),
                input.isEqual() && conjuncts.size() == filter.conjuncts().size());
    }

    private @Nullable Rows relaxExtend(Extend extend, BitSet readIds, boolean needsEqualRows) {
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>(extend.assignments());
        assignments.keySet().removeIf(column -> !readIds.get(column.index()));
        BitSet inputIds =
                unite(Relations.subtract(readIds, findIds(assignments.keySet())), findIds(assignments.values()));
        Rows input = relaxNode(extend.input(), inputIds, needsEqualRows);
        // An omitted column must not give way to one of the input that has the same id.
        if (input == null
                || assignments.entrySet().stream()
                        .anyMatch(entry -> !input.canEvaluate(entry.getValue()) && input.canEvaluate(entry.getKey()))) {
            return null;
        }
        assignments.values().removeIf(value -> !input.canEvaluate(value));
        return new Rows(Relations.extend(input.relation(), assignments), input.isEqual());
    }

    private @Nullable Rows relaxRuntimeFilter(RuntimeFilter filter, BitSet readIds, boolean needsEqualRows) {
        Rows input = relaxNode(
                filter.input(), keepsFilters ? unite(readIds, findIds(filter.keys())) : readIds, needsEqualRows);
        return input != null && keepsFilters && filter.keys().stream().allMatch(input::canEvaluate)
                ? new Rows(filter.withInput(input.relation()), input.isEqual())
                : input;
    }

    private @Nullable Rows relaxAggregate(Aggregate aggregate, BitSet readIds, boolean needsEqualRows) {
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>(aggregate.aggregations());
        aggregations
                .entrySet()
                .removeIf(entry -> !readIds.get(entry.getKey().index()) || !isRepeatable(entry.getValue()));
        if (needsEqualRows || !aggregations.isEmpty()) {
            List<? extends Expression> values =
                    Relations.listExpressions(new Aggregate(aggregate.input(), aggregate.keys(), aggregations));
            Rows input = relaxNode(aggregate.input(), findIds(values), true);
            if (input != null && input.isEqual() && values.stream().allMatch(input::canEvaluate)) {
                return new Rows(new Aggregate(input.relation(), aggregate.keys(), aggregations), true);
            }
        }
        // Without keys, an aggregation has a row although its input has none.
        boolean hasInputIds = findIds(aggregate.aggregations().keySet()).intersects(findOutputs(aggregate.input()));
        Rows input = aggregate.keys().isEmpty() || hasInputIds
                ? null
                : relaxNode(aggregate.input(), Relations.intersect(readIds, findIds(aggregate.keys())), false);
        return input == null ? null : input.addRows();
    }

    /** Any other function may depend on the order of its rows. */
    private static boolean isRepeatable(Aggregation aggregation) {
        return switch (aggregation.function()) {
            case COUNT_ROWS, COUNT, MIN, MAX, SUM, SUM_OR_ZERO -> !aggregation.isApproximateSum();
            default -> false;
        };
    }

    private @Nullable Rows relaxJoin(Join join, BitSet readIds, boolean needsEqualRows) {
        BitSet rightIds = join.kind().emitsRightColumns() ? findOutputs(join.right()) : new BitSet();
        boolean isUseful = needsEqualRows
                || readIds.intersects(rightIds)
                || estimator.estimateRowCount(join) * FilterCosts.estimateRetainedFraction(join.right())
                        < MAX_JOIN_FRACTION * estimator.estimateRowCount(join.left());
        // A copy would read the whole right side of a join that stores its left.
        if (isUseful
                && !KeySource.storesProbeSide(join)
                && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)) {
            BitSet inputIds = unite(readIds, findIds(join.conditions()));
            Rows left = relaxNode(join.left(), inputIds, needsEqualRows);
            Rows right = relaxNode(join.right(), inputIds, needsEqualRows);
            Rows joined = left == null || right == null ? null : joinRows(join, left, right);
            if (joined != null) {
                return joined;
            }
        }
        BitSet sharedIds = Relations.intersect(rightIds, findOutputs(join.left()));
        Rows left = readIds.intersects(sharedIds) ? null : relaxNode(join.left(), readIds, false);
        return left == null ? null : left.addRows();
    }

    /** Returns the join of the relaxed inputs; absent if it lacks a key, and so could multiply the rows. */
    private static @Nullable Rows joinRows(Join join, Rows left, Rows right) {
        Rows pairs = new Rows(
                new Join(JoinKind.INNER, left.relation(), right.relation(), List.of()),
                left.isEqual() && right.isEqual());
        List<Expression> conditions = Scalars.listMovableConjuncts(join.conditions(), pairs::canEvaluate);
        Join relaxed = new Join(join.kind(), left.relation(), right.relation(), conditions);
        boolean isEqual =
                pairs.isEqual() && conditions.size() == join.conditions().size();
        // The right side supplies the columns that both sides offer, so each side must keep those to itself.
        boolean sharesColumns = findOutputs(left.relation()).intersects(findOutputs(join.right()))
                || findOutputs(right.relation()).intersects(findOutputs(join.left()));
        List<JoinKey> keys = JoinKey.list(join);
        return !sharesColumns
                        && (isEqual || !keys.isEmpty())
                        && JoinKey.list(relaxed).equals(keys)
                ? new Rows(relaxed, isEqual)
                : null;
    }

    private @Nullable Rows relaxUnion(Union union, BitSet readIds) {
        List<ColumnReference> columns = union.columns().stream()
                .filter(column -> readIds.get(column.index()))
                .toList();
        List<Relation> inputs = new ArrayList<>();
        List<List<ColumnReference>> inputColumns = new ArrayList<>();
        for (Relation input : union.inputs()) {
            List<ColumnReference> allSources = union.inputColumns().get(inputs.size());
            List<ColumnReference> sources = columns.stream()
                    .map(column -> allSources.get(union.columns().indexOf(column)))
                    .toList();
            Relation rows = findRows(input, List.copyOf(sources));
            if (rows == null) {
                return null;
            }
            inputs.add(rows);
            inputColumns.add(sources);
        }
        return new Rows(new Union(inputs, columns, inputColumns), false);
    }
}
