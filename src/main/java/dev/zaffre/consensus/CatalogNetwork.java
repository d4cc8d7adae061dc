package dev.zaffre.consensus;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.MapMaker;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.codec.RecordCodec;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Delivers envelopes by node id over the node's transport. Thread-safe. */
final class CatalogNetwork {
    private static final MessageType<Packet> PACKET = new MessageType<>("catalog.packet", Packet.class);

    /** The payload is a {@link Packet}. The response follows its processing. */
    private static final RequestType<Empty, Empty> LARGE_PACKET =
            new RequestType<>("catalog.large_packet", Empty.class, Empty.class);

    private static final int MAX_SMALL_PACKET_BYTES = 1 << 20;
    private static final Duration LARGE_PACKET_TIMEOUT = Duration.ofMinutes(1);

    /** To a coordinator whose packet was ignored. */
    private static final MessageType<DuplicateId> DUPLICATE_ID =
            new MessageType<>("catalog.duplicate_id", DuplicateId.class);

    /** After a partition, a new connection works at once, while TCP retransmits on the old one ever more rarely. */
    private static final Duration MIN_SILENCE_TIMEOUT = Duration.ofSeconds(15);

    /** For this long after a node's message, a process with the same id and another address is ignored. */
    private static final long ID_RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Outlasts the lease of a silent coordinator. */
    private static final long COORDINATOR_ID_RESERVATION_NANOS =
            PauseDetector.MIN_PAUSE.plusSeconds(1).toNanos();

    /**
     * {@code recipientId} guards against an address that another node has taken over. {@code addresses} are those of the
     * sender and of the participants that it knows, because the log stores none. A worker, which does not read
     * the catalog, takes its {@code clusterVersion} from its coordinators.
     */
    record Packet(
            @Nullable String recipientId, Map<String, NodeAddress> addresses, Envelope envelope, int clusterVersion) {}

    /** {@code address} is that of the process that has the id. */
    record DuplicateId(NodeAddress address) {}

    /** The connection of a node's last message. */
    private record Route(Connection connection, NodeAddress address, long receiptNanos) {}

    private record Transfer(Connection connection, Class<?> bodyClass) {}

    private final Transport transport;
    private final long maxUnansweredCount;
    private final String ownId;
    private final Set<Transfer> runningTransfers = ConcurrentHashMap.newKeySet();
    private final List<NodeAddress> coordinatorAddresses;
    private final Set<Connection> coordinatorConnections = ConcurrentHashMap.newKeySet();
    private final Map<String, Route> routesByNodeId = new ConcurrentHashMap<>();
    private final Map<String, NodeAddress> addressesByNodeId = new ConcurrentHashMap<>();
    private final Map<Connection, Integer> unansweredHeartbeatCounts =
            new MapMaker().weakKeys().makeMap();

    /** A worker's connection is also the lease on its queries, so a silent one stays open for more than {@code leaseTimeout}. */
    CatalogNetwork(Transport transport, List<NodeAddress> coordinatorAddresses, Duration leaseTimeout) {
        maxUnansweredCount = Comparators.max(MIN_SILENCE_TIMEOUT, leaseTimeout.plusSeconds(5))
                .dividedBy(CatalogNode.TICK);
        this.transport = transport;
        this.coordinatorAddresses = coordinatorAddresses;
        ownId = transport.getSelf().nodeId();
    }

    void registerReceiver(CatalogNode node) {
        transport.registerHandler(PACKET, (connection, packet, _) -> receivePacket(node, connection, packet));
        transport.registerHandler(LARGE_PACKET, (connection, _, payload) -> {
            byte[] bytes = ByteBufUtil.getBytes(payload);
            return CompletableFuture.runAsync(
                            () -> receivePacket(node, connection, RecordCodec.decodeValue(bytes, Packet.class)),
                            BlockingTasks::start)
                    .thenApplyAsync(_ -> Response.of(Empty.INSTANCE), node.getEnvironment());
        });

        transport.registerHandler(
                DUPLICATE_ID,
                (_, duplicate, _) -> node.getEnvironment()
                        .execute(
                                () -> node.handleDuplicateId(duplicate.address().toString())));
    }

    void addCoordinator(Connection connection) {
        coordinatorConnections.add(connection);
        connection.addCloseListener(() -> coordinatorConnections.remove(connection));
    }

    @Nullable
    Connection findConnection(String nodeId) {
        Route route = routesByNodeId.get(nodeId);
        if (route != null && route.connection().isOpen()) {
            return route.connection();
        }
        NodeAddress address = nodeId.equals(ownId) ? transport.getAddress() : addressesByNodeId.get(nodeId);
        return address == null ? null : transport.connect(address);
    }

    void sendMessage(String nodeId, Envelope envelope, Set<String> participantIds) {
        Connection connection = findConnection(nodeId);
        if (connection == null) {
            return;
        }
        if (envelope.body() instanceof Envelope.Heartbeat
                && unansweredHeartbeatCounts.merge(connection, 1, Integer::sum) > maxUnansweredCount) {
            unansweredHeartbeatCounts.remove(connection);
            connection.close("no response to " + maxUnansweredCount + " catalog heartbeats");
        } else {
            sendPacket(connection, createPacket(nodeId, envelope, participantIds));
        }
    }

    void sendToCoordinators(Envelope envelope, Set<String> participantIds) {
        Packet packet = createPacket(null, envelope, participantIds);
        Stream.concat(
                        coordinatorConnections.stream(),
                        coordinatorAddresses.stream().map(transport::connect))
                .forEach(connection -> connection.send(PACKET, packet));
    }

    private void sendPacket(Connection connection, Packet packet) {
        if (RecordCodec.measureValue(packet, MAX_SMALL_PACKET_BYTES) <= MAX_SMALL_PACKET_BYTES) {
            connection.send(PACKET, packet);
        } else {
            sendLargePacket(connection, packet);
        }
    }

    /**
     * Heartbeats overtake the packet. It is dropped while another of its kind is in transit, because the protocol repeats its
     * messages sooner than a large one is processed, and the copies would fill the heap.
     */
    private void sendLargePacket(Connection connection, Packet packet) {
        Transfer transfer = new Transfer(connection, packet.envelope().body().getClass());
        if (runningTransfers.add(transfer)) {
            var _ = CompletableFuture.supplyAsync(() -> RecordCodec.encodeValue(packet), BlockingTasks::start)
                    .thenCompose(bytes -> connection.call(
                            LARGE_PACKET,
                            Empty.INSTANCE,
                            Unpooled.wrappedBuffer(bytes),
                            Priority.BULK,
                            LARGE_PACKET_TIMEOUT))
                    .thenAccept(response -> response.payload().release())
                    .whenComplete((_, _) -> runningTransfers.remove(transfer));
        }
    }

    private void receivePacket(CatalogNode node, Connection connection, Packet packet) {
        if (acceptPacket(connection, packet, node::isRecordedProcess)) {
            adoptClusterVersion(node, packet);
            node.getEnvironment().execute(() -> node.receiveMessage(packet.envelope()));
        }
    }

    private Packet createPacket(@Nullable String recipientId, Envelope envelope, Set<String> participantIds) {
        Map<String, NodeAddress> addresses = new HashMap<>();
        participantIds.forEach(id -> addresses.computeIfAbsent(id, addressesByNodeId::get));
        addresses.put(ownId, transport.getAddress());
        return new Packet(recipientId, addresses, envelope, transport.getClusterVersion());
    }

    private void adoptClusterVersion(CatalogNode node, Packet packet) {
        VoterGroup group = node.findGroup();
        if (!node.getSelf().isCoordinator()
                && packet.clusterVersion() > transport.getClusterVersion()
                && group != null
                && group.id().equals(packet.envelope().groupId())) {
            transport.setClusterVersion(packet.clusterVersion());
        }
    }

    private synchronized boolean acceptPacket(Connection connection, Packet packet, Predicate<Member> isRecorded) {
        Member sender = packet.envelope().sender();
        NodeAddress address = requireNonNull(packet.addresses().get(sender.id()));
        Route route = routesByNodeId.get(sender.id());
        if (sender.id().equals(ownId)
                || !Objects.requireNonNullElse(packet.recipientId(), ownId).equals(ownId)) {
            return false;
        }
        // Of two processes that reach a starting node, the one that the catalog names keeps the id.
        if (route != null
                && route.connection().isOpen()
                && !route.address().equals(address)
                && System.nanoTime() - route.receiptNanos()
                        < (sender.isCoordinator() ? COORDINATOR_ID_RESERVATION_NANOS : ID_RESERVATION_NANOS)
                && !isRecorded.test(sender)) {
            if (sender.isCoordinator()) {
                connection.send(DUPLICATE_ID, new DuplicateId(route.address()));
            }
            return false;
        }
        routesByNodeId.put(sender.id(), new Route(connection, address, System.nanoTime()));
        unansweredHeartbeatCounts.remove(connection);
        // Every node contacts the coordinators, so they know when an address changes.
        packet.addresses().forEach(sender.isCoordinator() ? addressesByNodeId::put : addressesByNodeId::putIfAbsent);
        addressesByNodeId.put(sender.id(), address);
        return true;
    }
}
