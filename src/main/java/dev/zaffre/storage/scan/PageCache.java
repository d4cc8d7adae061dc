package dev.zaffre.storage.scan;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.zaffre.memory.CLibrary;
import dev.zaffre.storage.segment.ByteSource;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Reads the bytes of a file that the kernel has in memory, and never waits for a disk. An execution thread thereby saves the
 * hand-off to an I/O thread, and finds the bytes in its own CPU cache.
 */
final class PageCache {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int RWF_NOWAIT = 8;
    private static final MethodHandle OPEN =
            CLibrary.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = CLibrary.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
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

    private PageCache() {}

    static <T> T readFile(Path path, ByteSource.Reader<T> reader) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment ioVector = arena.allocate(JAVA_LONG, 2);
            int descriptor = openFile(arena.allocateFrom(path.toString()));
            if (descriptor < 0) {
                throw new IOException("cannot open " + path);
            }
            try {
                return reader.readFrom((offset, target) -> {
                    ioVector.setAtIndex(JAVA_LONG, 0, target.address());
                    ioVector.setAtIndex(JAVA_LONG, 1, target.size());
                    if (readBytes(descriptor, ioVector, offset) != target.size()) {
                        throw new MissException();
                    }
                });
            } finally {
                closeFile(descriptor);
            }
        }
    }

    private static int openFile(MemorySegment path) {
        try {
            return (int) OPEN.invokeExact(path, O_RDONLY_CLOEXEC);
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
