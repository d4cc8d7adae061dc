package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures for how long one shard, or one set of its servers, has left all attempts of a node unanswered. Thread-safe. */
final class OutageTimer {
    /** After this long without an attempt in flight, the shard may have recovered unnoticed. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** After this many failures without a response, all calls together make one retry in each interval. */
    private static final int MAX_UNPACED_FAILURE_COUNT = 64;

    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final String NO_RESPONSE = "no response";

    private final EventClock clock;
    /** Increases with each response. An attempt that began before the last response says nothing about the shard. */
    @GuardedBy("this")
    private long responseCount;

    @GuardedBy("this")
    private int inFlightCount;

    @GuardedBy("this")
    private long failureCount;

    @GuardedBy("this")
    private long nextRetryNanos;

    @GuardedBy("this")
    private long startNanos;

    /** When the measurement ends unless an attempt is in flight. */
    @GuardedBy("this")
    private long expiryNanos;

    @GuardedBy("this")
    private long nextProbeNanos;

    @GuardedBy("this")
    private String lastError = NO_RESPONSE;

    OutageTimer(EventClock clock) {
        this.clock = clock;
        nextRetryNanos = clock.getNanos();
        expiryNanos = clock.getNanos();
        nextProbeNanos = clock.getNanos();
    }

    /** Returns a future like {@code attempt}, which completes after the outcome is recorded. A refusal is a response. */
    <T> CompletableFuture<T> trackAttempt(CompletableFuture<T> attempt) {
        long earlierResponseCount = recordStart();
        return attempt.whenComplete((_, failure) ->
                recordEnd(earlierResponseCount, failure == null ? null : ZaffreException.from(failure)));
    }

    /** Returns the duration of the current outage, or 0. */
    synchronized long getElapsedNanos() {
        return isRunning() ? clock.getNanos() - startNanos : 0;
    }

    /** Returns whether so many attempts have failed since the last response that retries are paced. */
    synchronized boolean isFailing() {
        return failureCount >= MAX_UNPACED_FAILURE_COUNT && isRunning();
    }

    synchronized String getLastError() {
        return lastError;
    }

    /** Returns whether it is the caller's turn to test whether the outage has ended. */
    synchronized boolean tryStartProbe() {
        long nowNanos = clock.getNanos();
        if (nowNanos - nextProbeNanos < 0) {
            return false;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        return true;
    }

    /** Returns whether the caller may repeat a failed attempt now. */
    synchronized boolean tryStartRetry() {
        long nowNanos = clock.getNanos();
        if (failureCount >= MAX_UNPACED_FAILURE_COUNT && nowNanos - nextRetryNanos < 0) {
            return false;
        }
        nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
        return true;
    }

    @GuardedBy("this")
    private boolean isRunning() {
        return inFlightCount > 0 || clock.getNanos() - expiryNanos < 0;
    }

    private synchronized long recordStart() {
        if (!isRunning()) {
            startNanos = clock.getNanos();
        }
        inFlightCount++;
        return responseCount;
    }

    private synchronized void recordEnd(long earlierResponseCount, @Nullable ZaffreException failure) {
        if (failure == null || !failure.getCode().isRetryable()) {
            lastError = NO_RESPONSE;
            responseCount++;
            inFlightCount = 0;
            failureCount = 0;
            expiryNanos = clock.getNanos();
        } else if (earlierResponseCount == responseCount) {
            lastError = failure.getMessage();
            inFlightCount--;
            failureCount++;
            expiryNanos = clock.getNanos() + MAX_IDLE_NANOS;
        }
    }
}
