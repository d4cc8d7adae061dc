package dev.zaffre.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Cancellation;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One pipeline, run in time slices by a {@link TaskScheduler}. While it waits, it holds no thread. */
public final class Task {
    /** After this much waiting for its consumer, a task spills if memory is scarce. */
    private static final long SHORT_BACKPRESSURE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** After this much waiting for its consumer, a task spills in any case. */
    private static final long LONG_BACKPRESSURE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A consumer that takes nothing for this long is idle, and a task that spills for it also frees its buffers. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private enum State {
        /** Not started, or blocked. Next: QUEUED. */
        WAITING,
        /** Next: RUNNING. */
        QUEUED,
        /** Next: WAITING, QUEUED or ENDED. */
        RUNNING,
        /** Running, and woken in the meantime. Next: QUEUED or ENDED. */
        RUNNING_WOKEN,
        ENDED
    }

    private final TaskScheduler scheduler;
    private final FragmentContext fragment;
    private final List<OperatorFactory> factories;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Pipeline pipeline = new Pipeline();
    private boolean operatorsCreated;
    private boolean isBlockedByMemory;
    /** Whether the task has begun to swap its memory out during the current eviction. */
    private boolean hasSwapped;

    private long backpressureNanos;
    private long blockedSinceNanos;
    /** What the task last waited for in its sink, and since when the sink has been blocked without interruption. */
    private CompletableFuture<?> sinkBlocker = CompletableFuture.completedFuture(null);

    private long idleSinceNanos;

    private volatile boolean blockedBySink;
    private volatile boolean cancelled;

    @GuardedBy("this")
    private State state = State.WAITING;

    /** Creates a task of {@code factories}, from the source to the sink. It runs after the first {@link #wake}. */
    public Task(TaskScheduler scheduler, FragmentContext fragment, List<OperatorFactory> factories) {
        this.scheduler = scheduler;
        this.fragment = fragment;
        this.factories = factories;
    }

    /** Returns a future that completes when the task has finished, failed or been cancelled, and freed its memory. */
    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Measures the input of the task's operators, which run {@code steps}. Call it before the first {@link #wake}. */
    public InputMeter addInputMeter(List<PlanNode> steps) {
        return pipeline.addInputMeter(steps);
    }

    /** Lets the task run. A call without a reason is harmless. */
    public void wake() {
        boolean wasWaiting;
        synchronized (this) {
            wasWaiting = state == State.WAITING;
            if (wasWaiting) {
                state = State.QUEUED;
            } else if (state == State.RUNNING) {
                state = State.RUNNING_WOKEN;
            }
        }
        if (wasWaiting) {
            scheduler.enqueue(this, fragment.cpuAccount());
        }
    }

    /** Lets a task that waits for a slow consumer check whether it should spill. Call it about once a second. */
    public void checkBackpressure() {
        if (blockedBySink) {
            wake();
        }
    }

    /** Ends the task ahead of all queued work. */
    public void cancel() {
        cancelled = true;
        wakeUrgently();
    }

    /** Like {@link #wake}, ahead of all queued work. */
    public void wakeUrgently() {
        wake();
        if (!completion.isDone()) {
            scheduler.enqueueUrgently(this, fragment.cpuAccount());
        }
    }

    /**
     * Runs while {@code mayContinue}, unless another queue entry has already run this task. Returns whether the caller must
     * queue the task again.
     */
    boolean runSlice(BooleanSupplier mayContinue) {
        synchronized (this) {
            if (state != State.QUEUED) {
                return false;
            }
            state = State.RUNNING;
        }
        try {
            CompletableFuture<?> blocker = cancelled
                    ? null
                    : Cancellation.<@Nullable CompletableFuture<?>>runCancellable(
                            () -> cancelled, () -> advanceWhile(mayContinue));
            if (!cancelled && !pipeline.isFinished()) {
                return suspend(blocker);
            }
            end(null);
        } catch (RuntimeException | Error e) {
            end(cancelled ? null : e);
        }
        return false;
    }

    String getAttemptId() {
        return fragment.queryId();
    }

    String getOperatorNames() {
        return pipeline.getOperatorNames();
    }

    /** Returns what the last slice stalled at. It is exact only if no other thread has begun the next slice. */
    String getBlockerName() {
        if (completion.isDone()) {
            return "";
        }
        return isBlockedByMemory ? "Memory" : pipeline.getStalledOperatorName();
    }

    private @Nullable CompletableFuture<?> advanceWhile(BooleanSupplier mayContinue) {
        if (!operatorsCreated) {
            operatorsCreated = true;
            factories.forEach(factory -> pipeline.addOperator(factory, fragment));
        }
        if (blockedBySink) {
            blockedBySink = false;
            backpressureNanos += System.nanoTime() - blockedSinceNanos;
        }
        do {
            CompletableFuture<?> resumption = fragment.queryMemory().getBlocker();
            isBlockedByMemory = resumption != null;
            if (hasSwapped) {
                boolean isEvicted = fragment.queryMemory().isEvicted();
                CompletableFuture<?> transfer = pipeline.continueSwap(/* isNeeded= */ !isEvicted);
                if (transfer != null) {
                    return transfer;
                }
                hasSwapped = isEvicted;
            }
            if (resumption != null) {
                return releaseMemoryUntil(resumption);
            }
            CompletableFuture<?> blocker = pipeline.advance();
            if (blocker != null && !blocker.isDone()) {
                if (pipeline.isBlockedBySink()) {
                    return handleBackpressure(blocker);
                }
                return fragment.queryMemory().isEvicted() ? releaseMemoryUntil(blocker) : blocker;
            }

        } while (!pipeline.isFinished() && !cancelled && mayContinue.getAsBoolean());
        return null;
    }

    private CompletableFuture<?> handleBackpressure(CompletableFuture<?> blocker) {
        blockedSinceNanos = System.nanoTime();
        blockedBySink = true;
        if (sinkBlocker.isDone()) {
            idleSinceNanos = blockedSinceNanos;
        }
        sinkBlocker = blocker;
        boolean isEvicted = fragment.queryMemory().isEvicted();
        boolean isConsumerIdle = isEvicted || blockedSinceNanos - idleSinceNanos >= IDLE_NANOS;
        if (isConsumerIdle) {
            fragment.queryMemory().releaseMinimum();
        }
        if (!isEvicted
                && backpressureNanos
                        < (fragment.queryMemory().isScarce() ? SHORT_BACKPRESSURE_NANOS : LONG_BACKPRESSURE_NANOS)) {
            return blocker;
        }
        if (isConsumerIdle) {
            pipeline.releaseBuffers();
        }
        return releaseMemoryUntil(blocker);
    }

    /** Does one unit of spilling, and returns the future after which the task should run again. */
    private CompletableFuture<?> releaseMemoryUntil(CompletableFuture<?> blocker) {
        CompletableFuture<?> release = pipeline.releaseMemory();
        if (release == null && !hasSwapped && fragment.queryMemory().isEvicted() && pipeline.tryStartSwap()) {
            hasSwapped = true;
            release = CompletableFuture.completedFuture(null);
        }
        return release == null ? blocker : CompletableFuture.anyOf(blocker, release);
    }

    /** Returns whether the task is runnable at once. */
    private boolean suspend(@Nullable CompletableFuture<?> blocker) {
        synchronized (this) {
            if (blocker == null || state == State.RUNNING_WOKEN) {
                state = State.QUEUED;
                return true;
            }
            state = State.WAITING;
        }
        var _ = blocker.whenComplete((_, _) -> wake());
        return false;
    }

    private void end(@Nullable Throwable failure) {
        synchronized (this) {
            state = State.ENDED;
        }
        blockedBySink = false;
        var _ = pipeline.close().whenComplete((_, closeFailure) -> {
            Throwable cause = failure != null ? failure : closeFailure;
            if (cause == null) {
                completion.complete(null);
            } else {
                completion.completeExceptionally(cause);
            }
        });
    }
}
