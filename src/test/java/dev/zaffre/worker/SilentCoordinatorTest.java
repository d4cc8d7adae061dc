package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.Transport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator's network threads are blocked, and the lease does not expire. */
@Tag("slow")
class SilentCoordinatorTest {
    private static final int ROW_COUNT = 200_000;
    /** It makes the estimate so low that the small spool admits the result. */
    private static final String FILTER = " FROM visits WHERE id * 0 = 0 AND length(token) * 0 = 0";

    private final CompletableFuture<Void> silenceEnd = new CompletableFuture<>();
    private final List<String> rows = new ArrayList<>();
    private TestCluster cluster;
    private ZaffreClient client;

    @BeforeEach
    void startCluster(@TempDir Path root) {
        DuckDb.writeParquet(
                root.resolve("data/visits"),
                "SELECT i AS id, sha256(i::text) || sha256((-i)::text) AS token, i // 20000 AS part FROM range(%d) r(i)"
                        .formatted(ROW_COUNT),
                "PARTITION_BY (part)");
        Map<String, String> settings =
                Map.of("spool.memory_limit", "8MB", "spool.disk_limit", "0", "cluster.lease_timeout", "10m");
        // The coordinator's spill space takes only a part of a result.
        Map<String, String> coordinatorSettings = Map.of("execution.spill_limit", "1MB");
        cluster = TestCluster.start(
                root.resolve("data"), root.resolve("state"), 2, List.of(), settings, coordinatorSettings);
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
    @ValueSource(strings = {"row_number() OVER (PARTITION BY id % 100)", "count(*) OVER ()"})
    void aPartlyReadDeferredResultIsSpilledAndContinues(String call) throws IOException {
        String sql = "SELECT id, repeat(md5((id + n)::text), 8) FROM (SELECT id, " + call + " AS n" + FILTER + ") w";
        try (Query query = client.submit(QueryRequest.of(sql))) {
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
