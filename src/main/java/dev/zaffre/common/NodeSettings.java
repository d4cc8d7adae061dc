package dev.zaffre.common;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;

/** The share of its machine that a node may use. The defaults of other settings derive from it. */
public final class NodeSettings {
    public static final Setting<Integer> CPU_COUNT = Setting.ofInteger(
            "node.cpu_count",
            "Cores that this node may use. Default: all, divided among the nodes of a local cluster.",
            1,
            4096,
            _ -> Runtime.getRuntime().availableProcessors());
    public static final Setting<Long> MEMORY = new Setting<>(
            "node.memory",
            "Memory that this node may use. Default: all, divided among the nodes of a local cluster.",
            NodeSettings::parseMemorySize,
            _ -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize());
    public static final Setting<Duration> WARM_UP = new Setting<>(
            "node.warm_up",
            "How long a coordinator or worker runs synthetic queries before it is ready, after several seconds of setup. "
                    + "Default: 20s divided by its cores, and at least 5s; 0 if it shares a machine and has fewer than 4 cores.",
            Units::parseDuration,
            configuration -> Duration.ofSeconds(
                    configuration.get(CPU_COUNT)
                                    >= Math.min(4, Runtime.getRuntime().availableProcessors())
                            ? Math.max(5, 20 / configuration.get(CPU_COUNT))
                            : 0));
    public static final Setting<Duration> SHUTDOWN_TIMEOUT = Setting.ofDuration(
            "node.shutdown_timeout",
            "How long after SIGTERM a coordinator lets its queries be read, and a worker lets its tasks finish.",
            "25s");

    public static final Setting<String> RACK = Setting.ofString(
            "node.rack",
            "The name of the rack, zone or other failure domain of this node. The copies of a file span racks.",
            "");

    public static final List<Setting<?>> ALL = List.of(CPU_COUNT, MEMORY, RACK, WARM_UP, SHUTDOWN_TIMEOUT);

    private NodeSettings() {}

    private static long parseMemorySize(String text) {
        long size = Units.parseSize(text);
        if (size < 1 << 20) {
            throw new IllegalArgumentException("expected at least 1MB; a number without a unit counts bytes");
        }
        return size;
    }
}
