package dev.zaffre.common;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs blocking work on reused platform threads. Zaffre uses no virtual threads, which can deadlock while classes
 * load; journal/worker-isolation.md.
 */
public final class BlockingTasks {
    private static final ExecutorService SHARED_EXECUTOR = createExecutor("blocking");

    private BlockingTasks() {}

    public static void start(Runnable task) {
        SHARED_EXECUTOR.execute(task);
    }

    /** Returns an executor that starts each task at once, on a daemon thread that ends after a minute without work. */
    public static ExecutorService createExecutor(String threadName) {
        return Executors.newCachedThreadPool(Thread.ofPlatform()
                .name(threadName + "-", 0)
                .daemon()
                .inheritInheritableThreadLocals(false)
                .factory());
    }
}
