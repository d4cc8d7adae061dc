package dev.zaffre.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.external.ExportSpec;
import dev.zaffre.transport.codec.Ignorable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a fragment. A fragment is a chain: build sides are images, and other inputs arrive by exchange. Each task
 * of a fragment runs its own copy of the chain, on its own share of the rows.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface PlanNode {
    List<Type> getOutputTypes();

    /** Returns the previous step; absent for the source of the chain. */
    default @Nullable PlanNode input() {
        return null;
    }

    /** Returns the steps from the source of the chain to this one. */
    default List<PlanNode> listSteps() {
        List<PlanNode> steps = new ArrayList<>();
        for (PlanNode step = this; step != null; step = step.input()) {
            steps.addFirst(step);
        }
        return steps;
    }

    /** Reads {@code columns}, keeps the rows that pass {@code filter}, and emits {@code outputs}, indexes into {@code columns}. */
    record Scan(
            String tableName,
            String tableVersion,
            List<Column> columns,
            @Nullable Expression filter,
            List<Integer> outputs)
            implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return outputs.stream().map(index -> columns.get(index).type()).toList();
        }
    }

    /**
     * Reads {@code columns} of Parquet files outside the cluster, in order. Its fragment has one task. A column that a file
     * lacks has the partition value in the file's name, or else NULL.
     */
    record ExternalScan(List<ExternalSlice> slices, List<Column> columns) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return columns.stream().map(Column::type).toList();
        }
    }

    /** Reads {@code columns} of stored files, in order. Its fragment has one task, on a worker that holds them all. */
    record FileScan(List<Long> fileIds, List<Column> columns) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return columns.stream().map(Column::type).toList();
        }
    }

    /**
     * Constant rows. Its fragment has one task.
     *
     * @param frames further rows, from {@link LiteralRows#compressRows}; none before cluster version 11
     */
    record Values(List<Type> types, List<List<Literal>> rows, List<byte[]> frames) implements PlanNode {
        public Values(List<Type> types, List<List<Literal>> rows) {
            this(types, rows, List.of());
        }

        @Override
        public List<Type> getOutputTypes() {
            return types;
        }
    }

    /** The output of other fragments. Several fragments, as in UNION ALL, have the same kind of unordered output. */
    record RemoteSource(List<Integer> fragmentIds, List<Type> types) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return types;
        }
    }

    /** Keeps the rows that pass {@code filter}, and computes {@code projections} for those rows alone. */
    record Project(PlanNode input, @Nullable Expression filter, List<Expression> projections) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return projections.stream().map(Expression::type).toList();
        }
    }

    /**
     * Adds a random DOUBLE from 0 to below 1 to each row. It is a step so that every expression is deterministic.
     */
    record RandomColumn(PlanNode input) implements PlanNode {

        @Override
        public List<Type> getOutputTypes() {
            return concatenate(input.getOutputTypes(), List.of(Type.DOUBLE));
        }
    }

    /**
     * Emits the {@code outputs} of each input row once for each element of the array at {@code sourceIndex}, followed by the element's
     * BIGINT index from 1 and its text. If that column is an integer instead, it is the number of copies, and only the index follows.
     */
    record Unnest(PlanNode input, int sourceIndex, List<Integer> outputs) implements PlanNode {
        public boolean readsArray() {
            return input.getOutputTypes().get(sourceIndex).isArray();
        }

        @Override
        public List<Type> getOutputTypes() {
            return concatenate(
                    outputs.stream().map(input.getOutputTypes()::get).toList(),
                    readsArray() ? List.of(Type.BIGINT, Type.VARCHAR) : List.of(Type.BIGINT));
        }
    }

    /**
     * Emits its input and that of the next {@link RecursionEnd}. The steps between them hold no rows back, and keep the types.
     *
     * @param payloadColumnCount the number of last columns that {@code distinct} does not compare. Since cluster version 12
     */
    record RecursionStart(PlanNode input, boolean distinct, int payloadColumnCount) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** Emits the same rows as the previous {@link RecursionStart}. */
    record RecursionEnd(PlanNode input) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** Emits each input row once for each list of projections, for grouping sets and DISTINCT aggregates. */
    record Expand(PlanNode input, List<List<Expression>> projectionLists) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return projectionLists.getFirst().stream().map(Expression::type).toList();
        }
    }

    /**
     * Probes an image and keeps the input order. It emits {@code probeOutputs}, then {@code buildOutputs} or the mark.
     *
     * @param probeKeys input columns with the layout and scale of the image's keys; none for a cross join
     * @param buildFilter over the image's columns; selects the build rows that take part
     * @param residual over the input's columns followed by the image's
     */
    record BroadcastJoin(
            PlanNode input,
            JoinType joinType,
            int imageId,
            List<Type> imageTypes,
            List<Integer> probeKeys,
            @Nullable Expression buildFilter,
            @Nullable Expression residual,
            List<Integer> probeOutputs,
            List<Integer> buildOutputs)
            implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            List<Type> probeTypes = select(input.getOutputTypes(), probeOutputs);
            return switch (joinType) {
                case INNER, LEFT, LEFT_ANY -> concatenate(probeTypes, select(imageTypes, buildOutputs));
                case SEMI, ANTI, RUNTIME_FILTER -> probeTypes;
                case MARK, NULL_AWARE_MARK -> concatenate(probeTypes, List.of(Type.BOOLEAN));
                case MATCHED_ROWS -> List.of(Type.BIGINT, Type.BIGINT);
            };
        }
    }

    /**
     * Reads every bitmap of a {@link JoinType#MATCHED_ROWS} join, in one task, and emits the image's rows that pass
     * {@code buildFilter} and are in one of them if {@code matched}, and otherwise in none. That makes the joins that preserve
     * or filter the build side.
     */
    record ImageRows(
            PlanNode input,
            boolean matched,
            int imageId,
            List<Type> imageTypes,
            @Nullable Expression buildFilter,
            List<Integer> buildOutputs)
            implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return select(imageTypes, buildOutputs);
        }
    }

    /**
     * Joins the rows of one hash partition in an image of the task's own. The last input column is TRUE for a build row, which
     * consists of {@code buildColumns}, and FALSE for a probe row, which consists of {@code probeColumns}.
     *
     * @param join over the probe rows; its image id is unused, and the image's keys are its leading columns
     * @param preservesBuild whether the build rows without a match are emitted too, with NULL for the probe outputs
     */
    record PartitionedJoin(
            PlanNode input,
            List<Integer> probeColumns,
            List<Integer> buildColumns,
            BroadcastJoin join,
            boolean preservesBuild)
            implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return join.getOutputTypes();
        }
    }

    /**
     * Compresses the long strings of a scan for the {@link BuildImage} of a table, except in the columns {@code keys}. A
     * header row precedes each split: each of its strings holds the symbols of its column, or is empty if the column is not
     * compressed in that split.
     */
    record CompressStrings(PlanNode input, List<Integer> keys) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** Builds the image that {@code request} describes from its input, in one task, and emits one row that locates it. */
    record BuildImage(PlanNode input, String request) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return List.of(Type.VARCHAR);
        }
    }

    /**
     * Looks each input row up by its key and keeps the input order. It emits {@code probeOutputs}, then
     * {@code lookupOutputs}.
     *
     * @param joinType INNER or LEFT
     * @param probeKey the input column, with the layout and scale of the table's key
     * @param lookupColumns the columns to fetch, which may include the key or be empty
     * @param residual over the input's columns followed by {@code lookupColumns}
     * @param hasLocalKeys whether the input is stored in hash buckets of the key, so that only their workers look a key up
     */
    record LookupJoin(
            PlanNode input,
            JoinType joinType,
            String tableName,
            int probeKey,
            List<Column> lookupColumns,
            @Nullable Expression residual,
            List<Integer> probeOutputs,
            List<Integer> lookupOutputs,
            @Ignorable boolean hasLocalKeys)
            implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            List<Type> lookupTypes = lookupColumns.stream().map(Column::type).toList();
            return concatenate(select(input.getOutputTypes(), probeOutputs), select(lookupTypes, lookupOutputs));
        }
    }

    /**
     * Emits {@code keys}, then {@code calls}. Without keys it emits one row even for no input, unless it is partial.
     *
     * @param partial whether a later step merges the output, so that a group may be emitted several times
     * @param expectedGroupCount the groups of one worker, if a partial aggregation is expected to pay off although its first
     *     rows may all be distinct; otherwise 0
     */
    record Aggregate(
            PlanNode input, List<Integer> keys, List<AggregateCall> calls, boolean partial, long expectedGroupCount)
            implements PlanNode {
        public Aggregate(PlanNode input, List<Integer> keys, List<AggregateCall> calls, boolean partial) {
            this(input, keys, calls, partial, 0);
        }

        @Override
        public List<Type> getOutputTypes() {
            return concatenate(
                    select(input.getOutputTypes(), keys),
                    calls.stream().map(AggregateCall::type).toList());
        }
    }

    /**
     * Emits the first {@code limit} rows in {@code order}; all of them if {@code limit} is Long.MAX_VALUE.
     *
     * @param groupedKeyCount the rows that are equal in this many leading keys must be adjacent and in order, but those groups may
     *     follow each other in any order. It is 0 if there is a limit.
     */
    record Sort(
            PlanNode input,
            List<SortKey> order,
            long limit,
            @Ignorable int groupedKeyCount) implements PlanNode {
        public Sort(PlanNode input, List<SortKey> order, long limit) {
            this(input, order, limit, 0);
        }

        @Override
        public List<Type> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** Emits the rows of each value of {@code groupColumn} together, in {@code order}. Its values are small integers, and not NULL. */
    record GroupSort(PlanNode input, int groupColumn, List<SortKey> order) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** Emits {@code outputs}, then {@code calls}. The rows of each partition of its input are adjacent, and in {@code order}. */
    record Window(
            PlanNode input,
            List<Integer> partitionKeys,
            List<SortKey> order,
            List<Integer> outputs,
            List<WindowCall> calls)
            implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return concatenate(
                    select(input.getOutputTypes(), outputs),
                    calls.stream().map(WindowCall::type).toList());
        }
    }

    /**
     * Drops rows whose rank in {@code order} within their partition exceeds {@code limit}. It may keep any of them.
     *
     * @param dense whether equal rows count once
     */
    record RankFilter(PlanNode input, List<Integer> partitionKeys, List<SortKey> order, int limit, boolean dense)
            implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** Skips {@code offset} rows and emits the next {@code limit}. */
    record Limit(PlanNode input, long offset, long limit) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** Emits {@code outputs} of about one in {@code stride} rows, to choose the bounds of range partitions. */
    record Sample(PlanNode input, int stride, List<Integer> outputs) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return select(input.getOutputTypes(), outputs);
        }
    }

    /** Adds the BIGINT bucket of {@code keys}, by the hash function of the stored format. */
    record AssignBucket(PlanNode input, List<Integer> keys, int bucketCount) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return concatenate(input.getOutputTypes(), List.of(Type.BIGINT));
        }
    }

    /** Adds the BIGINT number of {@code bounds} that sort before the row in {@code order}. */
    record AssignRange(PlanNode input, List<SortKey> order, RangeBounds bounds) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return concatenate(input.getOutputTypes(), List.of(Type.BIGINT));
        }
    }

    /** Stores its input as durable segment files on its worker. Each task emits one row that describes its files. */
    record TableWrite(PlanNode input, WriteSpec spec) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return List.of(Type.VARBINARY);
        }
    }

    /** Uploads its input to new files of an object store, and emits one row that describes them. */
    record Export(PlanNode input, ExportSpec spec) implements PlanNode {
        @Override
        public List<Type> getOutputTypes() {
            return List.of(Type.VARBINARY);
        }
    }

    /**
     * Emits the image of a {@link JoinType#RUNTIME_FILTER} of its input rows, which are keys: the bounds of the integer keys, a BIGINT
     * offset and a VARBINARY page. Since cluster version 12.
     *
     * @param maxWordCount bounds the size of the filter, in words of 64 bits
     * @param isPartitioned whether several tasks each get a part of the keys, and fill a Bloom filter of exactly that size
     * @param isDroppable whether a task may stop applying the filter, so that only some rows of a key pass
     */
    record BuildRuntimeFilter(PlanNode input, int maxWordCount, boolean isPartitioned, boolean isDroppable)
            implements PlanNode {
        /** With more, a Bloom filter passes over 15% of the other keys. */
        public static final int MAX_KEYS_PER_WORD = 16;

        @Override
        public List<Type> getOutputTypes() {
            return concatenate(input.getOutputTypes(), List.of(Type.BIGINT, Type.VARBINARY));
        }
    }

    private static List<Type> select(List<Type> types, List<Integer> indexes) {
        return indexes.stream().map(types::get).toList();
    }

    private static List<Type> concatenate(List<Type> first, List<Type> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
