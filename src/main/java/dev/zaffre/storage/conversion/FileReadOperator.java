package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.memory.MemoryContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Emits all rows of some files, in order, with one source id for each split. It reads the next split while it decodes
 * one, and decodes a split in parts if the memory limit is small.
 */
public final class FileReadOperator implements SourceOperator {
    /** The decoded rows take at most this fraction of the node's query memory. */
    private static final int MEMORY_DIVISOR = 8;

    private record Read(MemoryContext memory, CompletableFuture<Optional<SourceSplit>> split) {}

    private final OperatorContext context;
    private final Queue<Read> reads = new ArrayDeque<>();
    private final List<Vector> partColumns = new ArrayList<>();
    private MemoryContext partMemory;
    private int partStartRow;
    private int partRowCount;
    private int emittedRowCount;
    private int sourceId;
    private boolean isFinished;

    /** These two belong to the one read that is running. */
    private final Iterator<SplitStream> files;

    private @Nullable SplitStream file;

    /** {@code files} may block. */
    public FileReadOperator(Iterator<SplitStream> files, OperatorContext context) {
        this.files = files;
        this.context = context;
        partMemory = context.getMemory().createChild();
    }

    @Override
    public @Nullable Batch getOutput() {
        if (partRowCount > 0 && emittedRowCount == partRowCount) {
            releasePart();
        }
        if (reads.isEmpty()) {
            startRead();
        }
        if (!reads.element().split().isDone()) {
            return null;
        }
        SourceSplit split = Futures.getResult(reads.element().split()).orElse(null);
        if (split == null) {
            isFinished = true;
            return null;
        }
        if (partRowCount == 0) {
            startPart(split);
        }
        if (partColumns.size() < split.getColumnCount()) {
            partColumns.add(split.decodeColumn(partColumns.size(), partStartRow, partRowCount, partMemory));
            return null;
        }
        Batch batch = new Batch(partRowCount, partColumns, sourceId)
                .slice(emittedRowCount, Math.min(context.getBatchSize(), partRowCount - emittedRowCount));
        emittedRowCount += batch.rowCount();
        return batch;
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        Read read = reads.peek();
        return read == null || read.split().isDone() ? null : read.split();
    }

    @Override
    public void close() {
        if (file != null) {
            BlockingTasks.start(file::close);
        }
    }

    private void startPart(SourceSplit split) {
        long partCount =
                1 + split.estimateDecodedSize() / (context.getMemory().getPool().getLimit() / MEMORY_DIVISOR);
        partRowCount = (int) Math.min(split.getRowCount() - partStartRow, Math.ceilDiv(split.getRowCount(), partCount));
        if (partCount == 1 && context.getMemory().canGrow(2 * split.estimateDecodedSize())) {
            startRead();
        }
    }

    private void releasePart() {
        partMemory.close();
        partMemory = context.getMemory().createChild();
        partColumns.clear();
        partStartRow += partRowCount;
        partRowCount = 0;
        emittedRowCount = 0;
        if (partStartRow == reads.element().split().resultNow().orElseThrow().getRowCount()) {
            reads.remove().memory().close();
            partStartRow = 0;
            sourceId++;
        }
    }

    private void startRead() {
        MemoryContext memory = context.getMemory().createChild();
        reads.add(new Read(memory, context.runIo(BlockingTasks::start, () -> readNextSplit(memory))));
    }

    private Optional<SourceSplit> readNextSplit(MemoryContext memory) throws IOException {
        while (file != null || files.hasNext()) {
            if (file == null) {
                file = files.next();
            }
            MemoryContext splitMemory = memory.createChild();
            SourceSplit split = file.readNextSplit(splitMemory);
            if (split != null && split.getRowCount() > 0) {
                return Optional.of(split);
            }
            splitMemory.close();
            if (split == null) {
                file.close();
                file = null;
            }
        }
        return Optional.empty();
    }
}
