package dev.zaffre.execution.rows;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/**
 * A bump allocator for rows that are accessed in random order. Pages start small and grow to one huge page each, which
 * keeps TLB misses rare. Rows never move, and live until the memory context closes.
 */
public final class RowPages {
    /** A row starts within the first {@code 1 << MAX_PAGE_SIZE_LOG2} bytes of its page. */
    public static final int MAX_PAGE_SIZE_LOG2 = 21;

    private static final long MIN_PAGE_SIZE = 8 << 10;

    private final MemoryContext memory;

    private long nextPageSize = MIN_PAGE_SIZE;
    private long nextAddress;
    private long endAddress = -1;

    public RowPages(MemoryContext memory) {
        this.memory = memory;
    }

    /** Returns the address of {@code rowSize} bytes. {@link Buffer#PADDING} more may be overwritten until the next call. */
    public long allocate(long rowSize) {
        if (nextAddress + rowSize > endAddress) {
            addPage(rowSize);
        }
        long address = nextAddress;
        nextAddress = address + rowSize;
        return address;
    }

    private void addPage(long rowSize) {
        Buffer page = memory.allocate(Math.max(rowSize, nextPageSize - Buffer.PADDING));
        nextPageSize = Math.min(2 * nextPageSize, 1L << MAX_PAGE_SIZE_LOG2);

        nextAddress = page.address();
        endAddress = page.address() + page.size();
    }
}
