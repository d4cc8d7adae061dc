package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.sort.RowOrder;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.storage.conversion.BoundaryCollector;
import dev.zaffre.storage.conversion.ColumnSketch;
import dev.zaffre.storage.conversion.SplitEncoder;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.transport.codec.RecordCodec;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link PlanNode.TableWrite}. It buffers one split, encodes it one column at a time, and has it written while it
 * buffers the next.
 */
final class TableWriteOperator implements Operator {
    /** The limit of a split's decoded values, which bounds the memory of a scan's task. */
    private static final long MAX_SPLIT_SIZE = 24 << 20;

    /** The buffer and the encoder may each take twice the size of a split, and the task's other steps need memory too. */
    private static final int MEMORY_DIVISOR = 16;

    private static final long MAX_FILE_VALUE_SIZE = 4L << 30;

    /** A split with this many rows ends with its partition. */
    private static final int MIN_PARTITION_SPLIT_ROW_COUNT = 8_192;

    private final WriteSpec spec;
    private final FileOutput output;
    private final OperatorContext context;
    private final long maxSplitSize;
    private final RowOrder keyOrder;
    private final BatchBuilder buffer;

    /** An input row with the file keys of the last buffered one, if the current file has rows. */
    private final BatchBuilder keyRow;

    private final List<ColumnSketch> sketches;
    private final BoundaryCollector boundaries;
    private final long[] valueByteCounts;
    private final long[] hashes;
    private final Iterator<Integer> plannedRowCounts;

    private @Nullable Batch input;
    private @Nullable SplitEncoder encoder;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
    private int remainingPlannedRowCount;
    private int sourceId = Batch.NO_SOURCE;
    private long rangeIndex;
    private long splitSize;
    private long fileValueSize;
    private long fileRowCount;
    private int fileSplitCount;
    private boolean isFileComplete;
    private boolean isInputFinished;
    private boolean isFinished;

    TableWriteOperator(PlanNode.TableWrite node, FileOutput output, OperatorContext context) {
        spec = node.spec();
        this.output = output;
        this.context = context;
        MemoryContext memory = context.getMemory();
        maxSplitSize = Math.min(MAX_SPLIT_SIZE, memory.getPool().getLimit() / MEMORY_DIVISOR);
        keyOrder = new RowOrder(SortKey.listAscending(spec.fileKeys().listColumns()));
        buffer = new BatchBuilder(Lists.transform(spec.columns(), Column::type), memory);
        keyRow = new BatchBuilder(node.input().getOutputTypes(), memory);
        sketches = ColumnSketch.createAll(spec.columns().size());
        boundaries = new BoundaryCollector(spec.columns(), spec.rangeColumnIndexes());
        valueByteCounts = new long[spec.columns().size()];
        hashes = new long[context.getBatchSize()];
        plannedRowCounts = spec.plannedSplitRowCounts().iterator();
    }

    @Override
    public boolean needsInput() {
        return input == null && encoder == null && !isFileComplete && !isInputFinished;
    }

    @Override
    public void addInput(Batch batch) {
        input = batch;
    }

    @Override
    public void finishInput() {
        isInputFinished = true;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (getBlocker() != null) {
            return null;
        }
        if (lastWrite.isDone()) {
            var _ = Futures.getResult(lastWrite);
        }
        if (encoder != null) {
            continueSplit(encoder);
        } else if (isFileComplete) {
            finishFile();
        } else if (input != null) {
            consumeInput(input);
        } else if (isInputFinished && fileRowCount > 0) {
            endSplit(/* endsFile= */ true);
        } else if (isInputFinished) {
            return emitResult();
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        boolean needsOutput = encoder != null || isFileComplete || isInputFinished;
        return needsOutput && !lastWrite.isDone() ? lastWrite : null;
    }

    @Override
    public void close() {
        BlockingTasks.start(output::deleteIncompleteFile);
    }

    private void consumeInput(Batch batch) {
        if (remainingPlannedRowCount == 0 && plannedRowCounts.hasNext()) {
            remainingPlannedRowCount = plannedRowCounts.next();
        }
        boolean isPlanned = remainingPlannedRowCount > 0;
        if (!isPlanned && batch.sourceId() != sourceId && buffer.getRowCount() >= spec.minSplitRowCount()) {
            endSplit(/* endsFile= */ false);
            return;
        }
        sourceId = batch.sourceId();
        int rangeColumn = spec.fileKeys().rangeColumn();
        long batchRangeIndex = rangeColumn == WriteSpec.NO_COLUMN
                ? 0
                : batch.getColumn(rangeColumn).getLong(0);
        if (fileRowCount > 0 && (batchRangeIndex != rangeIndex || fileRowCount == spec.maxFileRowCount())) {
            endSplit(/* endsFile= */ true);
            return;
        }
        if (fileRowCount == 0 || keyOrder.compareRows(keyRow.build(Batch.NO_SOURCE), 0, batch, 0) != 0) {
            if (buffer.getRowCount() >= MIN_PARTITION_SPLIT_ROW_COUNT) {
                endSplit(/* endsFile= */ false);
                return;
            }
            rangeIndex = batchRangeIndex;
            keyRow.reset();
            keyRow.appendRange(batch, 0, 1);
        }
        int count = Ints.min(
                countRowsWithKeys(batch),
                WriteSpec.MAX_SPLIT_ROW_COUNT - buffer.getRowCount(),
                Ints.saturatedCast(spec.maxFileRowCount() - fileRowCount),
                isPlanned ? remainingPlannedRowCount : Integer.MAX_VALUE);

        count = bufferRows(batch, count);
        input = count == batch.rowCount() ? null : batch.slice(count, batch.rowCount() - count);
        remainingPlannedRowCount -= isPlanned ? count : 0;
        if ((isPlanned && remainingPlannedRowCount == 0)
                || buffer.getRowCount() == WriteSpec.MAX_SPLIT_ROW_COUNT
                || splitSize >= maxSplitSize) {
            endSplit(/* endsFile= */ false);
        }
    }

    /** Returns how many leading rows of {@code batch} have the file keys of {@link #keyRow}. */
    private int countRowsWithKeys(Batch batch) {
        Batch keys = keyRow.build(Batch.NO_SOURCE);
        int low = 0;
        int high = batch.rowCount();
        for (int row = high - 1; low < high; row = (low + high) >>> 1) {
            if (keyOrder.compareRows(keys, 0, batch, row) == 0) {
                low = row + 1;
            } else {
                high = row;
            }
        }
        return low;
    }

    /** Buffers up to {@code maxCount} rows and returns their number. It is lower if dictionaries expand to many bytes. */
    private int bufferRows(Batch batch, int maxCount) {
        long[] sizes = new long[sketches.size()];
        long totalSize = 0;
        for (int index = 0; index < sizes.length; index++) {
            Vector vector = batch.getColumn(index);
            boolean isString = vector.getLayout() == Layout.STRING;
            sizes[index] = isString ? vector.sumStringLengths(maxCount) : 8L * vector.getWordCount() * maxCount;
            totalSize += sizes[index] + (isString ? 8L * maxCount : 0);
        }
        if (totalSize > Batch.MAX_BYTE_COUNT && maxCount > 1) {
            return bufferRows(batch, maxCount / 2);
        }
        for (int index = 0; index < sizes.length; index++) {
            sketches.get(index).addValues(batch.getColumn(index), maxCount, hashes);
            valueByteCounts[index] += sizes[index];
        }
        buffer.appendRange(batch, 0, maxCount);
        splitSize += totalSize;
        fileValueSize += totalSize;
        fileRowCount += maxCount;
        return maxCount;
    }

    private void endSplit(boolean endsFile) {
        if (buffer.getRowCount() > 0) {
            Batch rows = buffer.build(Batch.NO_SOURCE);
            boundaries.addSplit(rows, context.getMemory());
            encoder = new SplitEncoder(rows, context.getMemory());
            fileSplitCount++;
        }
        isFileComplete = endsFile
                || fileSplitCount == WriteSpec.getMaxFileSplitCount(sketches.size())
                || fileValueSize >= MAX_FILE_VALUE_SIZE;
    }

    private void continueSplit(SplitEncoder split) {
        if (!split.isComplete()) {
            split.encodeNextColumn();
            return;
        }
        encoder = null;
        buffer.reset();
        splitSize = 0;
        startWrite(() -> output.writeSplit(split));
    }

    private void finishFile() {
        int finishedRangeIndex = Math.toIntExact(rangeIndex);
        isFileComplete = false;
        fileRowCount = 0;
        fileSplitCount = 0;
        fileValueSize = 0;
        Map<String, ChunkStatistics> boundaryStatistics = boundaries.finishFile();
        startWrite(() -> output.finishFile(finishedRangeIndex, boundaryStatistics));
    }

    private void startWrite(Runnable write) {
        lastWrite = context.runIo(BlockingTasks::start, Executors.callable(write, true));
    }

    private Batch emitResult() {
        isFinished = true;
        BatchBuilder result = new BatchBuilder(List.of(Type.VARBINARY), context.getMemory());
        result.appendJavaRow(List.of(
                RecordCodec.encodeValue(new WriteResult(output.getFiles(), sketches, Longs.asList(valueByteCounts)))));
        return result.build(Batch.NO_SOURCE);
    }
}
