package dev.zaffre.execution.aggregate;

import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;

/** The rows of groups, which are numbered from 0. They are allocated and cleared in blocks, and never move. */
final class GroupRows {
    private static final int MAX_BLOCK_SIZE = 16 << 10;

    private final RowPages pages;
    private final int rowSize;
    private final int blockRowCountLog2;
    private long[] blockAddresses = new long[8];
    private int blockCount;
    private int groupCount;

    GroupRows(int rowSize, MemoryContext memory) {
        this.rowSize = rowSize;
        blockRowCountLog2 = 31 - Integer.numberOfLeadingZeros(Math.max(1, MAX_BLOCK_SIZE / rowSize));
        pages = new RowPages(memory);
    }

    int getGroupCount() {
        return groupCount;
    }

    /** Adds {@code count} rows of zeros. */
    void createGroups(int count) {
        groupCount += count;
        while (blockCount << blockRowCountLog2 < groupCount) {
            if (blockCount == blockAddresses.length) {
                blockAddresses = Arrays.copyOf(blockAddresses, 2 * blockCount);
            }
            int blockSize = rowSize << blockRowCountLog2;
            Buffer block = new Buffer(pages.allocate(blockSize), blockSize);
            block.fill((byte) 0);
            blockAddresses[blockCount++] = block.address();
        }
    }

    long getAddress(int id) {
        return blockAddresses[id >>> blockRowCountLog2] + (long) rowSize * (id & ((1 << blockRowCountLog2) - 1));
    }

    /** Replaces the ids from {@code start} to {@code end} by addresses. */
    void locateGroups(long[] groups, int start, int end) {
        for (int index = start; index < end; index++) {
            groups[index] = getAddress((int) groups[index]);
        }
    }

    /** Returns the groups in the order of their creation. */
    GroupIterator createIterator() {
        return new GroupIterator() {
            private int nextId;

            @Override
            public boolean hasNext() {
                return nextId < groupCount;
            }

            @Override
            public int next(long[] groups, int maxCount) {
                int count = Math.min(maxCount, groupCount - nextId);
                for (int index = 0; index < count; index++) {
                    groups[index] = getAddress(nextId + index);
                }
                nextId += count;
                return count;
            }
        };
    }
}
