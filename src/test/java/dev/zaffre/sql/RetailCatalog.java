package dev.zaffre.sql;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Catalog;
import java.util.List;

/** Tables with the statistics of a large retail dataset, and one with awkward columns. */
public final class RetailCatalog implements Catalog {
    private static final Type PRICE = Type.decimal(10, 2);
    private static final Type AMOUNT = Type.decimal(12, 2);

    List<TableSchema> tables = List.of(
            createTable(
                    "sales",
                    200_000_000,
                    null,
                    createColumn("sale_id", Type.BIGINT, 200_000_000),
                    new TableColumn(
                            "sale_date",
                            Type.DATE,
                            730,
                            4,
                            new Literal(Type.DATE, "2025-01-01"),
                            new Literal(Type.DATE, "2026-12-31")),
                    createColumn("sale_time", Type.TIMESTAMP, 60_000_000),
                    createColumn("store_id", Type.INTEGER, 1_000),
                    createColumn("product_id", Type.BIGINT, 12_000_000),
                    createColumn("customer_id", Type.BIGINT, 20_000_000),
                    createColumn("channel", Type.VARCHAR, 4),
                    createColumn("quantity", Type.INTEGER, 10),
                    createColumn("unit_price", PRICE, 100_000),
                    createColumn("amount", AMOUNT, 500_000)),
            createTable(
                    "product",
                    12_000_000,
                    null,
                    createColumn("product_id", Type.BIGINT, 12_000_000),
                    createColumn("sku", Type.VARCHAR, 12_000_000),
                    createColumn("product_name", Type.VARCHAR, 12_000_000),
                    createColumn("brand", Type.VARCHAR, 5_000),
                    createColumn("category", Type.VARCHAR, 40),
                    createColumn("subcategory", Type.VARCHAR, 400),
                    createColumn("unit_cost", PRICE, 100_000),
                    new TableColumn("description", Type.VARCHAR, 12_000_000, 150, null, null)),
            createTable(
                    "store",
                    1_000,
                    null,
                    createColumn("store_id", Type.INTEGER, 1_000),
                    createColumn("store_name", Type.VARCHAR, 1_000),
                    createColumn("region", Type.VARCHAR, 8)),
            createTable(
                    "customer_profile",
                    20_000_000,
                    "customer_id",
                    createColumn("customer_id", Type.BIGINT, 20_000_000),
                    createColumn("segment", Type.VARCHAR, 12),
                    createColumn("loyalty_tier", Type.VARCHAR, 4),
                    createColumn("city", Type.VARCHAR, 2_000),
                    createColumn("birth_year", Type.INTEGER, 80),
                    createColumn("lifetime_value", AMOUNT, 1_000_000)),
            createTable(
                    "Events",
                    100,
                    null,
                    createColumn("UserId", Type.BIGINT, 10),
                    createColumn("date", Type.DATE, 10),
                    createColumn("value", Type.DOUBLE, 10),
                    createColumn("year", Type.SMALLINT, 10),
                    createColumn("count", Type.INTEGER, 10),
                    new TableColumn("tags", null, 0, 0, null, null)));

    boolean knowsUniqueKeys = true;
    long scannedRowCount;
    int workerCount = 300;
    double lookupMissRate;
    int clusterVersion = Integer.MAX_VALUE;
    List<String> hashColumns = List.of();
    long candidateRowCount = Long.MAX_VALUE;

    static TableSchema createTable(String name, long rowCount, String lookupKey, TableColumn... columns) {
        return new TableSchema(name, "v1", List.of(columns), rowCount, lookupKey);
    }

    static TableColumn createColumn(String name, Type type, long distinctCount) {
        return new TableColumn(name, type, distinctCount, 12, null, null);
    }

    @Override
    public List<TableSchema> listTables() {
        return tables;
    }

    @Override
    public long countCandidateRows(PlanNode.Scan scan) {
        return candidateRowCount;
    }

    @Override
    public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
        return knowsUniqueKeys && columnNames.contains(table.name() + "_id");
    }

    @Override
    public boolean supportsVersion(int version) {
        return version <= clusterVersion;
    }

    @Override
    public double getLookupMissRate(String tableName) {
        return lookupMissRate;
    }

    @Override
    public int getWorkerCount() {
        return workerCount;
    }

    @Override
    public ScanProperties describeScan(PlanNode.Scan scan) {
        return scan.tableName().equals("sales")
                ? new ScanProperties(hashColumns, workerCount, workerCount, scannedRowCount)
                : ScanProperties.ofUndistributed(workerCount, 0);
    }
}
