package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.memory.MemoryArbiter;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveringAttemptTest {
    /** Every worker scans, but a single task sends the result rows. */
    private static final String SQL = """
            SELECT s.token, d.name
            FROM (SELECT f.token, f.code FROM facts f JOIN profile p ON p.id = f.code LIMIT 900000) s
            LEFT JOIN codes d ON d.code = s.code""";

    @Test
    void aPartlyReadDeferredResultIsRestartableOnNoWorker(@TempDir Path root) throws IOException {
        DuckDb.writeParquet(
                root.resolve("data/facts"),
                "SELECT md5(i::text) AS token, i % 9 AS code, i // 100000 AS part FROM range(1200000) r(i)",
                "PARTITION_BY (part)");
        DuckDb.writeParquet(root.resolve("data/profile/0.parquet"), "SELECT i AS id, i AS score FROM range(9) r(i)");
        DuckDb.writeParquet(
                root.resolve("data/codes/0.parquet"), "SELECT i AS code, i::text AS name FROM range(9) r(i)");
        // The spill limit keeps the remaining rows from moving to the coordinator.
        Map<String, String> settings =
                Map.of("spool.memory_limit", "2MB", "spool.disk_limit", "0", "execution.spill_limit", "4MB");
        try (TestCluster cluster = TestCluster.start(
                        root.resolve("data"), root.resolve("state"), 2, List.of("profile:id"), settings);
                ZaffreClient client = cluster.createClient();
                Query query = client.submit(QueryRequest.of(SQL))) {
            List<String> rows = new ArrayList<>();
            var _ = QueryRows.appendPage(query, rows, 10);
            assertThat(rows).hasSize(10);

            for (String workerId : List.of("worker-0", "worker-1")) {
                Worker worker = (Worker) cluster.getNode(workerId);
                Polling.waitUntil(workerId + " has marked the attempt", () -> hasDeliveringQuery(worker));
            }
        }
    }

    private static boolean hasDeliveringQuery(Worker worker) {
        MemoryArbiter arbiter = worker.getTaskHost().getMemoryArbiter();
        synchronized (arbiter) {
            Collection<?> queries = EXTRACTION.fieldValue("queries", Collection.class, arbiter);
            return queries.stream().anyMatch(query -> EXTRACTION.fieldValue("isDelivering", Boolean.class, query));
        }
    }
}
