package dev.zaffre.sql;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.plan.QueryPlan;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently used plans for one list of tables, by SQL text. Thread-safe. */
final class PlanCache {
    private static final int MAX_SQL_LENGTH = 4_096;

    private record Entry(QueryPlan plan, RecordingCatalog catalog) {}

    private final int capacity;

    @GuardedBy("this")
    private final LinkedHashMap<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    PlanCache(int capacity) {
        this.capacity = capacity;
    }

    /** Returns the plan of {@code sql}, unless a uniqueness answer that it relied on has changed. */
    @Nullable
    QueryPlan find(String sql) {
        Entry entry;
        synchronized (this) {
            entry = entries.get(sql);
        }
        return entry != null && entry.catalog().isCurrent() ? entry.plan() : null;
    }

    synchronized void put(String sql, QueryPlan plan, RecordingCatalog catalog) {
        if (sql.length() <= MAX_SQL_LENGTH) {
            entries.put(sql, new Entry(plan, catalog));
        }
        if (entries.size() > capacity) {
            entries.pollFirstEntry();
        }
    }
}
