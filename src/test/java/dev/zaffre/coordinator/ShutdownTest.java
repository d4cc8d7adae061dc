package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A small spool keeps the export running until its client reads on. */
@Tag("slow")
class ShutdownTest {
    private static final int SALE_COUNT = 400_000;
    private static final String EXPORT = "SELECT * FROM sales";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    static Path dataDirectory;

    private TestCluster cluster;
    private ZaffreClient client;

    @BeforeAll
    static void generateData() throws IOException {
        new DatasetGenerator(new DatasetSpec(4, SALE_COUNT, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
    }

    @BeforeEach
    void startCluster(@TempDir Path stateDirectory) {
        startCluster(stateDirectory, Map.of());
    }

    private void startCluster(Path stateDirectory, Map<String, String> coordinatorSettings) {
        Map<String, String> settings = Map.of("spool.memory_limit", "2MB", "spool.disk_limit", "2MB");
        cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), settings, coordinatorSettings);
        client = cluster.createClient();
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void aCoordinatorRefusesNewQueriesAndWaitsUntilAdmittedOnesAreDeleted() throws IOException {
        Query query = client.submit(QueryRequest.of(EXPORT));
        List<String> rows = new ArrayList<>();
        QueryRows.appendPage(query, rows, 100);

        CompletableFuture<?> shutdown = cluster.getNode(TestCluster.COORDINATOR).beginShutdown();
        QueryRows.assertFailure(ErrorCode.BUSY, () -> client.submit(QueryRequest.of("SELECT 1")));
        assertThat(NodeEndpoints.fetchText(cluster.getUrl() + "/health/live")).isEqualTo("{\"ready\":false}");
        QueryRows.appendRemainingPages(query, rows);
        assertThat(rows).hasSize(SALE_COUNT);
        assertThat(shutdown).isNotDone();

        query.close();
        assertThat(shutdown).succeedsWithin(TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FROM sales s, sales t WHERE (s.sale_id + t.sale_id) % 7 = 0 | false
            SELECT s.sale_id - t.sale_id FROM sales s, sales t                          | true
            """)
    void aFlightStreamOfAStoppedCoordinatorEndsAsUnavailableAlsoWithUnreadRows(String endlessQuery, boolean hasRows)
            throws Exception {
        Location location = new Location(URI.create(cluster.getFlightUrl()));
        try (BufferAllocator allocator = new RootAllocator();
                FlightSqlClient flight = new FlightSqlClient(
                        FlightClient.builder(allocator, location).build());
                FlightStream stream = flight.getStream(
                        flight.execute(endlessQuery).getEndpoints().getFirst().getTicket())) {
            assertThat(stream.getSchema().getFields()).hasSize(1);

            if (hasRows) {
                assertThat(stream.next()).isTrue();
            }

            cluster.stopNode(TestCluster.COORDINATOR);

            assertThatThrownBy(() -> {
                        while (stream.next()) {
                            assertThat(stream.getRoot().getRowCount()).isPositive();
                        }
                    })
                    .isInstanceOfSatisfying(
                            FlightRuntimeException.class,
                            e -> assertThat(e.status().code()).isEqualTo(FlightStatusCode.UNAVAILABLE));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ORDER BY amount, sale_id", " ORDER BY md5(CAST(sale_id AS VARCHAR))"})
    void aStoppingWorkerWaitsForNoIdleClientAndGetsNoNewAttempt(String orderBy) throws IOException {
        List<String> expectedRows = QueryRows.fetchAll(client, EXPORT + orderBy);
        try (Query export = client.submit(QueryRequest.of(EXPORT + orderBy))) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendPage(export, rows, 100);

            assertThat(cluster.getNode("worker-0").beginShutdown()).succeedsWithin(TIMEOUT);

            QueryRows.appendRemainingPages(export, rows);
            assertThat(rows.stream().distinct().count()).isEqualTo(rows.size()).isEqualTo(SALE_COUNT);
            assertThat(orderBy.isEmpty() ? Set.copyOf(rows).containsAll(expectedRows) : rows.equals(expectedRows))
                    .as("the rows equal those of a run without a stop")
                    .isTrue();
            assertThat(export.fetchStatus().statistics().get("retry_count").asInt())
                    .isLessThanOrEqualTo(1);
        }

        try (Query laterExport = client.submit(QueryRequest.of(EXPORT))) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendPage(laterExport, rows, 100);
            assertThat(cluster.getNode("worker-0").beginShutdown()).succeedsWithin(TIMEOUT);
            cluster.stopNode("worker-0");
            QueryRows.appendRemainingPages(laterExport, rows);
            assertCompletedWithoutRetry(laterExport);
        }
    }

    @Test
    void aStoppingWorkerFinishesAnAttemptThatCannotMove(@TempDir Path stateDirectory) throws IOException {
        try (Query export = submitResultAboveSpillLimit(stateDirectory)) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendPage(export, rows, 100);
            CompletableFuture<?> shutdown = cluster.getNode("worker-0").beginShutdown();

            assertThatThrownBy(() -> shutdown.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

            QueryRows.appendRemainingPages(export, rows);
            assertCompletedWithoutRetry(export);
            assertThat(shutdown).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    @ExpectedToFail(
            value = "The workers have the only copy of rows that exceed the spool and half of the spill space",
            withExceptions = AssertionError.class)
    void aStoppingWorkerWaitsForNoIdleClientOfAResultAboveTheSpillLimit(@TempDir Path stateDirectory)
            throws IOException {
        try (Query export = submitResultAboveSpillLimit(stateDirectory)) {
            QueryRows.appendPage(export, new ArrayList<>(), 100);

            assertThat(cluster.getNode("worker-0").beginShutdown()).succeedsWithin(Duration.ofSeconds(1));
        }
    }

    @Test
    void aStatementThatReadsNoTableNeedsNoWorker() throws IOException {
        List.of("worker-0", "worker-1").forEach(cluster::stopNode);
        Polling.waitUntil("the workers have left", () -> cluster.sumMetric("zaffre_workers") == 0);

        assertThat(QueryRows.fetchAll(client, "SHOW TABLES")).hasSize(4);
        assertThat(QueryRows.fetchCount(client, "SELECT 1")).isOne();
    }

    @Test
    void clientsFailOverFromACoordinatorThatNoWorkerHasJoined() throws IOException {
        NodeAddress peer = cluster.getNode(TestCluster.COORDINATOR).getRpcAddress();
        NodeOptions options = new NodeOptions(
                "coordinator-1",
                cluster.getDirectory("coordinator-1"),
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                null,
                List.of(peer, peer),
                new Configuration(Map.of("node.cpu_count", "2", "node.memory", "1GB")));
        String join = "SELECT count(*) FROM (VALUES (1), (2)) a(x) JOIN (VALUES (2), (3)) b(x) USING (x)";
        try (Coordinator coordinator = new Coordinator(options, 0);
                ZaffreClient directClient = new ZaffreClient(List.of(URI.create(coordinator.getHttpUrl())));
                ZaffreClient failoverClient =
                        new ZaffreClient(List.of(URI.create(coordinator.getHttpUrl()), URI.create(cluster.getUrl())))) {
            QueryRows.assertFailure(ErrorCode.BUSY, () -> directClient.submit(QueryRequest.of(join)));
            assertThat(QueryRows.fetchCount(failoverClient, join)).isOne();
        }
    }

    /** Submits a deferred result to a new cluster, whose coordinator has no space for the remaining rows. */
    private Query submitResultAboveSpillLimit(Path stateDirectory) throws IOException {
        stopCluster();
        startCluster(stateDirectory, Map.of("execution.spill_limit", "1MB"));
        return client.submit(
                QueryRequest.of("SELECT *, row_number() OVER (PARTITION BY store_id ORDER BY sale_id) FROM sales"));
    }

    private static void assertCompletedWithoutRetry(Query query) throws IOException {
        assertThat(query.fetchStatus().rowCount()).isEqualTo(SALE_COUNT);
        assertThat(query.fetchStatus().statistics().get("retry_count").asInt()).isZero();
    }
}
