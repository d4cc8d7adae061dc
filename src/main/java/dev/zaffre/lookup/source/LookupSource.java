package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableSchema;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A remote key-value store, whose keys are assigned to shards by {@code PartitionedKeys.getShardIndex}. Each method
 * makes one attempt and never blocks; its future completes within {@code timeout}. The caller retries a failure whose
 * error code is retryable. Thread-safe.
 */
public interface LookupSource extends AutoCloseable {

    /** The most rows of a batch. */
    int RETAINED_CHANGE_COUNT = 1 << 16;

    int getShardCount();

    /** Returns the most keys that one {@link #fetchRows} accepts. */
    int getMaxKeyCount();

    /** Returns the lookup tables, with the row count and the data version of one shard. */
    CompletableFuture<List<TableSchema>> describeTables(int shardIndex, Duration timeout);

    /** Returns whether a server answers the requests of a worker one after another. */
    default boolean answersInTurn() {
        return false;
    }

    /** Returns whether the keys of one shard are on several servers, which fail independently. */
    default boolean isClustered() {
        return false;
    }

    /** Returns the ids of the last known servers of {@code keys}, if the store {@link #isClustered}. Sends no request. */
    default Set<String> findServerIds(Projection projection, Batch keys) {
        return Set.of();
    }

    /**
     * Looks up the keys, none of them NULL, in the only column of {@code keys}, which is valid during this call alone.
     *
     * @param memory for the result; the caller closes it once it has read the result, or the future has failed
     */
    CompletableFuture<LookupResult> fetchRows(
            LookupRequest request, Batch keys, MemoryContext memory, Duration timeout);

    /**
     * Requests a barrier on the change stream of one shard, and returns the keys that changed before it. The first call opens
     * the stream. Calls may overlap, and consume nothing. A stream retains at least its last {@link #RETAINED_CHANGE_COUNT} keys.
     *
     * @param memory for the keys; the caller closes it once it has read them, or the future has failed
     */
    default CompletableFuture<Changes> fetchChanges(ChangeRequest request, MemoryContext memory, Duration timeout) {
        return CompletableFuture.completedFuture(Changes.UNAVAILABLE);
    }

    @Override
    default void close() {}
}
