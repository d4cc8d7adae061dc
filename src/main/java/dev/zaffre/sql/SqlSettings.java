package dev.zaffre.sql;

import dev.zaffre.common.Setting;
import dev.zaffre.sql.physical.SortStrategy;
import java.util.List;

/** The settings of the planner. */
public final class SqlSettings {
    public static final Setting<SortStrategy> SORT_STRATEGY = Setting.ofEnum(
            "sort.strategy",
            "How a large ORDER BY is distributed: merge, range, or auto, which partitions by range from 1M estimated rows.",
            SortStrategy.AUTO);
    public static final Setting<Integer> SHARED_IMAGE_ROW_LIMIT = Setting.ofInteger(
            "planner.shared_image_row_limit",
            "Rows of the largest table that is broadcast whole, and shared, although a query's filter is selective.",
            0,
            Integer.MAX_VALUE,
            _ -> 32_000_000);
    public static final Setting<Integer> PARTITIONED_JOIN_ROWS = Setting.ofInteger(
            "planner.partitioned_join_rows",
            "Estimated rows of a subquery from which its join with an input of similar size may be hash-partitioned instead of broadcast.",
            0,
            Integer.MAX_VALUE,
            _ -> 200_000);
    public static final Setting<Boolean> FORCE_RUNTIME_FILTERS = Setting.ofBoolean(
            "planner.force_runtime_filters",
            "Whether joins get runtime filters whatever they cost. It slows small queries down, and serves to test the filters on them.",
            false);
    public static final Setting<Integer> CACHE_SIZE = Setting.ofInteger(
            "planner.cache_size", "Plans that a coordinator keeps by their SQL text.", 0, 1_000_000, _ -> 4_096);
    public static final List<Setting<?>> ALL =
            List.of(SORT_STRATEGY, SHARED_IMAGE_ROW_LIMIT, PARTITIONED_JOIN_ROWS, FORCE_RUNTIME_FILTERS, CACHE_SIZE);

    private SqlSettings() {}
}
