package dev.zaffre.bench.report;

import java.util.Map;
import java.util.TreeMap;

/**
 * What the nodes did between two snapshots.
 *
 * @param cpuCoresByNode the average number of busy cores
 * @param networkBytes the bytes that nodes sent to each other
 * @param cacheHitRates the rate of each pair of counters named {@code NAME_hits_total} and {@code NAME_misses_total}
 * @param counters the increase of each counter, summed over the nodes
 */
public record ClusterUsage(
        double seconds,
        Map<String, Double> cpuCoresByNode,
        double busiestNodeCpuCores,
        double medianNodeCpuCores,
        long networkBytes,
        Map<String, Double> cacheHitRates,
        Map<String, Double> counters) {
    private static final String CPU_COUNTER = "process_cpu_seconds_total";
    private static final String NETWORK_COUNTER = "zaffre_transport_sent_bytes_total";
    private static final String HITS_SUFFIX = "_hits_total";

    public static ClusterUsage between(MetricsSnapshot before, MetricsSnapshot after) {
        double seconds = (after.nanos() - before.nanos()) / 1e9;
        Map<String, Double> cpuCoresByNode = new TreeMap<>();
        Map<String, Double> counters = new TreeMap<>();
        before.countersByNode()
                .forEach((nodeId, oldValues) -> after.countersByNode()
                        .getOrDefault(nodeId, Map.of())
                        .forEach((name, value) -> {
                            double oldValue = oldValues.getOrDefault(name, 0.0);
                            // A counter that fell belongs to a node that restarted.
                            double increase = value < oldValue ? value : value - oldValue;
                            counters.merge(name, increase, Double::sum);
                            if (name.equals(CPU_COUNTER)) {
                                cpuCoresByNode.put(nodeId, increase / seconds);
                            }
                        }));
        Distribution cpuCores = Distribution.of(cpuCoresByNode.values().stream().mapToDouble(Double::doubleValue));
        long networkBytes = counters.getOrDefault(NETWORK_COUNTER, 0.0).longValue();
        return new ClusterUsage(
                seconds,
                cpuCoresByNode,
                cpuCores.max(),
                cpuCores.p50(),
                networkBytes,
                computeHitRates(counters),
                counters);
    }

    private static Map<String, Double> computeHitRates(Map<String, Double> counters) {
        Map<String, Double> hitRates = new TreeMap<>();
        counters.forEach((name, hitCount) -> {
            if (name.endsWith(HITS_SUFFIX)) {
                String cacheName = name.substring(0, name.length() - HITS_SUFFIX.length());
                double accessCount = hitCount + counters.getOrDefault(cacheName + "_misses_total", 0.0);
                if (accessCount > 0) {
                    hitRates.put(cacheName, hitCount / accessCount);
                }
            }
        });
        return hitRates;
    }
}
