package dev.zaffre.worker;

import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import dev.zaffre.storage.StorageSettings.CacheMode;
import java.util.List;

/** The resources of a worker. */
public final class WorkerSettings {
    public static final Setting<Integer> THREADS = Setting.ofInteger(
            "worker.threads",
            "Threads that run tasks. Default: node.cpu_count.",
            1,
            4096,
            configuration -> configuration.get(NodeSettings.CPU_COUNT));
    public static final Setting<Long> MEMORY_LIMIT = Setting.ofSize(
            "worker.memory_limit",
            "Memory for all queries; sorts and aggregations spill before it is full. Default: 30% of node.memory.",
            configuration -> configuration.get(NodeSettings.MEMORY) / 10 * 3);
    public static final Setting<Long> CACHE_LIMIT = Setting.ofSize(
            "worker.cache_limit",
            "Memory for the caches of columns, broadcast images and lookups together. Default: 50% of node.memory.",
            configuration -> configuration.get(NodeSettings.MEMORY) / 2);
    public static final Setting<Long> LOOKUP_CACHE_LIMIT = Setting.ofSize(
            "worker.lookup_cache_limit",
            "Memory for cached lookup rows, in place of their share. Default: 17% of worker.cache_limit.",
            configuration -> (long) (configuration.get(CACHE_LIMIT) * 0.17));
    public static final Setting<CacheMode> JOIN_INDEX = Setting.ofEnum(
            "worker.join_index",
            "Whether a worker stores, for each fact row, its dimension row and narrow dimension columns.",
            CacheMode.ON);
    public static final Setting<CacheMode> AGGREGATE_CACHE = Setting.ofEnum(
            "worker.aggregate_cache",
            "on or off: whether the column cache also holds the exact partial aggregates of splits, for queries that recur.",
            CacheMode.ON);

    public static final List<Setting<?>> ALL =
            List.of(THREADS, MEMORY_LIMIT, CACHE_LIMIT, LOOKUP_CACHE_LIMIT, JOIN_INDEX, AGGREGATE_CACHE);

    private WorkerSettings() {}
}
