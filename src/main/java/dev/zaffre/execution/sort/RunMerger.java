package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillRun;
import dev.zaffre.plan.SortKey;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Emits the first rows of spilled runs in order. While memory is too short to read all runs, it merges some into one. */
final class RunMerger implements SourceOperator {
    private static final int MIN_FAN_IN = 4;
    private static final int MAX_FAN_IN = 256;

    private final ArrayDeque<SpillRun> runs;
    private final SpillFile file;
    private final List<Type> types;
    private final List<SortKey> order;
    private final long limit;
    private final OperatorContext context;
    private @Nullable SortedMerge merge;
    /** Receives the rows of {@link #merge}, unless that is the last merge. */
    private @Nullable SpillRun target;

    private long remainingRowCount;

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
        this.limit = limit;
        this.context = context;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (merge == null) {
            if (file.flush()) {
                startMerge();
            }
        } else if (target == null) {
            return readBatch(merge);
        } else if (remainingRowCount == 0 || merge.isFinished()) {
            merge.close();
            merge = null;
        } else if (file.isWritable()) {
            Batch batch = readBatch(merge);
            if (batch != null) {
                file.write(batch, target);
            }
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return merge != null && target == null && (remainingRowCount == 0 || merge.isFinished());
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        CompletableFuture<?> writeBlocker = file.getBlocker();
        return writeBlocker != null || merge == null ? writeBlocker : merge.getBlocker();
    }

    private void startMerge() {
        int fanIn = chooseFanIn();
        boolean isLastMerge = runs.size() <= fanIn;
        int runCount = isLastMerge ? runs.size() : Math.min(fanIn, runs.size() - fanIn + 1);
        merge = new SortedMerge(
                Stream.generate(runs::remove)
                        .limit(runCount)
                        .map(file::createReader)
                        .toList(),
                types,
                order,
                context);
        remainingRowCount = limit;
        target = null;
        if (!isLastMerge) {
            target = new SpillRun();
            runs.add(target);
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
        int rowCount = (int) Math.min(batch.rowCount(), remainingRowCount);
        remainingRowCount -= rowCount;
        return batch.slice(0, rowCount);
    }
}
