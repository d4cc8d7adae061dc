package dev.zaffre.spool;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.spool.ResultIndex.SegmentEntry;
import dev.zaffre.spool.SegmentAllocator.Allocation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

    /**
     * A run of whole frames, which is the unit of reading.
     *
     * @param hash of the frames' checksums in order, because an intact frame may still be at the wrong position
     */
    record Block(long firstRow, int offset, int size, long hash) {
        /** Throws DATA_CORRUPT unless {@code bytes} are this block's frames. */
        void verifyFrames(Buffer bytes) {
            Block actual = new Block(firstRow, offset, 0, 0);
            while (actual.size < size) {
                Buffer frame = bytes.slice(actual.size, size - actual.size);
                BatchDecoder.verifyChecksum(frame);
                actual = actual.addFrame(frame);
            }
            if (!actual.equals(this)) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "The frames at segment offset " + offset + " are not those that were written there");
            }
        }

        private Block addFrame(Buffer frame) {
            return new Block(
                    firstRow,
                    offset,
                    size + BatchDecoder.getFrameSize(frame),
                    Hashing.combine(hash, BatchDecoder.getChecksum(frame)));
        }
    }

    final long id;
    final long firstRow;
    final int capacity;
    final MemoryContext memory;

    State state = State.PENDING;
    Buffer buffer;
    long endRow;

    /** The frames may have rows from this one on, but another segment has replaced them. */
    long truncationRow = Long.MAX_VALUE;

    int size;
    int pinCount;
    boolean isAppending;
    /** What the budget has accounted for the buffer and for the file. */
    int memoryBytes;

    int diskBytes;

    /** Completes when the latest write has ended, with or without success. */
    CompletableFuture<?> spillEnd = CompletableFuture.completedFuture(null);

    private final List<Block> blocks = new ArrayList<>(1);

    Segment(long id, long firstRow, int capacity, Allocation allocation) {
        this.id = id;
        this.firstRow = firstRow;
        this.endRow = firstRow;
        this.capacity = capacity;
        this.memory = allocation.memory();
        this.buffer = allocation.buffer();
    }

    /** Creates the segment of a file that an earlier process wrote. */
    Segment(SegmentEntry entry, Allocation emptyAllocation) {
        this(entry.id(), entry.firstRow(), entry.size(), emptyAllocation);
        state = State.ON_DISK;
        endRow = entry.endRow();
        truncationRow = entry.endRow();
        size = entry.size();
        diskBytes = entry.size();
        blocks.addAll(entry.blocks());
    }

    SegmentEntry createEntry() {
        return new SegmentEntry(id, firstRow, endRow, size, List.copyOf(blocks));
    }

    boolean acceptsFrame(int frameSize) {
        return (state == State.PENDING || state == State.IN_MEMORY)
                && truncationRow == Long.MAX_VALUE
                && frameSize <= capacity - size;
    }

    /** Copies a frame behind the last one. Only the appending thread calls it, without the lock. */
    void copyFrame(Buffer frame, int frameSize) {
        if (buffer.size() == 0) {
            buffer = memory.allocate(capacity);
        }
        frame.copyTo(0, buffer, size, frameSize);
    }

    void indexFrame(Buffer frame) {
        boolean extendsBlock = !blocks.isEmpty() && blocks.getLast().size() < MIN_BLOCK_SIZE;
        blocks.add((extendsBlock ? blocks.removeLast() : new Block(endRow, size, 0, 0)).addFrame(frame));
        size += BatchDecoder.getFrameSize(frame);
        endRow += BatchDecoder.getRowCount(frame);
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
