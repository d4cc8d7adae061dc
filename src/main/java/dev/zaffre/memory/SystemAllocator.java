package dev.zaffre.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import jdk.internal.misc.Unsafe;

/** The C library's allocator. Large blocks use huge pages, because hash tables and sorts are bound by TLB misses. */
final class SystemAllocator {
    private static final long HUGE_PAGE_SIZE = 2 << 20;
    private static final long PAGE_SIZE = Unsafe.getUnsafe().pageSize();
    private static final int CACHE_LINE_SIZE = 64;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle ALIGNED_ALLOC =
            CLibrary.linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = CLibrary.linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MADVISE = CLibrary.linkFunction(
            "madvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT).dropReturnLayout());

    private SystemAllocator() {}

    /** Allocates {@code size} bytes, a multiple of 64. */
    static long allocate(long size) {
        boolean isHuge = size >= HUGE_PAGE_SIZE;
        long address;
        try {
            address = (long) ALIGNED_ALLOC.invokeExact(isHuge ? HUGE_PAGE_SIZE : CACHE_LINE_SIZE, size);
        } catch (Throwable e) {
            throw new IllegalStateException("aligned_alloc failed", e);
        }
        if (address == 0) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED, "The system refused to allocate " + Units.formatSize(size));
        }
        if (isHuge) {
            adviseHugePages(address, size);
        }
        return address;
    }

    static void adviseHugePages(long address, long size) {
        try {
            MADVISE.invokeExact(address, size & -HUGE_PAGE_SIZE, MADV_HUGEPAGE);
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed", e);
        }
    }

    /**
     * Returns the whole pages of a block that is about to be freed to the kernel. The C library would do so later, for all free
     * blocks at once and under the lock that allocations wait for; journal/dashboard-tail.md.
     */
    static void releasePages(long address, long size) {
        long start = (address + PAGE_SIZE - 1) & -PAGE_SIZE;
        long end = (address + size) & -PAGE_SIZE;
        try {
            if (end > start) {
                MADVISE.invokeExact(start, end - start, MADV_DONTNEED);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed", e);
        }
    }

    static void free(long address, long size) {
        if (size >= HUGE_PAGE_SIZE) {
            releasePages(address, size);
        }
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new IllegalStateException("free failed", e);
        }
    }
}
