package dev.zaffre.execution.expression.function;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a kernel that copies its first argument, a string, to the Java heap one row at a time. Threads take turns with large
 * strings, so that all copies together fit a quarter of the heap.
 */
record HeapCopyingKernel(Kernel kernel) implements Kernel {
    /** The UTF-8 and UTF-16 forms of the argument and of the result. */
    private static final int HEAP_BYTES_PER_BYTE = 8;

    private static final int MAX_UNACCOUNTED_LENGTH = 64 << 10;
    private static final int MAX_LENGTH = (int)
            Math.min(Invocation.MAX_STRING_LENGTH / 2, Runtime.getRuntime().maxMemory() / 4 / HEAP_BYTES_PER_BYTE);
    private static final Semaphore AVAILABLE_LENGTH = new Semaphore(MAX_LENGTH);
    private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(100);

    @Override
    public void apply(Invocation invocation) {
        int length = 0;
        for (int row = 0; row < invocation.rowCount(); row++) {
            length = Math.max(
                    length,
                    invocation.isNull(row) ? 0 : invocation.getArgument(0).getStringLength(row));
        }
        if (length <= MAX_UNACCOUNTED_LENGTH) {
            kernel.apply(invocation);
            return;
        }
        if (length > MAX_LENGTH) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "A string of %s exceeds the maximum of %s for casts, letter case and regular expressions, which is 1/32 of a node's Java heap"
                            .formatted(Units.formatSize(length), Units.formatSize(MAX_LENGTH)));
        }
        while (!Uninterruptibles.tryAcquireUninterruptibly(AVAILABLE_LENGTH, length, CANCELLATION_CHECK_INTERVAL)) {
            Cancellation.throwIfCancelled();
        }
        try {
            kernel.apply(invocation);
        } finally {
            AVAILABLE_LENGTH.release(length);
        }
    }

    @Override
    public @Nullable Buffer getResultNulls(Invocation invocation) {
        return kernel.getResultNulls(invocation);
    }
}
