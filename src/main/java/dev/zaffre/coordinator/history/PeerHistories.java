package dev.zaffre.coordinator.history;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.Timers;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.query.QueryRecord;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the histories of the other coordinators. It asks only those that have answered a recent poll, so a dead one delays no statement. */
final class PeerHistories {
    private static final RequestType<Empty, Identity> IDENTIFY =
            new RequestType<>("history.identify", Empty.class, Identity.class);
    private static final RequestType<User, Queries> LIST_QUERIES =
            new RequestType<>("history.list_queries", User.class, Queries.class);
    private static final RequestType<User, Changes> LIST_CHANGES =
            new RequestType<>("history.list_changes", User.class, Changes.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    record Identity(String nodeId) {}

    record Queries(List<QueryRecord> records) {}

    record Changes(List<TableChangeRecord> records) {}

    /** {@code nodeId} is absent until the coordinator has answered once. */
    record PeerState(NodeAddress address, @Nullable String nodeId, boolean isResponsive) {}

    private final Transport transport;
    private final Map<NodeAddress, PeerState> statesByAddress = new ConcurrentHashMap<>();

    /** {@code addresses} are those of all coordinators, this one included. */
    PeerHistories(Transport transport, List<NodeAddress> addresses, HistoryStore history) {
        this.transport = transport;
        transport.registerSyncHandler(
                IDENTIFY, (_, _) -> new Identity(transport.getSelf().nodeId()));
        BlockingHandlers handlers = new BlockingHandlers(transport, BlockingTasks::start);
        handlers.register(LIST_QUERIES, (_, user) -> new Queries(history.listQueries(user)));
        handlers.register(LIST_CHANGES, (_, user) -> new Changes(history.listChanges(user)));
        if (addresses.size() > 1) {
            addresses.forEach(
                    address -> statesByAddress.put(address, new PeerState(address, null, /* isResponsive= */ false)));
            Timers.scheduleRepeatedly(transport.getScheduler(), POLL_INTERVAL, () -> addresses.forEach(this::pollPeer));
        }
    }

    List<PeerState> listPeers() {
        return statesByAddress.values().stream()
                .filter(peer -> !transport.getSelf().nodeId().equals(peer.nodeId()))
                .toList();
    }

    List<QueryRecord> fetchQueries(User user) {
        return fetchRecords(LIST_QUERIES, user, Queries::records);
    }

    List<TableChangeRecord> fetchChanges(User user) {
        return fetchRecords(LIST_CHANGES, user, Changes::records);
    }

    private <R, T> List<T> fetchRecords(RequestType<User, R> type, User user, Function<R, List<T>> getRecords) {
        List<CompletableFuture<List<T>>> responses = listPeers().stream()
                .filter(PeerState::isResponsive)
                .map(peer -> transport
                        .connect(peer.address())
                        .call(type, new User(user.name(), user.isAdministrator()), TIMEOUT)
                        .thenApply(getRecords)
                        .exceptionally(_ -> List.of()))
                .toList();
        return responses.stream().flatMap(response -> response.join().stream()).toList();
    }

    private void pollPeer(NodeAddress address) {
        var _ = transport
                .connect(address)
                .call(IDENTIFY, Empty.INSTANCE, TIMEOUT)
                .handle((identity, failure) -> statesByAddress.computeIfPresent(
                        address,
                        (_, last) -> new PeerState(
                                address, failure == null ? identity.nodeId() : last.nodeId(), failure == null)));
    }
}
