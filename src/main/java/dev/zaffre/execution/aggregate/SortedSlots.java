package dev.zaffre.execution.aggregate;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/**
 * The slots of a {@link PackedSlots} in the order of their keys, while its input consists of few ascending runs, as do the files of a
 * view. Each run is merged with the groups so far into a second array, so memory is accessed only in address order and nothing is
 * hashed. See journal/aggregating-sorted-runs.md.
 */
final class SortedSlots {
    /** Hashing a row costs as much as copying about this many slots. */
    private static final int MAX_COPIES_PER_ROW = 8;

    /** Bounds the duration of copying all slots. */
    private static final long MAX_BYTE_COUNT = 16 << 20;

    private static final int MIN_SLOT_COUNT = 1 << 10;

    private final int slotSize;
    private final MemoryContext memory;

    /** The groups up to {@link #lastKey}, in the first {@link #mergedSize} bytes. */
    private Buffer merged = Buffer.EMPTY;

    /** The groups after {@link #lastKey}, from {@link #pendingStart} to {@link #pendingEnd}. */
    private Buffer pending = Buffer.EMPTY;

    private long mergedSize;
    private long pendingStart;
    private long pendingEnd;
    private long lastKey = -1;

    /** How many more slots may be copied before hashing would have been cheaper. */
    private long copyAllowance;

    SortedSlots(int slotSize, MemoryContext memory) {
        this.slotSize = slotSize;
        this.memory = memory;
    }

    int getGroupCount() {
        return (int) ((mergedSize + pendingEnd - pendingStart) / slotSize);
    }

    /** Returns the address to which the indexes of the last {@link #findSlots} refer. */
    long getAddress() {
        return merged.address();
    }

    long getGrowthByteCount(int addedRowCount) {
        return computeSize(addedRowCount) > merged.size() ? 2 * computeSize(addedRowCount) : 0;
    }

    /** Makes room for the first {@code count} of {@code keys}, unless they begin too many runs or are too many. */
    boolean tryReserveSlots(long[] keys, int count) {
        long runCount = count > 0 && keys[0] < lastKey ? 1 : 0;
        for (int row = 1; row < count; row++) {
            runCount += (keys[row] - keys[row - 1]) >>> 63;
        }
        copyAllowance += (long) MAX_COPIES_PER_ROW * count - runCount * (getGroupCount() + count);
        long size = computeSize(count);
        if (copyAllowance < 0 || size > MAX_BYTE_COUNT) {
            return false;
        }
        if (size > merged.size()) {
            merged = resizeSlots(merged, 0, mergedSize, size);
            pending = resizeSlots(pending, pendingStart, pendingEnd, size);
        }
        return true;
    }

    /**
     * Stores the slot index of each of {@code keys} from {@code start} on, adds the missing slots, and returns the row at which the next
     * run begins, or else {@code end}.
     */
    int findSlots(long[] keys, long[] slotIndexes, int start, int end) {
        if (keys[start] < lastKey) {
            finishRun();
            Buffer groups = merged;
            merged = pending;
            pending = groups;
            pendingStart = 0;
            pendingEnd = mergedSize;
            mergedSize = 0;
            lastKey = -1;
        }
        int runEnd = start + 1;
        while (runEnd < end && keys[runEnd] >= keys[runEnd - 1]) {
            runEnd++;
        }
        mergeKeys(keys, slotIndexes, start, runEnd);
        return runEnd;
    }

    /** Returns a power of two of slots, of which the first have all groups and the others are empty. This object is then unusable. */
    Buffer takeSlots() {
        finishRun();
        merged.slice(mergedSize, merged.size() - mergedSize).fill((byte) 0);
        memory.free(pending);
        return merged;
    }

    private void mergeKeys(long[] keys, long[] slotIndexes, int start, int end) {
        long source = pending.address() + pendingStart;
        long sourceEnd = pending.address() + pendingEnd;
        long target = merged.address() + mergedSize;
        long slotIndex = mergedSize / slotSize - 1;
        long targetKey = lastKey;
        for (int row = start; row < end; row++) {
            long key = keys[row];
            while (targetKey != key) {
                long sourceKey = source < sourceEnd ? NativeMemory.getLong(source) & ~PackedSlots.FLAG : -1;
                boolean isCopied = Long.compareUnsigned(sourceKey, key) <= 0;
                targetKey = isCopied ? sourceKey : key;
                NativeMemory.setLong(target, targetKey | PackedSlots.FLAG);
                // A loop would cost more than the usual two words. A surplus one lands in the next slot or the padding.
                long mask = isCopied ? -1 : 0;
                NativeMemory.setLong(target + 8, NativeMemory.getLong(source + 8) & mask);
                NativeMemory.setLong(target + 16, NativeMemory.getLong(source + 16) & mask);
                for (long offset = 24; offset < slotSize; offset += Long.BYTES) {
                    NativeMemory.setLong(target + offset, NativeMemory.getLong(source + offset) & mask);
                }
                source += slotSize & mask;
                target += slotSize;
                slotIndex++;
            }
            slotIndexes[row] = slotIndex;
        }
        pendingStart = source - pending.address();
        mergedSize = target - merged.address();
        lastKey = targetKey;
    }

    private void finishRun() {
        pending.copyTo(pendingStart, merged, mergedSize, pendingEnd - pendingStart);
        mergedSize += pendingEnd - pendingStart;
        pendingStart = pendingEnd;
    }

    private long computeSize(int addedRowCount) {
        return slotSize * Math.max(MIN_SLOT_COUNT, Long.highestOneBit(2L * (getGroupCount() + addedRowCount) - 1));
    }

    private Buffer resizeSlots(Buffer slots, long start, long end, long size) {
        Buffer resized = memory.allocate(size);
        slots.copyTo(start, resized, start, end - start);
        memory.free(slots);
        return resized;
    }
}
