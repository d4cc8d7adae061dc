package dev.zaffre.table.placement;

import dev.zaffre.common.NodeAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The workers that have not responded to a download, so that each costs a list of copies one timeout, and not one for each file. Thread-safe. */
final class SourceFailures {
    static final Duration RETENTION = Duration.ofMinutes(5);

    private final LongSupplier nanoClock;
    private final Map<NodeAddress, Long> failureNanosBySource = new ConcurrentHashMap<>();

    SourceFailures(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void recordFailure(NodeAddress source) {
        failureNanosBySource.put(source, nanoClock.getAsLong());
    }

    void recordSuccess(NodeAddress source) {
        failureNanosBySource.remove(source);
    }

    /** Returns {@code sources} in their order, but those that have failed last. */
    List<NodeAddress> sortSources(List<NodeAddress> sources) {
        long nowNanos = nanoClock.getAsLong();
        failureNanosBySource.values().removeIf(nanos -> nowNanos - nanos > RETENTION.toNanos());
        Map<NodeAddress, Long> failures = Map.copyOf(failureNanosBySource);
        return sources.stream()
                .sorted(Comparator.comparing(failures::containsKey))
                .toList();
    }

    List<NodeAddress> excludeFailedSince(List<NodeAddress> sources, long startNanos) {
        return sources.stream()
                .filter(source -> failureNanosBySource.getOrDefault(source, startNanos) - startNanos <= 0)
                .toList();
    }
}
