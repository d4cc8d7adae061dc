package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.change.RecentChanges;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The keys that one probe was the first to miss, and their rows as they arrive. Any batch of any query that
 * needs one of them holds a reference. The group belongs to the worker: it lives until its last reference is released,
 * and from then on its keys are no longer sent or retried. Keys and rows are read-only once it is complete.
 */
final class KeyGroup {
    private static final int[] NO_INDEXES = {};

    private final long id;
    private final RowCache cache;
    private final ProbeOptions options;
    private final boolean isPacked;
    private final long creationNanos;

    /** The keys are sent later, so their rows reflect this change. */
    private final long changeSequence;

    private final MemoryContext memory;
    private final VectorBuilder keys;
    private final RowBlock rows;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final AtomicInteger unresolvedKeyCount = new AtomicInteger();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final AtomicBoolean isInstalled = new AtomicBoolean();
    private volatile int publishedKeyCount;

    /** The keys whose rows expire too soon to be cached. */
    @GuardedBy("this")
    private final BitSet expiringIndexes = new BitSet();

    /** The first expiry of those rows. */
    private volatile long expiryNanos;

    /** Creates a group with one reference. It closes {@code memory}. */
    KeyGroup(long id, RowCache cache, ProbeOptions options, boolean isPacked, MemoryContext memory) {
        creationNanos = cache.getClock().getNanos();
        expiryNanos = creationNanos + Freshness.MAX_TTL_NANOS;
        this.id = id;
        this.cache = cache;
        this.options = options;
        this.isPacked = isPacked;
        this.changeSequence = cache.getChangeSequence();
        this.memory = memory;
        this.keys = new VectorBuilder(cache.getProjection().keyType(), memory);
        this.rows = RowBlock.createBounded(cache.getFormat(), memory);
    }

    long getId() {
        return id;
    }

    KeyPriority getPriority() {
        return options.priority();
    }

    ProbeOptions.Route getRoute() {
        return options.route();
    }

    /** Returns whether the keys were claimed in the {@link PackedCache}. */
    boolean isPacked() {
        return isPacked;
    }

    /** Returns true to the first caller, which then caches the rows. */
    boolean tryStartInstall() {
        return isInstalled.compareAndSet(false, true);
    }

    /** Keeps the rows out of the cache. */
    void skipInstall() {
        isInstalled.set(true);
    }

    /** Returns whether the keys were, or will be, sent at {@code nanos} or later. */
    boolean isSentAfter(long nanos) {
        return creationNanos - nanos >= 0;
    }

    /** Returns whether the response may miss a change of the key with {@code hash} that has been applied. */
    boolean isOvertaken(long hash) {
        RecentChanges changes = cache.findChangesSince(changeSequence);
        return changes != null && changes.hasChangedSince(hash, changeSequence);
    }

    /** Returns whether a row that has arrived may have expired before a query of {@code nanos} began. */
    boolean hasExpiredAt(long nanos) {
        return !isSentAfter(nanos) && expiryNanos - nanos <= 0;
    }

    /** Returns whether the cached rows are as fresh as a response to this group would be. */
    boolean acceptsCachedRows() {
        return isPacked && cache.getFreshness().isFreshAt(creationNanos);
    }

    /** Stores the cached rows of the keys at {@code keyIndexes}, and returns the other keys. Requires {@link #acceptsCachedRows}. */
    int[] storeCachedRows(int[] keyIndexes) {
        if (completion.isDone() || !tryRetain()) {
            return NO_INDEXES;
        }
        try (MemoryContext scratch = memory.createChild()) {
            Vector selectedKeys =
                    new ScratchVector(keys.getType(), scratch).gather(getKeys(), keyIndexes, keyIndexes.length);
            CachedRows cached = CachedRows.readRows(
                    cache,
                    selectedKeys,
                    keyIndexes.length,
                    cache.getProjection().columns(),
                    scratch);
            if (cached.hitIndexes().length > 0) {
                var _ = storeRows(selectIndexes(keyIndexes, cached.hitIndexes()), new LookupResult(cached.rows()), 0);
            }
            return selectIndexes(keyIndexes, cached.missIndexes());
        } catch (ZaffreException _) {
            // Without memory for the scratch space, the owner is asked for all keys.
            return keyIndexes;
        } finally {
            release();
        }
    }

    long getCreationNanos() {
        return creationNanos;
    }

    long getExpiryNanos() {
        return expiryNanos;
    }

    boolean isExpiring(int keyIndex) {
        if (!hasExpiringRows()) {
            return false;
        }
        synchronized (this) {
            return expiringIndexes.get(keyIndex);
        }
    }

    /** Returns whether the row of a key may be cached. The caller holds the lock under which a change would replace it. */
    boolean isCacheable(int keyIndex, long hash) {
        return !isOvertaken(hash) && !isExpiring(keyIndex);
    }

    /** Returns whether {@link #isCacheable} is true for all keys. */
    boolean isFullyCacheable() {
        return cache.findChangesSince(changeSequence) == null && !hasExpiringRows();
    }

    private boolean hasExpiringRows() {
        return expiryNanos != creationNanos + Freshness.MAX_TTL_NANOS;
    }

    /** Returns a future that completes when every key is found or absent, and fails if any key cannot be resolved. */
    CompletableFuture<?> getCompletion() {
        return completion;
    }

    Vector getKeys() {
        return keys.build();
    }

    boolean hasKey(int keyIndex, long integerKey) {
        return keyIndex < publishedKeyCount && keys.build().getLong(keyIndex) == integerKey;
    }

    RowBlock getRows() {
        return rows;
    }

    /** Returns whether a batch still waits for keys of this group. */
    boolean isAwaited() {
        return !completion.isDone() && referenceCount.get() > 0;
    }

    /** Adds a reference, unless the group is already freed. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            memory.close();
            cache.removeGroup(this);
        }
    }

    /** Copies the keys, once, before any is sent. The group may outlive the dictionary of {@code source}. */
    void setKeys(Vector source, int[] sourceRows, int keyCount) {
        if (source.dictionary() == null) {
            keys.appendRows(source, sourceRows, keyCount);
        } else {
            keys.appendRange(flattenKeys(source, sourceRows, keyCount), 0, keyCount);
        }
        rows.reset(cache.getFormat(), keyCount);
        unresolvedKeyCount.set(keyCount);
        publishedKeyCount = keyCount;
        if (keyCount == 0) {
            completion.complete(true);
        }
    }

    /** Appends keys to a request and returns true, unless no query waits for them any more. */
    boolean appendKeys(int[] keyIndexes, VectorBuilder target) {
        if (completion.isDone() || !tryRetain()) {
            return false;
        }
        try {
            target.appendRows(keys.build(), keyIndexes, keyIndexes.length);
            return true;
        } finally {
            release();
        }
    }

    /** Stores the rows of {@code result} from {@code firstRow} on, and returns the keys that were not processed. */
    int[] storeRows(int[] keyIndexes, LookupResult result, int firstRow) {
        if (completion.isDone() || !tryRetain()) {
            return NO_INDEXES;
        }
        try {
            if (result.expiryNanos() != null) {
                recordExpiries(keyIndexes, result.expiryNanos(), firstRow);
            }
            int[] unprocessedIndexes = encodeRows(keyIndexes, result.rows().slice(firstRow, keyIndexes.length));
            if (unresolvedKeyCount.addAndGet(unprocessedIndexes.length - keyIndexes.length) == 0) {
                completion.complete(true);
            }
            return unprocessedIndexes;
        } catch (ZaffreException e) {
            // The other groups of the response may have room for their rows.
            fail(e);
            return NO_INDEXES;
        } finally {
            release();
        }
    }

    void fail(Throwable failure) {
        completion.completeExceptionally(failure);
    }

    private synchronized void recordExpiries(int[] keyIndexes, long[] rowExpiryNanos, int firstRow) {
        long nowNanos = cache.getClock().getNanos();
        int expiringCount = (int) Arrays.stream(rowExpiryNanos, firstRow, firstRow + keyIndexes.length)
                .filter(nanos -> nanos - nowNanos < Freshness.MIN_CACHED_TTL_NANOS)
                .count();
        boolean cachesAllRows = cache.getFreshness().countExpiringRows(expiringCount, keyIndexes.length);
        long minCachedTtlNanos = Freshness.MAX_TTL_NANOS;
        for (int index = 0; index < keyIndexes.length; index++) {
            long nanos = rowExpiryNanos[firstRow + index];
            if (cachesAllRows || nanos - nowNanos >= Freshness.MIN_CACHED_TTL_NANOS) {
                minCachedTtlNanos = Math.min(minCachedTtlNanos, nanos - nowNanos);
            } else {
                expiringIndexes.set(keyIndexes[index]);
                expiryNanos = nanos - expiryNanos < 0 ? nanos : expiryNanos;
            }
        }
        cache.getFreshness().limitExpiry(nowNanos + minCachedTtlNanos);
    }

    private static int[] selectIndexes(int[] keyIndexes, int[] positions) {
        return Arrays.stream(positions).map(position -> keyIndexes[position]).toArray();
    }

    private Vector flattenKeys(Vector source, int[] sourceRows, int keyCount) {
        Vector codes = new ScratchVector(source.type(), memory).gather(source, sourceRows, keyCount);
        return new ScratchVector(source.type(), memory).flatten(codes, keyCount);
    }

    /** Synchronized because the responses of different shards share the string heap. */
    private synchronized int[] encodeRows(int[] keyIndexes, Batch response) {
        int[] unprocessedIndexes = storeStates(keyIndexes, response.columns().getLast(), rows);
        int heapBytesBefore = rows.getHeap().getByteCount();
        for (int columnIndex = 0; columnIndex < response.columns().size() - 1; columnIndex++) {
            rows.encodeColumn(columnIndex, response.getColumn(columnIndex), keyIndexes, keyIndexes.length);
        }
        cache.recordRowSizes(
                keyIndexes.length - unprocessedIndexes.length, rows.getHeap().getByteCount() - heapBytesBefore);
        return unprocessedIndexes;
    }

    /** Sets the headers of the rows at {@code keyIndexes}, and returns those that were not processed. */
    static int[] storeStates(int[] keyIndexes, Vector statuses, RowBlock rows) {
        int[] unprocessedIndexes = NO_INDEXES;
        int unprocessedCount = 0;
        for (int index = 0; index < keyIndexes.length; index++) {
            long status = statuses.getLong(index);
            if (status == LookupResult.FOUND || status == LookupResult.ABSENT) {
                rows.setHeader(keyIndexes[index], status == LookupResult.FOUND ? RowHeader.FOUND : RowHeader.ABSENT);
            } else {
                unprocessedIndexes = unprocessedCount == 0 ? new int[keyIndexes.length] : unprocessedIndexes;
                unprocessedIndexes[unprocessedCount++] = keyIndexes[index];
            }
        }
        return Arrays.copyOf(unprocessedIndexes, unprocessedCount);
    }
}
