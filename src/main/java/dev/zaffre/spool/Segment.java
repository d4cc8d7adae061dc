package dev.zaffre.spool;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.spool.SegmentAllocator.Allocation;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive frames of a result, in one buffer or one file. Guarded by the spool's lock; a thread that has pinned the
 * segment may use its buffer or file without the lock.
 */
final class Segment {
    /** Frames are indexed in runs of at least this size. */
    private static final int MIN_BLOCK_SIZE = 32 << 10;

    /** Where the bytes are. States only advance, except that a failed write returns to IN_MEMORY. */
    enum State {
        /** Appended, but not readable until the budget has space for it. */
        PENDING,
        IN_MEMORY,
        SPILLING,
        ON_DISK,
        DISCARDED
    }

    /** A run of whole frames, which is the unit of reading. */
    record Block(long firstRow, int offset, int size) {}

    final long id;
    final long firstRow;
    final int capacity;
    final MemoryContext memory;

    State state = State.PENDING;
    Buffer buffer;
    long endRow;
    int size;
    int pinCount;
    boolean isAppending;
    /** What the budget has accounted for the buffer and for the file. */
    int memoryBytes;

    int diskBytes;

    private final List<Block> blocks = new ArrayList<>(1);

    Segment(long id, long firstRow, int capacity, Allocation allocation) {
        this.id = id;
        this.firstRow = firstRow;
        this.endRow = firstRow;
        this.capacity = capacity;
        this.memory = allocation.memory();
        this.buffer = allocation.buffer();
    }

    boolean acceptsFrame(int frameSize) {
        return (state == State.PENDING || state == State.IN_MEMORY) && frameSize <= capacity - size;
    }

    /** Copies a frame behind the last one. Only the appending thread calls it, without the lock. */
    void copyFrame(Buffer frame, int frameSize) {
        if (buffer.size() == 0) {
            buffer = memory.allocate(capacity);
        }
        frame.copyTo(0, buffer, size, frameSize);
    }

    void indexFrame(int frameSize, int rowCount) {
        if (!blocks.isEmpty() && blocks.getLast().size() < MIN_BLOCK_SIZE) {
            Block block = blocks.removeLast();
            blocks.add(new Block(block.firstRow(), block.offset(), block.size() + frameSize));
        } else {
            blocks.add(new Block(endRow, size, frameSize));
        }
        size += frameSize;
        endRow += rowCount;
    }

    Block findBlock(long row) {
        int index = blocks.size() - 1;
        while (blocks.get(index).firstRow() > row) {
            index--;
        }
        return blocks.get(index);
    }

    /** Returns the bytes that count against the result's reservation. */
    int getUsedBytes() {
        return switch (state) {
            case PENDING, DISCARDED -> 0;
            case IN_MEMORY, SPILLING -> capacity;
            case ON_DISK -> size;
        };
    }
}
