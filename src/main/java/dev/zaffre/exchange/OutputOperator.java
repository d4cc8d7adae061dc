package dev.zaffre.exchange;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.CountingSort;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.ScratchArrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The last operator of a task: it partitions rows among the task's sinks, and encodes them. */
public final class OutputOperator implements Operator {
    /** Rows for a single sink wait this long for a full batch, so that a selective query streams its first rows. */
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A slow consumer's queue of up to this size stays in memory, since each of its frames would be spilled in turn. */
    private static final long MAX_RESIDENT_QUEUE_BYTES = 2L * Batch.MAX_BYTE_COUNT;

    private final List<FrameSink> sinks;
    private final @Nullable Partitioner partitioner;
    private final Supplier<SplitCoverage> coverage;
    private final boolean hashesRows;
    private final FrameAssembler assembler;
    private final CpuAccount cpuAccount;
    private final int batchSize;
    private int[] partitions = {};
    private int[] partitionedRows = {};
    private int[] partitionRows = {};
    private final int[] partitionEnds;
    private long delayStartNanos = System.nanoTime();
    private @Nullable CompletableFuture<?> blocker;
    private boolean inputFinished;
    private boolean isConsumerIdle;

    /**
     * Creates the operator.
     *
     * @param partitionCount the number of {@code sinks}, or a multiple of it if their consumers forward the frames
     * @param partitioner absent for a single partition
     * @param hasher present for result rows, whose frames carry its sum
     * @param coverage the splits that this task accounts for, read at the end of its input
     */
    public OutputOperator(
            List<Type> types,
            List<FrameSink> sinks,
            int partitionCount,
            @Nullable Partitioner partitioner,
            @Nullable RowHasher hasher,
            Supplier<SplitCoverage> coverage,
            OperatorContext context) {
        this.sinks = sinks;
        hashesRows = hasher != null;
        cpuAccount = context.getFragment().cpuAccount();
        this.partitioner = partitioner;
        this.coverage = coverage;
        List<Integer> hashKeys = partitioner == null ? List.of() : partitioner.listHashKeys();
        assembler = new FrameAssembler(types, sinks, partitionCount, hashKeys, hasher, context.getMemory());
        batchSize = context.getBatchSize();
        partitionEnds = new int[partitionCount + 1];
    }

    @Override
    public boolean needsInput() {
        return blocker == null && !inputFinished;
    }

    @Override
    public void addInput(Batch batch) {
        if (partitioner == null) {
            if (hashesRows && batch.sourceId() != Batch.NO_SOURCE) {
                cpuAccount.markStreaming();
            }
            assembler.append(batch);
            if (batch.rowCount() == batchSize) {
                delayStartNanos = System.nanoTime();
            }
        } else {
            partitions = ScratchArrays.ensureLength(partitions, batch.rowCount());
            partitioner.assignPartitions(batch, partitions);
            appendPartitions(batch);
        }
        flushSinks();
    }

    @Override
    public void finishInput() {
        inputFinished = true;
        assembler.writeFrames(true);
        FrameSink.finishAll(sinks, coverage.get());
        flushSinks();
    }

    @Override
    public @Nullable Batch getOutput() {
        if (blocker != null) {
            flushSinks();
        } else if (partitioner == null && System.nanoTime() - delayStartNanos > MAX_DELAY_NANOS) {
            assembler.writeFrames(false);
            delayStartNanos = System.nanoTime();
            flushSinks();
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return inputFinished && blocker == null;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return blocker;
    }

    @Override
    public boolean releaseMemory() {
        boolean isSpilling = false;
        for (FrameSink sink : sinks) {
            isSpilling |= sink.spillFrames(isConsumerIdle ? 0 : MAX_RESIDENT_QUEUE_BYTES);
        }
        isConsumerIdle = false;
        if (isSpilling) {
            flushSinks();
        }
        return isSpilling;
    }

    @Override
    public void releaseBuffers() {
        assembler.releaseBuffers();
        isConsumerIdle = true;
    }

    @Override
    public void close() {
        sinks.forEach(FrameSink::close);
    }

    private void appendPartitions(Batch batch) {
        partitionedRows = ScratchArrays.ensureLength(partitionedRows, batch.rowCount());
        CountingSort.sortRows(partitions, batch.rowCount(), partitionEnds, partitionEnds.length - 1, partitionedRows);
        for (int partition = 0; partition < partitionEnds.length - 1; partition++) {
            int start = partition == 0 ? 0 : partitionEnds[partition - 1];
            int count = partitionEnds[partition] - start;
            if (count > 0) {
                partitionRows = ScratchArrays.ensureLength(partitionRows, count);
                System.arraycopy(partitionedRows, start, partitionRows, 0, count);
                assembler.appendRows(partition, batch, partitionRows, count);
            }
        }
    }

    private void flushSinks() {
        blocker = FrameSink.flushAll(sinks);
    }
}
