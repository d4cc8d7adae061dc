package dev.zaffre.sql;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.optimizer.OptimizerRule;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** The most recently used plans. Thread-safe. */
final class PlanCache {
    private static final int MAX_SQL_LENGTH = 4_096;
    private static final int RECENT_HASH_COUNT = 1_021;

    /** {@code syntax} is compared here, because only an entry is softly referenced. */
    private record Entry(@Nullable Statement syntax, QueryPlan plan, RecordingCatalog catalog) {}

    /** All that a plan depends on, apart from the catalog. One text may stand for several syntax trees. A plan that reads the
     * session's times is not cached. */
    private record Key(
            String text,
            int syntaxHash,
            List<Literal> parameters,
            Map<Integer, List<Literal>> arraysByIndex,
            Map<Integer, Type> declaredTypes,
            String user,
            ZoneId zone,
            ZoneId literalZone,
            String searchPath,
            @Nullable String temporarySchema,
            boolean usesViews,
            Set<OptimizerRule> disabledRules) {
        Key(SqlStatement statement) {
            this(
                    statement.text(),
                    QueryPlanner.refuseDeepNesting(() -> Objects.hashCode(statement.syntax())),
                    statement.parameters(),
                    statement.arraysByIndex(),
                    statement.declaredTypes(),
                    statement.session().user(),
                    statement.session().zone(),
                    statement.session().literalZone(),
                    statement.session().getSearchPath(),
                    statement.session().findTemporarySchema(),
                    statement.usesViews(),
                    statement.getDisabledRules());
        }
    }

    private final Cache<Key, Entry> entries;
    /** A plan is kept only if its statement came recently before. The collector would copy all others in vain. */
    private final AtomicIntegerArray recentHashes = new AtomicIntegerArray(RECENT_HASH_COUNT);

    PlanCache(int capacity) {
        this.entries =
                CacheBuilder.newBuilder().maximumSize(capacity).softValues().build();
    }

    /** Returns the plan of {@code statement}, unless an answer of the catalog that it relied on has changed. */
    @Nullable
    QueryPlan find(SqlStatement statement) {
        Entry entry = statement.text().length() > MAX_SQL_LENGTH ? null : entries.getIfPresent(new Key(statement));
        return entry != null
                        && QueryPlanner.refuseDeepNesting(() -> Objects.equals(entry.syntax(), statement.syntax()))
                        && entry.catalog().isCurrent()
                ? entry.plan()
                : null;
    }

    void put(SqlStatement statement, QueryPlan plan, RecordingCatalog catalog) {
        if (statement.computeLength() > MAX_SQL_LENGTH) {
            return;
        }
        Key key = new Key(statement);
        int hash = key.hashCode();
        if (recentHashes.getAndSet(Math.floorMod(hash, RECENT_HASH_COUNT), hash) == hash) {
            catalog.detachRules();
            entries.put(key, new Entry(statement.syntax(), plan, catalog));
        }
    }
}
