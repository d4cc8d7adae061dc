package dev.zaffre.lookup.redis;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.zaffre.common.Futures;
import dev.zaffre.lookup.redis.RedisConnector.Session;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Reads the hashes of a request with one script for each server, which bounds its own reply. The keys that a script cannot
 * read go to the measured pipelines of {@link HashReader}, which follow redirections and report errors. Thread-safe.
 */
final class ScriptReader {
    /** The errors of a server before Redis 7, of a user without the permission, and of a proxy over several shards. */
    private static final Pattern REFUSAL = Pattern.compile("eval_ro|^CROSSSLOT", Pattern.CASE_INSENSITIVE);

    private static final Duration REFUSAL_RETRY_DELAY = Duration.ofSeconds(30);
    private static final long MIN_REPLY_BYTE_COUNT = 64 << 10;

    private volatile long retryNanos = System.nanoTime();

    /**
     * Returns the replies for a prefix of {@code keys}.
     *
     * @param rowByteCount the expected size of a row's values
     * @param pipelineReader reads a prefix of the keys that are left to pipelines
     */
    CompletableFuture<List<HashReply>> readHashes(
            Session session,
            HashReader reader,
            List<byte[]> keys,
            long rowByteCount,
            Function<List<byte[]>, CompletableFuture<List<HashReply>>> pipelineReader) {
        if (System.nanoTime() - retryNanos < 0) {
            return pipelineReader.apply(keys);
        }
        HashReply[] rows = new HashReply[keys.size()];
        Queue<Integer> skippedIndexes = new ConcurrentLinkedQueue<>();
        List<CompletableFuture<?>> scripts = new ArrayList<>();
        session.groupKeys(keys).forEach((limiter, indexes) -> {
            List<byte[]> serverKeys = Lists.transform(indexes, keys::get);
            long byteCount = Math.min(
                    limiter.getMaxByteCount(),
                    Math.clamp(
                            2 * rowByteCount * indexes.size(), MIN_REPLY_BYTE_COUNT, ReplyBudget.REQUEST_BYTE_COUNT));
            scripts.add(reader.runScript(() -> connectToServer(session, serverKeys.getFirst()), serverKeys, byteCount)
                    .whenComplete((reply, _) -> {
                        for (int index = 0; index < indexes.size(); index++) {
                            rows[indexes.get(index)] =
                                    reply == null ? HashReply.createUnprocessed() : reply.getRow(index);
                            if (reply == null || reply.isSkipped(index)) {
                                skippedIndexes.add(indexes.get(index));
                            }
                        }
                    })
                    .thenApply(_ -> true)
                    .exceptionallyCompose(this::handleFailure));
        });
        return Futures.whenAllEnd(scripts).thenCompose(_ -> {
            int[] indexes =
                    skippedIndexes.stream().mapToInt(Integer::intValue).sorted().toArray();
            return indexes.length == 0
                    ? CompletableFuture.completedFuture(Arrays.asList(rows))
                    : pipelineReader
                            .apply(Arrays.stream(indexes).mapToObj(keys::get).toList())
                            .thenApply(replies ->
                                    HashReader.replaceReplies(Arrays.asList(rows), keys.size(), indexes, replies));
        });
    }

    /** An error reply leaves the keys to pipelines. Any other failure is one of the connection. */
    private CompletableFuture<Boolean> handleFailure(Throwable failure) {
        if (!(Throwables.getRootCause(failure) instanceof RedisCommandExecutionException error)) {
            return CompletableFuture.failedFuture(failure);
        }
        if (REFUSAL.matcher(String.valueOf(error.getMessage())).find()) {
            retryNanos = System.nanoTime() + REFUSAL_RETRY_DELAY.toNanos();
        }
        return CompletableFuture.completedFuture(false);
    }

    private static CompletableFuture<? extends StatefulConnection<byte[], byte[]>> connectToServer(
            Session session, byte[] key) {
        if (!(session.connection() instanceof StatefulRedisClusterConnection<byte[], byte[]> cluster)) {
            return CompletableFuture.completedFuture(session.connection());
        }
        RedisClusterNode primary = cluster.getPartitions().getPartitionBySlot(SlotHash.getSlot(key));
        return primary == null
                ? CompletableFuture.failedFuture(
                        new RedisException("no node of the cluster has slot " + SlotHash.getSlot(key)))
                : cluster.getConnectionAsync(
                        primary.getUri().getHost(), primary.getUri().getPort());
    }
}
