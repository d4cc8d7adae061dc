package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.storage.segment.RowMask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes splits from its factory and emits one at a time. While the first waits for the disk, it prepares the next ones. */
final class ScanOperator implements SourceOperator {
    /** A query that is still interactive has more reads in flight, and so gets a larger share of a busy disk. */
    private static final int MAX_INTERACTIVE_LOAD_COUNT = 8;

    private static final int MAX_BATCH_LOAD_COUNT = 2;
    private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

    private final ScanFactory factory;
    private final int taskIndex;
    private final OperatorContext context;
    private final List<ScanColumn> columns;
    private final SplitReader reader;
    private final PageCache pageCache;
    private final Deque<SplitLoad> loads = new ArrayDeque<>();
    private final Deque<RowMask> spareMasks = new ArrayDeque<>();

    private boolean isEmitting;
    private boolean isFinished;
    private @Nullable CompletableFuture<?> blocker;

    ScanOperator(
            ScanFactory factory, int taskIndex, OperatorContext context, List<ScanColumn> columns, SplitReader reader) {
        this.factory = factory;
        this.taskIndex = taskIndex;
        this.context = context;
        this.columns = columns;
        this.reader = reader;
        pageCache = new PageCache(context.getMemory());
    }

    @Override
    public @Nullable Batch getOutput() {
        blocker = null;
        if (loads.isEmpty() && !startLoad()) {
            isFinished = true;
            return null;
        }
        SplitLoad load = loads.getFirst();
        if (load.getBlocker() != null) {
            blocker = readAhead();
            return null;
        }
        isEmitting = isEmitting || reader.prepareSplit(load);
        Batch batch = isEmitting ? reader.readBatch(load) : null;
        if (isEmitting && batch == null) {
            // Not earlier, because the last batch may point into the chunks.
            loads.removeFirst().releaseColumns();
            spareMasks.push(load.getMask());
            isEmitting = false;
            factory.completeSplit();
        }
        return batch;
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return blocker;
    }

    @Override
    public void releaseBuffers() {
        loads.stream().filter(load -> load.getBlocker() == null).forEach(SplitLoad::releaseColumns);
        columns.forEach(column -> column.scratch().release());
        pageCache.closeFiles();
        isEmitting = false;
    }

    @Override
    public void close() {
        loads.forEach(SplitLoad::releaseColumns);
        pageCache.closeFiles();
    }

    /** Takes one step for a later split, or returns the future to wait for if there is none to take. */
    private @Nullable CompletableFuture<?> readAhead() {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (SplitLoad load : loads) {
            CompletableFuture<?> read = load.getBlocker();
            if (read != null) {
                reads.add(read);
            } else if (reads.isEmpty() || !reader.prepareSplit(load)) {
                return null;
            }
        }
        boolean isInteractive = context.getFragment().cpuAccount().isInteractive();
        boolean hasStarted = loads.size() < (isInteractive ? MAX_INTERACTIVE_LOAD_COUNT : MAX_BATCH_LOAD_COUNT)
                && context.getMemory().getUsedBytes() < MAX_READ_AHEAD_BYTES
                && context.getMemory().canGrow(MAX_READ_AHEAD_BYTES)
                && factory.canReadAhead()
                && startLoad();
        return hasStarted ? null : CompletableFuture.anyOf(reads.toArray(CompletableFuture[]::new));
    }

    /** Returns false if no split is left. */
    private boolean startLoad() {
        ScanSplit split = factory.takeSplit(taskIndex);
        if (split != null) {
            factory.getResources().metrics.scannedRows().add(split.getRowCount());
            RowMask mask = spareMasks.isEmpty() ? new RowMask() : spareMasks.pop();
            loads.addLast(new SplitLoad(split, mask, columns, factory, pageCache, context));
        }
        return split != null;
    }
}
