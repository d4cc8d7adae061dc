package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.zaffre.columnar.Layout;
import dev.zaffre.common.Futures;
import dev.zaffre.lookup.redis.RedisConnector.Session;
import dev.zaffre.lookup.source.ChangeLog;
import dev.zaffre.lookup.source.StreamPosition;
import io.lettuce.core.RedisURI;
import io.lettuce.core.pubsub.StatefulRedisPubSubConnection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The changed keys of all tables, while the connections to one set of primaries last. */
final class TrackingSession implements AutoCloseable {
    private static final int SERVER_ID_LENGTH = 12;
    private static final String KEY_SPACE_SEPARATOR = "#";
    /** A longer key is recorded as a gap, which bounds the memory of a log. */
    private static final int MAX_KEY_LENGTH = 1024;

    /** The keys of {@code log} are of the class Long or byte[]. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record TableLog(String keySpaceId, byte[] prefix, boolean hasStringKeys, ChangeLog<Object> log) {}

    private final RedisConfiguration configuration;
    private final Map<String, TableLog> logsByTable;
    private final @Nullable PrimaryCheck primaryCheck;
    private final List<CompletableFuture<StatefulRedisPubSubConnection<byte[], byte[]>>> connections;
    private volatile List<TrackedServer> servers = List.of();

    /** {@code clusterSession} is absent for a single server. */
    TrackingSession(RedisConfiguration configuration, RedisConnector connector, @Nullable Session clusterSession) {
        this.configuration = configuration;
        logsByTable = configuration.tables().stream()
                .collect(Collectors.toMap(
                        RedisTable::name,
                        table -> new TableLog(
                                configuration.computeKeySpaceId(table),
                                table.keyPrefix().getBytes(UTF_8),
                                table.getKeyType().getLayout() == Layout.STRING,
                                new ChangeLog<>())));
        primaryCheck = clusterSession == null ? null : clusterSession.primaryCheck();
        List<RedisURI> addresses =
                primaryCheck == null ? configuration.endpoints() : primaryCheck.listPrimaryAddresses();
        connections = addresses.stream().map(connector::connectSubscriber).toList();
    }

    /** Returns whether the stream of {@code serverSetId} is that of other keys than {@code keySpaceId}. Version 10 names none. */
    static boolean tracksOtherKeys(String serverSetId, String keySpaceId) {
        return serverSetId.contains(KEY_SPACE_SEPARATOR) && !serverSetId.endsWith(KEY_SPACE_SEPARATOR + keySpaceId);
    }

    /** Returns whether the stream of {@code serverSetId} reports the changes of the server with {@code runId}. */
    static boolean isTracked(String serverSetId, String runId) {
        return runId.length() >= SERVER_ID_LENGTH && serverSetId.contains(formatServerId(runId));
    }

    CompletableFuture<?> startTracking() {
        List<byte[]> prefixes = listDisjointPrefixes();
        return Futures.collectResults(connections).thenCompose(openConnections -> {
            servers = openConnections.stream()
                    .map(open -> new TrackedServer(open, configuration))
                    .toList();
            return Futures.whenAllSucceed(servers.stream()
                    .map(server -> server.startTracking(prefixes, this::recordKey, this::recordGap))
                    .toList());
        });
    }

    /** The future completes once the logs have every change that was confirmed before this call. */
    CompletableFuture<?> runBarrier() {
        long startNanos = System.nanoTime();
        CompletableFuture<?> confirmation = primaryCheck == null
                ? CompletableFuture.completedFuture(true)
                : primaryCheck.confirmAllPrimaries(
                        startNanos, startNanos + 2 * RedisConnector.SILENCE_TIMEOUT.toNanos());
        CompletableFuture<?> barriers = Futures.whenAllSucceed(servers.stream()
                .map(server -> server.runBarrier(this::recordGap))
                .toList());
        return Futures.whenAllSucceed(List.of(confirmation, barriers));
    }

    ChangeLog.Suffix<Object> readChanges(String tableName, @Nullable StreamPosition start) {
        return Objects.requireNonNull(logsByTable.get(tableName)).log().readSuffix(start);
    }

    /** Lists the servers and the table's keys on them, so that any worker can tell whether a row that it has read is one of those. */
    String getServerSetId(String tableName) {
        return servers.stream()
                .map(TrackedServer::getRunId)
                .map(TrackingSession::formatServerId)
                .sorted()
                .collect(Collectors.joining(
                        "",
                        "",
                        KEY_SPACE_SEPARATOR
                                + Objects.requireNonNull(logsByTable.get(tableName))
                                        .keySpaceId()));
    }

    @Override
    public void close() {
        connections.forEach(connection -> {
            var _ = connection.thenCompose(StatefulRedisPubSubConnection::closeAsync);
        });
    }

    private void recordKey(byte[] redisKey) {
        for (TableLog table : logsByTable.values()) {
            if (!startsWith(redisKey, table.prefix())) {
                continue;
            }
            byte[] text = Arrays.copyOfRange(redisKey, table.prefix().length, redisKey.length);
            Object key = table.hasStringKeys() ? text : Longs.tryParse(new String(text, UTF_8));
            if (table.hasStringKeys() && text.length > MAX_KEY_LENGTH) {
                table.log().startEpoch();
            } else if (key != null) {
                table.log().appendKey(key);
            }
        }
    }

    private void recordGap() {
        logsByTable.values().forEach(table -> table.log().startEpoch());
    }

    /** A server refuses overlapping prefixes. */
    private List<byte[]> listDisjointPrefixes() {
        List<String> prefixes = configuration.tables().stream()
                .map(RedisTable::keyPrefix)
                .distinct()
                .toList();
        return prefixes.stream()
                .filter(prefix -> prefixes.stream().filter(prefix::startsWith).count() == 1)
                .map(prefix -> prefix.getBytes(UTF_8))
                .toList();
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }

    private static String formatServerId(String runId) {
        return "@" + runId.substring(0, SERVER_ID_LENGTH);
    }
}
