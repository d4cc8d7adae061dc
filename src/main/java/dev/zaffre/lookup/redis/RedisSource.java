package dev.zaffre.lookup.redis;

import com.google.common.base.Throwables;
import dev.zaffre.columnar.Batch;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableSchema;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.api.StatefulConnection;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Lookup tables in the hashes of Redis or Valkey. The server has no schema and no data version, so the schema is
 * declared and every version is unknown. A cluster counts as one shard, because its client routes each key.
 */
public final class RedisSource implements LookupSource {
    /** Each key is a command on the heap, and {@code lookup.max_in_flight_requests} multiplies this. */
    private static final int MAX_KEY_COUNT = 256;
    /** The replies of a server that is starting, busy or failing over. Repeating any other error does not help. */
    private static final Pattern TRANSIENT_ERROR =
            Pattern.compile("LOADING|BUSY|CLUSTERDOWN|TRYAGAIN|MASTERDOWN|ERR max number of clients");
    /** All requests share a connection, so a retry that is near its deadline must not close it by timing out. */
    private static final Duration MIN_CONNECTION_TIMEOUT = Duration.ofSeconds(5);

    private final RedisConfiguration configuration;
    private final RedisConnector connector;
    private final List<TableSchema> schemas;
    private volatile long lastReplyNanos = System.nanoTime();

    public RedisSource(RedisConfiguration configuration) {
        this.configuration = configuration;
        connector = new RedisConnector(configuration);
        schemas = configuration.tables().stream()
                .map(table -> table.createSchema(UUID.randomUUID().toString()))
                .toList();
    }

    @Override
    public int getShardCount() {
        return 1;
    }

    @Override
    public int getMaxKeyCount() {
        return MAX_KEY_COUNT;
    }

    @Override
    public CompletableFuture<List<TableSchema>> describeTables(int shardIndex, Duration timeout) {
        return CompletableFuture.completedFuture(schemas);
    }

    @Override
    public CompletableFuture<String> fetchVersion(String tableName, int shardIndex, Duration timeout) {
        return CompletableFuture.completedFuture(UNKNOWN_VERSION);
    }

    @Override
    public CompletableFuture<LookupResult> fetchRows(
            LookupRequest request, Batch keys, MemoryContext memory, Duration timeout) {
        Projection projection = request.projection();
        HashDecoder decoder = new HashDecoder(findTable(projection), projection.columns(), keys, memory);
        CompletableFuture<StatefulConnection<byte[], byte[]>> connection = connector.getConnection();
        // A replica in a cluster redirects every read to its primary.
        boolean checksRole = !configuration.cluster() && !configuration.allowReplica();
        return connection
                .thenCompose(open ->
                        new HashReader(open, decoder.listFieldNames(), checksRole).readHashes(decoder.getRedisKeys()))
                .orTimeout(Math.max(timeout.toNanos(), MIN_CONNECTION_TIMEOUT.toNanos()), TimeUnit.NANOSECONDS)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        lastReplyNanos = System.nanoTime();
                    } else if (mayBeBrokenConnection(failure)) {
                        connector.discardConnection(connection);
                    }
                })
                .copy()
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(failure -> {
                    throw translateFailure(failure);
                })
                .thenApply(hashes -> new LookupResult(UNKNOWN_VERSION, decoder.decodeRows(hashes)));
    }

    @Override
    public void close() {
        connector.close();
    }

    private RedisTable findTable(Projection projection) {
        return configuration.tables().stream()
                .filter(table -> table.name().equals(projection.tableName())
                        && table.columns().containsAll(projection.columns()))
                .findFirst()
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "lookup.redis_file of this worker does not declare table %s as the coordinator's does"
                                .formatted(projection.tableName())));
    }

    /** A recent reply shows that the connection to one server works. In a cluster, another node may be silent. */
    private boolean mayBeBrokenConnection(Throwable failure) {
        return (Throwables.getRootCause(failure) instanceof TimeoutException && !configuration.cluster())
                ? System.nanoTime() - lastReplyNanos >= MIN_CONNECTION_TIMEOUT.toNanos()
                : translateFailure(failure).getCode() != ErrorCode.INVALID_VALUE;
    }

    private ZaffreException translateFailure(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null && !(cause instanceof ZaffreException)) {
            cause = cause.getCause();
        }
        if (cause instanceof ZaffreException categorized) {
            return categorized;
        }
        String message = cause instanceof TimeoutException ? "no response" : String.valueOf(cause.getMessage());
        boolean isPermanent = cause instanceof GeneralSecurityException
                || (cause instanceof RedisCommandExecutionException
                        && !TRANSIENT_ERROR.matcher(message).lookingAt());
        String addresses = configuration.endpoints().stream()
                .map(endpoint -> endpoint.getHost() + ":" + endpoint.getPort())
                .collect(Collectors.joining(", "));
        return new ZaffreException(
                isPermanent ? ErrorCode.INVALID_CONFIGURATION : ErrorCode.LOOKUP_FAILED,
                "Redis at " + addresses + ": " + message,
                failure);
    }
}
