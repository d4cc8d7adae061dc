package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.EventClock;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.RecentChanges;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.LookupRows;
import dev.zaffre.lookup.table.PackedLayout;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowFormat;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.lookup.table.RowTable;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The cached rows of one projection. An entry is found, absent or pending; a pending one names the {@link KeyGroup}
 * that has requested the key, so one probe deduplicates, reads the cache and joins requests in flight. Any entry may
 * be evicted, and a pending entry whose group has failed or is freed counts as a miss. Entries are in a
 * {@link PackedCache} for as long as they fit one word, and otherwise in a table of each partition. Reference-counted.
 */
final class RowCache {
    /** The rows over which the estimate of the row size adapts. */
    private static final int ROW_SIZE_WINDOW = 1_000;

    /** Changed rows are received for a cache of rows up to this size, for this long after its last query. */
    private static final int MAX_PUSHED_ROW_BYTES = 256;

    private static final long MAX_PUSHED_IDLE_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** More only lengthen the queue of a store that is saturated. */
    private static final int MAX_AWAITED_GROUP_COUNT = 512;

    private final EventClock clock;
    private final StoreClient client;
    private final Projection projection;
    private final CachePartitions partitions;
    private final PackedCache packedCache;
    private final MemoryPool tablePool;
    private final MemoryContext dictionaryMemory;
    private final RowFormat format;
    private final Freshness freshness;
    private final @Nullable ChangeFeed feed;
    private final KeyRouter router;
    private final CacheCopier copier;
    /** Each is guarded by its partition, and is created on first use. */
    private final @Nullable RowTable[] tables = new RowTable[PartitionedKeys.PARTITION_COUNT];

    private final Map<Long, KeyGroup> groupsById = new ConcurrentHashMap<>();

    /** A live group for each value of the low bits of an id, which are all that a packed entry has. */
    private final AtomicLongArray groupIdsByLowBits = new AtomicLongArray(PackedLayout.GROUP_ID_COUNT);

    private final AtomicInteger awaitedGroupCount = new AtomicInteger();
    private final AtomicLong lastGroupId = new AtomicLong();
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private volatile long lastProbeNanos;
    private volatile long lastUseNanos;
    private volatile boolean hasTables;
    private volatile double averageStringBytes;
    private volatile boolean hasRefusedRequest;
    private volatile boolean isReplaced;

    @GuardedBy("this")
    private int sampledRowCount;

    /** Creates a cache with one reference. {@code feed} is null if it is not tracked. */
    RowCache(CacheResources resources, Projection projection, @Nullable ChangeFeed feed) {
        clock = resources.client().getClock();
        lastProbeNanos = clock.getNanos();
        lastUseNanos = clock.getNanos();
        this.projection = projection;
        this.feed = feed;
        client = resources.client();
        partitions = resources.partitions();
        tablePool = resources.tablePool();
        dictionaryMemory = resources.dictionaryPool().createContext();
        try {
            format = new RowFormat(projection.getColumnTypes(), dictionaryMemory);
            packedCache = new PackedCache(projection, resources.budget(), tablePool);
        } catch (RuntimeException e) {
            dictionaryMemory.close();
            throw e;
        }
        freshness = new Freshness(clock.getNanos(), feed != null);
        router = new KeyRouter(resources, this);
        copier = new CacheCopier(resources, this);
    }

    EventClock getClock() {
        return clock;
    }

    Projection getProjection() {
        return projection;
    }

    RowFormat getFormat() {
        return format;
    }

    Freshness getFreshness() {
        return freshness;
    }

    @Nullable
    ChangeFeed getFeed() {
        return feed;
    }

    /** Returns the value for {@link LookupRequest#serverSetId}. */
    @Nullable
    String getServerSetId() {
        return feed == null ? null : feed.getServerSetId();
    }

    /** Returns the number of the last change that the cache reflects. */
    long getChangeSequence() {
        return feed == null ? 0 : feed.getRecentChanges().getSequence();
    }

    /** Returns the recent changes if there is one after {@code sequence}. */
    @Nullable
    RecentChanges findChangesSince(long sequence) {
        return feed != null && feed.getRecentChanges().hasAnyChangeSince(sequence) ? feed.getRecentChanges() : null;
    }

    KeyRouter getRouter() {
        return router;
    }

    CacheCopier getCopier() {
        return copier;
    }

    /** Returns {@code columns} of resolved {@code rows} in the layout of {@link LookupResult#rows}. */
    Batch decodeRows(LookupRows rows, List<Column> columns, MemoryContext memory) {
        List<Vector> vectors = new ArrayList<>();
        for (int index : projection.findColumnIndexes(columns)) {
            vectors.add(rows.decodeColumn(
                    index, new ScratchVector(projection.columns().get(index).type(), memory)));
        }
        Buffer statuses = memory.allocate(8L * rows.getRowCount());
        for (int row = 0; row < rows.getRowCount(); row++) {
            boolean isFound = RowHeader.getState(rows.getHeader(row)) == RowHeader.FOUND;
            statuses.setLong(row, isFound ? LookupResult.FOUND : LookupResult.ABSENT);
        }
        vectors.add(new Vector(Type.INTEGER, statuses, null, null));
        return new Batch(rows.getRowCount(), vectors);
    }

    /** Frees the rows, and makes the joins move to the cache with more columns that has replaced this one. */
    void markReplaced() {
        isReplaced = true;
        packedCache.close();
    }

    boolean isReplaced() {
        return isReplaced;
    }

    void recordUse() {
        lastUseNanos = clock.getNanos();
    }

    synchronized boolean acceptsPushedRows() {
        return sampledRowCount > 0
                && estimateRowBytes() <= MAX_PUSHED_ROW_BYTES
                && !hasRefusedRequest
                && clock.getNanos() - lastUseNanos < MAX_PUSHED_IDLE_NANOS;
    }

    /** Returns whether {@link #getTable} has been called. */
    boolean hasTables() {
        return hasTables;
    }

    CachePartition getPartition(int partitionIndex) {
        return partitions.listPartitions().get(partitionIndex);
    }

    PackedCache getPackedCache() {
        return packedCache;
    }

    /** Returns whether joins that read only some of the columns may use this cache, as the others cost them no memory. */
    boolean isShareable() {
        return packedCache.isOpen() && !hasRefusedRequest;
    }

    /** The cause may be one column, which must not fail the joins that do not read it. */
    void recordRefusedRequest() {
        hasRefusedRequest = true;
    }

    long getLastGroupId() {
        return lastGroupId.get();
    }

    /** Returns a table, which the caller accesses while it holds the monitor of the partition. */
    RowTable getTable(int partitionIndex) {
        RowTable table = tables[partitionIndex];
        if (table == null) {
            // Capacities are spread over one doubling, so that the partitions do not all rebuild during one batch.
            int capacity = (int) (2 * RowTable.MIN_CAPACITY * Math.pow(2, (double) partitionIndex / tables.length));
            table = new RowTable(format, projection.keyType().getLayout(), capacity, tablePool.createContext());
            tables[partitionIndex] = table;
            hasTables = true;
            getPartition(partitionIndex).addTable(this, table);
        }
        return table;
    }

    /** Returns a new group with one reference. The group keeps this cache, and so its dictionaries, alive. */
    KeyGroup createGroup(ProbeOptions options, boolean isPacked) {
        KeyGroup group = new KeyGroup(
                allocateGroupId(),
                this,
                options,
                isPacked,
                client.bufferMemory().createChild());
        retain();
        groupsById.put(group.getId(), group);
        awaitedGroupCount.incrementAndGet();
        var _ = group.getCompletion().whenComplete((_, _) -> awaitedGroupCount.decrementAndGet());
        return group;
    }

    /**
     * Returns whether the groups of all queries leave room for a task to probe ahead of the batch that it waits for. While the store is
     * down, that would take cores and memory from the queries without lookups.
     */
    boolean canBufferMoreKeys(KeyPriority priority) {
        return (priority != KeyPriority.BULK || awaitedGroupCount.get() < MAX_AWAITED_GROUP_COUNT)
                && client.bufferMemory().canGrow(0)
                && !client.isStoreDown();
    }

    /** Returns the id of the live group with {@code lowBits}, or 0. */
    long findGroupId(int lowBits) {
        return groupIdsByLowBits.get(lowBits);
    }

    @Nullable
    KeyGroup findGroup(long groupId) {
        return groupsById.get(groupId);
    }

    void removeGroup(KeyGroup group) {
        groupsById.remove(group.getId());
        groupIdsByLowBits.compareAndSet(getLowBits(group.getId()), group.getId(), 0);
        // Nothing waits for it any more.
        group.getCompletion().cancel(false);
        release();
    }

    /** Skips the ids whose low bits are in use. If many are, it takes them from an older group, whose keys can then not be joined. */
    private long allocateGroupId() {
        long id = lastGroupId.incrementAndGet();
        for (int attempt = 0;
                attempt < PackedLayout.GROUP_ID_COUNT && groupIdsByLowBits.get(getLowBits(id)) != 0;
                attempt++) {
            id = lastGroupId.incrementAndGet();
        }
        groupIdsByLowBits.set(getLowBits(id), id);
        return id;
    }

    private static int getLowBits(long groupId) {
        return (int) (groupId % PackedLayout.GROUP_ID_COUNT);
    }

    void recordProbe() {
        partitions.recordProbe();
        lastProbeNanos = clock.getNanos();
    }

    long getIdleNanos(long nowNanos) {
        return Math.max(0, nowNanos - lastProbeNanos);
    }

    /** Updates the moving average of the bytes that a row's strings need outside dictionaries. */
    synchronized void recordRowSizes(int rowCount, long stringByteCount) {
        double totalBytes = averageStringBytes * sampledRowCount + stringByteCount;
        averageStringBytes = totalBytes / Math.max(1, sampledRowCount + rowCount);
        sampledRowCount = Math.min(ROW_SIZE_WINDOW, sampledRowCount + rowCount);
    }

    /** Returns the expected bytes of a key and its row. */
    long estimateRowBytes() {
        return Long.BYTES + format.getRowSize() + (long) averageStringBytes;
    }

    /** Returns whether the first reference is the only one. */
    boolean isUnused() {
        return referenceCount.get() == 1;
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    /** Adds a reference, unless the cache is already freed. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            packedCache.close();
            for (CachePartition partition : partitions.listPartitions()) {
                synchronized (partition) {
                    partition.freeTable(this);
                }
            }
            dictionaryMemory.close();
        }
    }
}
