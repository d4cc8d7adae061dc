package dev.zaffre.common;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The real time, with the timer threads and the blocking threads of the process. */
public final class SystemClock implements EventClock {
    public static final EventClock INSTANCE = new SystemClock();

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("timers").daemon().factory());

    private SystemClock() {
        timer.setRemoveOnCancelPolicy(true);
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public Runnable schedule(Duration delay, Runnable action) {
        Future<?> scheduled = timer.schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public void runOnTimeout(CompletableFuture<?> future, Duration timeout, Runnable action) {
        Timeouts.runOnTimeout(future, timeout, action);
    }

    @Override
    public void execute(Runnable task) {
        BlockingTasks.start(task);
    }
}
