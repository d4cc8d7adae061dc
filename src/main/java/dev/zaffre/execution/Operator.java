package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One step of one task. Calls never overlap, never wait, and return within about a millisecond; longer work is done
 * piecewise in {@link #getOutput}.
 *
 * <p>Batches are borrowed. An input batch stays valid while {@link #needsInput} is false. An output batch may alias the
 * input or the operator's own memory, which the operator may reuse in its next {@link #getOutput} or {@link #addInput}:
 * the {@link Pipeline} makes neither call while a later operator still uses the batch. Batches have from 1 to
 * {@link FragmentContext#batchSize} rows. Input batches are also bounded by {@link Batch#MAX_BYTE_COUNT}.
 */
public interface Operator {
    /** Returns whether the operator is done with its last input and accepts another. A source returns false. */
    boolean needsInput();

    void addInput(Batch batch);

    /** Tells the operator that no more input follows. It is called once, while {@link #needsInput} is true. */
    void finishInput();

    /**
     * Returns the next batch, if one is ready. An operator that returns none, needs no input and has no blocker is in
     * the middle of its work, and is called again.
     */
    @Nullable
    Batch getOutput();

    /** Returns whether the operator will emit nothing more. A limit finishes before its input does. */
    boolean isFinished();

    /**
     * Returns a future that completes when {@link #getOutput} is worth calling again, if the operator is waiting. It is
     * called only when the task cannot proceed otherwise, so an operator that delays requests to fill them sends them
     * here. The future's result is ignored: the operator throws its failures from {@link #getOutput}.
     */
    default @Nullable CompletableFuture<?> getBlocker() {
        return null;
    }

    /**
     * Asks the operator to release memory that it can spill or recompute, because the task waits for a slow consumer
     * or for memory.
     * Returns whether it has more to do; it is then called again, after its blocker if it has one. Its last output
     * batch, string bytes included, must stay valid.
     */
    default boolean releaseMemory() {
        return false;
    }

    /**
     * Frees the scratch memory that the next call can allocate again, because the task's consumer is idle. No later operator
     * uses the last output batch any more.
     */
    default void releaseBuffers() {}

    /** Returns the further memory or spill space that the operator, which has begun to emit rows, may need to finish. */
    default long computeMaxGrowth(InputMeter input) {
        return 0;
    }

    /**
     * Returns whether the task may swap the operator's memory out while it calls no operator. No other thread may then use that
     * memory except in {@link OperatorContext#runIo}, and {@link #close} must not read it.
     */
    default boolean isSwappable() {
        return false;
    }

    /**
     * Returns whether one row may take much time or memory, as in a function of strings. The {@link Pipeline} then sizes the
     * operator's input batches by its measured cost. It is called before the first {@link #addInput}.
     */
    default boolean hasUnboundedRowCost() {
        return false;
    }

    /** Releases everything but the memory of its {@link OperatorContext}, which is freed afterwards. */
    default void close() {}

    /** Returns the name of the operator in profiles. */
    default String getName() {
        return getClass().getSimpleName().replace("Operator", "");
    }
}
