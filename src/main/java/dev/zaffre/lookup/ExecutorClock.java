package dev.zaffre.lookup;

import dev.zaffre.common.EventClock;
import dev.zaffre.common.Timeouts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The real time, with timers and tasks that run on the threads of {@code executor}. */
record ExecutorClock(ScheduledExecutorService executor) implements EventClock {
    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public Runnable schedule(Duration delay, Runnable action) {
        Future<?> timer = executor.schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public void runOnTimeout(CompletableFuture<?> future, Duration timeout, Runnable action) {
        Timeouts.runOnTimeout(future, timeout, () -> execute(action));
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(task);
    }
}
