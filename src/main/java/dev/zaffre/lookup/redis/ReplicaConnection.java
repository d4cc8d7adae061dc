package dev.zaffre.lookup.redis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.cluster.models.partitions.ClusterPartitionParser;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.codec.StringCodec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Reads the topology from one replica of a Redis Cluster. A cluster's own connection never reopens the link to a node that has
 * restarted, and reaches only the nodes that it has listed. Thread-safe.
 */
final class ReplicaConnection {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);
    /** A silent replica is probed until no caller has asked for it for this long. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final RedisClient client;
    private final RedisURI uri;

    @GuardedBy("this")
    private CompletableFuture<StatefulRedisConnection<String, String>> connection =
            CompletableFuture.failedFuture(new RedisException("not connected"));

    private volatile boolean isSilent;
    private volatile long lastCallNanos;

    /** The timeout of {@code uri} limits each probe. */
    ReplicaConnection(RedisClient client, RedisURI uri) {
        this.client = client;
        this.uri = uri;
    }

    /**
     * The future fails if a new connection is refused or gives no reply within {@link #REPLY_TIMEOUT}. In the second case, later calls
     * fail at once until a probe is answered or refused, so that a silent replica delays only one of them.
     */
    synchronized CompletableFuture<Partitions> fetchView() {
        lastCallNanos = System.nanoTime();
        if (isSilent) {
            return CompletableFuture.failedFuture(new RedisException("the replica is silent"));
        }
        var usedConnection = connection;
        return requestView(usedConnection)
                .orTimeout(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(_ -> probeReplica(usedConnection));
    }

    private CompletableFuture<Partitions> probeReplica(CompletableFuture<?> failedConnection) {
        var newConnection = replaceConnection(failedConnection);
        CompletableFuture<Partitions> view =
                requestView(newConnection).orTimeout(uri.getTimeout().toNanos(), TimeUnit.NANOSECONDS);
        return view.copy()
                .orTimeout(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> {
                    boolean isUnanswered = !view.isDone();
                    isSilent = isUnanswered;
                    if (isUnanswered) {
                        var _ = view.whenComplete((_, failure) -> {
                            if (failure != null && System.nanoTime() - lastCallNanos < IDLE_TIMEOUT.toNanos()) {
                                var _ = probeReplica(newConnection);
                            } else {
                                isSilent = false;
                            }
                        });
                    }
                });
    }

    @SuppressWarnings("ReferenceEquality") // A future has no other equality.
    private synchronized CompletableFuture<StatefulRedisConnection<String, String>> replaceConnection(
            CompletableFuture<?> failedConnection) {
        if (connection == failedConnection) {
            var _ = connection.thenCompose(StatefulRedisConnection::closeAsync);
            connection = CompletableFuture.completedFuture(uri)
                    .thenComposeAsync(address -> client.connectAsync(StringCodec.UTF8, address), BlockingTasks::start);
        }
        return connection;
    }

    private static CompletableFuture<Partitions> requestView(
            CompletableFuture<StatefulRedisConnection<String, String>> connection) {
        return connection.thenCompose(open -> open.async().clusterNodes()).thenApply(ClusterPartitionParser::parse);
    }
}
