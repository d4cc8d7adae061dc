package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.StepStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Measures the operators of one step on one node. Any thread may read it while they run. */
public final class StepMeter {
    private final int taskCount;
    private final boolean isTimed;
    private final AtomicLong rowCount = new AtomicLong();
    private final AtomicLong byteCount = new AtomicLong();
    private final AtomicLong runNanos = new AtomicLong();
    private final AtomicLong waitNanos = new AtomicLong();
    private final AtomicLong peakMemoryBytes = new AtomicLong();

    /** Unless it {@code isTimed}, the meter costs one addition for each batch, and never reads the clock. */
    public StepMeter(int taskCount, boolean isTimed) {
        this.taskCount = taskCount;
        this.isTimed = isTimed;
    }

    /** Returns a factory of measured operators. {@code factory} stays the one to close. */
    public OperatorFactory meterOperators(OperatorFactory factory, boolean countsOutput) {
        return context -> new MeteredOperator(factory.createOperator(context), context.getMemory(), countsOutput);
    }

    /** Counts output that is not emitted as batches. */
    public void recordOutput(long addedRowCount, long addedByteCount) {
        rowCount.addAndGet(addedRowCount);
        byteCount.addAndGet(addedByteCount);
    }

    public StepStatistics getStatistics() {
        return new StepStatistics(
                taskCount, rowCount.get(), byteCount.get(), runNanos.get(), waitNanos.get(), peakMemoryBytes.get(), 0);
    }

    private final class MeteredOperator implements Operator {
        private final Operator operator;
        private final MemoryContext memory;
        private final boolean countsOutput;
        private long callStartNanos;
        private long waitStartNanos;
        private boolean isWaiting;

        MeteredOperator(Operator operator, MemoryContext memory, boolean countsOutput) {
            this.operator = operator;
            this.memory = memory;
            this.countsOutput = countsOutput;
        }

        @Override
        public String getName() {
            return operator.getName();
        }

        @Override
        public boolean needsInput() {
            return operator.needsInput();
        }

        @Override
        public void addInput(Batch batch) {
            beginCall();
            operator.addInput(batch);
            endCall();
        }

        @Override
        public void finishInput() {
            beginCall();
            operator.finishInput();
            endCall();
        }

        @Override
        public @Nullable Batch getOutput() {
            beginCall();
            Batch batch = operator.getOutput();
            endCall();
            if (batch != null && countsOutput) {
                rowCount.addAndGet(batch.rowCount());
                if (isTimed) {
                    byteCount.addAndGet(batch.computeByteCount());
                }
            }
            return batch;
        }

        @Override
        public boolean isFinished() {
            return operator.isFinished();
        }

        @Override
        public @Nullable CompletableFuture<?> getBlocker() {
            beginCall();
            CompletableFuture<?> blocker = operator.getBlocker();
            endCall();
            if (isTimed && blocker != null) {
                isWaiting = true;
                waitStartNanos = System.nanoTime();
            }
            return blocker;
        }

        @Override
        public boolean releaseMemory() {
            beginCall();
            boolean hasMoreWork = operator.releaseMemory();
            endCall();
            return hasMoreWork;
        }

        @Override
        public void releaseBuffers() {
            operator.releaseBuffers();
        }

        @Override
        public long computeMaxGrowth(InputMeter input) {
            return operator.computeMaxGrowth(input);
        }

        @Override
        public boolean isSwappable() {
            return operator.isSwappable();
        }

        @Override
        public boolean hasUnboundedRowCost() {
            return operator.hasUnboundedRowCost();
        }

        @Override
        public void close() {
            beginCall();
            operator.close();
            endCall();
        }

        private void beginCall() {
            if (isTimed) {
                callStartNanos = System.nanoTime();
                if (isWaiting) {
                    isWaiting = false;
                    waitNanos.addAndGet(callStartNanos - waitStartNanos);
                }
            }
        }

        private void endCall() {
            if (isTimed) {
                runNanos.addAndGet(System.nanoTime() - callStartNanos);
                peakMemoryBytes.accumulateAndGet(memory.getUsedBytes(), Math::max);
            }
        }
    }
}
