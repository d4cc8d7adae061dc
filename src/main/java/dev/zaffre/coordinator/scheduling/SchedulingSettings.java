package dev.zaffre.coordinator.scheduling;

import dev.zaffre.common.Setting;
import dev.zaffre.dispatch.layout.LayoutSpec;
import java.time.Duration;
import java.util.List;

/** The shape of a query's tasks. */
public final class SchedulingSettings {
    public static final Setting<Integer> FAN_IN = Setting.ofInteger(
            "exchange.fan_in",
            "The most workers that one node starts a query on or gathers rows from; more are reached through a tree.",
            2,
            100_000,
            _ -> 32);
    public static final Setting<Integer> MAX_PARTITIONS = Setting.ofInteger(
            "exchange.max_partitions",
            "The most workers that one task partitions its rows among. With more workers than this, rows take two hops.",
            1,
            4096,
            _ -> 64);
    public static final Setting<Integer> MAX_STREAMS = Setting.ofInteger(
            "exchange.max_streams",
            "The most tasks of a shuffle for which each producer collects separate frames. With more, relays partition the rows again.",
            1,
            4096,
            _ -> LayoutSpec.Limits.DEFAULT_MAX_STREAM_COUNT);
    public static final Setting<Integer> ROWS_PER_TASK = Setting.ofInteger(
            "exchange.rows_per_task",
            "The input rows for which a fragment gets one more task.",
            1,
            Integer.MAX_VALUE,
            _ -> 100_000);
    public static final Setting<Integer> MAX_LISTED_SPLITS = Setting.ofInteger(
            "coordinator.max_listed_splits",
            "The most splits of a scan, after pruning, whose readers a coordinator computes one by one. A larger scan starts on every holder of its files.",
            0,
            Integer.MAX_VALUE,
            _ -> 4096);

    public static final Setting<Integer> RUNNING_SMALL_QUERIES = Setting.ofInteger(
            "coordinator.running_small_queries",
            "Interactive queries that a coordinator runs at a time on more than 256 workers. With fewer, it is multiplied by 2.",
            1,
            100_000,
            _ -> 80);

    public static final Setting<Integer> RUNNING_LARGE_QUERIES = Setting.ofInteger(
            "coordinator.running_large_queries",
            "Batch queries, and separately writes, that a coordinator runs at a time. While interactive queries are not delayed, it is multiplied by 3 + 256 / workers, and at most by 16. More of them use idle worker CPU, and delay interactive queries.",
            1,
            100_000,
            _ -> 4);

    public static final Setting<Duration> MAX_QUEUE_WAIT = Setting.ofDuration(
            "coordinator.max_queue_wait",
            "The longest expected wait with which a batch query is admitted; a quarter of it for an interactive one. Users and applications with less than half of the mean demand are refused only for their own backlog.",
            "1m");

    public static final Setting<HedgingMode> HEDGING = Setting.ofEnum(
            "query.hedging",
            "Whether replicas repeat the work of a late or failed worker for an interactive query. always is for tests: it hedges every query.",
            HedgingMode.ON);

    public static final Setting<Integer> HEDGE_BUDGET = Setting.ofInteger(
            "query.hedge_budget",
            "The percentage of interactive queries that a coordinator may hedge, beyond one a second and a burst of 100. Queries and hedges count once for every 8 workers, and a hedge that delivers the result counts half.",
            1,
            100,
            _ -> 5);

    public static final List<Setting<?>> ALL = List.of(
            HEDGING,
            HEDGE_BUDGET,
            MAX_QUEUE_WAIT,
            RUNNING_SMALL_QUERIES,
            RUNNING_LARGE_QUERIES,
            MAX_LISTED_SPLITS,
            FAN_IN,
            MAX_PARTITIONS,
            MAX_STREAMS,
            ROWS_PER_TASK);

    private SchedulingSettings() {}
}
