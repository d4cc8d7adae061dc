package dev.zaffre.coordinator.admission;

import com.google.common.collect.MapMaker;
import dev.zaffre.common.SystemClock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the running write statements, each of which has a thread. Similar writes mostly wait for each other's commits, so only a few
 * of them run, and they leave the other permits to other tables and users. See journal/bugs/waiting-requests-held-threads.md. Thread-safe.
 */
public final class WriteQueue {
    private static final int MAX_SIMILAR_COUNT = 8;

    /** Users and applications within their share of it may start up to twice as many. */
    private static final int MAX_RUNNING_COUNT = 64;

    private final AdmissionQueue allWrites = createQueue(MAX_RUNNING_COUNT, 2 * MAX_RUNNING_COUNT);
    private final Map<Object, AdmissionQueue> queuesByKey =
            new MapMaker().weakValues().makeMap();

    /** Returns when a write may start. It waits or counts until {@code end}. Similar writes of a user have an equal {@code key}. */
    public CompletableFuture<?> admitWrite(QueryOwner owner, Object key, CompletableFuture<?> end) {
        AdmissionQueue similarWrites = queuesByKey.computeIfAbsent(
                List.of(owner.user(), key), _ -> createQueue(MAX_SIMILAR_COUNT, MAX_SIMILAR_COUNT));
        return awaitPermit(similarWrites, owner, end).thenCompose(_ -> awaitPermit(allWrites, owner, end));
    }

    private static CompletableFuture<Void> awaitPermit(
            AdmissionQueue queue, QueryOwner owner, CompletableFuture<?> end) {
        AdmissionQueue.Permit permit = queue.requestPermit(owner, /* cost= */ 1);
        var _ = end.thenRun(permit::close);
        return permit.whenGranted();
    }

    private static AdmissionQueue createQueue(int softLimit, int hardLimit) {
        AdmissionQueue queue = new AdmissionQueue(SystemClock.INSTANCE, /* permitTimeout= */ null);
        queue.setLimits(softLimit, hardLimit);
        return queue;
    }
}
