package dev.zaffre.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * Unchecked, unaligned, little-endian access by absolute address. Prefer {@link Buffer}, which checks bounds; this
 * class is for string bytes and for kernels that have validated their range.
 */
public final class NativeMemory {
    /** The whole address space. As a constant, it lets the JIT compiler remove the scope and bounds checks. */
    public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private NativeMemory() {}

    public static byte getByte(long address) {
        return ALL.get(JAVA_BYTE, address);
    }

    public static void setByte(long address, byte value) {
        ALL.set(JAVA_BYTE, address, value);
    }

    public static short getShort(long address) {
        return ALL.get(JAVA_SHORT_UNALIGNED, address);
    }

    public static void setShort(long address, short value) {
        ALL.set(JAVA_SHORT_UNALIGNED, address, value);
    }

    public static int getInt(long address) {
        return ALL.get(JAVA_INT_UNALIGNED, address);
    }

    public static void setInt(long address, int value) {
        ALL.set(JAVA_INT_UNALIGNED, address, value);
    }

    public static long getLong(long address) {
        return ALL.get(JAVA_LONG_UNALIGNED, address);
    }

    public static void setLong(long address, long value) {
        ALL.set(JAVA_LONG_UNALIGNED, address, value);
    }

    public static double getDouble(long address) {
        return ALL.get(JAVA_DOUBLE_UNALIGNED, address);
    }

    public static void setDouble(long address, double value) {
        ALL.set(JAVA_DOUBLE_UNALIGNED, address, value);
    }

    public static void copy(long sourceAddress, long targetAddress, long byteCount) {
        MemorySegment.copy(ALL, sourceAddress, ALL, targetAddress, byteCount);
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
