package dev.zaffre.storage;

import static dev.zaffre.plan.ScalarFunction.AND;
import static dev.zaffre.plan.ScalarFunction.EQUAL;
import static dev.zaffre.plan.ScalarFunction.GREATER_THAN;
import static dev.zaffre.plan.ScalarFunction.GREATER_THAN_OR_EQUAL;
import static dev.zaffre.plan.ScalarFunction.IN;
import static dev.zaffre.plan.ScalarFunction.IS_NOT_NULL;
import static dev.zaffre.plan.ScalarFunction.IS_NULL;
import static dev.zaffre.plan.ScalarFunction.LESS_THAN;
import static dev.zaffre.plan.ScalarFunction.LESS_THAN_OR_EQUAL;
import static dev.zaffre.plan.ScalarFunction.NOT_EQUAL;
import static dev.zaffre.plan.ScalarFunction.OR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.Predicate;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.scan.ScanFactory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.OperatorHarness;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ScanTest {
    private static final String WORKER = "worker-0";
    private static final int ROWS_PER_FILE = 2_500;
    private static final List<String> PARTITIONS =
            List.of("__HIVE_DEFAULT_PARTITION__", "east_region_1", "east_region_2");
    private static final List<ScalarFunction> COMPARISONS =
            List.of(EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL);

    @TempDir
    static Path root;

    private static List<List<Object>> allRows;

    private final StorageCluster cluster = new StorageCluster(root);

    /** Writes columns of every narrow width, with and without NULLs, clustered and not, in six splits. */
    @BeforeAll
    static void importTable() {
        StorageCluster cluster = new StorageCluster(root);
        allRows = new ArrayList<>();
        for (int index = 0; index < PARTITIONS.size(); index++) {
            Path file = cluster.getDataDirectory().resolve("t/region=" + PARTITIONS.get(index) + "/a.parquet");
            DuckDb.writeParquet(
                    file, """
                    SELECT range AS id, range // 2500 AS constant, (hash(range) %% 256)::INTEGER - 130 AS tiny,
                        nullif(range %% 7, 3) * 10000 AS short, (hash(range) %% 4294967296)::BIGINT - 5 AS medium,
                        CASE WHEN range %% 9 > 0 THEN (hash(range)::HUGEINT - 9223372036854775808)::BIGINT END AS wide,
                        CASE WHEN range > 5000 THEN range / 100 END::DECIMAL(9,2) AS late, range %% 2 = 0 AS flag,
                        CASE WHEN range = 77 THEN 'nan'::DOUBLE ELSE range / 3 END AS ratio,
                        (range * 1e20)::DECIMAL(30,2) AS huge, DATE '2025-01-01' + (range // 900)::INTEGER AS day,
                        'label_' || nullif(range %% 5 + range // 2500, 2) AS label, repeat('é', 30) || range AS text
                    FROM range(%d, %d)
                    """.formatted(index * ROWS_PER_FILE, (index + 1) * ROWS_PER_FILE), "ROW_GROUP_SIZE 2048");
            allRows.addAll(DuckDb.readRows("SELECT * FROM read_parquet('" + file + "', hive_types_autocast = false)"));
        }
        cluster.importTables(1, 1);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"268435456, 4096, 400", "268435456, 1, 15", "0, 1000, 40", "2000000, 7, 40", "1000, 64, 10"})
    void randomFiltersSelectTheSameRowsAsThePredicate(long cacheLimit, int batchSize, int filterCount) {
        cluster.setCacheLimit(cacheLimit);
        cluster.startNodes(1);
        Random random = new Random(batchSize);
        try (TableSnapshot snapshot = cluster.getWriter().pinTables();
                OperatorHarness harness = new OperatorHarness(allRows.size())) {
            List<Column> columns =
                    StorageCluster.createScan(snapshot, "t", null).columns();
            Batch table = harness.createBatch(columns.stream().map(Column::type).toList(), allRows);
            for (int count = 0; count < filterCount; count++) {
                Expression filter = generateFilter(random, columns, 2);
                PlanNode.Scan scan = StorageCluster.createScan(snapshot, "t", filter);
                Predicate predicate =
                        new Predicate(filter, harness.getFragment().memory());
                int selectedCount = predicate.select(table);
                List<List<Object>> expected = Arrays.stream(predicate.getRows(), 0, selectedCount)
                        .mapToObj(allRows::get)
                        .toList();

                List<Split> splits =
                        cluster.getWorker(WORKER).storage().pruneSplits(snapshot.listAllSplits(scan), scan);
                List<List<Object>> actual = cluster.runScan(WORKER, scan, splits, batchSize);

                assertThat(splits).isEqualTo(snapshot.listSplits(scan));
                assertThat(actual.equals(expected))
                        .as("%d rows instead of %d for %s", actual.size(), expected.size(), filter)
                        .isTrue();
                assertThat(cluster.getWorker(WORKER).cachePool().getUsedBytes()).isLessThanOrEqualTo(cacheLimit);
            }
        }
    }

    @Test
    void aWorkerDoesNotPruneAFileThatItLacks() {
        cluster.startNodes(1);
        Expression filter = call(EQUAL, new ColumnReference(0, Type.BIGINT), createBigint(-1));
        List<Split> splits = List.of(new Split(0, 42, 0, 10));

        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            assertThatThrownBy(() -> cluster.getWorker(WORKER)
                            .storage()
                            .pruneSplits(splits, StorageCluster.createScan(snapshot, "t", filter)))
                    .hasMessageContaining("no intact copy of file 000000000000002a.parquet");
        }
    }

    @Test
    void statisticsAndPartitionsPruneSplits() {
        cluster.startNodes(1);
        Expression id = new ColumnReference(0, Type.BIGINT);
        Expression late = new ColumnReference(6, Type.decimal(9, 2));
        Expression region = new ColumnReference(13, Type.VARCHAR);

        assertThat(listSplitIds(call(GREATER_THAN, id, createBigint(4_999)))).containsExactly(4, 5);
        assertThat(listSplitIds(call(GREATER_THAN_OR_EQUAL, createBigint(2_048), id)))
                .containsExactly(0, 1);
        assertThat(listSplitIds(call(IN, id, createBigint(7_499), createBigint(3), createBigint(-1))))
                .containsExactly(0, 5);
        assertThat(listSplitIds(call(LESS_THAN, id, Literal.of(Type.decimal(3, 1), new BigDecimal("-0.5")))))
                .isEmpty();
        assertThat(listSplitIds(call(IS_NOT_NULL, late))).containsExactly(4, 5);
        assertThat(listSplitIds(call(EQUAL, region, Literal.of(Type.VARCHAR, "east_region_1"))))
                .containsExactly(2, 3);
        assertThat(listSplitIds(call(OR, call(IS_NULL, region), call(EQUAL, id, createBigint(7_499)))))
                .containsExactly(0, 1, 5);
    }

    @Test
    void concurrentTasksShareTheSplits() {
        cluster.startNodes(1);
        try (TableSnapshot snapshot = cluster.getWriter().pinTables();
                OperatorHarness harness = new OperatorHarness(100)) {
            PlanNode.Scan scan = StorageCluster.createScan(snapshot, "t", null);
            List<Split> splits = snapshot.listSplits(scan);
            List<ScanFactory> queries = IntStream.range(0, 3)
                    .mapToObj(_ -> cluster.createScanFactory(WORKER, scan, splits, harness))
                    .toList();
            List<CompletableFuture<List<List<Object>>>> tasks = IntStream.range(0, 9)
                    .mapToObj(task -> CompletableFuture.supplyAsync(
                            () -> harness.run(queries.get(task % 3)), Thread.ofPlatform()::start))
                    .toList();

            long[] ids = tasks.stream()
                    .flatMap(task -> task.join().stream())
                    .mapToLong(row -> (Long) row.getFirst())
                    .sorted()
                    .toArray();
            queries.forEach(ScanFactory::close);

            assertThat(ids)
                    .isEqualTo(IntStream.range(0, 3 * allRows.size())
                            .mapToLong(index -> index / 3)
                            .toArray());
            assertThat(queries).allMatch(query -> query.getCompletedSplitCount() == splits.size());
        }
    }

    @Test
    void aChunkIsCachedAtItsSecondRead() {
        cluster.startNodes(1);

        for (int count = 0; count < 4; count++) {
            assertThat(cluster.readTable("t")).isEqualTo(allRows);
        }

        // Six splits of 14 stored columns.
        assertThat(new String(cluster.getWorker(WORKER).metrics().formatText(), StandardCharsets.UTF_8))
                .contains("zaffre_column_cache_misses_total " + 2 * 6 * 14 + ".0");
    }

    @Test
    void scanWithoutColumnsCountsRowsAndLeavesASwitchedOffCacheEmpty() {
        cluster.setSetting("storage.column_cache", "off");
        cluster.startNodes(1);
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            String version = snapshot.listTables().getFirst().version();
            PlanNode.Scan scan = new PlanNode.Scan("t", version, List.of(), null, List.of());

            assertThat(cluster.runScan(WORKER, scan, snapshot.listSplits(scan), 4096))
                    .hasSameSizeAs(allRows);
            assertThat(snapshot.listSplits(scan))
                    .extracting(Split::rowCount)
                    .containsExactly(2_048, 452, 2_048, 452, 2_048, 452);
            assertThat(cluster.readTable("t")).isEqualTo(allRows);
            assertThat(cluster.getWorker(WORKER).cachePool().getUsedBytes()).isZero();
        }
    }

    private List<Integer> listSplitIds(Expression filter) {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            return snapshot.listSplits(StorageCluster.createScan(snapshot, "t", filter)).stream()
                    .map(Split::id)
                    .toList();
        }
    }

    private static Expression generateFilter(Random random, List<Column> columns, int depth) {
        int choice = random.nextInt(depth > 0 ? 16 : 10);
        if (choice >= 10) {
            return call(
                    choice < 15 ? AND : OR,
                    generateFilter(random, columns, depth - 1),
                    generateFilter(random, columns, depth - 1));
        }
        int columnIndex = random.nextInt(columns.size());
        ColumnReference column =
                new ColumnReference(columnIndex, columns.get(columnIndex).type());
        ScalarFunction comparison = COMPARISONS.get(random.nextInt(COMPARISONS.size()));
        return switch (choice) {
            case 0 -> call(random.nextBoolean() ? IS_NULL : IS_NOT_NULL, column);
            case 1 -> call(IN, column, drawLiteral(random, column), drawLiteral(random, column));
            case 2 -> call(comparison, drawLiteral(random, column), column);
            case 3 ->
                call(
                        AND,
                        call(GREATER_THAN, column, drawLiteral(random, column)),
                        call(comparison, column, drawLiteral(random, column)));
            default -> call(comparison, column, drawLiteral(random, column));
        };
    }

    /** Returns a value of the column, often that of the first or the last row of a file. */
    private static Literal drawLiteral(Random random, ColumnReference column) {
        int row = random.nextBoolean()
                ? random.nextInt(allRows.size())
                : Math.floorMod(ROWS_PER_FILE * random.nextInt(3) - random.nextInt(2), allRows.size());
        Object value = allRows.get(row).get(column.index());
        return Literal.of(column.type(), value instanceof String text && random.nextInt(5) == 0 ? text + "!" : value);
    }

    private static Literal createBigint(long value) {
        return Literal.of(Type.BIGINT, value);
    }

    private static Expression call(ScalarFunction function, Expression... arguments) {
        return new Call(function, List.of(arguments), Type.BOOLEAN);
    }
}
