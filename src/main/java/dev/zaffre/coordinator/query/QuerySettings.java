package dev.zaffre.coordinator.query;

import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import dev.zaffre.common.Units;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** The settings of a query's client-facing life. */
public final class QuerySettings {
    public static final Setting<Duration> IDLE_TIMEOUT = Setting.ofDuration(
            "query.idle_timeout", "How long after its client's last request a query expires.", "30m");
    public static final Setting<Duration> TIMEOUT =
            Setting.ofDuration("query.timeout", "How long after its submission a query must be SPOOLED.", "24h");
    public static final Setting<Integer> MAX_OPEN_COUNT = Setting.ofInteger(
            "query.max_open_count",
            "Queries that a coordinator keeps open; more are BUSY. Default: one for each 256KB of node.memory.",
            1,
            Integer.MAX_VALUE,
            configuration -> Math.clamp(configuration.get(NodeSettings.MEMORY) >> 18, 4096, 1 << 20));
    public static final Setting<Integer> MAX_EXPORT_COUNT = Setting.ofInteger(
            "query.max_export_count",
            "Queries of a coordinator that expect over 100,000 rows and are not yet SPOOLED; more are BUSY. Default: one for each MB of node.memory, from 1,024 to 8,192.",
            1,
            Integer.MAX_VALUE,
            configuration -> Math.clamp(configuration.get(NodeSettings.MEMORY) >> 20, 1024, 8192));
    public static final Setting<OptionalLong> HEAP_LIMIT = new Setting<>(
            "query.heap_limit",
            "Java heap for the statements and plans of a coordinator's queries; more are BUSY. Default: a third of the heap.",
            text -> OptionalLong.of(Units.parseSize(text)),
            _ -> OptionalLong.empty());
    public static final List<Setting<?>> ALL =
            List.of(IDLE_TIMEOUT, TIMEOUT, MAX_OPEN_COUNT, MAX_EXPORT_COUNT, HEAP_LIMIT);

    private QuerySettings() {}
}
