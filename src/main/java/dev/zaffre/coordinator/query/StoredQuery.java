package dev.zaffre.coordinator.query;

import dev.zaffre.columnar.Column;
import java.util.List;

/** What a coordinator stores with a persisted result, to restore its query. It is a stored format. */
record StoredQuery(
        String userName,
        String sql,
        List<Column> columns,
        boolean retainsRows,
        long submissionMicros,
        long queuedNanos,
        long executionNanos,
        double planningMs,
        int retryCount,
        double workerCpuMs) {}
