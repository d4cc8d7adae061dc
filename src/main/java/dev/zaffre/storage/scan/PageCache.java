package dev.zaffre.storage.scan;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.zaffre.common.DiskOperations;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.CLibrary;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.segment.ByteSource;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Reads the bytes of a file that the kernel has in memory, and never waits for a disk. An execution thread thereby saves the
 * hand-off to an I/O thread, and finds the bytes in its own CPU cache. An instance belongs to one task, and keeps the files that it used last open.
 */
final class PageCache {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int RWF_NOWAIT = 8;

    /** Without it, the kernel reads ahead into the columns that the scan does not need. */
    private static final int POSIX_FADV_RANDOM = 1;

    private static final int MAX_OPEN_FILE_COUNT = 8;
    private static final MethodHandle OPEN =
            CLibrary.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = CLibrary.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle FADVISE =
            CLibrary.linkFunction("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle PREADV2 = CLibrary.linkFunction(
            "preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

    /** The file is open, but only a blocking read can return the bytes or the reason for their absence. */
    static final class MissException extends IOException {
        private static final long serialVersionUID = 1;

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private final Buffer ioVector;
    private final SequencedMap<Path, Integer> descriptors = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    PageCache(MemoryContext memory) {
        ioVector = memory.allocate(2L * Long.BYTES);
    }

    <T> T readFile(Path path, ByteSource.Reader<T> reader) throws IOException {
        int descriptor = getDescriptor(path);
        return reader.readFrom((offset, target) -> {
            ioVector.setLong(0, target.address());
            ioVector.setLong(1, target.size());
            if (readBytes(descriptor, ioVector.asSegment(), offset) != target.size()) {
                throw new MissException();
            }
        });
    }

    void closeFiles() {
        descriptors.values().forEach(PageCache::closeFile);
        descriptors.clear();
    }

    private int getDescriptor(Path path) throws IOException {
        Integer descriptor = descriptors.get(path);
        if (descriptor == null) {
            try (Arena arena = Arena.ofConfined()) {
                descriptor = DiskOperations.READS.trackCall(path, () -> openFile(arena.allocateFrom(path.toString())));
            }
            if (descriptor < 0) {
                throw new IOException("cannot open " + path);
            }
            if (descriptors.size() == MAX_OPEN_FILE_COUNT) {
                closeFile(descriptors.sequencedValues().removeFirst());
            }
            descriptors.put(path, descriptor);
        }
        return descriptor;
    }

    private static int openFile(MemorySegment path) {
        try {
            int descriptor = (int) OPEN.invokeExact(path, O_RDONLY_CLOEXEC);
            FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM);
            return descriptor;
        } catch (Throwable e) {
            throw new IllegalStateException("open failed", e);
        }
    }

    private static long readBytes(int descriptor, MemorySegment ioVector, long offset) {
        try {
            return (long) PREADV2.invokeExact(descriptor, ioVector, 1, offset, RWF_NOWAIT);
        } catch (Throwable e) {
            throw new IllegalStateException("preadv2 failed", e);
        }
    }

    private static void closeFile(int descriptor) {
        try {
            CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("close failed", e);
        }
    }
}
