package dev.zaffre.table.write;

import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.write.InternalQuery;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.TableSnapshot;
import java.time.Duration;

/** What a coordinator supplies to one write statement. */
public interface StatementContext {
    /** A {@code plan}, and the {@code tables} that it reads. */
    record Attempt(WritePlan plan, TableSnapshot tables) {}

    String getUserName();

    WriteJob getJob();

    /** Gives {@code change} the statement's author and preconditions. */
    void configureChange(CatalogChange change);

    /** Plans the statement for the latest tables, which the caller closes. */
    Attempt planAgain();

    /** Plans the statement for {@code tables}. */
    WritePlan planStatement(TableSnapshot tables);

    /** {@code query} reads versions of {@code tables}. */
    QueryPlan planInternalQuery(TableSnapshot tables, InternalQuery query);

    StorageQuota getStorageQuota();

    /** Returns the limit of each wait for another write's reservation; zero if there is none. */
    Duration getLockTimeout();
}
