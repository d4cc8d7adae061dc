package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packed groups that exceed the cache. A row is appended to the queue of its hash partition, and each queue is later added to the
 * partition's {@link PackedSlots} at once, so that main memory is accessed only in address order. A merge round empties all queues
 * when they have a multiple of the groups, and reading empties them one at a time. See journal/partitioned-aggregation.md.
 */
final class PackedPartitions implements PackedGroups {
    private static final int PARTITION_BIT_COUNT = 6;
    private static final int PARTITION_COUNT = 1 << PARTITION_BIT_COUNT;
    private static final int PAGE_ROW_COUNT = PackedSlots.BLOCK_ROW_COUNT;
    /** Bounds the duration of one merge, and the carries that it may add. */
    private static final int MAX_QUEUED_ROW_COUNT = 1 << 16;

    private static final int QUEUED_ROWS_PER_GROUP = 4;

    private final PackedFormat format;
    private final long seed;
    private final MemoryContext memory;
    private final Partition[] partitions = new Partition[PARTITION_COUNT];
    /** For each partition, the address of its next row, and the end of its last page. */
    private final long[] nextAddresses = new long[PARTITION_COUNT];

    private final long[] endAddresses = new long[PARTITION_COUNT];
    private final int rowSize;
    private long queuedRowCount;
    private long maxQueuedRowCount;
    private int groupCount;
    private int carriedGroupCount;
    private long carryCount;
    /** The share of the rows of the last merge that began a group. */
    private double newGroupShare = 1;
    /** The partitions that must be merged before more rows are added. */
    private final ArrayDeque<Partition> duePartitions = new ArrayDeque<>();

    private boolean isRoundComplete;

    /** Copies the groups of {@code source}. */
    PackedPartitions(PackedFormat format, long seed, PackedSlots source, MemoryContext memory) {
        this.format = format;
        this.seed = seed;
        this.memory = memory;
        rowSize = Long.BYTES * format.getWordCount();
        Arrays.setAll(partitions, Partition::new);
        // A copied group precedes the other rows of its key, so its flag of carries is added to an empty slot.
        for (PackedSlots.SlotCursor cursor = source.createCursor(); cursor.hasRemaining(); ) {
            enqueueRows(cursor.readWords(PAGE_ROW_COUNT));
        }
        source.getCarriesByKey()
                .forEach((key, carries) -> partitions[(int) findPartition(key, seed)]
                        .slots
                        .getCarriesByKey()
                        .put(key, carries));
        carriedGroupCount = source.countCarriedGroups();
        carryCount = source.countCarries();
        maxQueuedRowCount = (1 + QUEUED_ROWS_PER_GROUP) * queuedRowCount;
    }

    @Override
    public int getGroupCount() {
        return (int) (groupCount + queuedRowCount);
    }

    @Override
    public int countGroups() {
        return getGroupCount();
    }

    @Override
    public int countCarriedGroups() {
        return carriedGroupCount;
    }

    @Override
    public long countCarries() {
        return carryCount;
    }

    @Override
    public boolean needsGrowth(int addedRowCount) {
        return isRoundComplete;
    }

    /** It includes the slots of one merge, because reading needs them too. */
    @Override
    public long getGrowthByteCount(int addedRowCount) {
        Partition partition = duePartitions.isEmpty() ? partitions[0] : duePartitions.getFirst();
        return partition.slots.getGrowthByteCount(partition.estimateNewGroupCount())
                + (long) PAGE_ROW_COUNT * rowSize * Math.min(addedRowCount, PARTITION_COUNT);
    }

    @Override
    public boolean isReadable() {
        return true;
    }

    @Override
    public boolean tryAdd(int rowCount) {
        isRoundComplete = false;
        if (duePartitions.isEmpty() && queuedRowCount >= maxQueuedRowCount) {
            duePartitions.addAll(List.of(partitions));
        }
        if (duePartitions.isEmpty()) {
            enqueueRows(rowCount);
            return true;
        }
        if (duePartitions.getFirst().tryMergeQueue()) {
            duePartitions.removeFirst();
            if (queuedRowCount == 0) {
                duePartitions.clear();
                isRoundComplete = true;
                maxQueuedRowCount = Math.max(maxQueuedRowCount, (long) QUEUED_ROWS_PER_GROUP * groupCount);
            }
        }
        return false;
    }

    @Override
    public RowCursor createCursor() {
        return new PartitionCursor();
    }

    private static long findPartition(long key, long seed) {
        return PackedSlots.hashKey(key, seed) >>> -PARTITION_BIT_COUNT;
    }

    private void enqueueRows(int rowCount) {
        long[][] words = format.getScratchWords(rowCount);
        long[] addresses = GroupScratch.getForThread(rowCount).slotIndexes;
        findPartitions(words[0], rowCount, seed, addresses);
        for (int row = reserveRows(addresses, 0, rowCount);
                row < rowCount;
                row = reserveRows(addresses, row, rowCount)) {
            partitions[(int) addresses[row]].addPage();
        }
        for (int wordIndex = 0; wordIndex < format.getWordCount(); wordIndex++) {
            scatterWords(words[wordIndex], addresses, rowCount, wordIndex * Long.BYTES);
        }
        queuedRowCount += rowCount;
    }

    private static void findPartitions(long[] keys, int rowCount, long seed, long[] partitionIndexes) {
        for (int row = 0; row < rowCount; row++) {
            partitionIndexes[row] = findPartition(keys[row], seed);
        }
    }

    /** Replaces the partition index of each row by an address in its queue. Returns the first row whose page is full, or else {@code end}. */
    private int reserveRows(long[] addresses, int start, int end) {
        long[] next = nextAddresses;
        long[] ends = endAddresses;
        for (int row = start; row < end; row++) {
            int partitionIndex = (int) addresses[row];
            long address = next[partitionIndex];
            if (address == ends[partitionIndex]) {
                return row;
            }
            addresses[row] = address;
            next[partitionIndex] = address + rowSize;
        }
        return end;
    }

    private static void scatterWords(long[] words, long[] addresses, int rowCount, int offset) {
        for (int row = 0; row < rowCount; row++) {
            NativeMemory.setLong(addresses[row] + offset, words[row]);
        }
    }

    private static void loadWords(long firstAddress, long rowSize, int rowCount, long[] words) {
        for (int row = 0; row < rowCount; row++) {
            words[row] = NativeMemory.getLong(firstAddress + row * rowSize);
        }
    }

    private final class Partition {
        final int index;
        final PackedSlots slots = new PackedSlots(format, seed, memory);
        final ArrayDeque<Buffer> pages = new ArrayDeque<>();
        /** Whether a merge has begun, and so has sized the slots. */
        boolean isMerging;

        Partition(int index) {
            this.index = index;
        }

        int countQueuedRows() {
            return pages.size() * PAGE_ROW_COUNT - (int) (endAddresses[index] - nextAddresses[index]) / rowSize;
        }

        int estimateNewGroupCount() {
            return (int) (newGroupShare * countQueuedRows());
        }

        void addPage() {
            Buffer page = memory.allocate((long) PAGE_ROW_COUNT * rowSize);
            pages.add(page);
            nextAddresses[index] = page.address();
            endAddresses[index] = page.address() + page.size();
            if (pages.size() == MAX_QUEUED_ROW_COUNT / PAGE_ROW_COUNT) {
                duePartitions.add(this);
            }
        }

        /** Adds the queue to the slots, or does a part of growing them and returns false. */
        boolean tryMergeQueue() {
            if (!isMerging) {
                if (!slots.reserveSlots(estimateNewGroupCount())) {
                    return false;
                }
                if (slots.getGroupCount() > 0) {
                    slots.prefetchSlots(countQueuedRows());
                }
                isMerging = true;
            }
            int rowCount = countQueuedRows();
            int oldGroupCount = slots.getGroupCount();
            carriedGroupCount -= slots.countCarriedGroups();
            carryCount -= slots.countCarries();
            while (!pages.isEmpty() && tryMergePage()) {
                memory.free(pages.removeFirst());
            }
            if (pages.isEmpty()) {
                nextAddresses[index] = 0;
                endAddresses[index] = 0;
                isMerging = false;
            }
            int mergedRowCount = rowCount - countQueuedRows();
            queuedRowCount -= mergedRowCount;
            groupCount += slots.getGroupCount() - oldGroupCount;
            carriedGroupCount += slots.countCarriedGroups();
            carryCount += slots.countCarries();
            if (mergedRowCount > 0) {
                newGroupShare = (double) (slots.getGroupCount() - oldGroupCount) / mergedRowCount;
            }
            return pages.isEmpty();
        }

        private boolean tryMergePage() {
            int rowCount = Math.min(PAGE_ROW_COUNT, countQueuedRows());
            long[][] words = format.getScratchWords(rowCount);
            for (int wordIndex = 0; wordIndex < format.getWordCount(); wordIndex++) {
                loadWords(
                        pages.getFirst().address() + (long) wordIndex * Long.BYTES,
                        rowSize,
                        rowCount,
                        words[wordIndex]);
            }
            return slots.tryAdd(rowCount);
        }
    }

    /** Frees each partition after its last group, so that the next one reuses memory that is in the cache. */
    private final class PartitionCursor implements RowCursor {
        private final ArrayDeque<Partition> unreadPartitions = new ArrayDeque<>(Arrays.stream(partitions)
                .filter(partition -> partition.slots.getGroupCount() + partition.countQueuedRows() > 0)
                .toList());
        private @Nullable RowCursor groups;

        @Override
        public boolean hasRemaining() {
            return !unreadPartitions.isEmpty();
        }

        @Override
        public Batch read(List<ScratchVector> columns, int maxRowCount) {
            Partition partition = unreadPartitions.getFirst();
            while (groups == null) {
                groups = partition.tryMergeQueue() ? partition.slots.createCursor() : null;
            }
            Batch batch = groups.read(columns, maxRowCount);
            if (!groups.hasRemaining()) {
                groups = null;
                partition.slots.close();
                unreadPartitions.removeFirst();
            }
            return batch;
        }
    }
}
