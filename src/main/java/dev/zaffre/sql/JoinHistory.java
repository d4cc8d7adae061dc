package dev.zaffre.sql;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Set;

/** The large tables that recent statements of this coordinator could have joined as a shared image. Thread-safe. */
final class JoinHistory {
    /** A table, and the names of all tables of its statement. */
    record Use(String tableName, Set<String> statementTableNames) {}

    private static final int MAX_USE_COUNT = 4_096;
    private static final Duration MAX_IDLE_TIME = Duration.ofHours(1);

    private final Cache<Use, Boolean> uses = CacheBuilder.newBuilder()
            .maximumSize(MAX_USE_COUNT)
            .expireAfterAccess(MAX_IDLE_TIME)
            .build();

    boolean contains(Use use) {
        return uses.getIfPresent(use) != null;
    }

    void add(Use use) {
        uses.put(use, true);
    }
}
