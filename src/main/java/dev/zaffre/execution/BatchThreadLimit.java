package dev.zaffre.execution;

/**
 * Decides how many threads may run batch tasks. Priority among tasks does not help the network, planning and lookup threads of
 * an interactive query, which wait for the kernel's time slice at each hop while batch tasks occupy all cores. So batch
 * tasks leave a reserve while there are interactive queries, and most threads during a burst of them. Not thread-safe.
 */
final class BatchThreadLimit {
    /** A burst lasts this long after an interactive task was last queued, which covers a round trip to a lookup store. */
    static final long BURST_NANOS = 8_000_000;

    static final long RESERVE_NANOS = 2_000_000_000;

    /** Above this fraction of the time, bursts are a steady load, which must not take most threads from batch tasks. */
    private static final double MAX_BURST_FRACTION = 0.5;

    private static final int THREADS_PER_RESERVED_THREAD = 5;
    private static final int THREADS_PER_BURST_THREAD = 4;

    private final int threadCount;
    private final BacklogMeter bursts;
    private long lastInteractiveNanos;

    BatchThreadLimit(int threadCount, long nowNanos) {
        this.threadCount = threadCount;
        bursts = new BacklogMeter(nowNanos);
        lastInteractiveNanos = nowNanos - RESERVE_NANOS;
    }

    void recordInteractiveTask(long nowNanos) {
        if (nowNanos - lastInteractiveNanos < RESERVE_NANOS) {
            bursts.recordState(true, lastInteractiveNanos + Math.min(BURST_NANOS, nowNanos - lastInteractiveNanos));
        }
        bursts.recordState(false, nowNanos);
        lastInteractiveNanos = nowNanos;
    }

    /** Returns the limit, which is at least 1. */
    int computeLimit(long nowNanos) {
        long idleNanos = nowNanos - lastInteractiveNanos;
        if (idleNanos >= RESERVE_NANOS) {
            return threadCount;
        }
        return idleNanos < BURST_NANOS && bursts.getFraction() < MAX_BURST_FRACTION
                ? Math.max(1, threadCount / THREADS_PER_BURST_THREAD)
                : threadCount - threadCount / THREADS_PER_RESERVED_THREAD;
    }
}
