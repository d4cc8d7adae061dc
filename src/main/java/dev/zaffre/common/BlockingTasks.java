package dev.zaffre.common;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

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

    /**
     * Returns the results of {@code function} in the order of {@code inputs}, from up to {@code threadCount} concurrent calls. After a
     * failure no call starts, and that of the first input is thrown when the running ones have ended.
     */
    public static <T, R> List<R> mapConcurrently(List<T> inputs, int threadCount, Function<T, R> function) {
        List<CompletableFuture<R>> results =
                inputs.stream().map(_ -> new CompletableFuture<R>()).toList();
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable runCalls = () -> {
            for (int index = nextIndex.getAndIncrement(); index < inputs.size(); index = nextIndex.getAndIncrement()) {
                T input = inputs.get(index);
                if (results.get(index)
                        .completeAsync(() -> function.apply(input), Runnable::run)
                        .isCompletedExceptionally()) {
                    nextIndex.set(inputs.size());
                }
            }
        };
        List<CompletableFuture<Void>> threads = IntStream.range(1, Math.min(threadCount, inputs.size()))
                .mapToObj(_ -> CompletableFuture.runAsync(runCalls, SHARED_EXECUTOR))
                .toList();
        runCalls.run();
        Futures.whenAllEnd(threads).join();
        return results.stream().map(Futures::getResult).toList();
    }

    /** Returns an executor that starts each task at once, on a daemon thread that ends after a minute without work. */
    public static ExecutorService createExecutor(String threadName) {
        return Executors.newCachedThreadPool(createThreadFactory(threadName));
    }

    /** Like {@link #createExecutor}, but tasks wait in a queue while {@code maxThreadCount} run. */
    public static ExecutorService createBoundedExecutor(String threadName, int maxThreadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                maxThreadCount,
                maxThreadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                createThreadFactory(threadName));
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    private static ThreadFactory createThreadFactory(String threadName) {
        return Thread.ofPlatform()
                .name(threadName + "-", 0)
                .daemon()
                .inheritInheritableThreadLocals(false)
                .factory();
    }
}
