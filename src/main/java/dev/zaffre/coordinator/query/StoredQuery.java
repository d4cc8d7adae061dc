package dev.zaffre.coordinator.query;

import dev.zaffre.columnar.Column;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.write.WritePlan;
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
        double workerCpuMs) {
    /** A write with a result has been committed. The truncation of a long text may have removed its first keyword. */
    boolean mayBeWrite() {
        return columns.equals(WritePlan.RESULT_COLUMNS)
                && (sql.length() > Query.MAX_SQL_LENGTH || Parser.startsWriteStatement(sql));
    }
}
