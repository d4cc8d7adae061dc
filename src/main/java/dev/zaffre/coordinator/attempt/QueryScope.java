package dev.zaffre.coordinator.attempt;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Work;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.dispatch.ControlMessages.Usage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The event queue, cancellation, retry budget and counters that all attempts of one query or build share. Its stage runs only
 * in that queue, and waits for one thing at a time. The future of a wait completes in the queue too.
 */
public final class QueryScope {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    private final QueryOwner owner;
    private final EventClock clock;
    private final RetryBudget retries;
    private final EventQueue events;
    private final AtomicInteger retryCount = new AtomicInteger();
    private final AtomicReference<Work> work = new AtomicReference<>(Work.NONE);
    private final AtomicLong admissionNanos = new AtomicLong();
    private volatile CompletableFuture<?> releases = CompletableFuture.completedFuture(null);
    private volatile String queryId = "";
    private volatile boolean allowsBackups = true;
    private volatile boolean isCancelled;
    private volatile @Nullable Runnable cancellationHandler;

    public QueryScope(QueryOwner owner, EventClock clock, RetryBudget retries) {
        this.owner = owner;
        this.clock = clock;
        this.retries = retries;
        events = new EventQueue(clock);
    }

    public QueryOwner getOwner() {
        return owner;
    }

    /** Returns the id of the client's query; empty for a write or a background build. */
    public String getQueryId() {
        return queryId;
    }

    public void setQueryId(String queryId) {
        this.queryId = queryId;
    }

    public RetryBudget getRetries() {
        return retries;
    }

    public EventQueue getEvents() {
        return events;
    }

    public void cancel() {
        isCancelled = true;
        if (cancellationHandler != null) {
            events.execute(this::handleCancellation);
        }
    }

    /** Sets what a cancellation runs in the queue from now on. It does so also if it has already happened. */
    public void setCancellationHandler(@Nullable Runnable handler) {
        cancellationHandler = handler;
        if (handler != null && isCancelled) {
            events.execute(this::handleCancellation);
        }
    }

    /** Returns the outcome of {@code future}, or CANCELLED. */
    public <T extends @Nullable Object> CompletableFuture<T> await(CompletableFuture<T> future) {
        if (future.isDone()) {
            return future;
        }
        CompletableFuture<T> wait = beginWait();
        var _ = future.whenCompleteAsync(
                (value, failure) -> endWait(wait, () -> {
                    var _ = failure == null ? wait.complete(value) : wait.completeExceptionally(failure);
                }),
                events);
        return wait;
    }

    /** Like {@link #await(CompletableFuture)}, but every second it runs {@code check}, which may throw to end the wait. */
    public <T extends @Nullable Object> CompletableFuture<T> await(CompletableFuture<T> future, Runnable check) {
        CompletableFuture<T> wait = await(future);
        repeatCheck(wait, CHECK_INTERVAL, check);
        return wait;
    }

    /** Polls {@code condition}, which may throw to end the wait, until it holds. */
    public CompletableFuture<Boolean> waitUntil(BooleanSupplier condition) {
        if (condition.getAsBoolean()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> wait = beginWait();
        repeatCheck(wait, POLL_INTERVAL, () -> {
            if (condition.getAsBoolean()) {
                endWait(wait, () -> wait.complete(true));
            }
        });
        return wait;
    }

    public void checkCancellation() {
        if (isCancelled) {
            throw createCancellation();
        }
    }

    public static ZaffreException createCancellation() {
        return new ZaffreException(ErrorCode.CANCELLED, "The query was cancelled");
    }

    public boolean allowsBackups() {
        return allowsBackups;
    }

    public void disableBackups() {
        allowsBackups = false;
    }

    public void countRetry() {
        retryCount.incrementAndGet();
    }

    public int getRetryCount() {
        return retryCount.get();
    }

    /** Records an attempt's release, which gives what its workers used. */
    public void addRelease(CompletableFuture<Usage> release) {
        addWork(release.thenApply(Usage::work));
    }

    /** Gives a subquery or an image build this query's id, and records its releases and work at its {@code end}. Any thread may call this. */
    public void addBuild(QueryScope build, CompletableFuture<?> end) {
        build.setQueryId(queryId);
        var _ = end.thenRun(() -> addWork(build.getReleases().thenApply(_ -> build.getWork())));
    }

    private synchronized void addWork(CompletableFuture<Work> release) {
        releases = CompletableFuture.allOf(
                releases, release.thenAccept(releasedWork -> work.accumulateAndGet(releasedWork, Work::add)));
    }

    /** Returns a future that completes when the workers have released every attempt so far, or are lost. */
    public CompletableFuture<?> getReleases() {
        return releases;
    }

    public Work getWork() {
        return requireNonNull(work.get());
    }

    /** Returns the time that the attempts have waited for their permits. */
    public long getAdmissionNanos() {
        return admissionNanos.get();
    }

    /** Like {@link #await(CompletableFuture, Runnable)}, for the grant of {@code permit}. */
    public CompletableFuture<?> awaitPermit(Permit permit, Runnable check) {
        long startNanos = clock.getNanos();
        CompletableFuture<?> wait = await(permit.whenGranted(), check);
        if (!wait.isDone()) {
            var _ = wait.whenComplete((_, _) -> admissionNanos.addAndGet(clock.getNanos() - startNanos));
        }
        return wait;
    }

    private void handleCancellation() {
        Runnable handler = cancellationHandler;
        if (handler != null) {
            handler.run();
        }
    }

    private <T extends @Nullable Object> CompletableFuture<T> beginWait() {
        CompletableFuture<T> wait = new CompletableFuture<>();
        setCancellationHandler(() -> endWait(wait, () -> wait.completeExceptionally(createCancellation())));
        return wait;
    }

    private void endWait(CompletableFuture<?> wait, Runnable completion) {
        if (!wait.isDone()) {
            cancellationHandler = null;
            completion.run();
        }
    }

    private void repeatCheck(CompletableFuture<?> wait, Duration interval, Runnable check) {
        if (wait.isDone()) {
            return;
        }
        // A future of its own, because each timeout would add a dependent to a wait that may last for hours.
        clock.runOnTimeout(new CompletableFuture<>(), interval, () -> {
            if (!wait.isDone()) {
                events.execute(() -> runCheck(wait, interval, check));
            }
        });
    }

    private void runCheck(CompletableFuture<?> wait, Duration interval, Runnable check) {
        try {
            if (!wait.isDone()) {
                check.run();
                repeatCheck(wait, interval, check);
            }
        } catch (RuntimeException | Error e) {
            endWait(wait, () -> wait.completeExceptionally(e));
        }
    }
}
