package dev.zaffre.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import jdk.internal.misc.Unsafe;

/**
 * Unchecked, unaligned, little-endian access by absolute address. Prefer {@link Buffer}, which checks bounds; this
 * class is for string bytes and for kernels that have validated their range.
 */
public final class NativeMemory {
    /** The whole address space. As a constant, it lets the JIT compiler remove the scope and bounds checks. */
    public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /** A {@link MemorySegment} access has a deep call tree, which each caller compiles again; journal/jit.md. */
    private static final Unsafe UNSAFE = Unsafe.getUnsafe();

    private NativeMemory() {}

    public static byte getByte(long address) {
        return UNSAFE.getByte(null, address);
    }

    public static void setByte(long address, byte value) {
        UNSAFE.putByte(null, address, value);
    }

    public static short getShort(long address) {
        return UNSAFE.getShort(null, address);
    }

    public static void setShort(long address, short value) {
        UNSAFE.putShort(null, address, value);
    }

    public static int getInt(long address) {
        return UNSAFE.getInt(null, address);
    }

    public static void setInt(long address, int value) {
        UNSAFE.putInt(null, address, value);
    }

    public static long getLong(long address) {
        return UNSAFE.getLong(null, address);
    }

    public static void setLong(long address, long value) {
        UNSAFE.putLong(null, address, value);
    }

    public static double getDouble(long address) {
        return UNSAFE.getDouble(null, address);
    }

    public static void setDouble(long address, double value) {
        UNSAFE.putDouble(null, address, value);
    }

    public static void copy(long sourceAddress, long targetAddress, long byteCount) {
        UNSAFE.copyMemory(sourceAddress, targetAddress, byteCount);
    }

    public static void copyFromArray(byte[] source, int sourceOffset, long targetAddress, int byteCount) {
        MemorySegment.copy(source, sourceOffset, ALL, JAVA_BYTE, targetAddress, byteCount);
    }

    /** Asks the kernel to back a page-aligned range, such as a mapped file, with huge pages. */
    public static void adviseHugePages(long address, long byteCount) {
        SystemAllocator.adviseHugePages(address, byteCount);
    }

    public static byte[] toArray(long address, int byteCount) {
        byte[] bytes = new byte[byteCount];
        MemorySegment.copy(ALL, JAVA_BYTE, address, bytes, 0, byteCount);
        return bytes;
    }
}
