package dev.zaffre.join.image;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link KeyFilter} of a whole index, built once the tasks of a join have lost as much on misses as it costs. Thread-safe. */
public final class LazyKeyFilter {
    /** A smaller index stays in the CPU cache. */
    private static final int MIN_ROW_COUNT = 1 << 15;

    /** A larger filter does not stay there, and building it would exceed a time slice. */
    private static final int MAX_ROW_COUNT = 1 << 19;

    /** The filter costs a match as much as it saves this many misses. */
    private static final int MISSES_PER_MATCH = 2;

    private final MemoryContext memory;
    private final AtomicLong excessMissCount = new AtomicLong();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private volatile @Nullable KeyFilter filter;

    /** {@code memory} must outlive the tasks. */
    public LazyKeyFilter(MemoryContext memory) {
        this.memory = memory;
    }

    public @Nullable KeyFilter findFilter() {
        return filter;
    }

    /** Records that {@code matchCount} of {@code probeCount} keys were in {@code index}, and builds the filter if it is due. */
    public void recordProbes(KeyIndex index, int probeCount, int matchCount) {
        int rowCount = index.getRowCount();
        if (rowCount < MIN_ROW_COUNT
                || rowCount > MAX_ROW_COUNT
                || !(index.getTable() instanceof BucketTable)
                || isStarted.get()
                || excessMissCount.addAndGet(probeCount - (1L + MISSES_PER_MATCH) * matchCount) < rowCount
                || !memory.canGrow(2L * rowCount)
                || isStarted.getAndSet(true)) {
            return;
        }
        Buffer allRows = memory.allocate(Bitmaps.getSize(rowCount));
        allRows.fill((byte) -1);
        filter = KeyFilter.filterIndex(index, allRows, rowCount, memory);
        memory.free(allRows);
    }
}
