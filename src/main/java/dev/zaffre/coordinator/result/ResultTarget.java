package dev.zaffre.coordinator.result;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.QueryPlan;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Where the attempts of one plan, one after the other, put its result. The defaults suit a result that no client reads. */
public interface ResultTarget {
    /** Prepares an attempt for a client that gets rows which another attempt might not repeat. Each call may be repeated. */
    interface DeliveryMarker {
        /** Runs the steps that accumulate rows, and spills their output, until the space that they may still need is small. */
        CompletableFuture<?> bufferOutputs();

        /**
         * Exempts the attempt from preemption on all its nodes, or fails if one of them cannot guarantee its space now. The remaining
         * rows then move to the coordinator's spill space while that has room, and the last one releases the workers.
         */
        CompletableFuture<?> markDelivering();
    }

    /** Returns the plan whose rows this target expects for {@code attemptPlan}. */
    default QueryPlan adaptPlan(QueryPlan attemptPlan) {
        return attemptPlan;
    }

    /** Sets the test of whether a drain waits for the query, which should then be suspended if its client is idle. */
    default void setDrainCondition(BooleanSupplier condition) {}

    /** Opens the sink of an attempt's root task. */
    FrameSink openSink(OperatorContext context, DeliveryMarker marker);

    /** Returns whether an attempt has written all rows of its plan. */
    boolean isComplete();

    /** Returns whether the last attempt has added rows that the next one keeps, or has waited for its client. */
    default boolean hasProgressed() {
        return false;
    }

    /** Returns whether another attempt can certainly continue the result. If so, that holds until the current one has ended. */
    default boolean tryAbandonAttempt() {
        return true;
    }

    /** Discards the rows so that another plan can produce the result. Returns false if a client may have read some. */
    default boolean tryDiscardRows() {
        return true;
    }

    /** Returns whether this target may have caused {@code failure} of the last attempt, and will not cause it in the next. */
    default boolean tryAvoidFailure(ZaffreException failure) {
        return false;
    }

    /** Prepares for another attempt, after the root task of the last one has ended. It throws if none can continue the result. */
    void prepareRetry();

    /** Returns whether a row could be written now. */
    default boolean hasSpace() {
        return true;
    }

    /** Returns whether something waits for more rows now. */
    default boolean isAwaited() {
        return true;
    }

    /** Returns, by fragment id, the ids of the splits whose every row is in the result already. */
    default Map<Integer, BitSet> getCompleteSplits() {
        return Map.of();
    }
}
