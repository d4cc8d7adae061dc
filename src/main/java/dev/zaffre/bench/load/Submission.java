package dev.zaffre.bench.load;

import dev.zaffre.bench.check.DigestMode;
import dev.zaffre.bench.workload.RetailQuery;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query that a client is about to submit.
 *
 * @param className the row of the report that counts it
 * @param checkedQuery the query's parameters, if the oracle is to check its answer
 */
record Submission(
        String className,
        String queryName,
        String sql,
        Map<String, String> settings,
        @Nullable RetailQuery checkedQuery) {
    static Submission ofStatement(String className, String sql) {
        return new Submission(className, className, sql, Map.of(), null);
    }

    static Submission of(String className, RetailQuery query, boolean isChecked) {
        return new Submission(className, query.getName(), query.toSql(), Map.of(), isChecked ? query : null);
    }

    Submission withSettings(Map<String, String> newSettings) {
        return new Submission(className, queryName, sql, newSettings, checkedQuery);
    }

    DigestMode getDigestMode() {
        if (checkedQuery == null) {
            return DigestMode.COUNT_ONLY;
        }
        return checkedQuery.isOrdered() ? DigestMode.ORDERED : DigestMode.UNORDERED;
    }
}
