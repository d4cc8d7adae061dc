package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.scan.ColumnCache.Entry;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkExtent;
import dev.zaffre.storage.segment.ChunkValues;
import dev.zaffre.storage.segment.RowMask;
import dev.zaffre.storage.segment.Rows;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One column of one split on its way to a task. A chunk comes from the cache, or is read into the task's memory until reading
 * it has become frequent. A task never waits for another's load, because that one may be blocked or have a lower priority.
 */
abstract sealed class ColumnLoad permits StoredLoad, DerivedLoad, SummaryLoad {
    /** A chunk enters free cache space at its second whole read, or after as much work in partial reads. */
    private static final int READ_COUNT_TO_ADMIT = 2;

    /** Replacing a chunk costs more than a read, and the victim is often just as popular. */
    private static final int READ_COUNT_TO_REPLACE = 16;

    /** Above this fraction of its blocks, a chunk is read with one request. */
    private static final double MAX_PARTIAL_FRACTION = 0.75;

    final SplitLoad load;
    final ScanColumn column;

    private @Nullable Chunk chunk;
    private @Nullable ChunkValues values;
    private boolean isPartial;

    /** The cache entry that this load has created and will fill. */
    private @Nullable AtomicReference<@Nullable Chunk> cacheValue;

    ColumnLoad(SplitLoad load, ScanColumn column) {
        this.load = load;
        this.column = column;
    }

    /**
     * Takes one step toward making the selected rows readable, or all rows if {@code whole}, and returns whether they are. The
     * next call may have to wait for {@link SplitLoad#getBlocker}.
     */
    final boolean prepareRows(boolean whole) {
        if (chunk != null && whole && isPartial) {
            chunk = null;
            values = null;
        }
        return chunk != null || (advanceLoad(whole) && !(whole && isPartial));
    }

    /** Returns the prepared chunk; absent if the rows are computed as they are read. */
    final @Nullable Chunk getChunk() {
        return chunk;
    }

    /** Returns prepared {@code rows} that the split's mask selects, valid until the next call for this column. */
    Vector readSelectedRows(Rows rows) {
        if (values == null) {
            values = ChunkValues.open(requireNonNull(chunk), getDictionary(chunk), load.getMask());
        }
        return values.read(rows, column.scratch());
    }

    /** As {@link #readSelectedRows}, for any rows of a column that was prepared as a whole. */
    final Vector readRows(Rows rows) {
        return new ChunkValues(requireNonNull(chunk), getDictionary(chunk), true).read(rows, column.scratch());
    }

    /** Continues {@link #prepareRows} while there is no chunk. */
    abstract boolean advanceLoad(boolean whole);

    /** See {@link ChunkValues#dictionary}. */
    abstract @Nullable Dictionary getDictionary(Chunk loadedChunk);

    final ChunkKey getKey() {
        ScanSplit split = load.getSplit();
        return new ChunkKey(
                split.getFileId(),
                split.indexInFile(),
                requireNonNull(column.identity()).version());
    }

    /** Takes the chunk from the cache, and returns whether it was there. */
    final boolean takeCachedChunk() {
        Entry<AtomicReference<@Nullable Chunk>> entry =
                load.getResources().cache.acquireComplete(getKey());
        if (entry == null) {
            return false;
        }
        load.addPinnedEntry(entry);
        load.getResources().metrics.cacheHits().increment();
        chunk = limitExpansion(requireNonNull(entry.getValue().get()));
        isPartial = false;
        return true;
    }

    /** Returns a reader of {@code extent}, whose result is for {@link #acceptChunk}. */
    final ByteSource.Reader<Chunk> createReader(ChunkExtent extent, boolean whole) {
        load.getResources().metrics.cacheMisses().increment();
        double fraction = whole ? 1 : load.getMask().getBlockFraction();
        return createReader(extent, fraction, computeReadCost(extent, fraction));
    }

    /** Returns what replaces the last {@code reader} of {@code extent} if it has to wait for the disk. That costs as much for a part as for the whole. */
    final ByteSource.Reader<Chunk> convertToDiskReader(ChunkExtent extent, ByteSource.Reader<Chunk> reader) {
        double fraction = load.getMask().getBlockFraction();
        return isPartial ? createReader(extent, fraction, 1 - computeReadCost(extent, fraction)) : reader;
    }

    /** Returns the cost of reading {@code fraction} of the blocks, where that of the whole chunk is 1. */
    private static double computeReadCost(ChunkExtent extent, double fraction) {
        return Math.min(1, fraction + (double) ChunkExtent.MAX_GAP_SIZE / extent.size());
    }

    private ByteSource.Reader<Chunk> createReader(ChunkExtent extent, double fraction, double readCost) {
        ScanResources resources = load.getResources();
        double cost = readCost / (resources.cache.isFull() ? READ_COUNT_TO_REPLACE : READ_COUNT_TO_ADMIT);
        MemoryContext memory = reserveMemory(resources.readDemand.addCost(getKey(), cost), extent.size());
        isPartial = cacheValue == null && fraction <= MAX_PARTIAL_FRACTION;
        RowMask mask = isPartial ? load.getMask() : null;
        return source -> extent.readChunk(source, mask, memory);
    }

    /** Returns the memory for a whole chunk: that of a new cache entry if {@code isWorthCaching} and it fits, or the task's. */
    final MemoryContext reserveMemory(boolean isWorthCaching, long estimatedSize) {
        isPartial = false;
        cacheValue = null;
        AtomicReference<@Nullable Chunk> value = new AtomicReference<>();
        Entry<AtomicReference<@Nullable Chunk>> entry =
                isWorthCaching ? load.getResources().cache.acquire(getKey(), estimatedSize, _ -> value) : null;
        if (entry != null) {
            load.addPinnedEntry(entry);
            if (entry.getValue().equals(value)) {
                cacheValue = value;
                return entry.getMemory();
            }
        }
        return load.getMemory();
    }

    /** Takes the chunk that was loaded into the result of the last {@link #reserveMemory}. */
    final void acceptChunk(Chunk loadedChunk) {
        chunk = loadedChunk;
        if (cacheValue != null) {
            cacheValue.set(loadedChunk);
            chunk = limitExpansion(loadedChunk);
        }
    }

    /** The cache admits a chunk by its compressed size, so strings that exceed an entry expand into the task's memory. */
    private Chunk limitExpansion(Chunk cachedChunk) {
        return cachedChunk.computeExpandedSize(load.getMemory())
                        <= load.getResources().cache.getMaxEntrySize()
                ? cachedChunk
                : new Chunk(cachedChunk.getBytes(), load.getMemory());
    }
}
