package dev.zaffre.join.image;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.zaffre.common.Units;
import dev.zaffre.memory.CLibrary;
import dev.zaffre.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * Writable file mappings through the C library. The JDK cannot allocate a file's blocks, and a store to a mapped page
 * without a block raises a signal that ends the process in native code. It also unmaps by a handshake with every thread.
 */
public final class FileMappings {
    private static final int O_RDWR = 2;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int MADV_DONTNEED = 4;
    private static final int EINTR = 4;
    private static final int ENOSPC = 28;

    /** Linux allows a process 65,530 mappings by default, and the JVM exits if it cannot create one. */
    private static final Semaphore MAPPING_PERMITS = new Semaphore(40_000);

    private static final MethodHandle OPEN =
            CLibrary.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle POSIX_FALLOCATE =
            CLibrary.linkFunction("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MMAP = CLibrary.linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle CLOSE = CLibrary.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle MADVISE =
            CLibrary.linkFunction("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP =
            CLibrary.linkFunction("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

    private FileMappings() {}

    /** Allocates the first {@code size} bytes of the existing file {@code path}, and maps them until {@link #unmapFile}. */
    static MemorySegment mapFile(Path path, long size) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDWR);
            if (descriptor < 0) {
                throw new IOException("cannot open " + path.getFileName());
            }
            try {
                allocateBlocks(descriptor, size);
                return mapMemory(size, MAP_SHARED, descriptor);
            } finally {
                CLOSE.invokeExact(descriptor);
            }
        } catch (IOException e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("mmap failed", e);
        }
    }

    /** Maps {@code size} bytes without a file, until {@link #unmapFile}. */
    public static MemorySegment mapAnonymousMemory(long size) throws IOException {
        return mapMemory(size, MAP_PRIVATE_ANONYMOUS, -1);
    }

    /** Removes the pages of {@code mapping} from this process. The file keeps their content. */
    static void unloadPages(MemorySegment mapping) {
        try {
            MADVISE.invokeExact(mapping, mapping.byteSize(), MADV_DONTNEED);
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed", e);
        }
    }

    public static void unmapFile(MemorySegment mapping) {
        try {
            MUNMAP.invokeExact(mapping, mapping.byteSize());
            MAPPING_PERMITS.release();
        } catch (Throwable e) {
            throw new IllegalStateException("munmap failed", e);
        }
    }

    private static MemorySegment mapMemory(long size, int flags, int descriptor) throws IOException {
        if (!MAPPING_PERMITS.tryAcquire()) {
            throw new IOException("the columns of the images in use have too many memory mappings");
        }
        long address;
        try {
            address = (long) MMAP.invokeExact(0L, size, PROT_READ_WRITE, flags, descriptor, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("mmap failed", e);
        }
        if (address == MAP_FAILED) {
            MAPPING_PERMITS.release();
            throw new IOException("cannot map " + Units.formatSize(size));
        }
        return NativeMemory.ALL.asSlice(address, size);
    }

    private static void allocateBlocks(int descriptor, long size) throws Throwable {
        int errorNumber = EINTR;
        while (errorNumber == EINTR) {
            errorNumber = (int) POSIX_FALLOCATE.invokeExact(descriptor, 0L, size);
        }
        if (errorNumber != 0) {
            String problem =
                    errorNumber == ENOSPC ? "no space is left for " : "errno " + errorNumber + " in allocating ";
            throw new IOException(problem + Units.formatSize(size));
        }
    }
}
