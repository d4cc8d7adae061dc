package dev.zaffre.execution.aggregate;

import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/** The rows of groups. A group has an address, and an unsigned 32-bit id: its page and its word within that page. */
final class GroupRows {
    /** Ids suffice for rows of twice this size, which leaves room for partly filled pages. */
    static final long MAX_BYTE_COUNT = 16L << 30;

    private static final int WORD_INDEX_BITS = RowPages.MAX_PAGE_SIZE_LOG2 - 3;

    private final RowPages pages;
    private final int rowSize;
    private int groupCount;

    GroupRows(int rowSize, MemoryContext memory) {
        this.rowSize = rowSize;
        pages = new RowPages(memory);
    }

    int getGroupCount() {
        return groupCount;
    }

    /** Adds a row of zeros, and returns its address. */
    long createGroup() {
        long address = pages.allocate(rowSize);
        for (int offset = 0; offset < rowSize; offset += 32) {
            NativeMemory.setLong(address + offset, 0);
            NativeMemory.setLong(address + offset + 8, 0);
            NativeMemory.setLong(address + offset + 16, 0);
            NativeMemory.setLong(address + offset + 24, 0);
        }
        groupCount++;
        return address;
    }

    /** Returns the id of the group that was created last, given its address. */
    int getNewestId(long address) {
        int pageIndex = pages.getPageCount() - 1;
        return pageIndex << WORD_INDEX_BITS | (int) (address - pages.getStartAddress(pageIndex)) >>> 3;
    }

    long getAddress(int id) {
        return pages.getStartAddress(id >>> WORD_INDEX_BITS) + 8L * (id & ((1 << WORD_INDEX_BITS) - 1));
    }

    /** Returns the groups in the order of their creation. */
    GroupIterator createIterator() {
        return new GroupIterator() {
            private int remainingCount = groupCount;
            private int pageIndex = -1;
            private long address;
            private long endAddress;

            @Override
            public boolean hasNext() {
                return remainingCount > 0;
            }

            @Override
            public int next(long[] groups, int maxCount) {
                int count = Math.min(maxCount, remainingCount);
                for (int index = 0; index < count; index++) {
                    if (address == endAddress) {
                        address = pages.getStartAddress(++pageIndex);
                        endAddress = pages.getEndAddress(pageIndex);
                    }
                    groups[index] = address;
                    address += rowSize;
                }
                remainingCount -= count;
                return count;
            }
        };
    }
}
