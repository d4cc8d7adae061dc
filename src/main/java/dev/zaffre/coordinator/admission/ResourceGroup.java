package dev.zaffre.coordinator.admission;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Setting;
import dev.zaffre.common.Units;
import java.time.Duration;
import java.util.List;

/** The priority and the limits of each user in a group. An absent limit is the largest value of its type. */
public record ResourceGroup(
        String name,
        int priority,
        QueryClass queryClass,
        int maxRunningQueries,
        long memoryLimit,
        long spoolLimit,
        long storageLimit,
        Duration maxRunTime) {
    /** The class of a group's queries. */
    public enum QueryClass {
        /** It follows from each query's cost. */
        AUTOMATIC,
        INTERACTIVE,
        BATCH
    }

    private static final Setting<Integer> PRIORITY =
            Setting.ofInteger("priority", "A user's share relative to other users.", 1, 1000, _ -> 1);
    private static final Setting<QueryClass> CLASS =
            Setting.ofEnum("class", "The class of the queries.", QueryClass.AUTOMATIC);
    private static final Setting<Integer> MAX_RUNNING_QUERIES = Setting.ofInteger(
            "max_running_queries",
            "A user's RUNNING queries on each coordinator.",
            1,
            Integer.MAX_VALUE,
            _ -> Integer.MAX_VALUE);
    private static final Setting<Long> MEMORY_LIMIT =
            Setting.ofSize("memory_limit", "A user's memory on each worker.", _ -> Long.MAX_VALUE);
    private static final Setting<Long> SPOOL_LIMIT =
            Setting.ofSize("spool_limit", "A user's spool space on each coordinator.", _ -> Long.MAX_VALUE);
    private static final Setting<Long> STORAGE_LIMIT =
            Setting.ofSize("storage_limit", "One copy of the tables that a user owns.", _ -> Long.MAX_VALUE);
    private static final Setting<Duration> MAX_RUN_TIME = new Setting<>(
            "max_run_time",
            "How long a query may be RUNNING.",
            Units::parseDuration,
            _ -> Duration.ofNanos(Long.MAX_VALUE));

    public static final ResourceGroup DEFAULT = create("default", Configuration.DEFAULTS);

    /** Throws INVALID_CONFIGURATION if {@code properties} has an unknown key or an invalid value. */
    static ResourceGroup create(String name, Configuration properties) {
        properties.validate(
                List.of(PRIORITY, CLASS, MAX_RUNNING_QUERIES, MEMORY_LIMIT, SPOOL_LIMIT, STORAGE_LIMIT, MAX_RUN_TIME));
        return new ResourceGroup(
                name,
                properties.get(PRIORITY),
                properties.get(CLASS),
                properties.get(MAX_RUNNING_QUERIES),
                properties.get(MEMORY_LIMIT),
                properties.get(SPOOL_LIMIT),
                properties.get(STORAGE_LIMIT),
                properties.get(MAX_RUN_TIME));
    }
}
