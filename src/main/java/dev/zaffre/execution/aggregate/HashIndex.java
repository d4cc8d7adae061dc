package dev.zaffre.execution.aggregate;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/**
 * Maps hashes to groups by open addressing over cache lines, with at most four groups for each line. A line has seven
 * slots, which fill in order, and a word with a fingerprint byte for each, so that a search needs no unpredictable branch.
 * A slot is 0, or a tag, which is the high half of a hash, followed by a group id. The high bits of the tag choose the
 * line, so growing the index and reading one hash partition are sequential and need no keys.
 */
final class HashIndex {
    static final int MAX_GROUP_COUNT = 1 << 29;

    private static final int LINE_SLOT_COUNT = 8;
    /** The slot of a line that holds the fingerprints. Its last byte, which belongs to no slot, is always 0. */
    private static final int FINGERPRINTS_INDEX = 7;

    private static final int MIN_SLOT_COUNT = 64 * LINE_SLOT_COUNT;
    /** Below this size the index quadruples, since rehashing costs more than the memory. */
    private static final int SMALL_SLOT_COUNT = 1 << 15;

    private static final int STEP_SLOT_COUNT = 1 << 17;
    private static final long TAG_MASK = 0xFFFF_FFFF_0000_0000L;
    private static final long OCCUPIED_BIT = 1L << 32;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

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
     * {@code skippedCount} such groups. A row that has none gets a new group and is listed in {@code newRows}; the others
     * are listed in {@code foundRows}.
     *
     * @return the number of new groups
     */
    int probe(long[] hashes, int start, int end, int skippedCount, long[] groups, int[] newRows, int[] foundRows) {
        long table = slots.address();
        int shift = getShift(slots) - 3;
        long lineMask = slots.size() - 8 * LINE_SLOT_COUNT;
        int firstNewId = rows.getGroupCount();
        int newCount = 0;
        for (int row = start; row < end; row++) {
            long tag = (hashes[row] & TAG_MASK) | OCCUPIED_BIT;
            long line = table + ((tag >>> shift) & lineMask);
            long address = locateCandidate(line, findCandidates(line, tag));
            long slot = NativeMemory.getLong(address);
            if (skippedCount > 0 || isFingerprintsAddress(address) || hasOtherTag(slot, tag)) {
                address = searchLines(table, lineMask, line - table, tag, skippedCount);
                slot = NativeMemory.getLong(address);
            }
            long newMask = ((slot >>> 32) & 1) - 1;
            slot |= (tag | (firstNewId + newCount)) & newMask;
            storeSlot(address, slot);
            groups[row] = slot;
            newRows[newCount] = row;
            foundRows[row - start - newCount] = row;
            newCount -= (int) newMask;
        }
        rows.createGroups(newCount);
        rows.locateGroups(groups, start, end);
        return newCount;
    }

    /** Returns the groups whose hashes start with the {@code partitionBits} bits of {@code partition}. */
    GroupIterator createPartitionIterator(int partition, int partitionBits) {
        return new PartitionIterator(partition, partitionBits);
    }

    /** Returns the address of the slot with {@code tag} after {@code skippedCount} others, or else of the first free one. */
    private static long searchLines(long table, long lineMask, long firstLineOffset, long tag, int skippedCount) {
        for (long lineOffset = firstLineOffset; ; lineOffset += 8 * LINE_SLOT_COUNT) {
            long line = table + (lineOffset & lineMask);
            for (long address = line; !isFingerprintsAddress(address); address += 8) {
                long slot = NativeMemory.getLong(address);
                if (slot == 0 || ((slot & TAG_MASK) == tag && skippedCount-- == 0)) {
                    return address;
                }
            }
        }
    }

    /** The lowest set bit of the result is in the first byte whose slot is free or has the fingerprint of {@code tag}. */
    private static long findCandidates(long line, long tag) {
        long fingerprints = getFingerprints(line);
        long differences = fingerprints ^ (toFingerprint(tag) * LOW_BITS);
        return (((differences - LOW_BITS) & ~differences) | ~fingerprints) & HIGH_BITS;
    }

    private static long locateCandidate(long line, long candidates) {
        return line + Long.numberOfTrailingZeros(candidates) - 7;
    }

    private static long getFingerprints(long line) {
        return NativeMemory.getLong(line + 8 * FINGERPRINTS_INDEX);
    }

    private static long toFingerprint(long tag) {
        return ((tag >>> 33) & 0x7F) | 0x80;
    }

    private static boolean hasOtherTag(long slot, long tag) {
        return (((slot ^ tag) >>> 32) & (slot << 31 >> 63)) != 0;
    }

    /** Like {@link #storeSlot}, this relies on allocations being aligned to cache lines. */
    private static boolean isFingerprintsAddress(long address) {
        return (address & 63) == 8 * FINGERPRINTS_INDEX;
    }

    private static void storeSlot(long address, long slot) {
        long line = address & -64;
        NativeMemory.setLong(address, slot);
        NativeMemory.setLong(line + 8 * FINGERPRINTS_INDEX, getFingerprints(line) | (toFingerprint(slot) << address));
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
        for (int firstIndex = 0; firstIndex < slotCount; firstIndex += LINE_SLOT_COUNT) {
            long line = source.address() + 8L * firstIndex;
            long compactedAddress = source.address() + 8L * occupiedCount;
            occupiedCount += Long.bitCount(getFingerprints(line) & HIGH_BITS);
            for (int offset = 0; offset < 8 * FINGERPRINTS_INDEX; offset += 8) {
                NativeMemory.setLong(compactedAddress + offset, NativeMemory.getLong(line + offset));
            }
        }
        int shift = getShift(target) - 3;
        long lineMask = target.size() - 8 * LINE_SLOT_COUNT;
        for (int sourceIndex = 0; sourceIndex < occupiedCount; sourceIndex++) {
            long slot = source.getLong(sourceIndex);
            long lineOffset = slot >>> shift;
            long address;
            do {
                long line = target.address() + (lineOffset & lineMask);
                address = locateCandidate(line, ~getFingerprints(line) & HIGH_BITS);
                lineOffset += 8 * LINE_SLOT_COUNT;
            } while (isFingerprintsAddress(address));
            storeSlot(address, slot);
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
            while (getSlot(end + FINGERPRINTS_INDEX - 1) != 0) {
                end += LINE_SLOT_COUNT;
            }
            endIndex = end + LINE_SLOT_COUNT;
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
                if (slot != 0 && index % LINE_SLOT_COUNT != 0 && slot >>> partitionShift == partition) {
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
