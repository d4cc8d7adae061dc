package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.RowFilter;
import dev.zaffre.execution.SliceSizer;
import dev.zaffre.execution.expression.ExpressionCost;
import dev.zaffre.execution.expression.LongRange;
import dev.zaffre.execution.expression.Predicate;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.storage.scan.ScanCondition.Disjunction;
import dev.zaffre.storage.scan.ScanCondition.NullTest;
import dev.zaffre.storage.scan.ScanCondition.RangeTest;
import dev.zaffre.storage.scan.ScanCondition.Residual;
import dev.zaffre.storage.scan.ScanCondition.StringTest;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkFilters;
import dev.zaffre.storage.segment.RowMask;
import dev.zaffre.storage.segment.Rows;
import dev.zaffre.storage.segment.SegmentLayout.StoredChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the conditions of a scan to the splits of one task, and decodes the rows that pass. Each condition loads its own
 * columns for the rows that are left, so a column is not read for a split or a block that an earlier condition has excluded.
 */
final class SplitReader {
    private final List<SplitFilter> filters = new ArrayList<>();
    private final @Nullable TopNThreshold threshold;
    private final List<Integer> outputs;
    private final int batchSize;
    private final MemoryContext memory;

    /** The rows that no test of a disjunction has accepted, and those that its current test accepts. */
    private final RowMask rejectedRows = new RowMask();

    private final RowMask acceptedRows = new RowMask();
    private int[] rowIndexes = {};

    SplitReader(
            List<BlockSelector> blockSelectors,
            List<ScanCondition> conditions,
            List<ScanKeyFilter> keyFilters,
            int storedColumnCount,
            @Nullable TopNThreshold threshold,
            List<Integer> outputs,
            OperatorContext context) {
        this.threshold = threshold;
        this.outputs = outputs;
        batchSize = Math.clamp(Batch.MAX_BYTE_COUNT / (8L * outputs.size() + 1), 1, context.getBatchSize());
        memory = context.getMemory();
        List<KeySelector> keySelectors = keyFilters.stream()
                .map(filter -> new KeySelector(
                        filter.columnIndexes(), filter.probeFactory().get()))
                .toList();
        conditions.forEach(condition -> filters.add(new Selector(condition, context)));
        int storedConditionCount = (int) conditions.stream()
                .takeWhile(condition ->
                        Expressions.findColumns(condition.expression()).length() <= storedColumnCount)
                .count();
        // A comparison of packed values is cheaper than a runtime filter. The matches of a join are rarely selective.
        int comparisonCount = conditions.size();
        while (comparisonCount > storedConditionCount
                && (conditions.get(comparisonCount - 1) instanceof Residual
                        || conditions.get(comparisonCount - 1) instanceof NullTest)) {
            comparisonCount--;
        }
        filters.addAll(comparisonCount, keySelectors);
        if (threshold != null) {
            // A stored key is tested before any joined column, whose rows may each cost a probe.
            filters.add(
                    threshold.getColumnIndex() < storedColumnCount ? storedConditionCount : filters.size(),
                    load -> applyThreshold(threshold, load));
        }
        filters.addAll(0, blockSelectors);
        keySelectors.forEach(selector -> filters.addFirst(selector::filterByBounds));
    }

    private static boolean applyThreshold(TopNThreshold threshold, SplitLoad load) {
        ColumnLoad keys = load.getColumn(threshold.getColumnIndex());
        if (!keys.prepareRows(false)) {
            return false;
        }
        threshold.retainCandidates(keys.getChunk(), load.getMask());
        return true;
    }

    /** Takes one step, and returns whether the rows of {@code load} are selected and readable. */
    boolean prepareSplit(SplitLoad load) {
        while (load.getConditionIndex() < filters.size() && load.getMask().countRows() > 0) {
            if (!filters.get(load.getConditionIndex()).filterRows(load)) {
                return false;
            }
            load.finishCondition();
        }
        return load.getMask().countRows() == 0 || load.prepareColumns(outputs);
    }

    /** Returns the next rows of a prepared split; absent after the last. */
    @Nullable
    Batch readBatch(SplitLoad load) {
        Rows rows = takeRows(load, batchSize);
        if (rows == null) {
            return null;
        }
        Batch batch = readRows(load, outputs, rows);
        if (threshold != null && threshold.addRows(batch) && load.getMask().countRows() > 2 * batchSize) {
            threshold.retainCandidates(
                    load.getColumn(threshold.getColumnIndex()).getChunk(), load.getMask());
        }
        return batch;
    }

    private @Nullable Rows takeRows(SplitLoad load, int maxCount) {
        int selectedCount = load.getMask().countRows();
        rowIndexes = ScratchArrays.ensureLength(rowIndexes, Math.min(maxCount, selectedCount));
        return selectedCount == 0 ? null : load.takeRows(maxCount, rowIndexes);
    }

    private static Batch readRows(SplitLoad load, List<Integer> columnIndexes, Rows rows) {
        List<Vector> vectors = new ArrayList<>(columnIndexes.size());
        for (int columnIndex : columnIndexes) {
            vectors.add(load.getColumn(columnIndex).readSelectedRows(rows));
        }
        return new Batch(rows.getCount(), vectors, load.getSplit().id());
    }

    /** Applies a runtime filter: to the bounds of a split, and to batches of decoded keys. */
    private final class KeySelector implements SplitFilter {
        private final List<Integer> columnIndexes;
        private final RowFilter probe;

        KeySelector(List<Integer> columnIndexes, RowFilter probe) {
            this.columnIndexes = columnIndexes;
            this.probe = probe;
        }

        boolean filterByBounds(SplitLoad load) {
            StoredChunk chunk = columnIndexes.size() == 1
                            && load.getColumn(columnIndexes.getFirst()) instanceof StoredLoad key
                            && key.column.column().type().getLayout() == Layout.LONG
                    ? load.getSplit().findStoredChunk(key.column.column())
                    : null;
            if (chunk != null
                    && probe.removesRange(
                            chunk.minimum(), chunk.maximum(), load.getMask().countRows())) {
                load.getMask().removeRows(Rows.ofRange(0, load.getSplit().getRowCount()));
            }
            return true;
        }

        @Override
        public boolean filterRows(SplitLoad load) {
            if (!load.prepareColumns(columnIndexes)) {
                return false;
            }
            Rows rows = takeRows(load, batchSize);
            if (rows != null && probe.shouldTestBatch()) {
                int count = probe.selectRows(readRows(load, columnIndexes, rows));
                load.getMask().retainAmong(rows, probe.getRows(), count);
            }
            return rows == null;
        }
    }

    /** Evaluates one condition: on the encoded chunk where it can, and otherwise on batches of decoded rows. */
    private final class Selector implements SplitFilter {
        private final ScanCondition condition;
        private final List<Integer> columnIndexes;
        private final SliceSizer sizer;
        private final boolean hasUnboundedRowCost;
        private final Map<Object, Vector> stringsByValue = new HashMap<>();
        private @Nullable Predicate predicate;
        private int lastRowCount;

        Selector(ScanCondition condition, OperatorContext context) {
            this.condition = condition;
            sizer = new SliceSizer(context);
            hasUnboundedRowCost = (condition instanceof Residual || condition instanceof Disjunction)
                    && ExpressionCost.isUnbounded(List.of(condition.expression()));
            columnIndexes = Expressions.findColumns(condition.expression()).stream()
                    .boxed()
                    .toList();
        }

        @Override
        public boolean filterRows(SplitLoad load) {
            if (condition instanceof RangeTest test
                    && load.getColumn(test.columnIndex()) instanceof StoredLoad stored
                    && load.getSplit().isWithin(stored.column.column(), test.range())) {
                return true;
            }
            if (!load.prepareColumns(columnIndexes)) {
                return false;
            }
            return tryFilterChunk(load) || !filterNextBatch(load);
        }

        /** Returns false if the condition needs decoded rows. */
        private boolean tryFilterChunk(SplitLoad load) {
            if (!canFilterChunk(condition, load)) {
                return false;
            }
            filterChunk(condition, load, load.getMask());
            return true;
        }

        private static boolean canFilterChunk(ScanCondition test, SplitLoad load) {
            return switch (test) {
                case RangeTest range -> load.getColumn(range.columnIndex()).getChunk() != null;
                case NullTest nullTest -> load.getColumn(nullTest.columnIndex()).getChunk() != null;
                case StringTest string -> {
                    ColumnLoad column = load.getColumn(string.columnIndex());
                    Chunk chunk = column.getChunk();
                    yield chunk != null && (chunk.hasDictionary() || column instanceof DerivedLoad);
                }
                case Disjunction disjunction ->
                    disjunction.tests().stream().allMatch(part -> canFilterChunk(part, load));
                case Residual _ -> false;
            };
        }

        private void filterChunk(ScanCondition test, SplitLoad load, RowMask mask) {
            switch (test) {
                case RangeTest(int columnIndex, LongRange range, Expression _) ->
                    ChunkFilters.retainRange(
                            getChunk(load, columnIndex), range.minimum(), range.maximum(), range.negated(), mask);
                case NullTest(int columnIndex, boolean negated, Expression _) ->
                    ChunkFilters.retainNulls(getChunk(load, columnIndex), negated, mask);
                case StringTest string -> {
                    Chunk chunk = getChunk(load, string.columnIndex());
                    int code = findCode(string, load.getColumn(string.columnIndex()), chunk);
                    ChunkFilters.retainRange(chunk, code, code, string.negated(), mask);
                }
                case Disjunction disjunction -> {
                    rejectedRows.copyFrom(mask);
                    for (ScanCondition part : disjunction.tests()) {
                        acceptedRows.copyFrom(rejectedRows);
                        filterChunk(part, load, acceptedRows);
                        rejectedRows.subtract(acceptedRows);
                    }
                    mask.subtract(rejectedRows);
                }
                case Residual _ -> throw new IllegalArgumentException(test + " needs decoded rows");
            }
        }

        private static Chunk getChunk(SplitLoad load, int columnIndex) {
            return requireNonNull(load.getColumn(columnIndex).getChunk());
        }

        /** Returns the integer that the string of {@code test} has in {@code chunk}, or -1. */
        private int findCode(StringTest test, ColumnLoad column, Chunk chunk) {
            Vector string = stringsByValue.computeIfAbsent(test.value(), value -> {
                VectorBuilder builder = new VectorBuilder(Type.VARBINARY, memory);
                JavaValues.append(builder, value);
                return builder.build();
            });
            long address = string.getStringAddress(0);
            int length = string.getStringLength(0);
            return chunk.hasDictionary()
                    ? chunk.findEntry(address, length)
                    : requireNonNull(column.getDictionary(chunk)).findCode(address, length);
        }

        /** Returns false if no rows are left to test. */
        private boolean filterNextBatch(SplitLoad load) {
            Rows rows = takeRows(
                    load, hasUnboundedRowCost ? Math.min(batchSize, sizer.computeNextSize(lastRowCount)) : batchSize);
            if (rows == null) {
                return false;
            }
            if (predicate == null) {
                predicate =
                        new Predicate(Expressions.remapColumns(condition.expression(), columnIndexes::indexOf), memory);
            }
            Batch batch = readRows(load, columnIndexes, rows);
            sizer.beginCall();
            int count = predicate.select(batch);
            sizer.endCall();
            lastRowCount = rows.getCount();
            load.getMask().retainAmong(rows, predicate.getRows(), count);
            return true;
        }
    }
}
