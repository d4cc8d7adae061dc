package dev.zaffre.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A view of off-heap memory. Accessors take an element index, not a byte offset, and check it. A view owns nothing: it
 * is valid until the {@link MemoryContext} that allocated the memory frees it. The accessors use a {@link MemorySegment},
 * because the JIT compiler does not vectorize loops over those of {@link NativeMemory}.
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
        return NativeMemory.ALL.get(JAVA_BYTE, address + Objects.checkIndex(index, size));
    }

    public void setByte(long index, byte value) {
        NativeMemory.ALL.set(JAVA_BYTE, address + Objects.checkIndex(index, size), value);
    }

    public short getShort(long index) {
        return NativeMemory.ALL.get(JAVA_SHORT_UNALIGNED, address + (Objects.checkIndex(index, size >> 1) << 1));
    }

    public void setShort(long index, short value) {
        NativeMemory.ALL.set(JAVA_SHORT_UNALIGNED, address + (Objects.checkIndex(index, size >> 1) << 1), value);
    }

    public int getInt(long index) {
        return NativeMemory.ALL.get(JAVA_INT_UNALIGNED, address + (Objects.checkIndex(index, size >> 2) << 2));
    }

    public void setInt(long index, int value) {
        NativeMemory.ALL.set(JAVA_INT_UNALIGNED, address + (Objects.checkIndex(index, size >> 2) << 2), value);
    }

    public long getLong(long index) {
        return NativeMemory.ALL.get(JAVA_LONG_UNALIGNED, address + (Objects.checkIndex(index, size >> 3) << 3));
    }

    public void setLong(long index, long value) {
        NativeMemory.ALL.set(JAVA_LONG_UNALIGNED, address + (Objects.checkIndex(index, size >> 3) << 3), value);
    }

    public double getDouble(long index) {
        return NativeMemory.ALL.get(JAVA_DOUBLE_UNALIGNED, address + (Objects.checkIndex(index, size >> 3) << 3));
    }

    public void setDouble(long index, double value) {
        NativeMemory.ALL.set(JAVA_DOUBLE_UNALIGNED, address + (Objects.checkIndex(index, size >> 3) << 3), value);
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
