package dev.zaffre.lookup.redis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.pubsub.StatefulRedisPubSubConnection;
import io.lettuce.core.resource.ClientResources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one connection of a node to a server, or to all nodes of a cluster. It opens on first use, and again after it has
 * been discarded. The client's own reconnection and command timeouts are off, because the caller retries. Thread-safe.
 */
final class RedisConnector implements AutoCloseable {
    /** A connection that answers nothing for this long is replaced, while its requests have time left to retry. */
    static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);
    /** Reading a cluster's topology waits this long for a silent endpoint, and as long again for any other silent node. */
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);

    /** Covers the round trips of TCP, TLS, the client's handshake and CLUSTER NODES, each of which may take up to 1 s. */
    private static final Duration REPLICA_PROBE_TIMEOUT = Duration.ofSeconds(8);

    /** Each retry for a failed node asks for a new connection, which interrupts the requests to all other nodes. */
    private static final Duration MIN_REPLACEMENT_INTERVAL = Duration.ofMillis(500);

    /** An open connection. {@code primaryCheck} is absent for a single server. */
    record Session(
            StatefulConnection<byte[], byte[]> connection,
            Function<byte[], ReplyLimiter> replyLimiterOfKey,
            @Nullable PrimaryCheck primaryCheck) {
        /** Returns the indexes of {@code keys} by the limiter of their server. */
        Map<ReplyLimiter, List<Integer>> groupKeys(List<byte[]> keys) {
            Map<ReplyLimiter, List<Integer>> indexesByLimiter = new HashMap<>();
            for (int index = 0; index < keys.size(); index++) {
                indexesByLimiter
                        .computeIfAbsent(replyLimiterOfKey.apply(keys.get(index)), _ -> new ArrayList<>())
                        .add(index);
            }
            return indexesByLimiter;
        }
    }

    private final ClientResources resources;
    private final RedisClient serverClient;
    /** They outlive a session, whose replacement must not interrupt a check for a takeover. */
    private final Map<RedisURI, ReplicaConnection> replicaConnectionsByAddress;

    private final boolean ownsResources;
    private final RedisConfiguration configuration;
    private final AbstractRedisClient client;
    private final Supplier<CompletionStage<Session>> opener;

    @GuardedBy("this")
    private @Nullable CompletableFuture<Session> connection;

    @GuardedBy("this")
    private boolean isReplacing;

    @GuardedBy("this")
    private long openingNanos;

    /** The nodes of a cluster when it was last reached. */
    private volatile Partitions topology = new Partitions();

    RedisConnector(RedisConfiguration configuration, long maxInFlightByteCount) {
        this(configuration, maxInFlightByteCount, null);
    }

    /** Uses the threads and the replica connections of {@code parent}, which is closed later, for a session of its own. */
    RedisConnector(RedisConnector parent) {
        this(parent.configuration, /* maxInFlightByteCount= */ 0, parent);
    }

    private RedisConnector(
            RedisConfiguration configuration, long maxInFlightByteCount, @Nullable RedisConnector parent) {
        this.configuration = configuration;
        ownsResources = parent == null;
        resources = parent == null ? ReplyFilter.createClientResources() : parent.resources;
        replicaConnectionsByAddress = parent == null ? new ConcurrentHashMap<>() : parent.replicaConnectionsByAddress;
        serverClient = RedisClient.create(resources);
        ClientOptions options = configuration.createClientOptions();
        if (configuration.cluster()) {
            RedisClusterClient clusterClient = new EndpointClusterClient(
                    resources,
                    configuration.endpoints().stream()
                            .map(endpoint -> RedisURI.builder(endpoint)
                                    .withTimeout(NODE_TIMEOUT)
                                    .build())
                            .toList());
            SocketOptions socketOptions =
                    SocketOptions.builder().connectTimeout(NODE_TIMEOUT).build();
            clusterClient.setOptions(ClusterClientOptions.builder(options)
                    .socketOptions(socketOptions)
                    .build());
            serverClient.setOptions(
                    options.mutate().socketOptions(socketOptions).build());
            client = clusterClient;
            opener = () -> clusterClient
                    .refreshPartitionsAsync()
                    .thenCompose(_ -> clusterClient.connectAsync(ByteArrayCodec.INSTANCE))
                    .thenApply(open -> {
                        topology = open.getPartitions();
                        return new Session(
                                open,
                                createReplyLimiters(open.getPartitions(), maxInFlightByteCount),
                                new PrimaryCheck(open, this::getReplicaConnection, this::retainReplicaConnections));
                    });
        } else {
            RedisURI endpoint = RedisURI.builder(configuration.endpoints().getFirst())
                    .withTimeout(SILENCE_TIMEOUT)
                    .build();
            serverClient.setOptions(options);
            client = serverClient;
            opener = () -> serverClient
                    .connectAsync(ByteArrayCodec.INSTANCE, endpoint)
                    .thenApply(open -> {
                        ReplyLimiter limiter = new ReplyLimiter(maxInFlightByteCount);
                        return new Session(open, _ -> limiter, null);
                    });
        }
    }

    synchronized CompletableFuture<Session> getConnection() {
        if (connection == null) {
            connection = openConnection(0);
        }
        return connection;
    }

    @GuardedBy("this")
    private CompletableFuture<Session> openConnection(long delayNanos) {
        openingNanos = System.nanoTime() + delayNanos;
        // Opening loads classes and certificates, which an execution thread must not wait for.
        return CompletableFuture.supplyAsync(
                        opener,
                        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, BlockingTasks::start))
                .thenCompose(Function.identity());
    }

    /** Each primary has its own limiter, so the bytes that a silent one holds do not block the keys of the others. */
    private static Function<byte[], ReplyLimiter> createReplyLimiters(Partitions partitions, long maxByteCount) {
        Map<String, ReplyLimiter> limitersByNodeId = new ConcurrentHashMap<>();
        return key -> {
            RedisClusterNode primary = partitions.getPartitionBySlot(SlotHash.getSlot(key));
            return limitersByNodeId.computeIfAbsent(
                    primary == null ? "" : primary.getNodeId(), _ -> new ReplyLimiter(maxByteCount));
        };
    }

    private ReplicaConnection getReplicaConnection(RedisURI address) {
        return replicaConnectionsByAddress.computeIfAbsent(
                address, _ -> new ReplicaConnection(serverClient, createServerUri(address, REPLICA_PROBE_TIMEOUT)));
    }

    /** Opens a further connection to one server. The caller closes it. */
    CompletableFuture<StatefulRedisPubSubConnection<byte[], byte[]>> connectSubscriber(RedisURI address) {
        return serverClient
                .connectPubSubAsync(ByteArrayCodec.INSTANCE, createServerUri(address, SILENCE_TIMEOUT))
                .toCompletableFuture();
    }

    /** Adds the credentials and options of the first endpoint to {@code address}. */
    private RedisURI createServerUri(RedisURI address, Duration timeout) {
        return RedisURI.builder(configuration.endpoints().getFirst())
                .withHost(address.getHost())
                .withPort(address.getPort())
                .withTimeout(timeout)
                .build();
    }

    /** Closes the connections to replicas whose address is not in {@code addresses}. */
    private void retainReplicaConnections(Set<RedisURI> addresses) {
        replicaConnectionsByAddress.forEach((address, replica) -> {
            if (!addresses.contains(address) && replicaConnectionsByAddress.remove(address, replica)) {
                replica.close();
            }
        });
    }

    /** Returns the ids of the last known primaries of {@code keys}. */
    Set<String> findPrimaryIds(List<byte[]> keys) {
        return keys.stream()
                .map(key -> topology.getPartitionBySlot(SlotHash.getSlot(key)))
                .filter(Objects::nonNull)
                .map(RedisClusterNode::getNodeId)
                .collect(Collectors.toSet());
    }

    /**
     * Closes a result of {@link #getConnection}, which fails its other commands, unless it has been replaced. The connection to a
     * cluster may work for other nodes, so it stays in use until the opening of its replacement has ended.
     */
    void discardConnection(CompletableFuture<Session> failedConnection) {
        synchronized (this) {
            if (!isCurrent(failedConnection) || isReplacing) {
                return;
            }
            if (client instanceof RedisClusterClient && failedConnection.state() == Future.State.SUCCESS) {
                isReplacing = true;
                CompletableFuture<Session> replacement = openConnection(
                        Math.max(0, openingNanos + MIN_REPLACEMENT_INTERVAL.toNanos() - System.nanoTime()));
                var _ = replacement.whenComplete((_, _) -> {
                    installReplacement(replacement);
                    closeConnection(failedConnection);
                });
                return;
            }
            connection = null;
        }
        closeConnection(failedConnection);
    }

    private synchronized void installReplacement(CompletableFuture<Session> replacement) {
        connection = replacement;
        isReplacing = false;
    }

    private static void closeConnection(CompletableFuture<Session> failedConnection) {
        var _ = failedConnection.thenCompose(session -> session.connection().closeAsync());
    }

    @Override
    public void close() {
        retainReplicaConnections(Set.of());
        client.shutdown(Duration.ZERO, SHUTDOWN_TIMEOUT);
        serverClient.shutdown(Duration.ZERO, SHUTDOWN_TIMEOUT);
        if (ownsResources) {
            var _ = resources.shutdown(0, SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    @GuardedBy("this")
    @SuppressWarnings("ReferenceEquality") // A future has no other equality.
    private boolean isCurrent(CompletableFuture<?> candidate) {
        return candidate == connection;
    }
}
