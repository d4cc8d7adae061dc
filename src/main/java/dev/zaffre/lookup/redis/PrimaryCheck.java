package dev.zaffre.lookup.redis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.RedisException;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.models.partitions.ClusterPartitionParser;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that a connection to a Redis Cluster reads from the current primaries. A replaced primary serves its old rows
 * until it learns of the failover. A failover needs the votes of a majority of the primaries, and each voter lists the former
 * primary as failed or replaced, so any majority reveals it. Thread-safe.
 */
final class PrimaryCheck {
    private final StatefulRedisClusterConnection<byte[], byte[]> connection;
    private final Set<String> primaryIds;

    /** The last poll that was sent. It gives the ids of the failed nodes. */
    @GuardedBy("this")
    private @Nullable CompletableFuture<Set<String>> lastPoll;

    @GuardedBy("this")
    private long lastPollNanos;

    PrimaryCheck(StatefulRedisClusterConnection<byte[], byte[]> connection) {
        this.connection = connection;
        primaryIds = listPrimaryIds(connection.getPartitions());
    }

    /** The future fails unless the nodes of {@code keys} were their primaries at {@code freshNanos} or later. */
    CompletableFuture<Void> confirmPrimaries(List<byte[]> keys, long freshNanos) {
        return findFailedNodes(freshNanos).thenAccept(failedIds -> {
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
    private synchronized CompletableFuture<Set<String>> findFailedNodes(long freshNanos) {
        if (lastPoll != null && lastPollNanos - freshNanos >= 0) {
            return lastPoll;
        }
        if (lastPoll != null && !lastPoll.isDone()) {
            return lastPoll.thenCompose(_ -> findFailedNodes(freshNanos));
        }
        Poll poll = new Poll();
        lastPoll = poll.result;
        lastPollNanos = System.nanoTime();
        for (String nodeId : primaryIds) {
            var _ = CompletableFuture.completedFuture(nodeId)
                    .thenCompose(connection::getConnectionAsync)
                    .thenCompose(node -> node.async().clusterNodes())
                    .thenAccept(view -> poll.addView(ClusterPartitionParser.parse(view)))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            poll.addFailure(failure);
                        }
                    });
        }
        if (primaryIds.isEmpty()) {
            poll.addFailure(new RedisException("no node of the cluster has slots"));
        }
        return poll.result;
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
