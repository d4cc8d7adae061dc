package dev.zaffre.lookup;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Repeats a call to the store until it succeeds or a deadline passes. An error is retried with exponential backoff. A
 * slow attempt is duplicated once and not abandoned, so a store that is merely slow still gives results. In a long outage
 * of its servers a call fails early, because the queries that wait for their turn would otherwise each add a timeout.
 */
final class RetryingCall<T> {
    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The timeouts after which an outage is long. A query's attempt and its retry on replicas take two. */
    private static final double LONG_OUTAGE_TIMEOUT_COUNT = 1.5;
    /** How long a call waits in a long outage, if it probes the shard. */
    private static final long PROBE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** How long any other call waits for a probe to end the outage. */
    private static final long RECOVERY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MAX_TIMER_COUNT = 10_000;

    /** The servers that a call needs; {@code serverIds} is empty for the whole shard. */
    record Destination(int shardIndex, Set<String> serverIds) {}

    record Policy(
            EventClock clock,
            Random random,
            Duration timeout,
            Duration hedgeDelay,
            LongAdder retries,
            LoadingCache<Destination, OutageTimer> outageTimers) {
        static Policy create(EventClock clock, Random random, Configuration configuration, LongAdder retries) {
            return new Policy(
                    clock,
                    random,
                    configuration.get(LookupSettings.TIMEOUT),
                    configuration.get(LookupSettings.HEDGE_DELAY),
                    retries,
                    CacheBuilder.newBuilder()
                            .maximumSize(MAX_TIMER_COUNT)
                            .build(CacheLoader.from(() -> new OutageTimer(clock))));
        }

        OutageTimer getOutageTimer(int shardIndex, Set<String> serverIds) {
            return outageTimers.getUnchecked(new Destination(shardIndex, serverIds));
        }
    }

    private final Policy policy;
    private final OutageTimer outageTimer;
    private final LongSupplier startNanos;
    private final Function<Duration, CompletableFuture<T>> attempt;
    private final CompletableFuture<T> result = new CompletableFuture<>();

    /** The last error other than a timeout. An attempt that starts near the deadline times out whatever the cause. */
    private volatile String storeError = "";

    private RetryingCall(
            Policy policy,
            OutageTimer outageTimer,
            LongSupplier startNanos,
            Function<Duration, CompletableFuture<T>> attempt) {
        this.policy = policy;
        this.outageTimer = outageTimer;
        this.startNanos = startNanos;
        this.attempt = attempt;
    }

    /**
     * Returns the first successful result. The future fails with LOOKUP_FAILED or MEMORY_LIMIT_EXCEEDED.
     *
     * @param startNanos the time from which the policy's timeout counts; it may advance
     * @param attempt makes one attempt, given its timeout, and passes what it sends to {@code outageTimer}
     */
    static <T> CompletableFuture<T> start(
            Policy policy,
            OutageTimer outageTimer,
            LongSupplier startNanos,
            Function<Duration, CompletableFuture<T>> attempt) {
        RetryingCall<T> call = new RetryingCall<>(policy, outageTimer, startNanos, attempt);
        call.startCall();
        return call.result;
    }

    /** Returns whether the store would refuse a repetition too. */
    static boolean isPermanent(ErrorCode code) {
        return !code.isRetryable() && code != ErrorCode.DATA_CORRUPT && code != ErrorCode.MEMORY_LIMIT_EXCEEDED;
    }

    private void startCall() {
        long nanosUntilLongOutage = getNanosUntilLongOutage();
        if (nanosUntilLongOutage <= 0 && getRemainingNanos() > 0 && !outageTimer.tryStartProbe()) {
            scheduleOutageCheck(RECOVERY_WAIT_NANOS, this::startHedgedAttempt);
            return;
        }
        startHedgedAttempt();
        if (nanosUntilLongOutage < getRemainingNanos()) {
            scheduleOutageCheck(Math.max(nanosUntilLongOutage, PROBE_WAIT_NANOS), () -> {});
        }
    }

    private void startHedgedAttempt() {
        startAttempt(FIRST_BACKOFF_NANOS);
        if (!result.isDone()) {
            scheduleAttempt(policy.hedgeDelay().toNanos(), outageTimer.getLastError(), FIRST_BACKOFF_NANOS);
        }
    }

    /** After {@code delayNanos}, fails the call if the shard is in a long outage, and otherwise runs {@code continuation}. */
    private void scheduleOutageCheck(long delayNanos, Runnable continuation) {
        scheduleAction(delayNanos, () -> {
            if (getNanosUntilLongOutage() <= 0) {
                failWithTimeout(outageTimer.getLastError());
            } else {
                continuation.run();
            }
        });
    }

    private long getNanosUntilLongOutage() {
        return (long) (LONG_OUTAGE_TIMEOUT_COUNT * policy.timeout().toNanos()) - outageTimer.getElapsedNanos();
    }

    private void startAttempt(long backoffNanos) {
        long remainingNanos = getRemainingNanos();
        if (remainingNanos <= 0) {
            failWithTimeout("no response");
            return;
        }
        try {
            var _ = attempt.apply(Duration.ofNanos(remainingNanos)).whenComplete((value, failure) -> {
                if (failure == null) {
                    result.complete(value);
                } else {
                    handleFailure(ZaffreException.from(failure), backoffNanos);
                }
            });
        } catch (RuntimeException e) {
            handleFailure(ZaffreException.from(e), backoffNanos);
        }
    }

    private void handleFailure(ZaffreException failure, long backoffNanos) {
        if (!(Throwables.getRootCause(failure) instanceof TimeoutException)) {
            storeError = String.valueOf(failure.getMessage());
        }
        ErrorCode code = failure.getCode();
        if (code == ErrorCode.MEMORY_LIMIT_EXCEEDED) {
            result.completeExceptionally(failure);
        } else if (isPermanent(code)) {
            result.completeExceptionally(new RefusedLookupException(failure));
        } else {
            scheduleRetry(String.valueOf(failure.getMessage()), backoffNanos);
        }
    }

    private void scheduleRetry(String lastError, long backoffNanos) {
        long delayNanos = policy.random().nextLong(backoffNanos / 2, backoffNanos);
        if (getRemainingNanos() <= delayNanos) {
            failWithTimeout(lastError);
        } else if (!result.isDone()) {
            scheduleAttempt(delayNanos, lastError, Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS));
        }
    }

    /** While the store fails every attempt, a few retries detect its return as well as those of all calls. */
    private void scheduleAttempt(long delayNanos, String lastError, long nextBackoffNanos) {
        scheduleAction(delayNanos, () -> {
            if (outageTimer.tryStartRetry()) {
                policy.retries().increment();
                startAttempt(nextBackoffNanos);
            } else {
                scheduleRetry(lastError, nextBackoffNanos);
            }
        });
    }

    /** Runs {@code action} after {@code delayNanos}, unless the call has ended. */
    private void scheduleAction(long delayNanos, Runnable action) {
        Runnable guardedAction = () -> {
            if (!result.isDone()) {
                action.run();
            }
        };
        try {
            Runnable cancellation = policy.clock().schedule(Duration.ofNanos(delayNanos), guardedAction);
            var _ = result.whenComplete((_, _) -> cancellation.run());
        } catch (RejectedExecutionException _) {
            fail("A lookup failed: the worker is stopping");
        }
    }

    private long getRemainingNanos() {
        return startNanos.getAsLong()
                + policy.timeout().toNanos()
                - policy.clock().getNanos();
    }

    private void failWithTimeout(String lastError) {
        String reason = lastError.contains(storeError) ? lastError : lastError + "; before that: " + storeError;
        fail("The lookup store did not answer within lookup.timeout (%d ms): %s"
                .formatted(policy.timeout().toMillis(), reason));
    }

    private void fail(String message) {
        result.completeExceptionally(new ZaffreException(ErrorCode.LOOKUP_FAILED, message));
    }
}
