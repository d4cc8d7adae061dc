package dev.zaffre.lookup.redis;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Futures;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    private final Consumer<Set<RedisURI>> membershipListener;
    private final Set<String> primaryIds;

    /** The replicas of the last poll that every primary has answered, or before that, of the connection's topology. */
    private volatile Set<Replica> memberReplicas;

    /** The last poll that was sent. It gives the ids of the failed nodes. */
    @GuardedBy("this")
    private @Nullable CompletableFuture<Set<String>> lastPoll;

    @GuardedBy("this")
    private long lastPollNanos;

    /** {@code membershipListener} receives the addresses of all listed nodes whenever every primary has answered a poll. */
    PrimaryCheck(
            StatefulRedisClusterConnection<byte[], byte[]> connection,
            Function<RedisURI, ReplicaConnection> replicaConnections,
            Consumer<Set<RedisURI>> membershipListener) {
        this.connection = connection;
        this.replicaConnections = replicaConnections;
        this.membershipListener = membershipListener;
        primaryIds = listPrimaryIds(connection.getPartitions());
        memberReplicas = listReplicas(connection.getPartitions());
    }

    /**
     * The future fails unless the nodes of {@code keys} were their primaries at {@code freshNanos} or later. A replica's stalled
     * handshake gets at most half of the time until {@code deadlineNanos}.
     */
    CompletableFuture<Void> confirmPrimaries(List<byte[]> keys, long freshNanos, long deadlineNanos) {
        return confirmNodes(
                node -> keys.stream().anyMatch(key -> node.hasSlot(SlotHash.getSlot(key))), freshNanos, deadlineNanos);
    }

    /** Does what {@link #confirmPrimaries} does for the keys of all slots. */
    CompletableFuture<Void> confirmAllPrimaries(long freshNanos, long deadlineNanos) {
        return confirmNodes(_ -> true, freshNanos, deadlineNanos);
    }

    List<RedisURI> listPrimaryAddresses() {
        return streamAddressableNodes(connection.getPartitions())
                .filter(node -> primaryIds.contains(node.getNodeId()))
                .map(PrimaryCheck::getAddress)
                .toList();
    }

    private CompletableFuture<Void> confirmNodes(
            Predicate<RedisClusterNode> isNeeded, long freshNanos, long deadlineNanos) {
        return findFailedNodes(freshNanos, deadlineNanos).thenAccept(failedIds -> {
            for (RedisClusterNode node : connection.getPartitions()) {
                boolean isConfirmed = primaryIds.contains(node.getNodeId()) && !failedIds.contains(node.getNodeId());
                if (!isConfirmed && !node.hasNoSlots() && isNeeded.test(node)) {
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
        Set<Replica> knownReplicas = memberReplicas;
        // A replica may have joined, or changed its address, since the last poll.
        CompletableFuture<Set<String>> failedIds = addReplacedPrimaries(
                poll.result.thenCompose(ids -> addReplacedPrimaries(
                        CompletableFuture.completedFuture(ids),
                        Sets.difference(poll.replicas, knownReplicas),
                        handshakeTimeout)),
                knownReplicas,
                handshakeTimeout);
        lastPoll = failedIds;
        List<CompletableFuture<Partitions>> views =
                primaryIds.stream().map(this::fetchView).toList();
        for (CompletableFuture<Partitions> view : views) {
            var _ = view.thenAccept(poll::addView).whenComplete((_, failure) -> {
                if (failure != null) {
                    poll.addFailure(failure);
                }
            });
        }
        if (primaryIds.isEmpty()) {
            poll.addFailure(new RedisException("no node of the cluster has slots"));
        }
        var _ = Futures.collectResults(views).thenAccept(this::updateMembers);
        return failedIds;
    }

    /** A node has left the cluster once none of the primaries' {@code views} lists it. */
    private void updateMembers(List<Partitions> views) {
        memberReplicas =
                views.stream().flatMap(view -> listReplicas(view).stream()).collect(Collectors.toSet());
        membershipListener.accept(views.stream()
                .flatMap(PrimaryCheck::streamAddressableNodes)
                .map(PrimaryCheck::getAddress)
                .collect(Collectors.toSet()));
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
        return streamAddressableNodes(view)
                .filter(node -> !primaryIds.contains(node.getNodeId()))
                .map(node ->
                        new Replica(node.getNodeId(), getAddress(node), node.is(RedisClusterNode.NodeFlag.UPSTREAM)))
                .collect(Collectors.toSet());
    }

    private static Stream<RedisClusterNode> streamAddressableNodes(Partitions view) {
        return view.stream()
                .filter(node -> node.getUri() != null
                        && !node.is(RedisClusterNode.NodeFlag.NOADDR)
                        && !node.is(RedisClusterNode.NodeFlag.HANDSHAKE));
    }

    private static RedisURI getAddress(RedisClusterNode node) {
        return RedisURI.create(node.getUri().getHost(), node.getUri().getPort());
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
