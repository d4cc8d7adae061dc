package dev.zaffre.lookup;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Repeats a call to the store until it succeeds or a deadline passes. An error is retried with exponential backoff. A
 * slow attempt is duplicated once and not abandoned, so a store that is merely slow still gives results.
 */
final class RetryingCall<T> {
    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    record Policy(ScheduledExecutorService scheduler, Duration timeout, Duration hedgeDelay, LongAdder retries) {
        static Policy create(ScheduledExecutorService scheduler, Configuration configuration, LongAdder retries) {
            return new Policy(
                    scheduler,
                    configuration.get(LookupSettings.TIMEOUT),
                    configuration.get(LookupSettings.HEDGE_DELAY),
                    retries);
        }
    }

    private final Policy policy;
    private final LongSupplier startNanos;
    private final Function<Duration, CompletableFuture<T>> attempt;
    private final CompletableFuture<T> result = new CompletableFuture<>();

    private RetryingCall(Policy policy, LongSupplier startNanos, Function<Duration, CompletableFuture<T>> attempt) {
        this.policy = policy;
        this.startNanos = startNanos;
        this.attempt = attempt;
    }

    /**
     * Returns the first successful result. The future fails with LOOKUP_FAILED or MEMORY_LIMIT_EXCEEDED.
     *
     * @param startNanos the System.nanoTime from which the policy's timeout counts; it may advance
     * @param attempt makes one attempt, given its timeout
     */
    static <T> CompletableFuture<T> start(
            Policy policy, LongSupplier startNanos, Function<Duration, CompletableFuture<T>> attempt) {
        RetryingCall<T> call = new RetryingCall<>(policy, startNanos, attempt);
        call.startAttempt(FIRST_BACKOFF_NANOS);
        if (!call.result.isDone()) {
            call.scheduleAttempt(policy.hedgeDelay().toNanos(), FIRST_BACKOFF_NANOS);
        }
        return call.result;
    }

    /** Returns whether the store would refuse a repetition too. */
    static boolean isPermanent(ErrorCode code) {
        return !code.isRetryable() && code != ErrorCode.DATA_CORRUPT && code != ErrorCode.MEMORY_LIMIT_EXCEEDED;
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
        ErrorCode code = failure.getCode();
        long delayNanos = ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos);
        if (code == ErrorCode.MEMORY_LIMIT_EXCEEDED) {
            result.completeExceptionally(failure);
        } else if (isPermanent(code)) {
            fail("A lookup failed: " + failure.getMessage());
        } else if (getRemainingNanos() <= delayNanos) {
            failWithTimeout(failure.getMessage());
        } else if (!result.isDone()) {
            scheduleAttempt(delayNanos, Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS));
        }
    }

    private void scheduleAttempt(long delayNanos, long nextBackoffNanos) {
        Runnable retry = () -> {
            if (!result.isDone()) {
                policy.retries().increment();
                startAttempt(nextBackoffNanos);
            }
        };
        try {
            Future<?> timer = policy.scheduler().schedule(retry, delayNanos, TimeUnit.NANOSECONDS);
            var _ = result.whenComplete((_, _) -> timer.cancel(false));
        } catch (RejectedExecutionException _) {
            fail("A lookup failed: the worker is stopping");
        }
    }

    private long getRemainingNanos() {
        return startNanos.getAsLong() + policy.timeout().toNanos() - System.nanoTime();
    }

    private void failWithTimeout(String lastError) {
        fail("The lookup store did not answer within lookup.timeout (%d ms): %s"
                .formatted(policy.timeout().toMillis(), lastError));
    }

    private void fail(String message) {
        result.completeExceptionally(new ZaffreException(ErrorCode.LOOKUP_FAILED, message));
    }
}
