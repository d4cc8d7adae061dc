package dev.zaffre.coordinator;

import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import java.util.List;

/** The resources of a coordinator, apart from its spool. */
public final class CoordinatorSettings {
    public static final Setting<Integer> MINIMUM_WORKERS = Setting.ofInteger(
            "coordinator.minimum_workers",
            "Workers that a starting coordinator waits for, for up to 15 s, before it reports health.",
            0,
            100_000,
            _ -> 1);
    public static final Setting<Integer> THREADS = Setting.ofInteger(
            "coordinator.threads",
            "Threads that run the root tasks of queries, and threads that serve clients. Default: node.cpu_count, at least 2.",
            1,
            4096,
            configuration -> Math.max(2, configuration.get(NodeSettings.CPU_COUNT)));
    public static final Setting<Long> MEMORY_LIMIT = Setting.ofSize(
            "coordinator.memory_limit",
            "Memory for the root tasks of all queries. Default: 15% of node.memory.",
            configuration -> configuration.get(NodeSettings.MEMORY) / 100 * 15);
    public static final List<Setting<?>> ALL = List.of(MINIMUM_WORKERS, THREADS, MEMORY_LIMIT);

    private CoordinatorSettings() {}
}
