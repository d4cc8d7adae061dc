package dev.zaffre.lookup.redis;

import com.google.common.base.Throwables;
import dev.zaffre.columnar.Batch;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.redis.RedisConnector.Session;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.Changes;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableSchema;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.protocol.CommandType;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lookup tables in the hashes of Redis or Valkey. The server has no schema, so that is declared. A cluster counts as one shard, because its client routes each key.
 */
public final class RedisSource implements LookupSource {
    /** Each key is a command on the heap, and {@code lookup.max_in_flight_requests} multiplies this. */
    private static final int MAX_KEY_COUNT = 256;
    /** The replies of a server that is starting, busy or failing over. Repeating any other error does not help. */
    private static final Pattern TRANSIENT_ERROR =
            Pattern.compile("LOADING|BUSY|CLUSTERDOWN|TRYAGAIN|MASTERDOWN|ERR max number of clients");
    /** All requests share a connection, so a retry that is near its deadline must not close it by timing out. */
    private static final Duration MIN_CONNECTION_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration CLUSTER_PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final RedisConfiguration configuration;
    private final RedisConnector connector;
    private final ChangeTracker changeTracker;
    private final ScriptReader scriptReader = new ScriptReader();
    private final List<TableSchema> schemas;
    private final PipelineSizes pipelineSizes = new PipelineSizes();
    /** False from one replacement for silence until the next reply, so that a server that is merely slow can answer. */
    private final AtomicBoolean isReplacementAllowed = new AtomicBoolean(true);

    private volatile long lastReplyNanos = System.nanoTime();

    public RedisSource(RedisConfiguration configuration, long maxInFlightByteCount) {
        this.configuration = configuration;
        connector = new RedisConnector(configuration, maxInFlightByteCount);
        changeTracker = new ChangeTracker(configuration, connector);
        schemas = configuration.tables().stream()
                .map(table -> table.createSchema(/* version= */ ""))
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
    public boolean answersInTurn() {
        return true;
    }

    @Override
    public boolean isClustered() {
        return configuration.cluster();
    }

    @Override
    public Set<String> findServerIds(Projection projection, Batch keys) {
        return connector.findPrimaryIds(HashDecoder.encodeKeys(findTable(projection), keys));
    }

    @Override
    public CompletableFuture<LookupResult> fetchRows(
            LookupRequest request, Batch keys, MemoryContext memory, Duration timeout) {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + timeout.toNanos();
        Projection projection = request.projection();
        RedisTable table = findTable(projection);
        boolean isProbe = !table.name().equals(projection.tableName());
        HashDecoder decoder = new HashDecoder(table, projection.columns(), keys, memory);
        CompletableFuture<Session> connection = connector.getConnection();
        CompletableFuture<HashReader> openedReader = new CompletableFuture<>();
        int maxRowCount = pipelineSizes.getKeyCount(projection);
        // A replica in a cluster redirects every read to its primary.
        boolean checksRole = !configuration.cluster() && !configuration.allowReplica();
        CompletableFuture<List<HashReply>> read = connection.thenCompose(session -> {
            HashReader reader = new HashReader(
                    session,
                    decoder.listFieldNames(),
                    decoder.listStringFieldNames(),
                    checksRole,
                    () -> lastReplyNanos = System.nanoTime());
            openedReader.complete(reader);
            CompletableFuture<List<HashReply>> replies = isProbe
                    ? probeTable(session, reader, table, request.freshNanos(), deadlineNanos)
                    : readCurrentHashes(
                            session,
                            redisKeys -> scriptReader.readHashes(
                                    session,
                                    reader,
                                    redisKeys,
                                    pipelineSizes.getRowByteCount(projection),
                                    remainingKeys -> reader.readHashes(remainingKeys, maxRowCount)),
                            decoder.getRedisKeys(),
                            request.freshNanos(),
                            deadlineNanos);
            discardIfSilent(connection, replies, reader);
            return replies;
        });
        CompletableFuture<List<HashReply>> monitoredRead = limitRead(
                        read, openedReader, Math.max(timeout.toNanos(), MIN_CONNECTION_TIMEOUT.toNanos()))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        lastReplyNanos = System.nanoTime();
                        isReplacementAllowed.set(true);
                    } else if (connection.isCompletedExceptionally() || mayBeBrokenConnection(failure)) {
                        connector.discardConnection(connection);
                    }
                });
        return limitRead(monitoredRead.copy(), openedReader, timeout.toNanos())
                .exceptionally(failure -> {
                    throw translateFailure(failure);
                })
                .thenApply(replies -> {
                    pipelineSizes.recordReplies(projection, replies);
                    return new LookupResult(
                            decoder.decodeRows(replies),
                            computeExpiryNanos(
                                    request.serverSetId(),
                                    configuration.computeKeySpaceId(table),
                                    replies,
                                    decoder.getRedisKeys().size(),
                                    startNanos));
                })
                .whenComplete((_, _) -> {
                    var _ = openedReader.thenAccept(HashReader::close);
                });
    }

    @Override
    public CompletableFuture<Changes> fetchChanges(ChangeRequest request, MemoryContext memory, Duration timeout) {
        return findTable(request.getProjection()).name().equals(request.tableName())
                ? changeTracker.fetchChanges(request, memory, timeout)
                : CompletableFuture.completedFuture(Changes.UNAVAILABLE);
    }

    @Override
    public void close() {
        changeTracker.close();
        connector.close();
    }

    static boolean isTransient(String errorReply) {
        return TRANSIENT_ERROR.matcher(errorReply).lookingAt();
    }

    static String describeCause(Throwable cause) {
        // The client masks a password with one asterisk for each character.
        return cause instanceof TimeoutException
                ? "no response"
                : String.valueOf(cause.getMessage()).replaceAll("\\*+@", "***@");
    }

    /** Returns {@link LookupResult#expiryNanos}. A row with no reply is UNPROCESSED, so its time does not matter. */
    private static long @Nullable [] computeExpiryNanos(
            @Nullable String serverSetId, String keySpaceId, List<HashReply> replies, int rowCount, long startNanos) {
        if (serverSetId == null) {
            return null;
        }
        boolean tracksOtherKeys = TrackingSession.tracksOtherKeys(serverSetId, keySpaceId);
        long[] expiryNanos = new long[rowCount];
        Arrays.fill(expiryNanos, startNanos + LookupResult.UNLIMITED_NANOS);
        boolean hasLimit = false;
        String runId = "";
        boolean isTracked = false;
        for (int row = 0; row < replies.size(); row++) {
            HashReply reply = replies.get(row);
            if (!reply.getRunId().equals(runId)) {
                runId = reply.getRunId();
                isTracked = !tracksOtherKeys && TrackingSession.isTracked(serverSetId, runId);
            }
            if (reply.getStatus() != LookupResult.UNPROCESSED) {
                long trackedNanos = isTracked ? reply.getTrackedNanos() : 0;
                expiryNanos[row] = startNanos + trackedNanos;
                hasLimit |= trackedNanos != LookupResult.UNLIMITED_NANOS;
            }
        }
        return hasLimit ? expiryNanos : null;
    }

    private static CompletableFuture<List<HashReply>> readCurrentHashes(
            Session session,
            Function<List<byte[]>, CompletableFuture<List<HashReply>>> reader,
            List<byte[]> keys,
            long freshNanos,
            long deadlineNanos) {
        CompletableFuture<List<HashReply>> replies = reader.apply(keys);
        PrimaryCheck check = session.primaryCheck();
        return check == null
                ? replies
                : Futures.whenAllSucceed(List.of(replies, check.confirmPrimaries(keys, freshNanos, deadlineNanos)))
                        .thenCompose(_ -> replies);
    }

    /**
     * Returns the reply for one sampled key of {@code table}, or that of an absent key. The query may not need it, so neither
     * a refused command nor one unreachable node of a cluster is an error. Other transient failures are, so that the probe is retried.
     */
    private CompletableFuture<List<HashReply>> probeTable(
            Session session, HashReader reader, RedisTable table, long freshNanos, long deadlineNanos) {
        KeySampler sampler = new KeySampler(session.connection(), table);
        CompletableFuture<List<byte[]>> sample = sampler.findKey();
        if (!configuration.cluster()) {
            // All keys of a single server have one limiter, and the sample waits behind their pipelines.
            reader.trackReply(session.replyLimiterOfKey().apply(new byte[0]), sample, /* isSent= */ false);
        }
        return limitProbeStep(sample)
                .exceptionallyCompose(failure -> {
                    List<byte[]> keys = sampler.findReceivedKey();
                    return keys.isEmpty()
                            ? CompletableFuture.failedFuture(failure)
                            : CompletableFuture.completedFuture(keys);
                })
                .thenCompose(keys -> readCurrentHashes(
                        session,
                        sampledKeys -> limitProbeStep(reader.readHashes(sampledKeys, 1)),
                        keys,
                        freshNanos,
                        deadlineNanos))
                .exceptionallyCompose(failure ->
                        (configuration.cluster() && Throwables.getRootCause(failure) instanceof TimeoutException)
                                        || translateFailure(failure).getCode() != ErrorCode.LOOKUP_FAILED
                                ? CompletableFuture.completedFuture(List.of())
                                : CompletableFuture.failedFuture(failure))
                // Connections do not reopen, so this failure replaces the session before the retry.
                .thenCompose(found -> found.isEmpty() && sampler.hasLostConnection()
                        ? CompletableFuture.failedFuture(new RedisException("a primary has closed its connection"))
                        : CompletableFuture.completedFuture(found))
                .thenApply(found -> found.isEmpty()
                        ? List.of(new HashReply(CommandType.HLEN, List.of(), new ReplyBudget()))
                        : found);
    }

    /** The check of the primaries is not such a step, because a replica's handshake may exceed {@link #CLUSTER_PROBE_TIMEOUT}. */
    private <T> CompletableFuture<T> limitProbeStep(CompletableFuture<T> step) {
        return configuration.cluster()
                ? step.copy().orTimeout(CLUSTER_PROBE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                : step;
    }

    /** A connection stays open after the loss of its server's power, or of an address translation on the way. */
    private void discardIfSilent(
            CompletableFuture<Session> connection, CompletableFuture<?> replies, HashReader reader) {
        var _ = Futures.failAtDeadline(
                        replies.copy(), () -> reader.findSilenceStartNanos() + RedisConnector.SILENCE_TIMEOUT.toNanos())
                .whenComplete((_, _) -> {
                    if (!replies.isDone() && isReplacementAllowed.getAndSet(false)) {
                        connector.discardConnection(connection);
                    }
                });
    }

    /** A server answers in order, so {@code read} may exceed {@code timeoutNanos} while its servers answer earlier pipelines. */
    private static <T> CompletableFuture<T> limitRead(
            CompletableFuture<T> read, CompletableFuture<HashReader> reader, long timeoutNanos) {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        long maxSilenceNanos = Math.min(timeoutNanos, RedisConnector.SILENCE_TIMEOUT.toNanos());
        return Futures.failAtDeadline(
                read,
                () -> reader.isDone()
                        ? Math.max(deadlineNanos, reader.join().findSilenceStartNanos() + maxSilenceNanos)
                        : deadlineNanos);
    }

    private RedisTable findTable(Projection projection) {
        return configuration.tables().stream()
                .filter(table -> List.of(table.name(), table.name() + TableSchema.PROBE_SUFFIX)
                                .contains(projection.tableName())
                        && table.columns().containsAll(projection.columns()))
                .findFirst()
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "lookup.redis_file of this worker does not declare table %s as the coordinator's does"
                                .formatted(projection.tableName())));
    }

    /** A recent reply shows that the connection to one server works. In a cluster, another node may be silent. NOPERM is a reply. */
    private boolean mayBeBrokenConnection(Throwable failure) {
        return (Throwables.getRootCause(failure) instanceof TimeoutException && !configuration.cluster())
                ? System.nanoTime() - lastReplyNanos >= MIN_CONNECTION_TIMEOUT.toNanos()
                : translateFailure(failure).getCode() != ErrorCode.INVALID_VALUE
                        && !HashReader.isErrorReply(failure, "NOPERM");
    }

    private ZaffreException translateFailure(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null && !(cause instanceof ZaffreException)) {
            cause = cause.getCause();
        }
        if (cause instanceof ZaffreException categorized) {
            return categorized;
        }
        // A failure to read a cluster's topology has the failure of each node as a suppressed exception.
        Optional<Throwable> refusal = Stream.concat(
                        Stream.of(cause),
                        Throwables.getCausalChain(failure).stream()
                                .flatMap(link -> Stream.of(link.getSuppressed()))
                                .map(Throwables::getRootCause))
                .filter(this::isPermanent)
                .findFirst();
        String message = describeCause(refusal.orElse(cause));
        String advice = message.startsWith("NOPERM") || message.startsWith("ERR unknown command")
                ? ". Lookups need the commands HMGET, HSTRLEN, HLEN and HKEYS on the table's keys"
                        + (configuration.cluster() ? ", and CLUSTER NODES" : "")
                : "";
        String addresses = configuration.endpoints().stream()
                .map(endpoint -> endpoint.getHost() + ":" + endpoint.getPort())
                .collect(Collectors.joining(", "));
        return new ZaffreException(
                refusal.isPresent() ? ErrorCode.INVALID_CONFIGURATION : ErrorCode.LOOKUP_FAILED,
                "Redis at " + addresses + ": " + message + advice,
                failure);
    }

    /** The nodes of a cluster may redirect to each other while they disagree about a slot. */
    private boolean isPermanent(Throwable cause) {
        String message = String.valueOf(cause.getMessage());
        boolean isRedirection = configuration.cluster() && (message.startsWith("MOVED") || message.startsWith("ASK"));
        return cause instanceof GeneralSecurityException
                || (cause instanceof RedisCommandExecutionException && !isRedirection && !isTransient(message));
    }
}
