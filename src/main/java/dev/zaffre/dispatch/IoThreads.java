package dev.zaffre.dispatch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.execution.ThreadPriorities;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads on which a node's tasks wait for the disk. Interactive queries have a pool of their own, so that their small
 * reads do not queue behind the large reads of batch queries. So have spills, which the kernel blocks while
 * it has too many dirty pages. In each pool, users take turns. Thread-safe.
 */
final class IoThreads implements AutoCloseable {
    private static final int MIN_BATCH_THREAD_COUNT = 4;

    /** One interactive task reads several columns of up to eight splits at a time. */
    private static final int MIN_INTERACTIVE_THREAD_COUNT = 16;

    private final Pool interactivePool;
    private final Pool batchPool;
    private final Pool spillPool;

    IoThreads(int executionThreadCount) {
        int batchThreadCount = Math.max(MIN_BATCH_THREAD_COUNT, executionThreadCount);
        interactivePool = new Pool(
                ThreadPriorities.createUrgentFactory(createFactory("interactive-io-")),
                Math.max(MIN_INTERACTIVE_THREAD_COUNT, executionThreadCount));
        batchPool = new Pool(createFactory("query-io-"), batchThreadCount);
        spillPool = new Pool(createFactory("spill-io-"), batchThreadCount);
    }

    Executor getExecutor(String user, boolean isInteractive) {
        return operation -> (isInteractive ? interactivePool : batchPool).execute(user, operation);
    }

    /** Returns the executor that writes and deletes temporary files. */
    Executor getSpillExecutor(String user) {
        return operation -> spillPool.execute(user, operation);
    }

    @Override
    public void close() {
        interactivePool.threads.shutdown();
        batchPool.threads.shutdown();
        spillPool.threads.shutdown();
    }

    private static ThreadFactory createFactory(String threadNamePrefix) {
        return Thread.ofPlatform().name(threadNamePrefix, 0).daemon().factory();
    }

    private static final class Pool {
        final ThreadPoolExecutor threads;

        /** The user whose turn is next is first. No queue is empty. */
        @GuardedBy("this")
        private final SequencedMap<String, Queue<Runnable>> operationsByUser = new LinkedHashMap<>();

        Pool(ThreadFactory factory, int threadCount) {
            threads = new ThreadPoolExecutor(
                    threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), factory);
            threads.allowCoreThreadTimeOut(true);
        }

        /** The lock keeps the thread from looking for the operation too early, and a rejected operation out of the queue. */
        synchronized void execute(String user, Runnable operation) {
            threads.execute(() -> removeNext().run());
            operationsByUser.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(operation);
        }

        private synchronized Runnable removeNext() {
            Map.Entry<String, Queue<Runnable>> first = operationsByUser.pollFirstEntry();
            Runnable operation = first.getValue().remove();
            if (!first.getValue().isEmpty()) {
                operationsByUser.put(first.getKey(), first.getValue());
            }
            return operation;
        }
    }
}
