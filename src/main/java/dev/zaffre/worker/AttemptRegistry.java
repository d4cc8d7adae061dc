package dev.zaffre.worker;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Timers;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.AttemptIds;
import dev.zaffre.dispatch.ControlMessages.LookupWaitSearch;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.StragglerSearch;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.ControlMessages.WorkerIndexes;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.dispatch.LocalAttempt;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.LinkProbe;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import dev.zaffre.worker.WorkerAttempt.Release;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Starts and releases attempts as coordinators ask, and releases those whose coordinator or release is lost. */
final class AttemptRegistry {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_RELEASE_COUNT = 10_000;
    /** A worker has done no work for an attempt that it has not started, and knows nothing about its subtree. */
    private static final Release UNKNOWN_RELEASE = new Release(
            CompletableFuture.completedFuture(Usage.NONE), CompletableFuture.completedFuture(Usage.MISSING));

    private record Entry(WorkerAttempt attempt, CoordinatorSession coordinator, long startNanos) {}

    private final TaskServices services;
    private final Map<Long, CoordinatorSession> coordinatorsByIncarnation = new ConcurrentHashMap<>();
    private final Map<String, Entry> entries = new ConcurrentHashMap<>();
    /** A release may be requested again, as when its relay is slow, and must then give the same response. */
    private final Cache<String, Release> releasesById = CacheBuilder.newBuilder()
            .maximumSize(MAX_RELEASE_COUNT)
            .expireAfterWrite(ControlMessages.CALL_TIMEOUT)
            .build();

    AttemptRegistry(TaskServices services) {
        this.services = services;
        Transport transport = services.transport();
        LinkProbe.registerHandlers(transport);
        transport.registerHandler(
                ControlMessages.START,
                (parent, start, payload) -> startAttempt(parent, start, ByteBufUtil.getBytes(payload))
                        .thenApply(_ -> Response.of(Empty.INSTANCE)));
        transport.registerHandler(
                ControlMessages.GET_USAGE,
                (_, request, _) -> collectUsage(request.attemptId()).thenApply(Response::of));
        transport.registerHandler(
                ControlMessages.MARK_DELIVERING,
                (_, request, _) -> callAttempt(request.attemptId(), tasks -> {
                    tasks.markDelivering();
                    return CompletableFuture.completedFuture(null);
                }));
        transport.registerHandler(
                ControlMessages.BUFFER_OUTPUTS,
                (_, request, _) ->
                        callAttempt(request.attemptId(), tasks -> tasks.bufferOutputs(request.fragmentIds())));
        transport.registerHandler(
                ControlMessages.RELEASE,
                (_, request, _) ->
                        releaseAttempt(request.attemptId()).subtreeUsage().thenApply(Response::of));
        transport.registerHandler(
                DispatchTree.DIRECT_RELEASE,
                (_, request, _) ->
                        releaseAttempt(request.attemptId()).ownUsage().thenApply(Response::of));
        transport.registerHandler(
                ControlMessages.FIND_STRAGGLERS,
                (_, search, _) -> findStragglers(search).thenApply(indexes -> Response.of(new WorkerIndexes(indexes))));
        transport.registerHandler(
                ControlMessages.FIND_LOOKUP_WAITS,
                (_, search, _) ->
                        findLookupWaits(search).thenApply(indexes -> Response.of(new WorkerIndexes(indexes))));
        HeapMonitor.start(transport.getScheduler(), services.host().getAllocations(), this::reportHeapUse);
        Timers.scheduleRepeatedly(
                transport.getScheduler(),
                CHECK_INTERVAL,
                () -> coordinatorsByIncarnation.values().forEach(this::removeEndedAttempts));
    }

    /** Accepts the attempts of the coordinator at the other end of {@code connection}, until that closes. */
    void addCoordinator(Connection connection) {
        CoordinatorSession coordinator = new CoordinatorSession(connection);
        long incarnation = connection.getPeer().incarnation();
        coordinatorsByIncarnation.put(incarnation, coordinator);
        connection.addCloseListener(() -> {
            coordinatorsByIncarnation.remove(incarnation, coordinator);
            releaseAttempts(listAttempts(coordinator, Duration.ZERO));
        });
    }

    /** Frees what the {@code finished} attempts of the coordinator with {@code incarnation} still hold. */
    void removeFinishedAttempts(long incarnation, FinishedAttempts finished) {
        entries.forEach((attemptId, entry) -> {
            Start start = entry.attempt().getStart();
            if (start.coordinator() == incarnation
                    && finished.contains(start.attemptNumber())
                    && entries.remove(attemptId, entry)) {
                var _ = entry.attempt().releaseOwnPart();
            }
        });
    }

    /** Records whether messages arrive on {@code connection}. While none does, each call frees the memory of its coordinator's attempts. */
    void recordContact(Connection connection, boolean hasContact) {
        CoordinatorSession coordinator =
                coordinatorsByIncarnation.get(connection.getPeer().incarnation());
        if (coordinator == null || (coordinator.exchangeContact(hasContact) && hasContact)) {
            return;
        }
        entries.values().stream()
                .filter(entry -> entry.coordinator().equals(coordinator))
                .map(Entry::attempt)
                .forEach(hasContact ? WorkerAttempt::endEviction : WorkerAttempt::evictMemory);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    private CompletableFuture<Void> startAttempt(Connection parent, Start start, byte[] spec) {
        CoordinatorSession coordinator = coordinatorsByIncarnation.get(start.coordinator());
        if (coordinator == null) {
            throw new ZaffreException(
                    ErrorCode.WORKER_LOST,
                    "Worker " + services.transport().getSelf().nodeId()
                            + " has lost its connection to the coordinator");
        }
        WorkerAttempt attempt = new WorkerAttempt(parent, start, spec, coordinator, services);
        entries.put(start.attemptId(), new Entry(attempt, coordinator, System.nanoTime()));
        if (!coordinator.getConnection().isOpen()) {
            var _ = releaseAttempt(start.attemptId());
        }
        removeFinishedAttempts(start.coordinator(), start.finishedAttempts());
        return attempt.whenAcknowledged();
    }

    private void reportHeapUse(String attemptId) {
        Entry entry = entries.get(attemptId);
        if (entry != null) {
            entry.coordinator().getConnection().send(ControlMessages.HEAP_REPORT, new AttemptId(attemptId));
        }
    }

    private CompletableFuture<Set<Integer>> findStragglers(StragglerSearch search) {
        Entry entry = entries.get(search.attemptId());
        return entry == null
                ? CompletableFuture.failedFuture(new ZaffreException(
                        ErrorCode.WORKER_LOST, "Attempt " + search.attemptId() + " has not started"))
                : entry.attempt().findStragglers(Duration.ofNanos(search.timeoutNanos() / 2), search.checksStreams());
    }

    private CompletableFuture<Set<Integer>> findLookupWaits(LookupWaitSearch search) {
        Entry entry = entries.get(search.attemptId());
        return entry == null
                ? CompletableFuture.completedFuture(Set.of())
                : entry.attempt()
                        .findLookupWaits(
                                Duration.ofNanos(search.timeoutNanos() / 2), Duration.ofNanos(search.minWaitNanos()));
    }

    private CompletableFuture<Usage> collectUsage(String attemptId) {
        Entry entry = entries.get(attemptId);
        return entry == null
                ? CompletableFuture.completedFuture(Usage.NONE)
                : entry.attempt().collectUsage();
    }

    /** Responds when the future of {@code action} completes, or at once if the attempt has been released. */
    private CompletableFuture<Response<Empty>> callAttempt(
            String attemptId, Function<LocalAttempt, CompletableFuture<?>> action) {
        Entry entry = entries.get(attemptId);
        CompletableFuture<?> end = entry == null
                ? CompletableFuture.completedFuture(null)
                : entry.attempt().whenTasksStart().thenCompose(action::apply);
        return end.thenApply(_ -> Response.of(Empty.INSTANCE));
    }

    private Release releaseAttempt(String attemptId) {
        Entry entry = entries.get(attemptId);
        if (entry == null) {
            services.host().discardFrames(attemptId);
            return Objects.requireNonNullElse(releasesById.getIfPresent(attemptId), UNKNOWN_RELEASE);
        }
        // In this order, a concurrent request finds the attempt in one of the two maps.
        releasesById.put(attemptId, entry.attempt().getRelease());
        if (entries.remove(attemptId, entry)) {
            entry.attempt().release();
        }
        return entry.attempt().getRelease();
    }

    private void releaseAttempts(List<String> attemptIds) {
        for (String attemptId : attemptIds) {
            var _ = releaseAttempt(attemptId);
        }
    }

    /** A start that a slow relay delivers may arrive after the release that went around that relay. */
    private void removeEndedAttempts(CoordinatorSession coordinator) {
        coordinator.evictViews();
        listAttempts(coordinator, ControlMessages.RETENTION_TIME).stream()
                .map(entries::get)
                .filter(Objects::nonNull)
                .forEach(entry -> entry.attempt().discardRetainedOutputs());
        List<String> attemptIds = listAttempts(coordinator, CHECK_INTERVAL.dividedBy(2));
        if (!attemptIds.isEmpty()) {
            var _ = coordinator
                    .getConnection()
                    .call(ControlMessages.FIND_ENDED, new AttemptIds(attemptIds), ControlMessages.CALL_TIMEOUT)
                    .thenAccept(ended -> releaseAttempts(ended.attemptIds()));
        }
    }

    private List<String> listAttempts(CoordinatorSession coordinator, Duration minAge) {
        return entries.entrySet().stream()
                .filter(entry -> entry.getValue().coordinator().equals(coordinator)
                        && System.nanoTime() - entry.getValue().startNanos() >= minAge.toNanos())
                .map(Map.Entry::getKey)
                .toList();
    }
}
