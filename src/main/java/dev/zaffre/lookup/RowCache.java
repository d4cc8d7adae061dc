package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowFormat;
import dev.zaffre.lookup.table.RowTable;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

    private final StoreClient client;
    private final Projection projection;
    private final CachePartitions partitions;
    private final PackedCache packedCache;
    private final MemoryPool tablePool;
    private final MemoryContext dictionaryMemory;
    private final RowFormat format;
    private final Freshness freshness;
    private final RequestPacker packer;
    /** Each is guarded by its partition, and is created on first use. */
    private final @Nullable RowTable[] tables = new RowTable[PartitionedKeys.PARTITION_COUNT];

    private final Map<Long, KeyGroup> groupsById = new ConcurrentHashMap<>();
    private final AtomicLong lastGroupId = new AtomicLong();
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private volatile long lastProbeNanos = System.nanoTime();
    private volatile double averageStringBytes;
    private volatile boolean hasRefusedRequest;

    @GuardedBy("this")
    private int sampledRowCount;

    /** Creates a cache with one reference. */
    RowCache(
            StoreClient client,
            Projection projection,
            CacheBudget budget,
            CachePartitions partitions,
            MemoryPool tablePool,
            MemoryPool dictionaryPool) {
        this.client = client;
        this.projection = projection;
        this.partitions = partitions;
        this.tablePool = tablePool;
        dictionaryMemory = dictionaryPool.createContext();
        try {
            format = new RowFormat(projection.getColumnTypes(), dictionaryMemory);
            packedCache = new PackedCache(projection, budget, tablePool);
        } catch (RuntimeException e) {
            dictionaryMemory.close();
            throw e;
        }
        freshness = new Freshness(client, projection.tableName());
        packer = new RequestPacker(client, this);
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

    RequestPacker getPacker() {
        return packer;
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
            getPartition(partitionIndex).addTable(this, table);
        }
        return table;
    }

    /** Returns a new group with one reference. The group keeps this cache, and so its dictionaries, alive. */
    KeyGroup createGroup(boolean isInteractive) {
        KeyGroup group = new KeyGroup(
                lastGroupId.incrementAndGet(),
                this,
                isInteractive,
                client.bufferMemory().createChild());
        retain();
        groupsById.put(group.getId(), group);
        return group;
    }

    /** Returns whether the groups of all queries leave room for a task to probe ahead of the batch that it waits for. */
    boolean canBufferMoreKeys() {
        return client.bufferMemory().canGrow(0);
    }

    @Nullable
    KeyGroup findGroup(long groupId) {
        return groupsById.get(groupId);
    }

    void removeGroup(KeyGroup group) {
        groupsById.remove(group.getId());
        release();
    }

    void recordProbe() {
        partitions.recordProbe();
        lastProbeNanos = System.nanoTime();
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
