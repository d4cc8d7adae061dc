package dev.zaffre.memory;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A view of off-heap memory. Accessors take an element index, not a byte offset, and check it. A view owns nothing: it
 * is valid until the {@link MemoryContext} that allocated the memory frees it.
 */
public record Buffer(long address, long size) {
    /** Bytes past the end of every allocation that kernels may read and overwrite, to work in whole words. */
    public static final int PADDING = 64;

    public static final Buffer EMPTY = new Buffer(0, 0);

    /** Returns a view of the remaining bytes of a direct buffer, which the caller keeps alive. It has no padding. */
    public static Buffer wrap(ByteBuffer directBuffer) {
        return new Buffer(MemorySegment.ofBuffer(directBuffer).address(), directBuffer.remaining());
    }

    public byte getByte(long index) {
        return NativeMemory.getByte(address + Objects.checkIndex(index, size));
    }

    public void setByte(long index, byte value) {
        NativeMemory.setByte(address + Objects.checkIndex(index, size), value);
    }

    public short getShort(long index) {
        return NativeMemory.getShort(address + (Objects.checkIndex(index, size >> 1) << 1));
    }

    public void setShort(long index, short value) {
        NativeMemory.setShort(address + (Objects.checkIndex(index, size >> 1) << 1), value);
    }

    public int getInt(long index) {
        return NativeMemory.getInt(address + (Objects.checkIndex(index, size >> 2) << 2));
    }

    public void setInt(long index, int value) {
        NativeMemory.setInt(address + (Objects.checkIndex(index, size >> 2) << 2), value);
    }

    public long getLong(long index) {
        return NativeMemory.getLong(address + (Objects.checkIndex(index, size >> 3) << 3));
    }

    public void setLong(long index, long value) {
        NativeMemory.setLong(address + (Objects.checkIndex(index, size >> 3) << 3), value);
    }

    public double getDouble(long index) {
        return NativeMemory.getDouble(address + (Objects.checkIndex(index, size >> 3) << 3));
    }

    public void setDouble(long index, double value) {
        NativeMemory.setDouble(address + (Objects.checkIndex(index, size >> 3) << 3), value);
    }

    public Buffer slice(long byteOffset, long byteCount) {
        return new Buffer(address + Objects.checkFromIndexSize(byteOffset, byteCount, size), byteCount);
    }

    public void fill(byte value) {
        asSegment().fill(value);
    }

    public void copyTo(long sourceByteOffset, Buffer target, long targetByteOffset, long byteCount) {
        NativeMemory.copy(
                address + Objects.checkFromIndexSize(sourceByteOffset, byteCount, size),
                target.address + Objects.checkFromIndexSize(targetByteOffset, byteCount, target.size),
                byteCount);
    }

    public MemorySegment asSegment() {
        return NativeMemory.ALL.asSlice(address, size);
    }

    public ByteBuffer asByteBuffer() {
        return asSegment().asByteBuffer();
    }
}
