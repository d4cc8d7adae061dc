package dev.zaffre.sql.logical;

import static dev.zaffre.plan.Expressions.combineConjuncts;
import static dev.zaffre.sql.logical.Relations.concatenate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.WindowCall;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node of the logical plan. The index of a {@link ColumnReference} is an id from {@link ColumnRegistry}, not a
 * position, so nodes move without renumbering. A relation offers columns; the physical planner keeps the ones in use.
 */
public sealed interface Relation {
    /** The limit of a {@link Sort} that has none. */
    long UNLIMITED = Long.MAX_VALUE;

    /** The rows of a stored or lookup table that pass every filter. */
    record Scan(TableSchema table, Map<ColumnReference, TableColumn> columns, List<Expression> filters)
            implements Relation {
        /** Returns the key column of a lookup table; absent for a stored table. */
        public @Nullable ColumnReference findLookupKey() {
            return columns.entrySet().stream()
                    .filter(column -> column.getValue().name().equals(table.lookupKey()))
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .orElse(null);
        }

        /** Returns whether each filter compares a column with literals or NULL, which is cheap and which statistics estimate. */
        public boolean hasOnlySimpleFilters() {
            return filters.stream()
                    .allMatch(filter -> Comparisons.findComparedColumn(filter) != null
                            || Scalars.isCall(filter, ScalarFunction.IS_NOT_NULL));
        }

        /** Returns the step that emits {@code outputs} of the rows. */
        public PlanNode.Scan toPlanNode(List<ColumnReference> outputs) {
            BitSet readIds = Relations.findIds(concatenate(outputs, filters));
            List<ColumnReference> read = IndexedList.copyOf(columns.keySet().stream()
                    .filter(column -> readIds.get(column.index()))
                    .toList());
            Expression filter = combineConjuncts(filters);
            return new PlanNode.Scan(
                    table.name(),
                    table.version(),
                    read.stream().map(this::describeColumn).toList(),
                    filter == null
                            ? null
                            : Expressions.replaceColumns(
                                    filter, column -> new ColumnReference(read.lastIndexOf(column), column.type())),
                    outputs.stream().map(read::lastIndexOf).toList());
        }

        /** Returns the name and type of {@code column} in the table. */
        public Column describeColumn(ColumnReference column) {
            return ColumnRegistry.describe(table, requireNonNull(columns.get(column)));
        }
    }

    /** The {@code columns} of {@code rows}, which are evaluated once however many nodes read this instance. It has no input. */
    record Snapshot(Relation rows, List<ColumnReference> columns) implements Relation {
        @Override
        public boolean equals(@Nullable Object other) {
            return this == other
                    || (other instanceof Snapshot snapshot
                            && columns.equals(snapshot.columns)
                            && rows.equals(snapshot.rows));
        }

        /** Hashing {@code rows} would visit an earlier snapshot once for each path to it. */
        @Override
        public int hashCode() {
            return columns.hashCode();
        }
    }

    /**
     * The rows of {@code input}. No condition that can fail moves below it, and the optimizer removes it once they are placed.
     *
     * @param hidesRows whether the user may not read the rows that {@code input} excludes; see {@link ViewBarriers}
     */
    record Barrier(Relation input, boolean hidesRows) implements Relation {}

    /**
     * The {@code anchorColumns} of {@code anchor}, and the {@code stepColumns} that {@code step} computes from each of these rows, repeatedly.
     * Both relations are optimized, and the probe chain of {@code step} starts with a {@link RecursiveReference}. It has no input.
     *
     * @param payloadColumnCount the number of last {@code columns} that {@code isDistinct} does not compare
     */
    record Recursion(
            Relation anchor,
            List<ColumnReference> anchorColumns,
            Relation step,
            List<ColumnReference> stepColumns,
            List<ColumnReference> columns,
            boolean isDistinct,
            int payloadColumnCount)
            implements Relation {}

    /** The rows of the enclosing {@link Recursion}, which has the same {@code columns}. */
    record RecursiveReference(List<ColumnReference> columns) implements Relation {}

    /** Constant rows. */
    record Values(List<ColumnReference> columns, List<List<Literal>> rows) implements Relation {}

    /**
     * The constant rows of some groups of {@code generator}.
     *
     * @param position an added BIGINT column that ascends in the order of the rows
     */
    record Generated(
            RowGenerator generator,
            List<ColumnReference> columns,
            @Nullable ColumnReference position,
            BitSet groupIndexes)
            implements Relation {
        public Generated withGroups(BitSet newGroupIndexes) {
            return new Generated(generator, columns, position, newGroupIndexes);
        }

        public long estimateRowCount() {
            return groupIndexes.stream().mapToLong(generator::estimateRowCount).sum();
        }
    }

    /** The rows of {@code input} that pass every conjunct. */
    record Filter(Relation input, List<Expression> conjuncts) implements Relation {}

    /** The columns of {@code input}, and others that are computed from them. */
    record Extend(Relation input, Map<ColumnReference, Expression> assignments) implements Relation {}

    /** The columns of {@code input}, and a random DOUBLE. {@link Repeatability} derives it from {@code seed} and {@code fields}. */
    record RandomColumn(Relation input, ColumnReference column, long seed, List<ColumnReference> fields)
            implements Relation {}

    /** A join; {@code right} is the build or lookup side, and supplies the columns that both sides offer. */
    record Join(
            JoinKind kind,
            Relation left,
            Relation right,
            List<Expression> conditions,
            @Nullable ColumnReference mark) implements Relation {
        public Join(JoinKind kind, Relation left, Relation right, List<Expression> conditions) {
            this(kind, left, right, conditions, null);
        }

        public Join swapSides(JoinKind newKind) {
            return new Join(newKind, /* left= */ right, /* right= */ left, conditions);
        }

        public Join withInputs(Relation newLeft, Relation newRight) {
            return new Join(kind, newLeft, newRight, conditions, mark);
        }
    }

    /**
     * The rows of {@code input}, without some whose {@code keys} are not in {@code source}, which a later join would drop.
     *
     * @param retainedFraction an estimate, which that of the node omits because the join's includes it
     * @param joinCount the joins between it and that one
     */
    record RuntimeFilter(
            Relation input, List<Expression> keys, KeySource source, double retainedFraction, int joinCount)
            implements Relation {
        public RuntimeFilter withInput(Relation newInput) {
            return new RuntimeFilter(newInput, keys, source, retainedFraction, joinCount);
        }
    }

    /** One row for each group. The keys keep their ids. */
    record Aggregate(Relation input, List<ColumnReference> keys, Map<ColumnReference, Aggregation> aggregations)
            implements Relation {
        public boolean hasApproximateSum() {
            return aggregations.values().stream().anyMatch(Aggregation::isApproximateSum);
        }
    }

    /**
     * Each input row once for each element of {@code source}. It adds the columns of {@link PlanNode.Unnest}. Only the binder reads
     * {@code inputOrder} and {@code rowKeys}, for a consumer that needs the elements in order.
     *
     * @param inputOrder the ORDER BY that {@code input} had before it was joined with the function
     * @param rowKeys short columns of {@code input} that differ between rows whose elements differ
     */
    record Unnest(
            Relation input,
            ColumnReference source,
            List<ColumnReference> columns,
            List<OrderKey> inputOrder,
            List<ColumnReference> rowKeys)
            implements Relation {}

    /** Each input row once for each list of projections. */
    record Expand(Relation input, List<ColumnReference> columns, List<List<Expression>> projectionLists)
            implements Relation {
        public Expand {
            columns = IndexedList.copyOf(columns);
        }
    }

    /** ORDER BY, OFFSET and LIMIT; any of them may be absent. */
    record Sort(Relation input, List<OrderKey> order, long offset, long limit) implements Relation {
        public boolean dropsRows() {
            return offset > 0 || limit != UNLIMITED;
        }

        /** Returns the number of leading input rows that decide the result. */
        public long getEnd() {
            return limit > UNLIMITED - offset ? UNLIMITED : offset + limit;
        }
    }

    /**
     * The columns of {@code input}, and the results of window functions that share their partitions and their order.
     *
     * @param tieBreakers order the peers, so that each evaluation gives the same results
     * @param rankLimit if present, no row beyond it is read, and the others' results do not depend on those rows
     */
    record Window(
            Relation input,
            List<ColumnReference> partitionKeys,
            List<OrderKey> order,
            List<OrderKey> tieBreakers,
            Map<ColumnReference, WindowCall> calls,
            @Nullable RankLimit rankLimit)
            implements Relation {
        public Window withInput(Relation newInput) {
            return new Window(newInput, partitionKeys, order, tieBreakers, calls, rankLimit);
        }

        /** Returns the order in which the functions read the rows. */
        public List<OrderKey> listSortKeys() {
            return Stream.of(OrderKey.listAscending(partitionKeys), order, tieBreakers)
                    .flatMap(List::stream)
                    .toList();
        }
    }

    /** The rows of each partition up to {@code maxRank}; peers count once if {@code isDense}. */
    record RankLimit(long maxRank, boolean isDense) {}

    /** UNION ALL; {@code inputColumns} holds, for each input, the source of each of {@code columns}. */
    record Union(List<Relation> inputs, List<ColumnReference> columns, List<List<ColumnReference>> inputColumns)
            implements Relation {}

    /** An aggregate function; {@code argument} is absent for COUNT_ROWS. */
    record Aggregation(
            AggregateCall.Function function, @Nullable ColumnReference argument) {
        /** Returns whether the rounding of the result depends on the order of the rows. */
        public boolean isApproximateSum() {
            return function == AggregateCall.Function.POWER_SUMS
                    || (function == AggregateCall.Function.SUM
                            && Types.isApproximate(requireNonNull(argument).type()));
        }

        /** Returns whether the result for no rows is 0 rather than NULL. */
        public boolean startsAtZero() {
            return function.getMergeFunction() == AggregateCall.Function.SUM_OR_ZERO;
        }
    }

    /** One column of a sort order. */
    record OrderKey(ColumnReference column, boolean descending, boolean nullsFirst) {
        public static List<OrderKey> listAscending(List<ColumnReference> columns) {
            return columns.stream()
                    .map(column -> new OrderKey(column, false, false))
                    .toList();
        }
    }

    /** The kinds of {@link JoinType}, and the outer joins that preserve the right side. */
    enum JoinKind {
        INNER,
        LEFT,
        RIGHT,
        FULL,
        /** The right rows without a match. Only the last rewrite of the optimizer creates it. */
        RIGHT_ANTI,
        /** The right rows with a match; see {@link #RIGHT_ANTI}. */
        RIGHT_SEMI,
        SEMI,
        ANTI,
        MARK,
        NULL_AWARE_MARK;

        public boolean emitsRightColumns() {
            return this == INNER || this == LEFT || preservesRight();
        }

        /** Returns whether some rows come from the right side alone, once all left rows are known. */
        public boolean preservesRight() {
            return this == RIGHT || this == FULL || this == RIGHT_ANTI || this == RIGHT_SEMI;
        }
    }
}
