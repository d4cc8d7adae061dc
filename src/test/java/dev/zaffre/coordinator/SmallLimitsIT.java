package dev.zaffre.coordinator;

import static dev.zaffre.cli.cluster.Role.COORDINATOR;
import static dev.zaffre.cli.cluster.Role.WORKER;
import static dev.zaffre.testing.QueryRows.appendPage;
import static dev.zaffre.testing.QueryRows.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.ProcessCluster;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs results, sorts and aggregations that are far larger than the limits of the nodes. */
class SmallLimitsIT {
    private static final int SALE_COUNT = 600_000;
    private static final long SPOOL_MEMORY_LIMIT = 2 << 20;
    private static final long SPOOL_DISK_LIMIT = 4 << 20;
    private static final long WORKER_MEMORY_LIMIT = 32 << 20;
    private static final long CACHE_LIMIT = 8 << 20;
    private static final String EXPORT = """
            SELECT s.sale_id, s.sale_time, p.sku, p.product_name, c.segment, s.amount
            FROM sales s LEFT JOIN product p ON s.product_id = p.product_id
            LEFT JOIN customer_profile c ON s.customer_id = c.customer_id
            """;

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws Exception {
        new DatasetGenerator(new DatasetSpec(3, SALE_COUNT, 5_000, 20_000), Shard.WHOLE).generate(dataDirectory, 2);
        cluster = ProcessCluster.start(
                dataDirectory,
                stateDirectory,
                "--workers=2",
                "--set=spool.memory_limit=" + SPOOL_MEMORY_LIMIT,
                "--set=spool.disk_limit=" + SPOOL_DISK_LIMIT,
                "--set=worker.memory_limit=" + WORKER_MEMORY_LIMIT,
                "--set=worker.cache_limit=" + CACHE_LIMIT,
                "--set=worker.threads=1",
                "--set=query.idle_timeout=15s");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stop();
    }

    @AfterEach
    void waitUntilEverythingIsFree() {
        cluster.waitUntilWorkersAreIdle();
        Polling.waitUntil("the spool is empty", () -> readSpoolMemory() + readSpoolDisk() == 0);
    }

    @Test
    void aResultLargerThanTheSpoolCompletesWithinEveryLimitAfterAnOversizedPage() throws IOException {
        List<String> rows = new ArrayList<>();
        try (Query query = submit(EXPORT)) {
            assertFailure(ErrorCode.PAGE_TOO_LARGE, () -> appendPage(query, rows, SALE_COUNT));
            while (!appendPage(query, rows, 20_000)) {
                assertThat(rows.size() % 20_000).isZero();
                assertUsageIsWithinLimits();
            }
        }
        assertThat(rows.stream().distinct().count()).isEqualTo(rows.size()).isEqualTo(SALE_COUNT);
    }

    @Test
    void concurrentSortsAndAggregationsSpillAndKeepTheirOrder() throws Exception {
        String sort = "SELECT sale_id FROM (SELECT * FROM sales LEFT JOIN product USING (product_id)) "
                + "ORDER BY sale_id, description";
        String aggregation = "SELECT sale_id FROM sales GROUP BY sale_id, sale_time "
                + "HAVING count(*) = 1 AND max(channel) IS NOT NULL ORDER BY sale_id";
        Callable<Long> runSort = () -> countAscendingRows(fetchAllOnceAdmitted(sort));
        Callable<Long> runAggregation = () -> countAscendingRows(fetchAllOnceAdmitted(aggregation));

        assertThat(QueryRows.runConcurrently(List.of(runSort, runAggregation, runSort, runAggregation)))
                .containsOnly((long) SALE_COUNT);
    }

    @Test
    void aSortWithAnIdleClientReleasesItsMemoryAndThenDeliversEveryRow() throws IOException {
        List<String> rows = new ArrayList<>();
        try (Query query = submit(EXPORT + "ORDER BY s.sale_id")) {
            appendPage(query, rows, 1);
            Polling.waitUntil(
                    "the workers and the root hold next to no memory",
                    () -> cluster.sumMetric(WORKER, "zaffre_query_memory_bytes")
                                    + cluster.sumMetric(COORDINATOR, "zaffre_root_memory_bytes")
                            < 64 << 10);
            assertThat(cluster.sumMetric(WORKER, "zaffre_active_tasks")).isPositive();
            QueryRows.appendRemainingPages(query, rows);
        }
        assertThat(countAscendingRows(rows.stream()
                        .map(row -> row.substring(0, row.indexOf(',') + 1))
                        .toList()))
                .isEqualTo(SALE_COUNT)
                .isEqualTo(rows.size());
    }

    @Test
    void everyAdmittedQueryOfManyClientsFinishes() throws Exception {
        Callable<Integer> runQuery =
                () -> fetchAllOnceAdmitted("SELECT * FROM sales LIMIT 3000").size();

        assertThat(QueryRows.runConcurrently(Collections.nCopies(200, runQuery)))
                .containsOnly(3000);
    }

    @Test
    void aLimitReleasesTheWorkersWithoutAnyFetch() throws IOException {
        try (Query query = submit(EXPORT + "LIMIT 10")) {
            QueryRows.waitUntilSpooled(query);
            cluster.waitUntilWorkersAreIdle();
            List<String> rows = new ArrayList<>();
            assertThat(appendPage(query, rows, 10)).isTrue();
            assertThat(rows).hasSize(10);
        }
    }

    @Test
    void abandonedQueriesLeaveRoomForSmallOnesAndExpire() throws IOException {
        Query abandoned = abandonExports();
        assertThat(QueryRows.fetchAll(cluster.getClient(), "SELECT count(sale_id) FROM sales WHERE quantity > -1"))
                .containsExactly("[" + SALE_COUNT + "]");
        assertUsageIsWithinLimits();

        waitUntilEverythingIsFree();
        assertFailure(ErrorCode.QUERY_EXPIRED, () -> appendPage(abandoned, new ArrayList<>(), 1));
    }

    @Test
    void aKilledCoordinatorLeavesNothingOnTheWorkersOrItsDisk() throws Exception {
        Query abandoned = abandonExports();
        Polling.waitUntil("the spool uses its disk", () -> readSpoolDisk() > 0);

        NodeEntry coordinator = cluster.killFirstNode(COORDINATOR);
        cluster.waitUntilWorkersAreIdle();
        cluster.restartNode(coordinator);

        assertThat(Path.of(coordinator.directory(), "spool")).isEmptyDirectory();
        assertFailure(ErrorCode.QUERY_NOT_FOUND, abandoned::fetchStatus);
        assertThat(QueryRows.fetchAll(cluster.getClient(), EXPORT + "LIMIT 5")).hasSize(5);
    }

    /** Leaves more blocked queries than a worker has threads, and returns one of them. */
    private static Query abandonExports() throws IOException {
        Query first = submit(EXPORT);
        Query second = submit(EXPORT);
        appendPage(first, new ArrayList<>(), 1);
        appendPage(second, new ArrayList<>(), 1);
        assertThat(cluster.readMetric(WORKER, "zaffre_active_tasks")).allMatch(count -> count > 1);
        return first;
    }

    private static List<String> fetchAllOnceAdmitted(String sql) throws IOException, InterruptedException {
        Query admitted = null;
        while (admitted == null) {
            try {
                admitted = submit(sql);
            } catch (ZaffreException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.BUSY);
                Thread.sleep(500);
            }
        }
        try (Query query = admitted) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendRemainingPages(query, rows);
            return rows;
        }
    }

    /** Returns the row count of a result whose only column is an integer that must ascend. */
    private static long countAscendingRows(List<String> rows) {
        long[] values = rows.stream()
                .mapToLong(row -> Long.parseLong(row, 1, row.length() - 1, 10))
                .toArray();
        assertThat(values).isSorted();
        return LongStream.of(values).distinct().count();
    }

    private static void assertUsageIsWithinLimits() {
        assertThat(readSpoolMemory()).isLessThanOrEqualTo(SPOOL_MEMORY_LIMIT);
        assertThat(readSpoolDisk()).isLessThanOrEqualTo(SPOOL_DISK_LIMIT);
        assertThat(cluster.readMetric(WORKER, "zaffre_query_memory_bytes"))
                .allMatch(size -> size <= WORKER_MEMORY_LIMIT);
        assertThat(cluster.readMetric(WORKER, "zaffre_cache_bytes")).allMatch(size -> size <= CACHE_LIMIT);
    }

    private static Query submit(String sql) throws IOException {
        return cluster.getClient().submit(QueryRequest.of(sql));
    }

    private static long readSpoolMemory() {
        return cluster.sumMetric(COORDINATOR, "zaffre_spool_memory_bytes");
    }

    private static long readSpoolDisk() {
        return cluster.sumMetric(COORDINATOR, "zaffre_spool_disk_bytes");
    }
}
