package dev.zaffre.sql;

import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.parser.LruCache;
import org.jspecify.annotations.Nullable;

/** The most recently used plans for one list of tables, by SQL text. Thread-safe. */
final class PlanCache {
    private static final int MAX_SQL_LENGTH = 4_096;

    private record Entry(QueryPlan plan, RecordingCatalog catalog) {}

    private final LruCache<String, Entry> entries;

    PlanCache(int capacity) {
        this.entries = new LruCache<>(capacity);
    }

    /** Returns the plan of {@code sql}, unless a uniqueness answer that it relied on has changed. */
    @Nullable
    QueryPlan find(String sql) {
        Entry entry = entries.find(sql);
        return entry != null && entry.catalog().isCurrent() ? entry.plan() : null;
    }

    void put(String sql, QueryPlan plan, RecordingCatalog catalog) {
        if (sql.length() <= MAX_SQL_LENGTH) {
            entries.put(sql, new Entry(plan, catalog));
        }
    }
}
