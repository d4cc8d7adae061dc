package dev.zaffre.execution.aggregate;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/**
 * Maps hashes to groups by open addressing, at most half full. A slot is 0, or a tag, which is the high half of a hash,
 * followed by a group id. The high bits of the tag choose the slot, so growing the index and reading one hash partition
 * are sequential and need no keys.
 */
final class HashIndex {
    static final int MAX_GROUP_COUNT = 1 << 29;

    private static final int LINE_SLOT_COUNT = 8;
    private static final int MIN_SLOT_COUNT = 64 * LINE_SLOT_COUNT;
    /** Below this size the index quadruples, since rehashing costs more than the memory. */
    private static final int SMALL_SLOT_COUNT = 1 << 15;

    private static final int STEP_SLOT_COUNT = 1 << 17;
    private static final long TAG_MASK = 0xFFFF_FFFF_0000_0000L;
    private static final long OCCUPIED_BIT = 1L << 32;

    private final GroupRows rows;
    private final MemoryContext memory;
    private Buffer slots = Buffer.EMPTY;
    /** While the index grows: the next slots, how many of them are cleared, and how many old slots are moved. */
    private Buffer grownSlots = Buffer.EMPTY;

    private long clearedCount;
    private long movedCount;

    HashIndex(GroupRows rows, MemoryContext memory) {
        this.rows = rows;
        this.memory = memory;
    }

    /** Returns the bytes that {@link #reserve} has yet to allocate. */
    long getGrowthByteCount(int newGroupCount) {
        long minSlotCount = 2 * ((long) rows.getGroupCount() + newGroupCount);
        long slotCount = getSlotCount(slots);
        if (slotCount >= minSlotCount || isGrowing()) {
            return 0;
        }
        long preferredCount = Math.max(MIN_SLOT_COUNT, slotCount < SMALL_SLOT_COUNT ? 4 * slotCount : 0);
        return 8 * Math.max(preferredCount, Long.highestOneBit(2 * minSlotCount - 1));
    }

    boolean isGrowing() {
        return grownSlots.size() > 0;
    }

    /** Does a part of the work to make room for {@code newGroupCount} more groups, and returns whether it is complete. */
    boolean reserve(int newGroupCount) {
        long growthByteCount = getGrowthByteCount(newGroupCount);
        if (growthByteCount > 0) {
            grownSlots = memory.allocate(growthByteCount);
            clearedCount = 0;
            movedCount = 0;
        }
        if (isGrowing()) {
            continueGrowth();
        }
        return !isGrowing();
    }

    /** Loads the first slot of each hash into {@code firstSlots}, without dependencies, so that cache misses overlap. */
    void prefetch(long[] hashes, int count, long[] firstSlots) {
        Buffer table = slots;
        int shift = getShift(table);
        for (int row = 0; row < count; row++) {
            firstSlots[row] = table.getLong(hashes[row] >>> shift);
        }
    }

    /**
     * Stores in {@code groups} the first group with the tag of each row from {@code start} to {@code end}, not counting
     * {@code skippedCount} such groups. A row that has none gets a new group, and is stored in {@code newRows}.
     *
     * @return the number of new groups
     */
    int probe(long[] hashes, int start, int end, int skippedCount, long[] groups, int[] newRows) {
        Buffer table = slots;
        int shift = getShift(table);
        long mask = getSlotCount(table) - 1;
        int newCount = 0;
        for (int row = start; row < end; row++) {
            long tag = (hashes[row] & TAG_MASK) | OCCUPIED_BIT;
            long firstIndex = tag >>> shift;
            long index = firstIndex;
            long slot = table.getLong(index);
            int remainingSkips = skippedCount;
            while (slot != 0 && ((slot & TAG_MASK) != tag || remainingSkips-- > 0)) {
                index = getNextIndex(index, firstIndex) & mask;
                slot = table.getLong(index);
            }
            if (slot != 0) {
                groups[row] = rows.getAddress((int) slot);
            } else {
                groups[row] = rows.createGroup();
                table.setLong(index, tag | Integer.toUnsignedLong(rows.getNewestId(groups[row])));
                newRows[newCount++] = row;
            }
        }
        return newCount;
    }

    /** Returns the groups whose hashes start with the {@code partitionBits} bits of {@code partition}. */
    GroupIterator createPartitionIterator(int partition, int partitionBits) {
        return new PartitionIterator(partition, partitionBits);
    }

    /** Probes all slots of a cache line cyclically before the next line, which has not been prefetched. */
    private static long getNextIndex(long index, long firstIndex) {
        long nextIndex = (index & -LINE_SLOT_COUNT) | ((index + 1) & (LINE_SLOT_COUNT - 1));
        return ((nextIndex ^ firstIndex) & (LINE_SLOT_COUNT - 1)) == 0 ? nextIndex + LINE_SLOT_COUNT : nextIndex;
    }

    private static long getSlotCount(Buffer table) {
        return table.size() / 8;
    }

    private static int getShift(Buffer table) {
        return Long.numberOfLeadingZeros(getSlotCount(table) - 1);
    }

    private void continueGrowth() {
        long clearCount = Math.min(2 * STEP_SLOT_COUNT, getSlotCount(grownSlots) - clearedCount);
        grownSlots.slice(8 * clearedCount, 8 * clearCount).fill((byte) 0);
        clearedCount += clearCount;
        if (clearedCount < getSlotCount(grownSlots)) {
            return;
        }
        long moveCount = Math.min(STEP_SLOT_COUNT, getSlotCount(slots) - movedCount);
        moveSlots(slots.slice(8 * movedCount, 8 * moveCount), (int) moveCount, grownSlots);
        movedCount += moveCount;
        if (movedCount == getSlotCount(slots)) {
            memory.free(slots);
            slots = grownSlots;
            grownSlots = Buffer.EMPTY;
        }
    }

    /** Compacts {@code source} first, since a branch on whether a slot is occupied is unpredictable. */
    private static void moveSlots(Buffer source, int slotCount, Buffer target) {
        int occupiedCount = 0;
        for (int index = 0; index < slotCount; index++) {
            long slot = source.getLong(index);
            source.setLong(occupiedCount, slot);
            occupiedCount += (int) (slot >>> 32) & 1;
        }
        int shift = getShift(target);
        long mask = getSlotCount(target) - 1;
        for (int sourceIndex = 0; sourceIndex < occupiedCount; sourceIndex++) {
            long slot = source.getLong(sourceIndex);
            long firstIndex = slot >>> shift;
            long index = firstIndex;
            while (target.getLong(index) != 0) {
                index = getNextIndex(index, firstIndex) & mask;
            }
            target.setLong(index, slot);
        }
    }

    /** Scans a partition's range of slots, and for displaced groups the lines after it, up to one that is not full. */
    private final class PartitionIterator implements GroupIterator {
        private final long partition;
        private final int partitionShift;
        private final long endIndex;
        private long index;
        private long nextSlot;

        PartitionIterator(int partition, int partitionBits) {
            this.partition = partition;
            partitionShift = 64 - partitionBits;
            long rangeSize = getSlotCount(slots) >>> partitionBits;
            index = partition * rangeSize;
            long end = index + rangeSize;
            while (getSlot(end) != 0) {
                end++;
            }
            endIndex = (end + LINE_SLOT_COUNT) & -LINE_SLOT_COUNT;
            nextSlot = findSlot();
        }

        @Override
        public boolean hasNext() {
            return nextSlot != 0;
        }

        @Override
        public int next(long[] groups, int maxCount) {
            int count = 0;
            for (; count < maxCount && nextSlot != 0; nextSlot = findSlot()) {
                groups[count++] = rows.getAddress((int) nextSlot);
            }
            return count;
        }

        private long findSlot() {
            while (index < endIndex) {
                long slot = getSlot(index++);
                if (slot != 0 && slot >>> partitionShift == partition) {
                    return slot;
                }
            }
            return 0;
        }

        private long getSlot(long unwrappedIndex) {
            return slots.getLong(unwrappedIndex & (getSlotCount(slots) - 1));
        }
    }
}
