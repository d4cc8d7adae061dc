package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.Changes;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.memory.MemoryContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows one shard of the store. It reads the changed rows if the store does not send them with their keys. */
final class StoreCursor extends ChangeCursor {
    private static final int MAX_SET_KEY_COUNT = 4096;

    /** Above this rate, as in a bulk load, keys are only invalidated. */
    private static final int MAX_ROWS_PER_SECOND = 10_000;

    /** The barrier waits for the rows no longer than this. */
    private static final Duration MAX_READ_DURATION = Duration.ofMillis(200);

    private final FeedServices services;
    private final FeedId id;
    private final int shardIndex;
    private final long subscriberId = ThreadLocalRandom.current().nextLong();

    /** When the rows that were read so far fit {@link #MAX_ROWS_PER_SECOND}. */
    private long nextReadNanos;

    /** A new topology of the store starts an epoch, so a topology that was confirmed after this time is current. */
    private long epochNanos;

    StoreCursor(FeedServices services, FeedId id, int shardIndex, Consumer<ChangeSet> sink) {
        super(services.executor(), sink);
        this.services = services;
        this.id = id;
        epochNanos = clock.getNanos();
        nextReadNanos = epochNanos;
        this.shardIndex = shardIndex;
    }

    @Override
    CompletableFuture<Void> sendRequest(
            @Nullable StreamPosition start, List<Column> columns, long barrierNanos, @Nullable Submission submission) {
        MemoryContext memory = services.memory().createChild();
        ChangeRequest request =
                new ChangeRequest(id.tableName(), id.keyType(), shardIndex, start, columns, subscriberId);
        return services.source()
                .fetchChanges(request, memory, services.timeout())
                .thenComposeAsync(changes -> acceptChanges(request, changes, memory), services.executor())
                .whenComplete((_, _) -> memory.close());
    }

    private CompletableFuture<Void> acceptChanges(ChangeRequest request, Changes changes, MemoryContext memory) {
        StreamPosition barrier = changes.barrier();
        if (barrier == null) {
            throw new ZaffreException(ErrorCode.UNSUPPORTED, "The store has no change stream for " + id.tableName());
        }
        Batch keys = changes.keys();
        if (keys == null) {
            epochNanos = clock.getNanos();
            return acceptResponse(request.start(), request.columns(), barrier, changes.serverSetId(), null);
        }
        return acceptResponse(request.start(), request.columns(), barrier, changes.serverSetId(), skippedCount -> {
            int keyCount = keys.rowCount() - skippedCount;
            Batch rows = changes.rows();
            return encodeSets(
                    keys.slice(skippedCount, keyCount),
                    request.columns(),
                    rows == null ? null : rows.slice(skippedCount, keyCount),
                    changes.serverSetId(),
                    memory);
        });
    }

    private CompletableFuture<List<ChangeSet>> encodeSets(
            Batch keys, List<Column> columns, @Nullable Batch rows, String serverSetId, MemoryContext memory) {
        int keyCount = keys.rowCount();
        if (!columns.isEmpty() && keyCount <= MAX_SET_KEY_COUNT) {
            byte[] keyFrame = Frames.encodeBatch(keys, memory);
            if (rows != null) {
                return CompletableFuture.completedFuture(
                        List.of(new ChangeSet(keyFrame, columns, Frames.encodeBatch(rows, memory))));
            }
            if (keyCount <= services.source().getMaxKeyCount() && tryReserveRows(keyCount)) {
                CompletableFuture<byte[]> read =
                        readRows(keys, columns, serverSetId).copy();
                clock.runOnTimeout(read, MAX_READ_DURATION, () -> read.cancel(false));
                return read.handleAsync(
                        (rowFrame, failure) -> List.of(
                                failure == null
                                        ? new ChangeSet(keyFrame, columns, rowFrame)
                                        : new ChangeSet(keyFrame, List.of(), new byte[0])),
                        services.executor());
            }
        }
        List<ChangeSet> sets = new ArrayList<>();
        for (int firstRow = 0; firstRow < keyCount; firstRow += MAX_SET_KEY_COUNT) {
            Batch slice = keys.slice(firstRow, Math.min(MAX_SET_KEY_COUNT, keyCount - firstRow));
            sets.add(new ChangeSet(Frames.encodeBatch(slice, memory), List.of(), new byte[0]));
        }
        return CompletableFuture.completedFuture(sets);
    }

    /** An idle period saves up the rows of one second. */
    private boolean tryReserveRows(int rowCount) {
        long idleNanos = clock.getNanos() - nextReadNanos;
        if (idleNanos < 0) {
            return false;
        }
        long secondNanos = TimeUnit.SECONDS.toNanos(1);
        nextReadNanos += Math.max(0, idleNanos - secondNanos) + secondNanos * rowCount / MAX_ROWS_PER_SECOND;
        return true;
    }

    private CompletableFuture<byte[]> readRows(Batch keys, List<Column> columns, String serverSetId) {
        MemoryContext memory = services.memory().createChild();
        Projection projection = new Projection(id.tableName(), id.keyType(), columns);
        LookupRequest request =
                new LookupRequest(projection, shardIndex, /* interactive= */ true, epochNanos, serverSetId);
        return services.source()
                .fetchRows(request, keys, memory, services.timeout())
                .thenApply(result -> Frames.encodeBatch(omitExpiringRows(result, memory), memory))
                .whenComplete((_, _) -> memory.close());
    }

    /** A set has no expiry times, so the keys of such rows are only invalidated. */
    private Batch omitExpiringRows(LookupResult result, MemoryContext memory) {
        long[] expiryNanos = result.expiryNanos();
        if (expiryNanos == null) {
            return result.rows();
        }
        long horizonNanos = clock.getNanos() + TimeUnit.DAYS.toNanos(3650);
        VectorBuilder statuses = new VectorBuilder(Type.INTEGER, memory);
        for (int row = 0; row < expiryNanos.length; row++) {
            statuses.appendLong(expiryNanos[row] - horizonNanos < 0 ? LookupResult.UNPROCESSED : result.getStatus(row));
        }
        List<Vector> columns = new ArrayList<>(result.rows().columns());
        columns.set(columns.size() - 1, statuses.build());
        return new Batch(expiryNanos.length, columns);
    }
}
