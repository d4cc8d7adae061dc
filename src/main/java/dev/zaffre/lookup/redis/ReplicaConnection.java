package dev.zaffre.lookup.redis;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.cluster.models.partitions.ClusterPartitionParser;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Reads the topology from one replica of a Redis Cluster. A cluster's own connection never reopens the link to a node that has
 * restarted, and reaches only the nodes that it has listed. Thread-safe.
 */
final class ReplicaConnection implements AutoCloseable {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);
    /** A silent replica is probed until no caller has asked for it for this long. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final RedisClient client;
    private final RedisURI uri;

    @GuardedBy("this")
    private CompletableFuture<StatefulRedisConnection<String, String>> connection =
            CompletableFuture.failedFuture(new RedisException("not connected"));

    /** True until the first request on {@link #connection} has ended. */
    @GuardedBy("this")
    private boolean isProbing;

    /** True from a probe that failed after more than {@link #REPLY_TIMEOUT} until one succeeds. */
    @GuardedBy("this")
    private boolean isSilent;

    @GuardedBy("this")
    private long lastCallNanos;

    @GuardedBy("this")
    private int pendingCallCount;

    @GuardedBy("this")
    private boolean isClosed;

    private volatile HandshakeTimer handshakeTimer = new HandshakeTimer(Duration.ZERO, Duration.ZERO);

    /** Uses the threads and options of {@code sharedClient}. The timeout of {@code uri} limits each probe. */
    ReplicaConnection(RedisClient sharedClient, RedisURI uri) {
        this.uri = uri;
        ClientResources shared = sharedClient.getResources();
        // The shutdown of the copy stops only the threads that are not set explicitly.
        client = RedisClient.create(shared.mutate()
                .eventLoopGroupProvider(shared.eventLoopGroupProvider())
                .eventExecutorGroup(shared.eventExecutorGroup())
                .timer(shared.timer())
                .nettyCustomizer(new NettyCustomizer() {
                    @Override
                    public void afterChannelInitialized(Channel channel) {
                        channel.pipeline().addFirst(handshakeTimer);
                    }
                })
                .build());
        client.setOptions(sharedClient.getOptions());
    }

    /**
     * The future fails if a new connection is refused, or if a step of its handshake exceeds {@link #REPLY_TIMEOUT} and the whole
     * exceeds {@code handshakeTimeout}, which does not apply after an earlier timeout. Later calls then fail at once until the replica
     * sends bytes or refuses a probe, so that a silent replica delays only one of them.
     */
    synchronized CompletableFuture<Partitions> fetchView(Duration handshakeTimeout) {
        if (isClosed) {
            return CompletableFuture.failedFuture(new RedisException("the connection to the replica is closed"));
        }
        lastCallNanos = System.nanoTime();
        pendingCallCount++;
        var usedConnection = connection;
        CompletableFuture<Partitions> view = isProbing
                ? requestViewAfterHandshake()
                : requestView(usedConnection)
                        .orTimeout(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                        .exceptionallyCompose(failure -> {
                            replaceConnection(
                                    usedConnection,
                                    failure instanceof TimeoutException ? REPLY_TIMEOUT : handshakeTimeout);
                            return requestViewAfterHandshake();
                        });
        return view.whenComplete((_, _) -> finishCall());
    }

    /** Stops the probes, and closes the connection once the pending calls have ended. Does not block. */
    @Override
    public synchronized void close() {
        isClosed = true;
        if (pendingCallCount == 0) {
            var _ = connection.whenComplete((_, _) -> {
                var _ = client.shutdownAsync();
                var _ = client.getResources().shutdown();
            });
        }
    }

    private synchronized void finishCall() {
        pendingCallCount--;
        if (isClosed) {
            close();
        }
    }

    /** The probe's own reply may be older than the call, so this sends another request. */
    private synchronized CompletableFuture<Partitions> requestViewAfterHandshake() {
        if (handshakeTimer.isExpired()) {
            return CompletableFuture.failedFuture(new RedisException("the replica is silent"));
        }
        CompletableFuture<Partitions> view = requestView(connection);
        handshakeTimer.failOnExpiry(view);
        return view;
    }

    @SuppressWarnings("ReferenceEquality") // A future has no other equality.
    private synchronized void replaceConnection(CompletableFuture<?> failedConnection, Duration handshakeTimeout) {
        if (connection == failedConnection) {
            probeReplica(new HandshakeTimer(
                    isSilent ? REPLY_TIMEOUT : Comparators.max(REPLY_TIMEOUT, handshakeTimeout), REPLY_TIMEOUT));
        }
    }

    @GuardedBy("this")
    private void probeReplica(HandshakeTimer timer) {
        long startNanos = System.nanoTime();
        isProbing = true;
        handshakeTimer = timer;
        var oldConnection = connection;
        connection = CompletableFuture.completedFuture(uri)
                .thenComposeAsync(address -> client.connectAsync(StringCodec.UTF8, address), BlockingTasks::start);
        var _ = oldConnection.thenCompose(StatefulRedisConnection::closeAsync);
        var _ = requestView(connection)
                .orTimeout(uri.getTimeout().toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, failure) -> finishProbe(startNanos, failure != null));
    }

    private synchronized void finishProbe(long startNanos, boolean hasFailed) {
        boolean isSlowFailure = hasFailed && System.nanoTime() - startNanos >= REPLY_TIMEOUT.toNanos();
        isProbing = false;
        isSilent = isSlowFailure || (isSilent && hasFailed);
        if (isSlowFailure && !isClosed && System.nanoTime() - lastCallNanos < IDLE_TIMEOUT.toNanos()) {
            // A replica that answers but fails each probe, as with a missing permission, must not delay every call.
            probeReplica(new HandshakeTimer(
                    Duration.ZERO, handshakeTimer.hasReceivedBytes() ? Duration.ZERO : REPLY_TIMEOUT));
        }
    }

    private static CompletableFuture<Partitions> requestView(
            CompletableFuture<StatefulRedisConnection<String, String>> connection) {
        return connection.thenCompose(open -> open.async().clusterNodes()).thenApply(ClusterPartitionParser::parse);
    }
}
