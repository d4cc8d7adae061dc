package dev.zaffre.storage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.storage.replica.BlockingHandlers;
import dev.zaffre.storage.replica.Holdings;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Connects the parts with which a coordinator changes tables. Thread-safe. */
final class TableChanges {
    private final Supplier<CatalogChange> beginChange;
    private final TableWriter tables;
    private final RowWriter rows;
    private final TableMaintenance maintenance;
    private final PlacementWriter placement;
    private volatile Predicate<String> isLookupTable = _ -> false;

    TableChanges(
            NodeAddress ownAddress,
            StorageDirectory directory,
            TablePins pins,
            Holdings holdings,
            Supplier<CatalogChange> beginChange) {
        this.beginChange = beginChange;
        WorkerCalls workerCalls = new WorkerCalls(holdings);
        FileImporter importer = new FileImporter(ownAddress, directory, holdings, workerCalls);
        RewriteCalls rewriteCalls = new RewriteCalls(holdings, workerCalls);
        RevisionCommitter committer = new RevisionCommitter(workerCalls);
        tables = new TableWriter(importer, workerCalls);
        rows = new RowWriter(importer, rewriteCalls, new RowSearch(holdings, workerCalls), committer);
        maintenance = new TableMaintenance(pins, holdings, rewriteCalls, committer, beginChange);
        placement = new PlacementWriter(pins, holdings, workerCalls, committer, beginChange);
    }

    /** Handles the changes of {@link TableAdministration}. */
    void registerHandlers(BlockingHandlers handlers, Supplier<TableAdministration.TableList> listTables) {
        handlers.register(TableAdministration.CHANGE_TABLE, (client, request) -> {
            if (request.action() != TableAdministration.Action.DROP) {
                refuseLookupTable(request.tableName());
            }
            try (CatalogChange change = beginChange.get()) {
                change.setClient(client);
                tables.applyChange(request, change);
            }
            return listTables.get();
        });
        handlers.register(TableAdministration.APPEND_ROWS, (client, request) -> {
            refuseLookupTable(request.tableName());
            try (CatalogChange change = beginChange.get()) {
                change.setClient(client);
                return rows.appendRows(request, change);
            }
        });
        handlers.register(TableAdministration.DELETE_ROWS, (client, request) -> {
            refuseLookupTable(request.tableName());
            try (CatalogChange change = beginChange.get()) {
                change.setClient(client);
                return rows.deleteRows(request, change);
            }
        });
    }

    TableMaintenance getMaintenance() {
        return maintenance;
    }

    void setLookupTables(Predicate<String> isLookupTable) {
        this.isLookupTable = isLookupTable;
    }

    private void refuseLookupTable(String tableName) {
        if (isLookupTable.test(tableName)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Cannot add or change table " + tableName + ": a lookup table has that name");
        }
    }

    PlacementWriter getPlacement() {
        return placement;
    }
}
