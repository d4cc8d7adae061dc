package dev.zaffre.broadcast.cache;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.zaffre.common.Units;
import dev.zaffre.memory.CLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Allocates the blocks of a file, for which the JDK has no call. A store to a mapped page without a block would fail with
 * a signal, which ends the process if native code receives it.
 */
final class DiskSpace {
    private static final int O_WRONLY = 1;
    private static final int EINTR = 4;
    private static final int ENOSPC = 28;

    private static final MethodHandle OPEN =
            CLibrary.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle POSIX_FALLOCATE =
            CLibrary.linkFunction("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle CLOSE = CLibrary.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private DiskSpace() {}

    /** Allocates the first {@code size} bytes of the existing file {@code path}. */
    static void allocateBlocks(Path path, long size) throws IOException {
        int errorNumber = EINTR;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
            if (descriptor < 0) {
                throw new IOException("cannot open " + path.getFileName());
            }
            while (errorNumber == EINTR) {
                errorNumber = (int) POSIX_FALLOCATE.invokeExact(descriptor, 0L, size);
            }
            CLOSE.invokeExact(descriptor);
        } catch (IOException e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("posix_fallocate failed", e);
        }
        if (errorNumber != 0) {
            throw new IOException(
                    (errorNumber == ENOSPC ? "no space is left for " : "errno " + errorNumber + " in allocating ")
                            + Units.formatSize(size));
        }
    }
}
