package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** The table versions that one query sees. No worker deletes their files until it is closed. Thread-safe. */
public final class TableSnapshot implements AutoCloseable {
    private final TableSet tables;
    private final Runnable releaseAction;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    TableSnapshot(TableSet tables, Runnable releaseAction) {
        this.tables = tables;
        this.releaseAction = releaseAction;
    }

    /** Returns the stored tables. The list is the same object in every snapshot until a table changes. */
    public List<TableSchema> listTables() {
        return tables.getSchemas();
    }

    /** Returns, in table order, the splits that the filter of {@code scan} does not exclude by their statistics. */
    public List<Split> listSplits(PlanNode.Scan scan) {
        TableVersion table = tables.findTable(scan.tableName());
        if (table == null || !table.getManifest().schema().version().equals(scan.tableVersion())) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Version " + scan.tableVersion() + " of table " + scan.tableName() + " no longer exists");
        }
        String failure = table.getManifest().schema().failure();
        if (failure != null) {
            throw new ZaffreException(ErrorCode.DATA_CORRUPT, failure);
        }
        return table.listSplits(scan);
    }

    public long countCandidateRows(PlanNode.Scan scan) {
        long rowCount = 0;
        for (Split split : listSplits(scan)) {
            rowCount += split.rowCount();
        }
        return rowCount;
    }

    /** Returns the name, such as {@code sales/part-0.parquet}, of the file of one of this snapshot's splits. */
    public String getFileName(long fileId) {
        return requireNonNull(tables.findFileName(fileId));
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            releaseAction.run();
        }
    }
}
