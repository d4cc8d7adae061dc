package dev.zaffre.sql;

import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The catalog of a query that a write has derived from an authorized statement. {@code tablesByName} hide those of {@code catalog}. */
record InternalCatalog(Catalog catalog, Map<String, TableSchema> tablesByName) implements Catalog {
    @Override
    public List<TableSchema> listTables() {
        return catalog.listTables();
    }

    @Override
    public List<TableSchema> findTables(String name) {
        TableSchema table = tablesByName.get(name);
        return table == null ? catalog.findTables(name) : List.of(table);
    }

    @Override
    public List<MaterializedView> listViews(TableSchema table) {
        return tablesByName.isEmpty() ? catalog.listViews(table) : List.of();
    }

    @Override
    public @Nullable MaterializedView findView(String name) {
        return catalog.findView(name);
    }

    @Override
    public @Nullable PlainView findPlainView(String key) {
        return catalog.findPlainView(key);
    }

    @Override
    public Collection<String> listSchemaNames() {
        return catalog.listSchemaNames();
    }

    @Override
    public long countCandidateRows(PlanNode.Scan scan) {
        return catalog.countCandidateRows(scan);
    }

    @Override
    public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
        return catalog.isUniqueKey(table, columnNames);
    }

    @Override
    public int getWorkerCount() {
        return catalog.getWorkerCount();
    }

    @Override
    public ScanProperties describeScan(PlanNode.Scan scan) {
        return catalog.describeScan(scan);
    }
}
