package dev.zaffre.coordinator.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Futures;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A cluster with the tables {@code sales} and {@code product}, and the table commands that tests of views need. */
final class ViewCluster implements AutoCloseable {
    /** The queries of the views, by name. They have a hash distribution, a join, no partitions, and coarser partitions. */
    static final Map<String, String> QUERIES = Map.of(
            "by_product", "SELECT day, product_id, count(*) AS n, sum(amount) AS total FROM sales GROUP BY 1, 2",
            "by_category",
                    "SELECT day, category, sum(amount * cost) AS total FROM sales s JOIN product p ON s.product_id = p.id GROUP BY 1, 2",
            "by_store", "SELECT store, min(amount) AS low, max(id) AS last_id, count(*) AS n FROM sales GROUP BY 1",
            "by_month",
                    "SELECT date_trunc('month', day::timestamp) AS month, sum(amount) AS total FROM sales GROUP BY 1");

    static final Map<String, String> SALES_LAYOUT = Map.of("partition_by", "day", "file_rows", "1000");

    final WriteCluster cluster;

    private final Path root;
    private final AtomicInteger fileCount = new AtomicInteger();

    ViewCluster(Path root, Map<String, String> settings) throws IOException {
        this.root = root;
        cluster = new WriteCluster(root, settings);
    }

    /** Returns a query of the sales with ids from {@code start} to {@code end}, on the {@code day} that follows from {@code range}. */
    static String selectSales(int start, int end, String day) {
        return ("SELECT range AS id, DATE '2026-01-01' + (%s)::INT AS day, (range %% 7)::INT AS store,"
                        + " nullif(range * 31 %% 103, 0) AS product_id, (range %% 1000)::INT AS amount FROM range(%d, %d)")
                .formatted(day, start, end);
    }

    static String selectProducts(String category, String name) {
        return "SELECT range AS id, %s AS category, (range %% 9)::INT AS cost, %s AS name FROM range(100)"
                .formatted(category, name);
    }

    /** Adds 1,000 sales for each of 40 days, and all views. */
    void createTablesAndViews(Map<String, String> salesLayout) {
        cluster.addTable("sales", writeFile(selectSales(0, 40_000, "range // 1000")), salesLayout);
        cluster.addTable("product", writeFile(selectProducts("'c' || range % 5", "'first'")), Map.of());
        QUERIES.forEach((name, query) -> fetchRows("CREATE MATERIALIZED VIEW %s %s AS %s"
                .formatted(name, name.equals("by_product") ? "WITH (distribute_by = 'hash(product_id)')" : "", query)));
    }

    Path writeFile(String query) {
        Path path = root.resolve("source-" + fileCount.incrementAndGet() + ".parquet");
        DuckDb.writeParquet(path, query);
        return path;
    }

    List<String> fetchRows(String sql) {
        try {
            return cluster.fetchRows(sql);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void appendRows(String tableName, String query, @Nullable String replacedPredicate) {
        var _ = Futures.getResult(cluster.startCommand(
                TableAdministration.APPEND_ROWS,
                new TableAdministration.Append(
                        tableName, WriteCluster.createSource(writeFile(query), Map.of()), replacedPredicate, null)));
    }

    void deleteRows(String tableName, String predicate) {
        var _ = Futures.getResult(cluster.startCommand(
                TableAdministration.DELETE_ROWS, new TableAdministration.Deletion(tableName, predicate)));
    }

    void replaceTable(String tableName, String query) {
        changeTable(new TableChange(Action.REPLACE, tableName, WriteCluster.createSource(writeFile(query), Map.of())));
    }

    void changeTable(TableChange change) {
        var _ = Futures.getResult(cluster.startCommand(TableAdministration.CHANGE_TABLE, change));
    }

    List<TableSummary> listTables() {
        return Futures.getResult(cluster.startCommand(TableAdministration.LIST_TABLES, Empty.INSTANCE))
                .tables();
    }

    TableSummary getSummary(String name) {
        return listTables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    long countUncoveredRows(String viewName) {
        return requireNonNull(getSummary(viewName).view()).uncoveredRowCount();
    }

    /** Returns the ids of the table's files, once the workers store no others. */
    Set<Long> listFileIds(String tableName) {
        return cluster.listFiles(tableName).stream().map(file -> file.fileId()).collect(Collectors.toSet());
    }

    void waitUntilCovered() {
        QUERIES.keySet().forEach(name -> Polling.waitUntil(name + " is covered", () -> countUncoveredRows(name) == 0));
    }

    /** Checks that no view has an uncovered row, and {@link #assertResults}. */
    void assertCovered() {
        QUERIES.keySet()
                .forEach(name -> assertThat(countUncoveredRows(name)).as(name).isZero());
        assertResults();
    }

    void assertResults() {
        QUERIES.forEach(this::assertResult);
    }

    /** Compares a view with its {@code query} over a subquery of the sales, which no view can answer. */
    void assertResult(String viewName, String query) {
        String plainQuery = query.replace("FROM sales", "FROM (SELECT * FROM sales LIMIT 100000000)");
        assertThat(fetchRows("SELECT * FROM " + viewName).stream().sorted().toList())
                .as(viewName)
                .isEqualTo(fetchRows(plainQuery).stream().sorted().toList());
    }

    @Override
    public void close() {
        cluster.close();
    }
}
