package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.CopyProtocol.Copy;
import dev.zaffre.lookup.CopyProtocol.CopyRows;
import dev.zaffre.lookup.CopyProtocol.Position;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.TransportException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another worker from which a {@link CacheCopier} copies rows, with one request at a time. Confined to {@link CacheResources#copyExecutor}. */
final class CopySource {
    static final int MIN_BACKLOG_KEY_COUNT = 16_384;

    private static final Logger LOGGER = LoggerFactory.getLogger(CopySource.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MAX_PRELOAD_FAILURE_COUNT = 8;

    enum Role {
        /** It sends all its rows: first by a scan, and then as it gains more. */
        ANCESTOR,
        /** It sends the rows that it and its descendants have read. */
        CHILD,
        /** Any worker, which is scanned once. */
        PRELOAD
    }

    /** A row that was current at {@code nanos} reflects the changes up to {@code changeSequence}. */
    record Checkpoint(long nanos, long changeSequence) {}

    private final CacheResources resources;
    private final RowCache cache;
    private final Role role;
    private final Supplier<Connection> connection;
    private final EntryDecoder decoder;

    /** The keys that have changed since the checkpoint of their rows, and are therefore requested again. */
    private final KeyQueue changedKeys = new KeyQueue(CopyProtocol.MAX_REQUESTED_KEY_COUNT);

    private @Nullable Position position;
    private boolean isInFlight;
    private boolean isLost;
    private boolean hasMore;
    private int failureCount;
    private int backlogCount;
    private long responseNanos;

    CopySource(CacheResources resources, RowCache cache, Role role, Supplier<Connection> connection) {
        this.resources = resources;
        this.cache = cache;
        this.role = role;
        this.connection = connection;
        decoder = new EntryDecoder(cache);
    }

    Role getRole() {
        return role;
    }

    /** Returns whether the last call got no response. */
    boolean isLost() {
        return isLost;
    }

    /** Returns whether the next response would follow at once. */
    boolean hasMore() {
        return hasMore;
    }

    /** Returns the rows of the last response, or at least {@link #MIN_BACKLOG_KEY_COUNT} if more are on their way. */
    int getBacklogCount() {
        return backlogCount;
    }

    /** Records that a child has rows. */
    void recordOffer() {
        hasMore = true;
    }

    boolean isScanning() {
        return position != null && !position.scan().equals(ScanPosition.END);
    }

    /** Returns whether the first scan has ended or has been given up. */
    boolean hasEndedScan() {
        return isLost || failureCount >= MAX_PRELOAD_FAILURE_COUNT || (position != null && !isScanning());
    }

    /**
     * Requests and caches the next rows, unless a request is in flight or the source was lost recently.
     *
     * @param listener runs when a response has arrived. The source can prepare the next one while this is stored.
     */
    void requestRows(Checkpoint checkpoint, boolean offersRows, Consumer<CopySource> listener) {
        if (isInFlight
                || (isLost && cache.getClock().getNanos() - responseNanos < RETRY_INTERVAL_NANOS)
                || !cache.tryRetain()) {
            return;
        }
        isInFlight = true;
        long sendNanos = cache.getClock().getNanos();
        var _ = CompletableFuture.completedFuture(this)
                .thenCompose(_ -> sendRequest(sendNanos - checkpoint.nanos(), offersRows))
                .whenCompleteAsync(
                        (response, failure) -> {
                            recordOutcome(failure);
                            if (failure == null) {
                                try {
                                    recordCopy(response.header());
                                    listener.accept(this);
                                    storeRows(response.header(), response.payload(), sendNanos, checkpoint);
                                } finally {
                                    response.payload().release();
                                }
                            }
                        },
                        resources.copyExecutor())
                .whenComplete((_, failure) -> {
                    cache.release();
                    if (failure != null) {
                        LOGGER.debug("A copy of lookup rows with role {} failed: {}", role, failure.getMessage());
                    }
                });
    }

    private CompletableFuture<Response<Copy>> sendRequest(long ageNanos, boolean offersRows) {
        CopyRows request = new CopyRows(
                cache.getProjection(),
                requireNonNull(cache.getServerSetId()),
                /* isOwnedOnly= */ false,
                position,
                cache.getPackedCache().countEntries(),
                ageNanos,
                takeChangedKeys(),
                decoder.getKnownCodes(),
                offersRows,
                /* isFromParent= */ role == Role.CHILD);
        return connection
                .get()
                .call(CopyProtocol.COPY_ROWS, request, Unpooled.EMPTY_BUFFER, Priority.BULK, CALL_TIMEOUT);
    }

    private byte @Nullable [] takeChangedKeys() {
        if (changedKeys.getSize() == 0) {
            return null;
        }
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            VectorBuilder keys = new VectorBuilder(cache.getProjection().keyType(), memory);
            changedKeys.takeKeys(keys, CopyProtocol.MAX_REQUESTED_KEY_COUNT);
            return Frames.encodeBatch(new Batch(keys.getRowCount(), List.of(keys.build())), memory);
        }
    }

    private void recordOutcome(@Nullable Throwable failure) {
        isInFlight = false;
        failureCount += failure == null ? 0 : 1;
        isLost = failure != null && ZaffreException.from(failure) instanceof TransportException;
        responseNanos = cache.getClock().getNanos();
        hasMore = false;
        backlogCount = 0;
    }

    private void recordCopy(Copy copy) {
        position = copy.position();
        hasMore = copy.hasMore();
        backlogCount = copy.hasMore() || copy.isBehind() ? MIN_BACKLOG_KEY_COUNT : copy.getRowCount();
    }

    private void storeRows(Copy copy, ByteBuf payload, long sendNanos, Checkpoint checkpoint) {
        if (copy.getRowCount() == 0) {
            return;
        }
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            CopiedRows copied = decoder.decodeEntries(requireNonNull(copy.entries()), payload, memory);
            // A scan delivers one range of keys after another, and the first ranges would take all pages of the budget.
            cache.getPackedCache().growTable(copy.pageCount());
            cache.getFreshness().limitExpiry(sendNanos + copied.ttlNanos());
            cache.recordRowSizes(copy.getRowCount(), 0);
            resources
                    .copyProber()
                    .addRows(
                            cache,
                            copied,
                            checkpoint.changeSequence(),
                            changedKeys::addKey,
                            role == Role.CHILD && cache.getCopier().hasParent());
            resources.owners().countCopiedKeys(copy.getRowCount());
        }
    }
}
