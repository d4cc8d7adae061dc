package dev.zaffre.worker;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps plans with many literals from blocking the network threads and from exhausting the heap. Thread-safe. */
final class LargePlans {
    /** Decoding and pruning for a plan of this encoded size take about a millisecond. */
    static final int MIN_ENCODED_SIZE = 32 << 10;

    /** The heap for each encoded byte: once for the plan, and once for the operators of each task. */
    private static final long EXPANSION_RATIO = 8;

    private final Executor executor = MoreExecutors.newSequentialExecutor(BlockingTasks::start);
    private final long maxEncodedBytes;

    @GuardedBy("this")
    private long encodedBytes;

    LargePlans(long heapLimit, int threadCount) {
        maxEncodedBytes = heapLimit / EXPANSION_RATIO / (1 + threadCount);
    }

    /** Returns the executor that prepares large plans, one at a time. */
    Executor getExecutor() {
        return executor;
    }

    /** Accounts for a plan until {@code release} completes. Throws BUSY if it does not fit beside other large plans. */
    void reserveHeap(int encodedSize, CompletableFuture<?> release) {
        synchronized (this) {
            if (encodedBytes > 0 && encodedBytes + encodedSize > maxEncodedBytes) {
                throw new ZaffreException(ErrorCode.BUSY, "Other large plans fill their share of the worker's heap");
            }
            encodedBytes += encodedSize;
        }
        var _ = release.whenComplete((_, _) -> releaseHeap(encodedSize));
    }

    private synchronized void releaseHeap(int encodedSize) {
        encodedBytes -= encodedSize;
    }
}
