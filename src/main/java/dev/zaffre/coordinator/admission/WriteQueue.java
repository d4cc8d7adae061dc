package dev.zaffre.coordinator.admission;

import com.google.common.collect.MapMaker;
import dev.zaffre.common.SystemClock;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Bounds the running write statements, each of which has a thread. The writes to one table mostly wait for each other's commits, so only
 * a few of them run, and they leave the other permits to other tables. See journal/bugs/waiting-requests-held-threads.md. Thread-safe.
 */
public final class WriteQueue {
    /** Users and applications within their share of either limit may start up to twice as many. */
    private static final int MAX_RUNNING_COUNT = 64;

    private static final int MAX_COUNT_PER_KEY = 8;

    private record Group(AdmissionQueue queue, Set<BooleanSupplier> reservationWaits) {}

    private final AdmissionQueue allWrites = createQueue(MAX_RUNNING_COUNT);
    private final Map<Object, Group> groupsByKey = new MapMaker().weakValues().makeMap();

    /**
     * Returns when a write may start. It waits or counts until {@code end}.
     *
     * @param key equal for the writes to the same tables
     * @param isAwaitingReservation whether the running write waits for another's reservation
     */
    public CompletableFuture<?> admitWrite(
            QueryOwner owner, Object key, BooleanSupplier isAwaitingReservation, CompletableFuture<?> end) {
        Group group = groupsByKey.computeIfAbsent(
                key, _ -> new Group(createQueue(MAX_COUNT_PER_KEY), ConcurrentHashMap.newKeySet()));
        group.reservationWaits().add(isAwaitingReservation);
        var _ = end.thenRun(() -> group.reservationWaits().remove(isAwaitingReservation));
        return awaitPermit(group.queue(), owner, end).thenCompose(_ -> awaitPermit(allWrites, owner, end));
    }

    /** Returns whether the queued writes of {@code key} are behind one that waits for a reservation. */
    public boolean isBehindReservation(Object key) {
        Group group = groupsByKey.get(key);
        return group != null && group.reservationWaits().stream().anyMatch(BooleanSupplier::getAsBoolean);
    }

    private static CompletableFuture<Void> awaitPermit(
            AdmissionQueue queue, QueryOwner owner, CompletableFuture<?> end) {
        AdmissionQueue.Permit permit = queue.requestPermit(owner, /* cost= */ 1);
        var _ = end.thenRun(permit::close);
        return permit.whenGranted();
    }

    private static AdmissionQueue createQueue(int limit) {
        AdmissionQueue queue = new AdmissionQueue(SystemClock.INSTANCE, /* permitTimeout= */ null);
        queue.setLimits(limit, 2 * limit);
        return queue;
    }
}
