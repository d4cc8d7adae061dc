package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.zaffre.dispatch.TaskHost;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
final class StarvedWorkerWriteTest {
    /** The worker sends heartbeats, but its execution thread gets no CPU. Its files have replicas on the other two workers. */
    @Test
    @ExpectedToFail("The units of a write are not moved away from a worker that responds but makes no progress")
    void aChangeDoesNotWaitForAStarvedWorker(@TempDir Path root) throws Exception {
        try (WriteCluster cluster =
                        new WriteCluster(root, Map.of("storage.compaction_interval", "1h", "worker.threads", "1"));
                Connection session = SqlSessions.connect(cluster.nodes.getUrl());
                ExecutorService threads = Executors.newCachedThreadPool()) {
            execute(
                    session,
                    "CREATE TABLE t WITH (distribute_by = 'hash(x)') AS SELECT x FROM generate_series(1, 300000) g(x)");
            CompletableFuture<Void> resumption = new CompletableFuture<>();
            EXTRACTION
                    .fieldValue("host", TaskHost.class, cluster.nodes.getNode("worker-0"))
                    .executePreparation(resumption::join);
            try {
                assertThat(threads.submit(() -> execute(session, "DELETE FROM t WHERE x % 1000 = 1")))
                        .succeedsWithin(Duration.ofSeconds(15))
                        .isEqualTo(300L);
            } finally {
                resumption.complete(null);
            }
        }
    }
}
