package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sort that does not fit in the spool, and whose client stops after the first page. */
@Timeout(180)
@Tag("slow")
class IdleSortTest {
    private static final int ROW_COUNT = 200_000;

    /** Several times the idle time after which a query may be suspended. */
    private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(6);

    @TempDir
    static Path dataDirectory;

    @TempDir
    Path stateDirectory;

    private final List<String> rows = new ArrayList<>();

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private ZaffreClient client;

    @BeforeAll
    static void writeTable() throws SQLException {
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 20_000) {
            DuckDb.writeParquet(
                    dataDirectory.resolve("visits/" + firstId + ".parquet"),
                    "SELECT i AS id, sha256(i::text) || sha256((-i)::text) AS token FROM range(%d, %d) r(i)"
                            .formatted(firstId, firstId + 20_000));
        }
    }

    /** The second key makes the result deferred, and keeps its order. */
    @ParameterizedTest
    @ValueSource(strings = {"id", "id + random() / 2"})
    void aDrainDoesNotWaitForAnIdleSort(String key) throws IOException {
        cluster = TestCluster.start(
                dataDirectory,
                stateDirectory,
                3,
                List.of(),
                Map.of("spool.memory_limit", "8MB", "spool.disk_limit", "2MB", "sort.strategy", "merge"));
        client = cluster.createClient();
        NodeOptions options = new NodeOptions(
                "operator", stateDirectory, "127.0.0.1", "127.0.0.1", 0, 0, null, List.of(), Configuration.DEFAULTS);
        try (Query query = startSort(key);
                Transport transport = new Transport(options, new Metrics())) {
            Connection coordinator =
                    transport.connect(cluster.getNode(TestCluster.COORDINATOR).getRpcAddress());
            assertBecomesTrue(() -> coordinator
                            .call(
                                    WorkerAdministration.DRAIN_WORKER,
                                    new WorkerChange("worker-0"),
                                    Duration.ofMinutes(1))
                            .join()
                            .queryCount()
                    == 0);
            cluster.stopNode("worker-0");

            QueryRows.appendRemainingPages(query, rows);
            assertThat(rows).hasSize(ROW_COUNT);
            assertThat(IntStream.range(0, ROW_COUNT).filter(id -> !rows.get(id).startsWith("[" + id + ",")))
                    .isEmpty();
        }
    }

    private static void assertBecomesTrue(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + SUSPENSION_TIMEOUT.toNanos();
        Polling.waitUntil(
                "the condition holds or its time is over",
                () -> System.nanoTime() - deadlineNanos > 0 || condition.getAsBoolean());
        assertThat(condition.getAsBoolean()).isTrue();
    }

    private Query startSort(String key) throws IOException {
        Query query = client.submit(QueryRequest.of(
                "SELECT id, token FROM visits WHERE id * 0 = 0 AND length(token) * 0 = 0 ORDER BY " + key));
        while (rows.isEmpty()) {
            QueryRows.appendPage(query, rows, 10);
        }
        return query;
    }
}
