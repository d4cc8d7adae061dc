package dev.zaffre.lookup;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs work that no dashboard waits for. Its threads pause between tasks, where they hold no lock, while interactive queries need the
 * worker's cores. It discards tasks once it is shut down.
 */
final class BackgroundExecutor extends ScheduledThreadPoolExecutor {
    /** A pause lasts at most this many times the task before it, which leaves the thread an eighth of the time. */
    private static final int MAX_PAUSE_FACTOR = 7;

    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final ThreadLocal<Long> START_NANOS = ThreadLocal.withInitial(System::nanoTime);

    private final BooleanSupplier hasInteractiveLoad;

    BackgroundExecutor(int threadCount, ThreadFactory threads, BooleanSupplier hasInteractiveLoad) {
        super(threadCount, threads, new DiscardPolicy());
        this.hasInteractiveLoad = hasInteractiveLoad;
    }

    @Override
    protected void beforeExecute(Thread thread, Runnable task) {
        START_NANOS.set(System.nanoTime());
    }

    @Override
    protected void afterExecute(Runnable task, @Nullable Throwable failure) {
        long endNanos = System.nanoTime();
        long pauseNanos = Math.min(MAX_PAUSE_NANOS, MAX_PAUSE_FACTOR * (endNanos - START_NANOS.get()));
        while (System.nanoTime() - endNanos + CHECK_INTERVAL_NANOS / 2 < pauseNanos
                && !isShutdown()
                && hasInteractiveLoad.getAsBoolean()) {
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        }
    }
}
