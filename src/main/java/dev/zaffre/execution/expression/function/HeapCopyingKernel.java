package dev.zaffre.execution.expression.function;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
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
public record HeapCopyingKernel(Kernel kernel, boolean parsesArguments) implements Kernel {
    /** The UTF-8 and UTF-16 forms of the argument and of the result. */
    private static final int HEAP_BYTES_PER_BYTE = 8;

    private static final int MAX_UNACCOUNTED_LENGTH = 64 << 10;
    private static final int MAX_LENGTH = (int)
            Math.min(Invocation.MAX_STRING_LENGTH / 2, Runtime.getRuntime().maxMemory() / 4 / HEAP_BYTES_PER_BYTE);
    private static final Semaphore AVAILABLE_LENGTH = new Semaphore(MAX_LENGTH);
    private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(100);

    /** The objects of an array's elements or of JSON's members take up to this many times the heap of a text. */
    private static final int PARSED_WEIGHT = 8;

    HeapCopyingKernel(Kernel kernel) {
        this(kernel, /* parsesArguments= */ false);
    }

    /** Wraps a kernel that divides any of its string arguments into objects. */
    static Kernel wrapParser(Kernel kernel) {
        return new HeapCopyingKernel(kernel, /* parsesArguments= */ true);
    }

    @Override
    public void apply(Invocation invocation) {
        int length = 0;
        for (Vector argument : parsesArguments
                ? invocation.arguments()
                : invocation.arguments().subList(0, 1)) {
            for (int row = 0; row < invocation.rowCount() && argument.getLayout() == Layout.STRING; row++) {
                length = Math.max(length, invocation.isNull(row) ? 0 : argument.getStringLength(row));
            }
        }
        int weight = parsesArguments ? PARSED_WEIGHT : 1;
        if (length <= MAX_UNACCOUNTED_LENGTH) {
            kernel.apply(invocation);
            return;
        }
        if (length > MAX_LENGTH / weight) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "A string of %s exceeds the maximum of %s for %s, which is 1/%d of a node's Java heap"
                            .formatted(
                                    Units.formatSize(length),
                                    Units.formatSize(MAX_LENGTH / weight),
                                    parsesArguments ? "arrays and JSON" : "casts, letter case and regular expressions",
                                    32 * weight));
        }
        while (!Uninterruptibles.tryAcquireUninterruptibly(
                AVAILABLE_LENGTH, length * weight, CANCELLATION_CHECK_INTERVAL)) {
            Cancellation.throwIfCancelled();
        }
        try {
            kernel.apply(invocation);
        } finally {
            AVAILABLE_LENGTH.release(length * weight);
        }
    }

    @Override
    public @Nullable Buffer getResultNulls(Invocation invocation) {
        return kernel.getResultNulls(invocation);
    }
}
