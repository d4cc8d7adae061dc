package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes splits from its factory and emits one at a time. While it decodes one, it reads the next from disk. */
final class ScanOperator implements SourceOperator {
    private final ScanFactory factory;
    private final OperatorContext context;
    private final SplitReader reader;
    private final ChunkDeriver deriver;
    /** The current split, and at most one that is read ahead. */
    private final Deque<SplitLoad> loads = new ArrayDeque<>(2);

    private boolean isSplitOpen;
    private boolean isFinished;

    ScanOperator(ScanFactory factory, OperatorContext context, SplitReader reader, ChunkDeriver deriver) {
        this.deriver = deriver;
        this.factory = factory;
        this.context = context;
        this.reader = reader;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (isSplitOpen && reader.isExhausted()) {
            // Not earlier, because the last batch may point into the chunks.
            loads.removeFirst().close();
            isSplitOpen = false;
            factory.completeSplit();
        }
        return isSplitOpen || openSplit() ? reader.readBatch() : null;
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return isSplitOpen || loads.isEmpty() ? null : loads.getFirst().getBlocker();
    }

    @Override
    public void close() {
        loads.forEach(SplitLoad::close);
    }

    /** Does one step toward opening the next split, and returns whether it is open. */
    private boolean openSplit() {
        if (loads.isEmpty() && !startLoad()) {
            isFinished = true;
            return false;
        }
        SplitLoad load = loads.getFirst();
        if (!load.advance()) {
            if (loads.size() == 1 && factory.canReadAhead()) {
                startLoad();
            }
            return false;
        }
        List<ColumnReader> columns = deriver.advance(load);
        if (columns == null) {
            return false;
        }
        ScanSplit split = load.getSplit();
        reader.openSplit(split.id(), split.getLayout().rowCount(), columns);
        isSplitOpen = true;
        return true;
    }

    /** Returns false if no split is left. */
    @SuppressWarnings("FutureReturnValueIgnored") // Each load reports its own completion and failure.
    private boolean startLoad() {
        ScanSplit split = factory.takeSplit();
        if (split == null) {
            return false;
        }
        SplitLoad load = new SplitLoad(split);
        loads.addLast(load);
        factory.acquireChunks(load, context.getMemory());
        List<ChunkLoad> reads = load.claimReads();
        factory.countMisses(reads.size());
        if (!reads.isEmpty()) {
            context.runIo(() -> {
                reads.forEach(ChunkLoad::readPages);
                return true;
            });
        }
        return true;
    }
}
