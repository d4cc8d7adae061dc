package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.execution.rows.RowPrefetcher;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups in a {@link PackedFormat}. A slot holds all the words of a group, so a row touches one cache line. Keys of few bits
 * index the slots directly, and are not stored; others are hashed, with linear probing, unless they are {@link SortedSlots}. The rare carries of totals are
 * counted in a map.
 */
final class PackedSlots implements PackedGroups {
    private static final long MAX_DIRECT_BYTE_COUNT = 1 << 20;
    /** A smaller table stays in the cache, so that prefetching would only add a pass. */
    private static final long MIN_PREFETCHED_BYTE_COUNT = 2 << 20;

    private static final long MAX_PREFETCHED_BYTES_PER_ROW = 128;

    private static final int MIN_SLOT_COUNT = 1 << 10;
    /** Below this size the table quadruples, since rehashing costs more than the memory. */
    private static final int SMALL_SLOT_COUNT = 1 << 14;

    /** Bounds the memory that an excessive {@link #expectedGroupCount} wastes. */
    private static final int MAX_GROWTH_FACTOR = 16;

    private static final long GROWTH_STEP_BYTE_COUNT = 1 << 20;
    /** The rows whose slots stay in the cache from one pass to the next. */
    static final int BLOCK_ROW_COUNT = 512;

    /** Set in the stored key of every occupied slot, and in word 1 of a group with carries. */
    static final long FLAG = Long.MIN_VALUE;

    private final PackedFormat format;
    private final long seed;
    private final MemoryContext memory;
    private final boolean isDirect;
    private final int slotSize;
    private final RowPrefetcher prefetcher = new RowPrefetcher();
    private final Map<Long, long[]> carriesByKey = new HashMap<>();
    private Buffer slots = Buffer.EMPTY;
    /** While the table grows: the next slots, how many of their bytes are cleared, and how many old bytes are moved. */
    private Buffer grownSlots = Buffer.EMPTY;

    /** Present while it holds the groups instead of {@link #slots}. */
    private @Nullable SortedSlots sortedSlots;

    /** Whether {@link #slots} are those of {@link #sortedSlots}, so that they must be moved before a row is added. */
    private boolean needsHashing;

    private long clearedByteCount;
    private long movedByteCount;
    /** It stays 0 in a direct table. */
    private int groupCount;

    private long carryCount;
    private long expectedGroupCount;

    /** Creates an empty table. Its input must not be partitioned by the hash with {@code seed}. */
    PackedSlots(PackedFormat format, long seed, MemoryContext parentMemory) {
        this.format = format;
        this.seed = seed;
        memory = parentMemory.createChild();
        int totalsSize = Long.BYTES * (format.getWordCount() - 1);
        isDirect = totalsSize <= MAX_DIRECT_BYTE_COUNT >> format.countKeyBits();
        slotSize = isDirect ? totalsSize : Long.BYTES + totalsSize;
        if (isDirect) {
            slots = memory.allocateZeroed((long) slotSize << format.countKeyBits());
        }
    }

    /** Lets an empty table keep its groups in order for as long as its input is sorted. */
    void expectSortedRuns() {
        sortedSlots = isDirect ? null : new SortedSlots(slotSize, memory);
    }

    boolean isSorted() {
        return sortedSlots != null;
    }

    /** Lets a table that has outgrown the small sizes skip those below {@code count} groups. */
    void setExpectedGroupCount(long count) {
        expectedGroupCount = count;
    }

    @Override
    public int countCarriedGroups() {
        return carriesByKey.size();
    }

    @Override
    public long countCarries() {
        return carryCount;
    }

    @Override
    public int countGroups() {
        int count = groupCount;
        for (long offset = 0; isDirect && offset < slots.size(); offset += slotSize) {
            count += NativeMemory.getLong(slots.address() + offset) == 0 ? 0 : 1;
        }
        return count;
    }

    @Override
    public int getGroupCount() {
        return groupCount;
    }

    @Override
    public boolean needsGrowth(int addedRowCount) {
        return getGrowthByteCount(addedRowCount) > 0;
    }

    @Override
    public boolean isReadable() {
        return grownSlots.size() == 0;
    }

    @Override
    public boolean tryAdd(int count) {
        if (sortedSlots != null) {
            return tryAddSorted(sortedSlots, count);
        }
        if (!reserveSlots(count)) {
            return false;
        }
        long[][] words = format.getScratchWords(count);
        long[] slotIndexes = words[0];
        if (!isDirect) {
            slotIndexes = GroupScratch.getForThread(count).slotIndexes;
            hashKeys(words[0], count, seed, slots.size() / slotSize - 1, slotIndexes);
        }
        int blockRowCount = isDirect ? count : BLOCK_ROW_COUNT;
        for (int start = 0; start < count; start += blockRowCount) {
            addBlock(words, slotIndexes, start, Math.min(count, start + blockRowCount));
        }
        return true;
    }

    @Override
    public SlotCursor createCursor() {
        endSortedRuns();
        return new SlotCursor();
    }

    /** Returns the carries of each of the format's totals, by key. */
    Map<Long, long[]> getCarriesByKey() {
        return carriesByKey;
    }

    /** Reads a small table in address order, which takes less time than the cache misses of {@code addedRowCount} rows. */
    void prefetchSlots(int addedRowCount) {
        if (slots.size() < MIN_PREFETCHED_BYTE_COUNT && slots.size() < MAX_PREFETCHED_BYTES_PER_ROW * addedRowCount) {
            prefetcher.prefetchRange(slots);
        }
    }

    void close() {
        carriesByKey.clear();
        memory.close();
    }

    private boolean tryAddSorted(SortedSlots sorted, int count) {
        long[][] words = format.getScratchWords(count);
        if (!sorted.tryReserveSlots(words[0], count)) {
            endSortedRuns();
            return groupCount == 0 && tryAdd(count);
        }
        long[] slotIndexes = GroupScratch.getForThread(count).slotIndexes;
        for (int start = 0, end; start < count; start = end) {
            end = sorted.findSlots(words[0], slotIndexes, start, Math.min(count, start + BLOCK_ROW_COUNT));
            addTotals(sorted.getAddress(), words, slotIndexes, start, end);
        }
        groupCount = sorted.getGroupCount();
        return true;
    }

    private void endSortedRuns() {
        if (sortedSlots != null) {
            slots = sortedSlots.takeSlots();
            sortedSlots = null;
            needsHashing = true;
        }
    }

    private void addBlock(long[][] words, long[] slotIndexes, int start, int end) {
        if (!isDirect) {
            groupCount += findSlots(slots, words[0], slotIndexes, start, end);
        }
        addTotals(slots.address(), words, slotIndexes, start, end);
    }

    private void addTotals(long address, long[][] words, long[] slotIndexes, int start, int end) {
        for (int wordIndex = 1; wordIndex < format.getWordCount(); wordIndex++) {
            long firstAddress = address + getWordOffset(wordIndex);
            long carryBits = format.getCarryBits(wordIndex);
            int row = addUntilCarry(firstAddress, slotSize, slotIndexes, words[wordIndex], start, end, carryBits);
            while (row < end) {
                recordCarries(words[0][row], address + slotIndexes[row] * slotSize, wordIndex);
                row = addUntilCarry(firstAddress, slotSize, slotIndexes, words[wordIndex], row + 1, end, carryBits);
            }
        }
    }

    private int getWordOffset(int wordIndex) {
        return Long.BYTES * (isDirect ? wordIndex - 1 : wordIndex);
    }

    private void recordCarries(long key, long slot, int wordIndex) {
        long[] carries = carriesByKey.computeIfAbsent(key, _ -> new long[format.totals.size()]);
        long word = NativeMemory.getLong(slot + getWordOffset(wordIndex));
        for (int index = 0; index < carries.length; index++) {
            BitField total = format.totals.get(index);
            carries[index] += total.wordIndex() == wordIndex && (word & total.getCarryBit()) != 0 ? 1 : 0;
        }
        NativeMemory.setLong(slot + getWordOffset(wordIndex), word & ~format.getCarryBits(wordIndex));
        NativeMemory.setLong(slot + getWordOffset(1), NativeMemory.getLong(slot + getWordOffset(1)) | FLAG);
        carryCount++;
    }

    /** The low bits of the result choose the slot. */
    static long hashKey(long key, long seed) {
        return Hashing.combine(seed, key | FLAG);
    }

    private static void hashKeys(long[] keys, int count, long seed, long slotMask, long[] slotIndexes) {
        for (int row = 0; row < count; row++) {
            slotIndexes[row] = hashKey(keys[row], seed) & slotMask;
        }
    }

    /**
     * Moves each of {@code slotIndexes} on to the slot of its key, which it may occupy, and returns the number of new groups.
     * Each round probes one slot for every unresolved row, so that no branch is mispredicted and all cache misses overlap.
     */
    private int findSlots(Buffer table, long[] keys, long[] slotIndexes, int start, int end) {
        int[] rows = GroupScratch.getForThread(end).missedRows;
        int unresolvedCount = end - start;
        for (int index = 0; index < unresolvedCount; index++) {
            rows[index] = start + index;
        }
        int newCount = 0;
        while (unresolvedCount > 0) {
            if (table.size() >= MIN_PREFETCHED_BYTE_COUNT && grownSlots.size() == 0) {
                prefetcher.prefetchElements(table.address(), slotSize, slotIndexes, rows, unresolvedCount);
            }
            long counts = probeSlots(table, slotSize, keys, slotIndexes, rows, unresolvedCount);
            newCount += (int) (counts >>> Integer.SIZE);
            unresolvedCount = (int) counts;
        }
        return newCount;
    }

    /** Keeps the {@code rows} whose slot has another key. Returns their number, and in the high half that of new groups. */
    private static long probeSlots(
            Buffer table, long slotSize, long[] keys, long[] slotIndexes, int[] rows, int count) {
        long firstAddress = table.address();
        long occupiedCount = 0;
        int unresolvedCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            long key = keys[row] | FLAG;
            long address = firstAddress + slotIndexes[row] * slotSize;
            long storedKey = NativeMemory.getLong(address);
            long difference = (storedKey ^ key) & (storedKey >> 63);
            NativeMemory.setLong(address, key ^ difference);
            occupiedCount += storedKey >>> 63;
            rows[unresolvedCount] = row;
            unresolvedCount += (int) (-difference >>> 63);
        }
        long slotMask = table.size() / slotSize - 1;
        for (int index = 0; index < unresolvedCount; index++) {
            slotIndexes[rows[index]] = (slotIndexes[rows[index]] + 1) & slotMask;
        }
        return ((count - occupiedCount) << Integer.SIZE) | unresolvedCount;
    }

    /** Returns the first row whose addition has set one of {@code carryBits}, or else {@code end}. */
    private static int addUntilCarry(
            long firstAddress, long slotSize, long[] slotIndexes, long[] addends, int start, int end, long carryBits) {
        for (int row = start; row < end; row++) {
            long address = firstAddress + slotIndexes[row] * slotSize;
            long word = NativeMemory.getLong(address) + addends[row];
            NativeMemory.setLong(address, word);
            if ((word & carryBits) != 0) {
                return row;
            }
        }
        return end;
    }

    /** At most 5/8 of the slots are occupied. */
    @Override
    public long getGrowthByteCount(int addedRowCount) {
        if (sortedSlots != null) {
            return sortedSlots.getGrowthByteCount(addedRowCount);
        }
        long minSlotCount = 8 * ((long) groupCount + addedRowCount) / 5;
        long slotCount = slots.size() / slotSize;
        if (isDirect || (slotCount >= minSlotCount && !needsHashing) || grownSlots.size() > 0) {
            return 0;
        }
        long expectedCount = Long.highestOneBit(Math.min(MAX_GROWTH_FACTOR * slotCount, 16 * expectedGroupCount / 5));
        boolean canSkipSizes = expectedCount > 2 * slotCount && memory.canGrow(slotSize * expectedCount);
        long preferredCount = Math.max(
                MIN_SLOT_COUNT, slotCount < SMALL_SLOT_COUNT ? 4 * slotCount : canSkipSizes ? expectedCount : 0);
        return slotSize * Math.max(preferredCount, Long.highestOneBit(2 * minSlotCount - 1));
    }

    /** Does a part of the work to make room for {@code addedRowCount} more groups, and returns whether it is complete. */
    boolean reserveSlots(int addedRowCount) {
        long growthByteCount = getGrowthByteCount(addedRowCount);
        if (growthByteCount > 0) {
            grownSlots = memory.allocate(growthByteCount);
            clearedByteCount = 0;
            movedByteCount = 0;
        } else if (grownSlots.size() == 0) {
            return true;
        }
        long clearedStep = Math.min(GROWTH_STEP_BYTE_COUNT, grownSlots.size() - clearedByteCount);
        grownSlots.slice(clearedByteCount, clearedStep).fill((byte) 0);
        clearedByteCount += clearedStep;
        if (clearedByteCount < grownSlots.size()) {
            return false;
        }
        long stepEnd = Math.min(slots.size(), movedByteCount + GROWTH_STEP_BYTE_COUNT);
        while (movedByteCount < stepEnd) {
            moveNextSlots();
        }
        if (movedByteCount < slots.size()) {
            return false;
        }
        memory.free(slots);
        slots = grownSlots;
        grownSlots = Buffer.EMPTY;
        needsHashing = false;
        return true;
    }

    private void moveNextSlots() {
        GroupScratch scratch = GroupScratch.getForThread(1);
        long[] sourceIndexes = scratch.groups;
        long[] targetIndexes = scratch.slotIndexes;
        long[] words = scratch.hashes;
        int slotCount =
                (int) Math.min(Math.min(words.length, 2 * BLOCK_ROW_COUNT), (slots.size() - movedByteCount) / slotSize);
        int count =
                selectOccupiedSlots(slots.address(), slotSize, movedByteCount / slotSize, slotCount, sourceIndexes, 0);
        movedByteCount += (long) slotCount * slotSize;
        gatherWords(slots.address(), slotSize, sourceIndexes, count, words);
        hashKeys(words, count, seed, grownSlots.size() / slotSize - 1, targetIndexes);
        findSlots(grownSlots, words, targetIndexes, 0, count);
        for (int offset = Long.BYTES; offset < slotSize; offset += Long.BYTES) {
            gatherWords(slots.address() + offset, slotSize, sourceIndexes, count, words);
            addUntilCarry(grownSlots.address() + offset, slotSize, targetIndexes, words, 0, count, 0);
        }
    }

    /** Appends to the first {@code count} of {@code slotIndexes} the slots whose first word is not 0, and returns the new count. */
    private static int selectOccupiedSlots(
            long firstAddress, long slotSize, long firstIndex, int slotCount, long[] slotIndexes, int count) {
        for (int offset = 0; offset < slotCount; offset++) {
            long word = NativeMemory.getLong(firstAddress + (firstIndex + offset) * slotSize);
            slotIndexes[count] = firstIndex + offset;
            count += (int) ((word | -word) >>> 63);
        }
        return count;
    }

    private static void gatherWords(long firstAddress, long slotSize, long[] slotIndexes, int count, long[] words) {
        for (int index = 0; index < count; index++) {
            words[index] = NativeMemory.getLong(firstAddress + slotIndexes[index] * slotSize);
        }
    }

    final class SlotCursor implements RowCursor {
        private int remainingCount = countGroups();
        private long nextSlotIndex;

        @Override
        public boolean hasRemaining() {
            return remainingCount > 0;
        }

        @Override
        public Batch read(List<ScratchVector> columns, int maxRowCount) {
            int count = readWords(maxRowCount);
            return new PackedGroupDecoder(format, format.getScratchWords(count), count, carriesByKey)
                    .decodeGroups(columns);
        }

        /** Stores the next groups in {@link PackedFormat#getScratchWords}, and returns their number. */
        int readWords(int maxRowCount) {
            int count = Math.min(maxRowCount, remainingCount);
            remainingCount -= count;
            long[] slotIndexes = GroupScratch.getForThread(count).slotIndexes;
            for (int foundCount = 0; foundCount < count; ) {
                int slotCount = count - foundCount;
                foundCount = selectOccupiedSlots(
                        slots.address(), slotSize, nextSlotIndex, slotCount, slotIndexes, foundCount);
                nextSlotIndex += slotCount;
            }
            long[][] words = format.getScratchWords(count);
            System.arraycopy(slotIndexes, 0, words[0], 0, count);
            for (int wordIndex = isDirect ? 1 : 0; wordIndex < format.getWordCount(); wordIndex++) {
                gatherWords(slots.address() + getWordOffset(wordIndex), slotSize, slotIndexes, count, words[wordIndex]);
            }
            return count;
        }
    }
}
