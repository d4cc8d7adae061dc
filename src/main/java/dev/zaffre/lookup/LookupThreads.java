package dev.zaffre.lookup;

import com.google.common.collect.Maps;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.execution.ThreadPriorities;
import java.util.EnumSet;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;

/**
 * The time, the threads and the random delays of a {@link LookupService}. A simulation replaces all threads with one clock.
 *
 * @param timer unlike an event loop, it is not woken for each timer that a request sets and cancels
 * @param feedThread applies changes, which may wait for the lock of a cache
 * @param copyThread does not pause for interactive queries, because a whole subtree would wait
 * @param ownerExecutors serve the keys of other workers
 * @param shutdown ends all threads
 */
record LookupThreads(
        EventClock timer,
        EventClock feedThread,
        EventClock copyThread,
        Map<KeyPriority, ? extends Executor> ownerExecutors,
        Random random,
        Runnable shutdown) {
    static LookupThreads start(Configuration configuration, BooleanSupplier hasInteractiveLoad) {
        ScheduledThreadPoolExecutor timer = startUrgentThread("zaffre-lookup-timer");
        ScheduledThreadPoolExecutor feedThread = startUrgentThread("zaffre-lookup-changes");
        ScheduledThreadPoolExecutor copyThread = new ScheduledThreadPoolExecutor(
                1,
                Thread.ofPlatform().name("zaffre-lookup-copy").daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        int threadCount = Math.ceilDiv(configuration.get(NodeSettings.CPU_COUNT), 2);
        ThreadFactory ownerThreads =
                Thread.ofPlatform().name("zaffre-lookup-owner-", 0).daemon().factory();
        Map<KeyPriority, ExecutorService> ownerExecutors = Maps.toMap(
                EnumSet.allOf(KeyPriority.class),
                priority -> priority == KeyPriority.BULK
                        ? new BackgroundExecutor(threadCount, ownerThreads, hasInteractiveLoad)
                        : Executors.newFixedThreadPool(threadCount, ownerThreads));
        return new LookupThreads(
                new ExecutorClock(timer),
                new ExecutorClock(feedThread),
                new ExecutorClock(copyThread),
                ownerExecutors,
                new Random(),
                () -> {
                    timer.shutdownNow();
                    feedThread.shutdownNow();
                    copyThread.shutdownNow();
                    ownerExecutors.values().forEach(ExecutorService::shutdown);
                });
    }

    private static ScheduledThreadPoolExecutor startUrgentThread(String name) {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                1,
                ThreadPriorities.createUrgentFactory(
                        Thread.ofPlatform().name(name).daemon().factory()));
        executor.setRemoveOnCancelPolicy(true);
        return executor;
    }
}
