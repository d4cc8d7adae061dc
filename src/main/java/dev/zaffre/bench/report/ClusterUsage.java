package dev.zaffre.bench.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
        double workerCpuCores,
        long networkBytes,
        Map<String, Double> cacheHitRates,
        Map<String, Double> counters,
        Map<String, RoleUsage> roles) {
    static final String CPU_COUNTER = "process_cpu_seconds_total";
    static final String NETWORK_COUNTER = "zaffre_transport_sent_bytes_total";
    private static final String QUERY_COUNTER = "zaffre_queries_admitted_total";
    private static final String HITS_SUFFIX = "_hits_total";

    public static ClusterUsage between(MetricsSnapshot before, MetricsSnapshot after) {
        double seconds = (after.nanos() - before.nanos()) / 1e9;
        Map<String, Double> cpuCoresByNode = new TreeMap<>();
        Map<String, Double> counters = new TreeMap<>();
        Map<String, List<Map<String, Double>>> nodesByRole = new HashMap<>();
        after.computeIncreases(before).forEach((nodeId, increases) -> {
            increases.forEach((name, increase) -> counters.merge(name, increase, Double::sum));
            cpuCoresByNode.put(nodeId, increases.getOrDefault(CPU_COUNTER, 0.0) / seconds);
            nodesByRole
                    .computeIfAbsent(identifyRole(increases.keySet()), _ -> new ArrayList<>())
                    .add(increases);
        });
        Map<String, RoleUsage> roles = new TreeMap<>();
        nodesByRole.forEach((role, nodes) ->
                roles.put(role, RoleUsage.of(nodes, seconds, counters.getOrDefault(QUERY_COUNTER, 0.0))));
        Distribution cpuCores = Distribution.of(cpuCoresByNode.values().stream().mapToDouble(Double::doubleValue));
        long networkBytes = counters.getOrDefault(NETWORK_COUNTER, 0.0).longValue();
        return new ClusterUsage(
                seconds,
                cpuCoresByNode,
                cpuCores.max(),
                cpuCores.p50(),
                nodesByRole.getOrDefault("worker", List.of()).stream()
                                .mapToDouble(node -> node.getOrDefault(CPU_COUNTER, 0.0))
                                .sum()
                        / seconds,
                networkBytes,
                computeHitRates(counters),
                counters,
                roles);
    }

    private static String identifyRole(Set<String> counterNames) {
        if (counterNames.contains(QUERY_COUNTER)) {
            return "coordinator";
        }
        return counterNames.contains("zaffre_lookup_requests_total") ? "lookup-simulator" : "worker";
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
