package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.execution.expression.LongRange;
import dev.zaffre.execution.expression.Predicate;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.scan.ScanFilter.RangeTest;
import dev.zaffre.storage.scan.ScanFilter.StringTest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Filters the decoded chunks of one split after another, and materializes the selected rows in batches. Simple
 * conjuncts reduce a mask of the whole split; each other conjunct materializes its own columns for the remaining rows.
 */
final class SplitReader {
    private final ScanFilter filter;
    private final @Nullable TopNThreshold threshold;
    private final List<Integer> outputs;
    private final int batchSize;
    private final MemoryContext memory;
    private final List<ScratchVector> scratchVectors = new ArrayList<>();
    private final List<StringFilter> stringFilters = new ArrayList<>();
    private final List<Residual> residuals = new ArrayList<>();
    private final RowMask mask = new RowMask();

    private final List<Residual> activeResiduals = new ArrayList<>();
    private List<ColumnReader> chunks = List.of();
    private int splitId;
    private int[] candidateRows = {};
    private int[] selectedRows = {};
    private int selectedCount;

    SplitReader(
            PlanNode.Scan scan,
            ScanFilter filter,
            @Nullable TopNThreshold threshold,
            int batchSize,
            MemoryContext memory) {
        this.filter = filter;
        this.threshold = threshold;
        this.outputs = scan.outputs();
        this.batchSize = batchSize;
        this.memory = memory;
        scan.columns().forEach(column -> scratchVectors.add(new ScratchVector(column.type(), memory)));
        for (StringTest test : filter.strings()) {
            VectorBuilder value =
                    new VectorBuilder(scan.columns().get(test.columnIndex()).type(), memory);
            JavaValues.append(value, test.value());
            stringFilters.add(new StringFilter(test, value.build(), createResidual(test.conjunct())));
        }
        filter.residuals().forEach(conjunct -> residuals.add(createResidual(conjunct)));
    }

    /** Starts a split, which has a chunk for each column of the scan. */
    void openSplit(int newSplitId, int rowCount, List<ColumnReader> newChunks) {
        splitId = newSplitId;
        chunks = newChunks;
        mask.reset(rowCount);
        if (threshold != null) {
            threshold.retainCandidates(getChunk(threshold.getColumnIndex()), mask);
        }
        for (RangeTest test : filter.ranges()) {
            LongRange range = test.range();
            getChunk(test.columnIndex()).retainRange(range.minimum(), range.maximum(), range.negated(), mask);
        }
        filter.nonNullColumns().forEach(columnIndex -> getChunk(columnIndex).retainNonNull(mask));
        activeResiduals.clear();
        stringFilters.forEach(this::applyStringFilter);
        activeResiduals.addAll(residuals);
        if (selectedRows.length < batchSize) {
            int maxCount = Math.min(batchSize, mask.countRows());
            selectedRows = ScratchArrays.ensureLength(selectedRows, maxCount);
            candidateRows = ScratchArrays.ensureLength(candidateRows, maxCount);
        }
    }

    boolean isExhausted() {
        return mask.isExhausted() && selectedCount == 0;
    }

    /** Examines up to a batch of candidate rows. Returns no batch until half a batch is selected or the split ends. */
    @Nullable
    Batch readBatch() {
        Batch batch = readSelectedRows();
        if (batch != null && threshold != null) {
            threshold.addRows(batch);
        }
        return batch;
    }

    private @Nullable Batch readSelectedRows() {
        if (mask.isExhausted()) {
            return null;
        }
        if (mask.isDense() && activeResiduals.isEmpty()) {
            return readDenseBatch();
        }
        selectRows();
        if (selectedCount == 0 || (2 * selectedCount < batchSize && !mask.isExhausted())) {
            return null;
        }
        Batch batch = readRows(outputs, selectedRows, selectedCount);
        selectedCount = 0;
        return batch;
    }

    private Batch readDenseBatch() {
        int firstRow = mask.getNextRow();
        int count = mask.takeRange(batchSize);
        List<Vector> vectors = new ArrayList<>(outputs.size());
        for (int columnIndex : outputs) {
            vectors.add(chunks.get(columnIndex).readRange(firstRow, count, scratchVectors.get(columnIndex)));
        }
        return new Batch(count, vectors, splitId);
    }

    private void selectRows() {
        int count = mask.takeRows(candidateRows, batchSize - selectedCount);
        for (int index = 0; index < activeResiduals.size() && count > 0; index++) {
            Residual residual = activeResiduals.get(index);
            count = residual.predicate().select(readRows(residual.columnIndexes(), candidateRows, count));
            retainRows(candidateRows, residual.predicate().getRows(), count);
        }
        System.arraycopy(candidateRows, 0, selectedRows, selectedCount, count);
        selectedCount += count;
    }

    private static void retainRows(int[] rows, int[] retainedIndexes, int count) {
        for (int index = 0; index < count; index++) {
            rows[index] = rows[retainedIndexes[index]];
        }
    }

    private Batch readRows(List<Integer> columnIndexes, int[] rows, int count) {
        List<Vector> vectors = new ArrayList<>(columnIndexes.size());
        for (int columnIndex : columnIndexes) {
            vectors.add(chunks.get(columnIndex).readRows(rows, count, scratchVectors.get(columnIndex)));
        }
        return new Batch(count, vectors, splitId);
    }

    private void applyStringFilter(StringFilter stringFilter) {
        int columnIndex = stringFilter.test().columnIndex();
        Dictionary dictionary = chunks.get(columnIndex) instanceof ColumnChunk chunk ? chunk.getDictionary() : null;
        if (dictionary == null) {
            activeResiduals.add(stringFilter.fallback());
            return;
        }
        Vector value = stringFilter.value();
        int code = dictionary.findCode(value.getStringAddress(0), value.getStringLength(0));
        getChunk(columnIndex).retainRange(code, code, stringFilter.test().negated(), mask);
    }

    /** Returns a column that is in memory as a whole, as every column is but a derived one of flat strings. */
    private ColumnChunk getChunk(int columnIndex) {
        return (ColumnChunk) chunks.get(columnIndex);
    }

    private Residual createResidual(Expression conjunct) {
        List<Integer> columnIndexes =
                Expressions.findColumns(conjunct).stream().boxed().toList();
        return new Residual(
                columnIndexes, new Predicate(Expressions.remapColumns(conjunct, columnIndexes::indexOf), memory));
    }

    /** A conjunct over a batch of {@code columnIndexes}. */
    private record Residual(List<Integer> columnIndexes, Predicate predicate) {}

    /** {@code fallback} evaluates the test on flat chunks. */
    private record StringFilter(StringTest test, Vector value, Residual fallback) {}
}
