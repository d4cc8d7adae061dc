package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;

/**
 * An array of group addresses, indexed by the keys themselves, for dictionary codes and integers of small ranges. It is
 * only a cache in front of the {@link HashIndex}, so it is simply cleared when a range or a dictionary changes.
 */
final class DirectIndex {
    private static final int MAX_SLOT_COUNT = 1 << 18;
    /** A new array may have this many slots for each row since the last one, which amortizes clearing it. */
    private static final int MAX_SLOTS_PER_ROW = 4;
    /** After ranges were too large, this many rows pass before the next attempt. */
    private static final int RETRY_ROW_COUNT = 1 << 20;

    /** Marks a slot that has been reported as missed. */
    private static final long PENDING = -1;

    private final MemoryContext memory;
    private final long[] indexes;
    private KeyRange[] ranges;
    private Buffer slots = Buffer.EMPTY;
    /** Negative while the index waits for its next attempt. */
    private long rowCountSinceRebuild;

    DirectIndex(int keyCount, int batchSize, MemoryContext memory) {
        this.memory = memory;
        indexes = new long[batchSize];
        ranges = new KeyRange[keyCount];
        Arrays.fill(ranges, KeyRange.EMPTY);
    }

    /** Computes the slot of each row, and returns whether every row has one. */
    boolean prepare(Batch keys) {
        rowCountSinceRebuild += keys.rowCount();
        if (rowCountSinceRebuild <= 0 || !hasSupportedEncodings(keys)) {
            return false;
        }
        return (slots.size() > 0 && computeIndexes(keys)) || (rebuild(keys) && computeIndexes(keys));
    }

    /**
     * Stores the cached group of each prepared row, and the first row of each other key in {@code missedRows}. If there
     * are such rows, the caller must {@link #insert} them and look up again.
     *
     * @return the number of missed rows
     */
    int lookUp(int rowCount, long[] groups, int[] missedRows) {
        Buffer table = slots;
        long[] slotIndexes = indexes;
        int missCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long group = table.getLong(slotIndexes[row]);
            groups[row] = group;
            if (group == 0) {
                missedRows[missCount++] = row;
                table.setLong(slotIndexes[row], PENDING);
            }
        }
        return missCount;
    }

    void insert(int row, long group) {
        slots.setLong(indexes[row], group);
    }

    private static boolean hasSupportedEncodings(Batch keys) {
        for (Vector key : keys.columns()) {
            if (key.dictionary() == null && key.getLayout() != Layout.LONG) {
                return false;
            }
        }
        return true;
    }

    private boolean computeIndexes(Batch keys) {
        Arrays.fill(indexes, 0, keys.rowCount(), 0);
        for (int keyIndex = 0; keyIndex < ranges.length; keyIndex++) {
            if (!ranges[keyIndex].appendOrdinals(keys.getColumn(keyIndex), keys.rowCount(), indexes)) {
                return false;
            }
        }
        return true;
    }

    private boolean rebuild(Batch keys) {
        KeyRange[] extendedRanges = new KeyRange[ranges.length];
        double slotCount = 1;
        for (int keyIndex = 0; keyIndex < ranges.length; keyIndex++) {
            extendedRanges[keyIndex] = ranges[keyIndex].extend(keys.getColumn(keyIndex), keys.rowCount());
            slotCount *= extendedRanges[keyIndex].getOrdinalCount();
        }
        boolean isTooLarge = slotCount > MAX_SLOT_COUNT || !memory.canGrow(8 * (long) slotCount);
        if (!isTooLarge && slotCount > MAX_SLOTS_PER_ROW * (double) rowCountSinceRebuild) {
            return false;
        }
        memory.free(slots);
        if (isTooLarge) {
            slots = Buffer.EMPTY;
            Arrays.fill(ranges, KeyRange.EMPTY);
            rowCountSinceRebuild = -RETRY_ROW_COUNT;
            return false;
        }
        slots = memory.allocateZeroed(8 * (long) slotCount);
        ranges = extendedRanges;
        rowCountSinceRebuild = 0;
        return true;
    }
}
