package dev.zaffre.worker;

import dev.zaffre.common.Timers;
import dev.zaffre.execution.AllocationMeter;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * Names the attempt that is about to exhaust the heap. A process exits at once when that happens, so the evidence must leave
 * before; journal/failure-policy.md. Not thread-safe.
 */
final class HeapMonitor {
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

    private static final int WINDOW_SAMPLE_COUNT = 40;

    /** The heap is in danger if it has no room for this many times the growth of the last window. */
    private static final int GROWTH_FACTOR = 3;

    /**
     * @param retainedBytes the old generation, which includes large arrays
     * @param byteCountsByAttemptId the allocations since the previous sample
     */
    record Sample(long retainedBytes, Map<String, Long> byteCountsByAttemptId) {}

    private final long heapLimit;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    HeapMonitor(long heapLimit) {
        this.heapLimit = heapLimit;
    }

    /** Samples this process on {@code scheduler}, and passes the id of each suspected attempt to {@code listener}. */
    static void start(ScheduledExecutorService scheduler, AllocationMeter allocations, Consumer<String> listener) {
        // Under G1, only the old generation supports thresholds.
        List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP
                        && pool.isUsageThresholdSupported()
                        && !pool.getName().contains("Young"))
                .toList();
        HeapMonitor monitor = new HeapMonitor(Runtime.getRuntime().maxMemory());
        Timers.scheduleRepeatedly(scheduler, SAMPLE_INTERVAL, () -> {
            long retainedBytes =
                    pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
            monitor.addSample(new Sample(retainedBytes, allocations.drainAllocations()))
                    .ifPresent(listener);
        });
    }

    /** Returns the attempt that has allocated about as much as the heap's dangerous growth, and more than all other attempts. */
    Optional<String> addSample(Sample sample) {
        samples.addLast(sample);
        if (samples.size() > WINDOW_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        long growthBytes = sample.retainedBytes() - samples.getFirst().retainedBytes();
        if (growthBytes <= 0 || GROWTH_FACTOR * growthBytes < heapLimit - sample.retainedBytes()) {
            return Optional.empty();
        }
        Map<String, Long> byteCountsByAttemptId = new HashMap<>();
        samples.forEach(each ->
                each.byteCountsByAttemptId().forEach((id, count) -> byteCountsByAttemptId.merge(id, count, Long::sum)));
        long allocatedBytes = byteCountsByAttemptId.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        // The regions of a large array have more bytes than the array.
        return byteCountsByAttemptId.entrySet().stream()
                .filter(entry -> 2 * entry.getValue() > Math.max(growthBytes, allocatedBytes))
                .map(Map.Entry::getKey)
                .findAny();
    }
}
