package dev.zaffre.lookup.table;

import dev.zaffre.columnar.Strings;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/** Length-prefixed strings, each identified by a 27-bit offset in units of 4 bytes. Adding a string may move all of them. */
public final class StringHeap {
    static final long MAX_BYTE_COUNT = (long) Integer.BYTES << (RowField.REFERENCE_BIT_COUNT - 1);

    private final MemoryContext memory;
    private Buffer buffer = Buffer.EMPTY;
    private int byteCount;
    private long maxByteCount = MAX_BYTE_COUNT;

    StringHeap(MemoryContext memory) {
        this.memory = memory;
    }

    public int getByteCount() {
        return byteCount;
    }

    long getCapacity() {
        return buffer.size();
    }

    /** Copies a string and returns its offset. */
    int addString(long address, int length) {
        int offset = Math.ceilDiv(byteCount, Integer.BYTES);
        long endOffset = 4L * offset + Integer.BYTES + length;
        if (endOffset > maxByteCount) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "A block of lookup rows needs " + Units.formatSize(endOffset) + " for strings; the limit is "
                            + Units.formatSize(maxByteCount));
        }
        buffer = memory.grow(buffer, endOffset);
        NativeMemory.setInt(buffer.address() + 4L * offset, length);
        Strings.copy(address, getAddress(offset), length);
        byteCount = (int) endOffset;
        return offset;
    }

    int copyString(StringHeap source, int sourceOffset) {
        return addString(source.getAddress(sourceOffset), source.getLength(sourceOffset));
    }

    long getAddress(int offset) {
        return buffer.address() + 4L * offset + Integer.BYTES;
    }

    int getLength(int offset) {
        return NativeMemory.getInt(buffer.address() + 4L * offset);
    }

    void reset(long newMaxByteCount) {
        maxByteCount = newMaxByteCount;
        byteCount = 0;
    }

    void free() {
        memory.free(buffer);
        buffer = Buffer.EMPTY;
        byteCount = 0;
    }
}
