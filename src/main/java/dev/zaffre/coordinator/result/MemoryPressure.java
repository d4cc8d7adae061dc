package dev.zaffre.coordinator.result;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Reacts while workers keep rejecting an admitted query for lack of memory or spill space. First queries with idle clients are
 * suspended. Then new queries of the same user and class are refused. Other users may
 * have memory left. Thread-safe.
 */
public final class MemoryPressure {
    private static final Duration WAIT_BEFORE_SUSPENSION = Duration.ofSeconds(1);
    public static final Duration MAX_WAIT = Duration.ofSeconds(10);
    /** It is longer than the interval between the attempts of a rejected query. */
    private static final Duration REFUSAL_TIME = Duration.ofMillis(400);

    /** It is longer than the interval at which a blocked root task checks its client. */
    private static final Duration PRESSURE_TIME = Duration.ofMillis(1500);

    private final LongSupplier clock;
    private final Cache<List<Object>, Boolean> refusedFlows =
            CacheBuilder.newBuilder().expireAfterWrite(REFUSAL_TIME).build();

    private volatile long suspendingUntilNanos;

    /** {@code clock} gives System.nanoTime. */
    public MemoryPressure(LongSupplier clock) {
        this.clock = clock;
        suspendingUntilNanos = clock.getAsLong();
    }

    /** {@code waitTime} counts from the first of the query's consecutive rejections. */
    public void recordRejection(Workload workload, Duration waitTime) {
        if (waitTime.compareTo(WAIT_BEFORE_SUSPENSION) > 0) {
            suspendingUntilNanos = clock.getAsLong() + PRESSURE_TIME.toNanos();
        }
        if (waitTime.compareTo(MAX_WAIT) > 0) {
            refusedFlows.put(createFlowKey(workload), true);
        }
    }

    /** Returns whether queries with idle clients should release their workers. */
    public boolean requiresSuspension() {
        return clock.getAsLong() - suspendingUntilNanos < 0;
    }

    /** Throws BUSY during a shortage. */
    public void checkCapacity(Workload workload) {
        if (refusedFlows.getIfPresent(createFlowKey(workload)) != null) {
            String groupLimit = workload.memoryLimit() == Long.MAX_VALUE
                    ? ""
                    : ", or memory_limit of resource group " + workload.group();
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Worker memory (worker.memory_limit" + groupLimit
                            + ") is exhausted, and admitted queries wait for it");
        }
    }

    /** One interactive application never causes the refusal of another. */
    private static List<Object> createFlowKey(Workload workload) {
        return workload.interactive() ? List.of(workload.user(), workload.application()) : List.of(workload.user());
    }
}
