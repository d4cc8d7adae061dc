package dev.zaffre.coordinator.admission;

import com.google.common.collect.MapMaker;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;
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

    /** Appends commit in groups, so their throughput grows with their concurrency. */
    private static final int MAX_APPEND_COUNT_PER_KEY = 32;

    /** Equal for the writes that wait for each other. {@code isAppend} if they can commit together. */
    public record Key(Object subject, boolean isAppend) {}

    /** {@code backlog} has the writes that wait for a permit of {@code queue}. */
    private record Limit(AdmissionQueue queue, Backlog backlog) {
        CompletableFuture<Void> awaitPermit(QueryOwner owner, CompletableFuture<?> end) {
            Backlog.Entry entry = backlog.addQuery(owner);
            AdmissionQueue.Permit permit = queue.requestPermit(owner, /* cost= */ 1);
            var _ = end.thenRun(entry::close).thenRun(permit::close);
            return permit.whenGranted().thenRun(entry::complete);
        }
    }

    private record Write(CompletableFuture<Boolean> turn, BooleanSupplier isAwaitingReservation) {}

    private record Group(Limit limit, Set<Write> writes, Set<Write> queuedWrites) {}

    private final EventClock clock;
    private final Duration maxWait;
    private final Limit allWrites;
    private final Map<Key, Group> groupsByKey = new MapMaker().weakValues().makeMap();

    public WriteQueue(Configuration configuration, EventClock clock) {
        this.clock = clock;
        maxWait = configuration.get(SchedulingSettings.MAX_QUEUE_WAIT);
        allWrites = createLimit(MAX_RUNNING_COUNT);
    }

    /** Throws BUSY if a write of {@code key} would be queued for too long. */
    public void checkCapacity(QueryOwner owner, Key key) {
        Group group = groupsByKey.get(key);
        if ((group != null && group.limit().backlog().refusesQuery(owner))
                || allWrites.backlog().refusesQuery(owner)) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Writes like this one arrive faster than they commit, and would exceed their limit of %d s from %s"
                            .formatted(maxWait.toSeconds(), SchedulingSettings.MAX_QUEUE_WAIT.key()));
        }
    }

    /**
     * Returns when a write may start. It waits or counts until {@code end}.
     *
     * @param key equal for the writes to the same tables
     * @param isAwaitingReservation whether the running write waits for another's reservation
     */
    public CompletableFuture<?> admitWrite(
            QueryOwner owner, Key key, BooleanSupplier isAwaitingReservation, CompletableFuture<?> end) {
        Group group = groupsByKey.computeIfAbsent(
                key,
                _ -> new Group(
                        createLimit(key.isAppend() ? MAX_APPEND_COUNT_PER_KEY : MAX_COUNT_PER_KEY),
                        ConcurrentHashMap.newKeySet(),
                        ConcurrentHashMap.newKeySet()));
        Write write = new Write(new CompletableFuture<>(), isAwaitingReservation);
        group.writes().add(write);
        var _ = end.thenRun(() -> group.writes().remove(write));
        group.queuedWrites().add(write);
        var _ = CompletableFuture.anyOf(write.turn(), end)
                .whenComplete((_, _) -> group.queuedWrites().remove(write));
        var _ = group.limit()
                .awaitPermit(owner, end)
                .thenCompose(_ -> allWrites.awaitPermit(owner, end))
                .thenRun(() -> write.turn().complete(true));
        return write.turn();
    }

    /** Returns whether the queued writes of {@code key} are behind one that waits for a reservation. */
    public boolean isBehindReservation(Key key) {
        Group group = groupsByKey.get(key);
        return group != null
                && group.writes().stream()
                        .anyMatch(write -> write.isAwaitingReservation().getAsBoolean());
    }

    /** Records that an outage blocks or has failed a write of {@code key}. The queued ones start, so that they wait for it together, not in turns. */
    public void recordOutage(Key key) {
        Group group = groupsByKey.get(key);
        if (group != null && !group.queuedWrites().isEmpty() && !isBehindReservation(key)) {
            group.queuedWrites().forEach(write -> write.turn().complete(true));
        }
    }

    private Limit createLimit(int count) {
        AdmissionQueue queue = new AdmissionQueue(clock, /* permitTimeout= */ null);
        queue.setLimits(count, 2 * count);
        return new Limit(queue, Backlog.createForWrites(clock, maxWait));
    }
}
