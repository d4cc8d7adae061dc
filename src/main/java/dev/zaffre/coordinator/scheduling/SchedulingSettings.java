package dev.zaffre.coordinator.scheduling;

import dev.zaffre.common.Setting;
import java.util.List;

/** The shape of a query's tasks. */
public final class SchedulingSettings {
    public static final Setting<Integer> FAN_IN = Setting.ofInteger(
            "exchange.fan_in",
            "The most tasks whose rows one task combines or merges; more are gathered through a tree.",
            2,
            100_000,
            _ -> 32);
    public static final Setting<Integer> MAX_PARTITIONS = Setting.ofInteger(
            "exchange.max_partitions", "The most tasks that a partitioned aggregation or sort uses.", 1, 4096, _ -> 64);
    public static final Setting<Integer> ROWS_PER_TASK = Setting.ofInteger(
            "exchange.rows_per_task",
            "The input rows for which a fragment gets one more task.",
            1,
            Integer.MAX_VALUE,
            _ -> 100_000);
    public static final List<Setting<?>> ALL = List.of(FAN_IN, MAX_PARTITIONS, ROWS_PER_TASK);

    private SchedulingSettings() {}
}
