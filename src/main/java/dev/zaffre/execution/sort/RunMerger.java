package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillReader;
import dev.zaffre.execution.spill.SpillRun;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Emits the first rows of spilled runs in order. While memory is too short to read all runs, it merges some into one. */
final class RunMerger implements SourceOperator {
    private static final int MIN_FAN_IN = 4;
    private static final int MAX_FAN_IN = 256;

    private final ArrayDeque<SpillRun> runs;
    private final SpillFile file;
    private final List<Type> types;
    private final List<SortKey> order;
    private final OperatorContext context;
    private MemoryContext outputMemory;
    /** A copy of the last batch, which must stay valid while {@link #releaseMemory} continues the merge. */
    private BatchBuilder output;

    /** Reads the only run that is left. */
    private @Nullable SpillReader lastReader;

    /** Reads the rows that {@link #releaseMemory} merged before a write failed. The rest of {@link #merge} follows them. */
    private @Nullable SpillReader prefixReader;

    private @Nullable SortedMerge merge;
    /** Receives the rows of {@link #merge}, unless that is the last merge. */
    private @Nullable SpillRun target;

    private long mergedByteCount;
    /** The most rows that {@link #merge} has yet to produce, and the most that remain to be emitted. */
    private long unmergedRowCount;

    private long unemittedRowCount;

    RunMerger(
            List<SpillRun> runs,
            SpillFile file,
            List<Type> types,
            List<SortKey> order,
            long limit,
            OperatorContext context) {
        this.runs = new ArrayDeque<>(runs);
        this.file = file;
        this.types = types;
        this.order = order;
        this.context = context;
        outputMemory = context.getMemory().createChild();
        output = new BatchBuilder(types, outputMemory);
        unemittedRowCount = limit;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (prefixReader != null && !prefixReader.isFinished()) {
            return prefixReader.getOutput();
        }
        if (lastReader != null) {
            return lastReader.getOutput();
        }
        if (merge == null) {
            if (file.flush()) {
                startMerge();
            }
            return null;
        }
        if (target != null) {
            writeMergedRows(merge, target);
            return null;
        }
        Batch batch = readBatch(merge);
        if (batch == null) {
            return null;
        }
        unemittedRowCount = unmergedRowCount;
        output.reset();
        output.append(batch);
        return output.build(Batch.NO_SOURCE);
    }

    @Override
    public boolean isFinished() {
        if (prefixReader != null && !prefixReader.isFinished()) {
            return false;
        }
        if (lastReader != null) {
            return lastReader.isFinished();
        }
        return merge != null && target == null && (unmergedRowCount == 0 || merge.isFinished());
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        if (prefixReader != null && !prefixReader.isFinished()) {
            return prefixReader.getBlocker();
        }
        if (lastReader != null) {
            return lastReader.getBlocker();
        }
        CompletableFuture<?> writeBlocker = file.getBlocker();
        return writeBlocker != null || merge == null ? writeBlocker : merge.getBlocker();
    }

    /** Merges the remaining rows into one run, whose reader can free all its memory. */
    @Override
    public boolean releaseMemory() {
        if (lastReader != null
                || isFinished()
                || (merge != null && target == null && !file.hasRoomFor(mergedByteCount))) {
            return false;
        }
        if (merge != null) {
            writeMergedRows(merge, target != null ? target : addTarget(SpillRun.createOptional()));
        } else if (file.flush()) {
            startMerge();
        }
        return true;
    }

    @Override
    public void releaseBuffers() {
        outputMemory.close();
        outputMemory = context.getMemory().createChild();
        output = new BatchBuilder(types, outputMemory);
    }

    private void startMerge() {
        if (runs.size() == 1) {
            lastReader = file.createReader(runs.remove());
            return;
        }
        int fanIn = chooseFanIn();
        int mergedRunCount = runs.size() <= fanIn ? runs.size() : Math.min(fanIn, runs.size() - fanIn + 1);
        mergedByteCount = runs.stream()
                .limit(mergedRunCount)
                .mapToLong(SpillRun::getByteCount)
                .sum();
        List<SpillReader> readers = new ArrayList<>();
        while (readers.size() < mergedRunCount) {
            readers.add(file.createReader(runs.remove()));
        }
        merge = new SortedMerge(readers, types, order, context);
        unmergedRowCount = unemittedRowCount;
        target = null;
        if (!runs.isEmpty()) {
            addTarget(new SpillRun());
        }
    }

    private SpillRun addTarget(SpillRun run) {
        target = run;
        runs.add(target);
        return target;
    }

    private void writeMergedRows(SortedMerge source, SpillRun run) {
        if (unmergedRowCount == 0 || source.isFinished()) {
            source.close();
            merge = null;
        } else if (run.isOptional() && file.hasWriteFailed()) {
            if (file.flush()) {
                prefixReader = file.createReader(runs.remove());
                target = null;
            }
        } else if (file.isWritable()) {
            Batch batch = readBatch(source);
            if (batch != null) {
                file.write(batch, run);
            }
        }
    }

    private int chooseFanIn() {
        int fanIn = 0;
        long byteCount = 0;
        for (SpillRun run : runs) {
            byteCount += run.getReaderByteCount();
            if (fanIn == MAX_FAN_IN || !context.getMemory().canGrow(byteCount)) {
                break;
            }
            fanIn++;
        }
        return Math.max(fanIn, MIN_FAN_IN);
    }

    private @Nullable Batch readBatch(SortedMerge source) {
        Batch batch = source.getOutput();
        if (batch == null) {
            return null;
        }
        int rowCount = (int) Math.min(batch.rowCount(), unmergedRowCount);
        unmergedRowCount -= rowCount;
        return batch.slice(0, rowCount);
    }
}
