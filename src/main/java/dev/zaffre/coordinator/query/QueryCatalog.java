package dev.zaffre.coordinator.query;

import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.StatementDescription;
import java.util.List;

/** What a client can learn without running a query. Thread-safe. */
public interface QueryCatalog {
    List<TableSchema> listTables();

    /** Plans {@code sql} without parameter values, or throws a ZaffreException. It belongs on a planning thread. */
    StatementDescription describeStatement(String sql);
}
