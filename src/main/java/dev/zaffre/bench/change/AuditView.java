package dev.zaffre.bench.change;

import dev.zaffre.bench.change.ReadStatement.Kind;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A materialized view of a changing table, and workloads whose reads use such views.
 *
 * @param definition what follows the name in CREATE MATERIALIZED VIEW
 */
record AuditView(String name, String definition) {
    /** Changes partitions under a view without a join, and under one with a hash distribution that joins {@code store}. */
    static TableWorkload createPartitionWorkload(String table, RandomGenerator random) {
        AuditView totals = createTotals(table);
        AuditView stores = new AuditView(table + "_stores", """
                WITH (distribute_by = 'hash(store_name)') AS
                SELECT partition_id, store_name, count(*) AS row_count, sum(amount) AS total
                FROM %s JOIN store ON item_id = store_id GROUP BY partition_id, store_name""".formatted(table));
        return addViews(
                PartitionChanges.createWorkload(table, random),
                List.of(totals, stores),
                "SELECT * FROM " + totals.name,
                "SELECT partition_id, sum(row_count), sum(total * (CAST(substr(store_name, 7) AS BIGINT) + 1)) FROM "
                        + stores.name + " GROUP BY partition_id");
    }

    /** Replaces a dimension under a view that joins it. */
    static TableWorkload createDimensionWorkload(String table, String factTable, RandomGenerator random) {
        AuditView view = new AuditView(factTable + "_totals", """
                AS SELECT f.item_id %% 16 AS item_group, count(*) AS row_count, sum(f.amount * d.amount) AS total
                FROM %s f JOIN %s d ON f.item_id = d.item_id GROUP BY 1""".formatted(factTable, table));
        return addViews(
                DimensionChanges.createWorkload(table, factTable, random),
                List.of(view),
                "SELECT 0, sum(row_count), sum(total) FROM " + view.name);
    }

    /** Returns a view with the digest of each partition of {@code table}. */
    static AuditView createTotals(String table) {
        return new AuditView(table + "_totals", """
                AS SELECT partition_id, count(*) AS row_count, sum(amount * (item_id + 1)) AS total
                FROM %s GROUP BY partition_id""".formatted(table));
    }

    String formatCreation() {
        return "CREATE MATERIALIZED VIEW " + name + " " + definition;
    }

    String formatRemoval() {
        return "DROP MATERIALIZED VIEW IF EXISTS " + name;
    }

    /** The first statement of {@code workload} stays, so that a query is rewritten as well. */
    private static TableWorkload addViews(TableWorkload workload, List<AuditView> views, String... queries) {
        ReadStatement first = workload.statements().getFirst();
        List<ReadStatement> statements = Stream.concat(
                        Stream.of(first),
                        Stream.of(queries).map(sql -> new ReadStatement(first.table(), sql, Kind.QUERY)))
                .toList();
        return new TableWorkload(workload.additions(), workload.sources(), statements, views);
    }
}
