package dev.zaffre.lookup.redis;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.models.partitions.ClusterPartitionParser;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that a connection to a Redis Cluster reads from the current primaries. A replaced primary serves its old rows
 * until it learns of the failover. A failover needs the votes of a majority of the primaries, and each voter lists the former
 * primary as failed or replaced, so any majority reveals it. A takeover needs no votes, so the replicas are asked too. Thread-safe.
 */
final class PrimaryCheck {
    private record Replica(String nodeId, RedisURI address, boolean isPrimary) {}

    private final StatefulRedisClusterConnection<byte[], byte[]> connection;
    private final Function<RedisURI, ReplicaConnection> replicaConnections;
    private final Set<String> primaryIds;

    /** The last poll that was sent. It gives the ids of the failed nodes. */
    @GuardedBy("this")
    private @Nullable CompletableFuture<Set<String>> lastPoll;

    @GuardedBy("this")
    private long lastPollNanos;

    PrimaryCheck(
            StatefulRedisClusterConnection<byte[], byte[]> connection,
            Function<RedisURI, ReplicaConnection> replicaConnections) {
        this.connection = connection;
        this.replicaConnections = replicaConnections;
        primaryIds = listPrimaryIds(connection.getPartitions());
    }

    /**
     * The future fails unless the nodes of {@code keys} were their primaries at {@code freshNanos} or later. A replica's stalled
     * handshake gets at most half of the time until {@code deadlineNanos}.
     */
    CompletableFuture<Void> confirmPrimaries(List<byte[]> keys, long freshNanos, long deadlineNanos) {
        return findFailedNodes(freshNanos, deadlineNanos).thenAccept(failedIds -> {
            for (RedisClusterNode node : connection.getPartitions()) {
                boolean isConfirmed = primaryIds.contains(node.getNodeId()) && !failedIds.contains(node.getNodeId());
                if (!isConfirmed
                        && !node.hasNoSlots()
                        && keys.stream().anyMatch(key -> node.hasSlot(SlotHash.getSlot(key)))) {
                    throw new RedisException("the cluster lists the primary %s:%d as failed or replaced"
                            .formatted(node.getUri().getHost(), node.getUri().getPort()));
                }
            }
        });
    }

    /** One poll is in flight at a time, so the queries that begin during it share the next. */
    private synchronized CompletableFuture<Set<String>> findFailedNodes(long freshNanos, long deadlineNanos) {
        if (lastPoll != null && lastPollNanos - freshNanos >= 0) {
            return lastPoll;
        }
        if (lastPoll != null && !lastPoll.isDone()) {
            return lastPoll.thenCompose(_ -> findFailedNodes(freshNanos, deadlineNanos));
        }
        Poll poll = new Poll();
        lastPollNanos = System.nanoTime();
        Duration handshakeTimeout = Duration.ofNanos(
                Math.min(RedisConnector.SILENCE_TIMEOUT.toNanos(), (deadlineNanos - lastPollNanos) / 2));
        Set<Replica> knownReplicas = listReplicas(connection.getPartitions());
        // A replica may have joined, or changed its address, since the connection was opened.
        CompletableFuture<Set<String>> failedIds = addReplacedPrimaries(
                poll.result.thenCompose(ids -> addReplacedPrimaries(
                        CompletableFuture.completedFuture(ids),
                        Sets.difference(poll.replicas, knownReplicas),
                        handshakeTimeout)),
                knownReplicas,
                handshakeTimeout);
        lastPoll = failedIds;
        for (String nodeId : primaryIds) {
            var _ = fetchView(nodeId).thenAccept(poll::addView).whenComplete((_, failure) -> {
                if (failure != null) {
                    poll.addFailure(failure);
                }
            });
        }
        if (primaryIds.isEmpty()) {
            poll.addFailure(new RedisException("no node of the cluster has slots"));
        }
        return failedIds;
    }

    /** Adds to {@code nodeIds} the primaries that a reachable one of {@code replicas} has replaced. */
    private CompletableFuture<Set<String>> addReplacedPrimaries(
            CompletableFuture<Set<String>> nodeIds, Set<Replica> replicas, Duration handshakeTimeout) {
        CompletableFuture<Set<String>> result = nodeIds;
        for (Replica replica : replicas) {
            // A replaced primary is often silent, and waiting for it would prolong the outage of a failover.
            result = result.thenCombine(
                    replicaConnections
                            .apply(replica.address())
                            .fetchView(replica.isPrimary() ? Duration.ZERO : handshakeTimeout)
                            .thenApply(view -> listReplacedIds(view, replica.nodeId()))
                            .exceptionally(_ -> Set.of()),
                    (first, second) -> Sets.union(first, second).immutableCopy());
        }
        return result;
    }

    private Set<Replica> listReplicas(Partitions view) {
        return view.stream()
                .filter(node -> !primaryIds.contains(node.getNodeId())
                        && node.getUri() != null
                        && !node.is(RedisClusterNode.NodeFlag.NOADDR)
                        && !node.is(RedisClusterNode.NodeFlag.HANDSHAKE))
                .map(node -> new Replica(
                        node.getNodeId(),
                        RedisURI.create(node.getUri().getHost(), node.getUri().getPort()),
                        node.is(RedisClusterNode.NodeFlag.UPSTREAM)))
                .collect(Collectors.toSet());
    }

    /** A former primary may also list itself instead of its successor, but has the lower configuration epoch. */
    private Set<String> listReplacedIds(Partitions view, String replicaId) {
        Set<String> listedIds = listPrimaryIds(view);
        if (!listedIds.contains(replicaId)) {
            return Set.of();
        }
        long epoch = view.getPartitionByNodeId(replicaId).getConfigEpoch();
        return connection.getPartitions().stream()
                .filter(node -> !listedIds.contains(node.getNodeId()) && node.getConfigEpoch() < epoch)
                .map(RedisClusterNode::getNodeId)
                .collect(Collectors.toSet());
    }

    private CompletableFuture<Partitions> fetchView(String nodeId) {
        return CompletableFuture.completedFuture(nodeId)
                .thenCompose(connection::getConnectionAsync)
                .thenCompose(node -> node.async().clusterNodes())
                .thenApply(ClusterPartitionParser::parse);
    }

    private static Set<String> listPrimaryIds(Partitions view) {
        return view.stream()
                .filter(node -> node.is(RedisClusterNode.NodeFlag.UPSTREAM) && !node.hasNoSlots())
                .map(RedisClusterNode::getNodeId)
                .collect(Collectors.toSet());
    }

    /** Counts the answers of the primaries until a majority agrees with the connection, or no longer can. */
    private final class Poll {
        final CompletableFuture<Set<String>> result = new CompletableFuture<>();
        final Set<Replica> replicas = ConcurrentHashMap.newKeySet();
        private final Set<String> failedIds = ConcurrentHashMap.newKeySet();
        private final AtomicInteger agreementCount = new AtomicInteger();
        private final AtomicInteger failureCount = new AtomicInteger();

        void addView(Partitions view) {
            if (!listPrimaryIds(view).equals(primaryIds)) {
                throw new RedisException("the primaries of the cluster have changed");
            }
            view.stream()
                    .filter(node -> node.is(RedisClusterNode.NodeFlag.FAIL))
                    .forEach(node -> failedIds.add(node.getNodeId()));
            replicas.addAll(listReplicas(view));
            if (2 * agreementCount.incrementAndGet() > primaryIds.size()) {
                result.complete(Set.copyOf(failedIds));
            }
        }

        void addFailure(Throwable failure) {
            if (2 * failureCount.incrementAndGet() >= primaryIds.size()) {
                result.completeExceptionally(failure);
            }
        }
    }
}
