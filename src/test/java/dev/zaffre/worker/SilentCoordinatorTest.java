package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.Transport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinator's network threads are blocked, and the lease does not expire. */
@Tag("slow")
class SilentCoordinatorTest {
    private static final int ROW_COUNT = 200_000;
    /** It makes the estimate so low that the small spool admits the result. */
    private static final String FILTER = " FROM visits WHERE id * 0 = 0 AND length(token) * 0 = 0";

    /** The image of its subquery has about 26 MB. */
    private static final String SEMI_JOIN = " AND token IN (SELECT lower(token)" + FILTER + ")";

    /** The promised time until a query's memory is free. */
    private static final Duration RELEASE_TIME = Duration.ofSeconds(5);

    @TempDir
    static Path dataDirectory;

    @TempDir
    Path stateDirectory;

    private final CompletableFuture<Void> silenceEnd = new CompletableFuture<>();
    private final List<String> rows = new ArrayList<>();
    private TestCluster cluster;
    private ZaffreClient client;

    @BeforeAll
    static void writeTable() {
        DuckDb.writeParquet(
                dataDirectory.resolve("visits"),
                "SELECT i AS id, sha256(i::text) || sha256((-i)::text) AS token, i // 20000 AS part FROM range(%d) r(i)"
                        .formatted(ROW_COUNT),
                "PARTITION_BY (part)");
    }

    private void startCluster(String workerSpillLimit) {
        Map<String, String> settings = Map.of(
                "spool.memory_limit",
                "8MB",
                "spool.disk_limit",
                "0",
                "cluster.lease_timeout",
                "10m",
                "execution.spill_limit",
                workerSpillLimit);
        // The coordinator's spill space takes only a part of a result.
        Map<String, String> coordinatorSettings = Map.of("execution.spill_limit", "1MB");
        cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), settings, coordinatorSettings);
        client = cluster.createClient();
    }

    @AfterEach
    void stopCluster() {
        silenceEnd.complete(null);
        client.close();
        cluster.close();
    }

    @Test
    void aStreamedResultIsDroppedAndResumes() throws IOException {
        startCluster("4GB");
        try (Query query = client.submit(QueryRequest.of("SELECT id, token" + FILTER))) {
            fetchFirstPageAndBlockCoordinator(query);

            Polling.waitUntil(
                    "the workers have no task and no memory",
                    () -> sumWorkerMetric("zaffre_active_tasks") + sumWorkerMetric("zaffre_query_memory_bytes") == 0);

            assertEachRowOnceAfterSilence(query);
        }
    }

    /** A sort holds the rows of the first window, and the second holds its own. The result has about 51 MB. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "row_number() OVER (PARTITION BY id % 100) AS n" + FILTER,
                "count(*) OVER () AS n" + FILTER,
                "count(*) OVER () AS n" + FILTER + SEMI_JOIN
            })
    void aPartlyReadDeferredResultIsSpilledAndContinues(String window) throws IOException {
        startCluster("4GB");
        try (Query query = client.submit(QueryRequest.of(createWindowQuery(window)))) {
            fetchFirstPageAndBlockCoordinator(query);

            Polling.waitUntil(
                    "the workers have spilled",
                    () -> sumWorkerMetric("zaffre_spill_bytes") > 0
                            && sumWorkerMetric("zaffre_query_memory_bytes") < 2 << 20);

            assertEachRowOnceAfterSilence(query);
            assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                    .isZero();
        }
    }

    @Test
    @ExpectedToFail(value = "A join that is still running keeps its image", withExceptions = AssertionError.class)
    void aPartlyReadDeferredJoinFreesItsImage() throws IOException {
        startCluster("4GB");
        assertMemoryIsFreed("SELECT id, repeat(token, 2)" + FILTER + SEMI_JOIN + " AND random() < 2");
    }

    @Test
    @ExpectedToFail(value = "The worker's memory has the only copy of the rows", withExceptions = AssertionError.class)
    void aPartlyReadDeferredResultIsFreedWithoutSpillSpace() throws IOException {
        startCluster("64KB");
        assertMemoryIsFreed(createWindowQuery("count(*) OVER () AS n" + FILTER));
    }

    private static String createWindowQuery(String window) {
        return "SELECT id, repeat(md5((id + n)::text), 8) FROM (SELECT id, " + window + ") w";
    }

    private void assertMemoryIsFreed(String sql) throws IOException {
        fetchFirstPageAndBlockCoordinator(client.submit(QueryRequest.of(sql)));

        assertThat(CompletableFuture.runAsync(
                        () -> Polling.waitUntil(
                                "the workers have freed their memory",
                                () -> silenceEnd.isDone() || sumWorkerMetric("zaffre_query_memory_bytes") < 2 << 20),
                        BlockingTasks::start))
                .succeedsWithin(RELEASE_TIME);
    }

    private void fetchFirstPageAndBlockCoordinator(Query query) throws IOException {
        assertThat(QueryRows.appendPage(query, rows, 10)).isFalse();
        assertThat(sumWorkerMetric("zaffre_active_tasks")).isPositive();
        Transport transport =
                EXTRACTION.fieldValue("transport", Transport.class, cluster.getNode(TestCluster.COORDINATOR));
        ((EventLoopGroup) transport.getScheduler()).forEach(eventLoop -> eventLoop.execute(silenceEnd::join));
    }

    private long sumWorkerMetric(String name) {
        return cluster.readMetric("worker-0", name) + cluster.readMetric("worker-1", name);
    }

    private void assertEachRowOnceAfterSilence(Query query) throws IOException {
        silenceEnd.complete(null);
        QueryRows.appendRemainingPages(query, rows);
        assertThat(rows.size()).isEqualTo(ROW_COUNT);
        assertThat(rows.stream()
                        .map(row -> row.substring(0, row.indexOf(',')))
                        .distinct()
                        .count())
                .isEqualTo(ROW_COUNT);
    }
}
