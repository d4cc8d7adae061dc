package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.Polling;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
final class DrainedTransactionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t VALUES (4), (5); INSERT INTO t VALUES (6)                    | 21
            UPDATE t SET x = x + 10 WHERE x < 3                                        | 26
            DROP TABLE t; CREATE TABLE t AS SELECT 7 AS x; INSERT INTO t VALUES (8)    | 15
            """)
    void anIdleTransactionDelaysNoDrainAndCommitsWithoutAnyWorkerThatItWroteTo(
            String statements, long expectedSum, @TempDir Path root) throws Exception {
        try (WriteCluster cluster = new WriteCluster(root, Map.of());
                Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            execute(session, "CREATE TABLE t AS SELECT x FROM generate_series(1, 3) g(x)");
            session.setAutoCommit(false);
            execute(session, statements);
            for (String workerId : List.of("worker-3", "worker-4")) {
                cluster.nodes.startWorker(workerId);
                Polling.waitUntil(workerId + " is healthy", () -> cluster.nodes.isHealthy(workerId));
            }

            for (String workerId : WriteCluster.WORKER_IDS) {
                Polling.waitUntil(workerId + " is drained", () -> {
                    cluster.startCommand(WorkerAdministration.DRAIN_WORKER, new WorkerChange(workerId))
                            .join();
                    return cluster.nodes.getNode(workerId).whenDrained().isDone();
                });
                cluster.nodes.stopNode(workerId);
            }

            assertThat(cluster.fetchRows("SELECT count(*) FROM t WHERE x <= 3")).containsExactly("[3]");
            assertThat(fetchLong(session, "SELECT sum(x) FROM t")).isEqualTo(expectedSum);
            session.commit();
            assertThat(fetchLong(session, "SELECT sum(x) FROM t")).isEqualTo(expectedSum);
        }
    }
}
