package dev.zaffre.sql;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.plan.QueryPlan;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** The most recently used plans for one list of tables, by SQL text and parameter values. Thread-safe. */
final class PlanCache {
    private static final int MAX_SQL_LENGTH = 4_096;
    private static final int RECENT_HASH_COUNT = 1_021;

    private record Entry(QueryPlan plan, RecordingCatalog catalog) {}

    private final Cache<SqlStatement, Entry> entries;
    /** A plan is kept only if its statement came recently before. The collector would copy all others in vain. */
    private final AtomicIntegerArray recentHashes = new AtomicIntegerArray(RECENT_HASH_COUNT);

    PlanCache(int capacity) {
        this.entries =
                CacheBuilder.newBuilder().maximumSize(capacity).softValues().build();
    }

    /** Returns the plan of {@code statement}, unless an answer of the catalog that it relied on has changed. */
    @Nullable
    QueryPlan find(SqlStatement statement) {
        Entry entry = entries.getIfPresent(statement);
        return entry != null && entry.catalog().isCurrent() ? entry.plan() : null;
    }

    void put(SqlStatement statement, QueryPlan plan, RecordingCatalog catalog) {
        if (statement.computeLength() > MAX_SQL_LENGTH) {
            return;
        }
        int hash = statement.hashCode();
        if (recentHashes.getAndSet(Math.floorMod(hash, RECENT_HASH_COUNT), hash) == hash) {
            entries.put(statement, new Entry(plan, catalog));
        }
    }
}
