package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import dev.zaffre.common.Futures;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Finds one Redis key of a table among a bounded number of replies to RANDOMKEY. */
final class KeySampler {
    private static final int FIRST_SAMPLE_SIZE = 8;
    private static final int LAST_SAMPLE_SIZE = 512;

    private final StatefulConnection<byte[], byte[]> connection;
    private final RedisTable table;
    /** Keeps failures too, so that a sample connects to an unreachable primary only once. */
    private final Map<RedisURI, CompletableFuture<StatefulRedisConnection<byte[], byte[]>>> connectionsByUri =
            new ConcurrentHashMap<>();

    private volatile List<CompletableFuture<byte[]>> lastReplies = List.of();
    private volatile boolean hasLostConnection;

    KeySampler(StatefulConnection<byte[], byte[]> connection, RedisTable table) {
        this.table = table;
        this.connection = connection;
    }

    /** Returns at most one key. An empty result does not show that the table is empty. */
    CompletableFuture<List<byte[]>> findKey() {
        return findKey(FIRST_SAMPLE_SIZE);
    }

    private CompletableFuture<List<byte[]>> findKey(int sampleSize) {
        List<CompletableFuture<byte[]>> replies =
                Stream.generate(this::fetchRandomKey).limit(sampleSize).toList();
        lastReplies = replies;
        return awaitReplies(replies).thenCompose(_ -> {
            List<byte[]> keys = findReceivedKey();
            return keys.isEmpty() && sampleSize < LAST_SAMPLE_SIZE
                    ? findKey(LAST_SAMPLE_SIZE)
                    : CompletableFuture.completedFuture(keys);
        });
    }

    /** Returns at most one key, from the replies to {@link #findKey()} that have arrived. */
    List<byte[]> findReceivedKey() {
        return lastReplies.stream()
                .filter(reply -> reply.state() == CompletableFuture.State.SUCCESS)
                .map(CompletableFuture::join)
                .filter(key -> key != null && isKeyOfTable(key))
                .limit(1)
                .toList();
    }

    /** Returns whether an established connection to a cluster's primary has failed, so that a new one may reach more keys. */
    boolean hasLostConnection() {
        return hasLostConnection;
    }

    /** In a cluster, the result fails only if all {@code replies} do, because any primary may have a key of the table. */
    private CompletableFuture<Void> awaitReplies(List<CompletableFuture<byte[]>> replies) {
        return Futures.whenAllEnd(replies)
                .exceptionallyCompose(failure -> connection instanceof StatefulRedisClusterConnection
                                && !replies.stream().allMatch(CompletableFuture::isCompletedExceptionally)
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A cluster's client would also choose among the replicas, which may be down. */
    private CompletableFuture<byte[]> fetchRandomKey() {
        if (!(connection instanceof StatefulRedisClusterConnection<byte[], byte[]> cluster)) {
            return ((StatefulRedisConnection<byte[], byte[]>) connection)
                    .async()
                    .randomkey()
                    .toCompletableFuture();
        }
        List<RedisClusterNode> primaries = cluster.getPartitions().stream()
                .filter(node -> !node.hasNoSlots())
                .toList();
        RedisURI uri = primaries
                .get(ThreadLocalRandom.current().nextInt(primaries.size()))
                .getUri();
        // Reads use this connection too, so it is replaced after a failure, unlike the one by node id.
        return connectionsByUri
                .computeIfAbsent(uri, _ -> cluster.getConnectionAsync(uri.getHost(), uri.getPort()))
                .thenCompose(primary -> primary.async().randomkey().whenComplete((_, failure) -> {
                    if (failure != null
                            && !(Throwables.getRootCause(failure) instanceof RedisCommandExecutionException)) {
                        hasLostConnection = true;
                    }
                }));
    }

    /** Returns whether some value of the key column has {@code redisKey}. */
    private boolean isKeyOfTable(byte[] redisKey) {
        byte[] prefix = table.keyPrefix().getBytes(UTF_8);
        if (!Arrays.equals(prefix, 0, prefix.length, redisKey, 0, Math.min(prefix.length, redisKey.length))) {
            return false;
        }
        byte[] suffix = Arrays.copyOfRange(redisKey, prefix.length, redisKey.length);
        String text = new String(suffix, UTF_8);
        Long number = Longs.tryParse(text);
        return table.columns().stream()
                .filter(column -> column.name().equals(table.keyColumn()))
                .anyMatch(column -> switch (column.type().kind()) {
                    case VARBINARY -> true;
                    case VARCHAR -> Utf8.isWellFormed(suffix);
                    case TINYINT -> number != null && text.equals(Byte.toString(number.byteValue()));
                    case SMALLINT -> number != null && text.equals(Short.toString(number.shortValue()));
                    case INTEGER -> number != null && text.equals(Integer.toString(number.intValue()));
                    default -> number != null && text.equals(number.toString());
                });
    }
}
