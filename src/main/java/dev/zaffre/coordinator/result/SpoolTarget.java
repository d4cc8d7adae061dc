package dev.zaffre.coordinator.result;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultProgress;
import dev.zaffre.spool.ResultWriter;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Writes a client's result to the spool, and decides which rows the client may see, and when an idle client loses its workers. */
public final class SpoolTarget implements ResultTarget {
    private static final int FIRST_FRAME_SIZE = 64 << 10;
    /** A client that has freed no spool space for this long is idle. */
    private static final Duration IDLE_TIME = Duration.ofSeconds(2);

    /** An attempt that nodes refuse to mark for this long is rejected, so that it frees what it holds and claims. */
    private static final Duration MAX_REFUSAL_TIME = Duration.ofSeconds(3);

    /** The last row of a range leads from any state to COMPLETE. A retry leads to RESUMABLE if it can roll back, and otherwise to OVERFLOWING. */
    private enum State {
        /** The client sees no row after the checkpoint of the {@link ResumableResult}. Next: OVERFLOWING or ABANDONED. */
        RESUMABLE,
        /** Withheld rows fill the spool, and the attempt is buffering its output or being exempted from preemption. Next: OVERFLOWED, ABANDONED or RESUMABLE. */
        OVERFLOWING,
        /** The client sees every row, so a failure of the attempt may fail the query. Next: RESUMABLE, if the checkpoint advances. */
        OVERFLOWED,
        /** As RESUMABLE, but the attempt is about to be replaced, and must not overflow. */
        ABANDONED,
        COMPLETE
    }

    private final ResultWriter writer;
    private final MemoryPressure memoryPressure;
    private final LongSupplier clock;
    private final ResultSequences sequences;
    private final ResumableResult result;
    private final AtomicReference<State> state = new AtomicReference<>(State.RESUMABLE);
    private volatile boolean isLastRange = true;
    private volatile BooleanSupplier delaysDrain = () -> false;
    private volatile boolean hasProgressed;
    /** Whether the current attempt has begun to buffer its output, and is not yet marked as delivering. */
    private volatile boolean isBuffering;
    /** Whether the buffered output has exceeded a node's spill space by itself, so that the result must be delivered as it grows. */
    private volatile boolean exceedsSpillSpace;

    /** {@code clock} gives System.nanoTime. */
    public SpoolTarget(QueryPlan plan, ResultWriter writer, MemoryPressure memoryPressure, LongSupplier clock) {
        this.writer = writer;
        this.memoryPressure = memoryPressure;
        this.clock = clock;
        sequences = new ResultSequences(plan);
        result = new ResumableResult(plan.getRoot().root().getOutputTypes(), sequences, writer);
        withholdRows();
    }

    @Override
    public QueryPlan adaptPlan(QueryPlan attemptPlan) {
        return sequences.adaptPlan(attemptPlan);
    }

    @Override
    public void setDrainCondition(BooleanSupplier condition) {
        delaysDrain = condition;
    }

    @Override
    public FrameSink openSink(OperatorContext context, DeliveryMarker marker) {
        return new Sink(context.getMemory(), marker);
    }

    @Override
    public boolean isComplete() {
        return state.get() == State.COMPLETE;
    }

    @Override
    public boolean hasProgressed() {
        return hasProgressed;
    }

    @Override
    public boolean tryAbandonAttempt() {
        return state.updateAndGet(last -> last == State.RESUMABLE || last == State.OVERFLOWING ? State.ABANDONED : last)
                == State.ABANDONED;
    }

    @Override
    public boolean tryDiscardRows() {
        return writer.tryReset();
    }

    @Override
    public boolean tryAvoidFailure(ZaffreException failure) {
        boolean isAvoidable = isBuffering
                && (failure.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED || failure.getCode() == ErrorCode.DISK_FULL);
        exceedsSpillSpace |= isAvoidable;
        return isAvoidable;
    }

    @Override
    public void prepareRetry() {
        hasProgressed = false;
        isBuffering = false;
        if (result.tryRollBack()) {
            state.set(State.RESUMABLE);
            withholdRows();
        } else if (sequences.getMode() == DeliveryMode.STREAMED_BY_TIE) {
            // Hashes cannot tell which rows of a tie the client has.
            throw RowLedger.createMismatchError();
        } else {
            state.set(State.OVERFLOWING);
        }
        result.beginResume();
    }

    /** Makes the next attempts produce one range of a sorted result, whose earlier ranges are complete. */
    public void beginRange(boolean isLast) {
        isLastRange = isLast;
        hasProgressed = false;
        state.set(State.RESUMABLE);
    }

    public ResultProgress getProgress() {
        return writer.getProgress();
    }

    @Override
    public boolean hasSpace() {
        return writer.getBlocker() == null;
    }

    @Override
    public boolean isAwaited() {
        return writer.isAwaited();
    }

    @Override
    public Map<Integer, BitSet> getCompleteSplits() {
        return result.getCompleteSplits();
    }

    private void withholdRows() {
        writer.withholdRows(sequences.getMode() == DeliveryMode.STREAMED ? Long.MAX_VALUE : result.getCheckpoint());
    }

    /** A new checkpoint lies at or after every row that the client may have seen. */
    private void handleCheckpoint() {
        hasProgressed = true;
        if (sequences.getMode() != DeliveryMode.STREAMED) {
            withholdRows();
            state.updateAndGet(last -> last == State.ABANDONED ? last : State.RESUMABLE);
        }
    }

    private final class Sink implements FrameSink {
        private final MemoryContext memory;
        private final DeliveryMarker marker;
        private @Nullable CompletableFuture<?> marking;
        private @Nullable Long firstRefusalNanos;
        private long lastWriteNanos = clock.getAsLong();

        Sink(MemoryContext memory, DeliveryMarker marker) {
            this.memory = memory;
            this.marker = marker;
        }

        @Override
        public int getFrameSize() {
            return result.getRowCount() == 0 ? FIRST_FRAME_SIZE : ResumableResult.FRAME_SIZE;
        }

        @Override
        public void write(Buffer frame, FrameTag tag) {
            lastWriteNanos = clock.getAsLong();
            long checkpoint = result.getCheckpoint();
            try (MemoryContext scratch = memory.createChild()) {
                result.writeFrame(frame, tag, scratch);
            }
            if (result.getCheckpoint() > checkpoint) {
                handleCheckpoint();
            } else if (state.get() == State.OVERFLOWED) {
                writer.withholdRows(result.getRowCount());
            }
        }

        @Override
        public void finish(SplitCoverage coverage) {
            result.checkEnd();
            long appendedCount = writer.getAppendedRowCount();
            if (appendedCount != result.getRowCount()) {
                // The counts also differ for a result that has failed, which keeps its own error.
                writer.fail(new ZaffreException(
                        ErrorCode.INTERNAL_ERROR,
                        "The spool received %d rows instead of %d".formatted(appendedCount, result.getRowCount())));
            }
            if (!isLastRange) {
                result.completeRange();
                withholdRows();
                state.set(State.COMPLETE);
                return;
            }
            state.set(State.COMPLETE);
            writer.finish();
        }

        @Override
        public @Nullable CompletableFuture<?> flush() {
            // An overflow completes only a blocker that exists, so it is tested after this call.
            CompletableFuture<?> blocker = isComplete() ? null : writer.getBlocker();
            if (blocker == null) {
                return null;
            }
            if (writer.isOverflowing()) {
                state.compareAndSet(State.RESUMABLE, State.OVERFLOWING);
            }
            CompletableFuture<?> pendingMarking = state.get() == State.OVERFLOWING ? releaseWithheldRows() : null;
            if (!writer.isAwaited()) {
                hasProgressed = true;
                checkIdleClient();
            }
            return pendingMarking == null ? blocker : CompletableFuture.anyOf(pendingMarking, blocker);
        }

        /** Returns the request to the attempt's nodes, if withheld rows wait for one. */
        private @Nullable CompletableFuture<?> releaseWithheldRows() {
            if (marking == null) {
                isBuffering = !exceedsSpillSpace;
                marking = (isBuffering ? marker.bufferOutputs() : CompletableFuture.completedFuture(null))
                        .thenCompose(_ -> marker.markDelivering());
            }
            if (!marking.isDone()) {
                return marking;
            }
            if (marking.isCompletedExceptionally()) {
                checkRefusalTime(ZaffreException.from(marking.exceptionNow()));
                // A node's failure ends the attempt. After a refusal or a timeout, the periodic wake-up of a blocked
                // task
                // repeats the request.
                marking = null;
                return null;
            }
            isBuffering = false;
            if (state.compareAndSet(State.OVERFLOWING, State.OVERFLOWED)) {
                writer.withholdRows(result.getRowCount());
            }
            return null;
        }

        private void checkRefusalTime(ZaffreException failure) {
            if (failure.getCode() != ErrorCode.BUSY) {
                return;
            }
            if (firstRefusalNanos == null) {
                firstRefusalNanos = clock.getAsLong();
            } else if (clock.getAsLong() - firstRefusalNanos > MAX_REFUSAL_TIME.toNanos()) {
                throw failure;
            }
        }

        /** Ends the attempt if others need its workers, unless the result may not resume. */
        private void checkIdleClient() {
            boolean isIdle = clock.getAsLong() - lastWriteNanos > IDLE_TIME.toNanos();
            if (isIdle && (memoryPressure.requiresSuspension() || delaysDrain.getAsBoolean()) && result.tryRollBack()) {
                throw new SuspensionException();
            }
        }
    }
}
