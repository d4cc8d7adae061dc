package dev.zaffre.common;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Timeouts that rarely expire. Unlike {@link CompletableFuture#orTimeout}, setting and cancelling one wakes no thread. */
public final class Timeouts {
    private static final HashedWheelTimer TIMER =
            new HashedWheelTimer(Thread.ofPlatform().name("timeouts").daemon().factory(), 20, TimeUnit.MILLISECONDS);

    private Timeouts() {}

    /** Runs {@code action}, which must not block, up to 20 ms after {@code timeout}, unless {@code future} completes first. */
    public static void runOnTimeout(CompletableFuture<?> future, Duration timeout, Runnable action) {
        if (!future.isDone()) {
            Timeout scheduled = TIMER.newTimeout(_ -> action.run(), timeout.toNanos(), TimeUnit.NANOSECONDS);
            var _ = future.whenComplete((_, _) -> scheduled.cancel());
        }
    }
}
