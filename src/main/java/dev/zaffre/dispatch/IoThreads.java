package dev.zaffre.dispatch;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads on which a node's tasks wait for the disk. Interactive queries have a pool of their own, so that their small
 * reads do not queue behind the large reads and the spills of batch queries. Thread-safe.
 */
final class IoThreads implements AutoCloseable {
    private static final int MIN_BATCH_THREAD_COUNT = 4;

    /** One interactive task reads several columns of up to eight splits at a time. */
    private static final int MIN_INTERACTIVE_THREAD_COUNT = 16;

    private final ExecutorService batchPool;
    private final ExecutorService interactivePool;

    IoThreads(int executionThreadCount) {
        batchPool = createPool("query-io-", Math.max(MIN_BATCH_THREAD_COUNT, executionThreadCount));
        interactivePool = createPool("interactive-io-", Math.max(MIN_INTERACTIVE_THREAD_COUNT, executionThreadCount));
    }

    Executor getExecutor(boolean isInteractive) {
        return isInteractive ? interactivePool : batchPool;
    }

    @Override
    public void close() {
        batchPool.shutdown();
        interactivePool.shutdown();
    }

    private static ExecutorService createPool(String threadNamePrefix, int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadNamePrefix, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
