package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.Transport;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test thread holds the column cache's monitor, like a task that is descheduled on starved CPUs. */
class StalledStartTest {
    private static final String SQL = "SELECT id % 3, sum(id) FROM facts GROUP BY 1";

    @Test
    void aWorkerAnswersAReleaseWhileAnotherAttemptStarts(@TempDir Path root) throws Exception {
        DuckDb.writeParquet(root.resolve("data/facts/0.parquet"), "SELECT i AS id FROM range(100000) r(i)");
        try (TestCluster cluster = TestCluster.start(
                        root.resolve("data"), root.resolve("state"), 1, List.of(), Map.of("transport.threads", "1"));
                ZaffreClient client = cluster.createClient()) {
            assertThat(QueryRows.fetchAll(client, SQL)).hasSize(3);
            Worker worker = (Worker) cluster.getNode("worker-0");
            Transport transport = EXTRACTION.fieldValue("transport", Transport.class, cluster.getNode("coordinator-0"));
            Object cache = EXTRACTION.fieldValue("services.storage.scanResources.cache", Object.class, worker);

            synchronized (cache) {
                try (Query _ = client.submit(QueryRequest.of(SQL))) {
                    Polling.waitUntil("the start is blocked", () -> hasBlockedThread(cache));

                    var release = transport
                            .connect(worker.getRpcAddress())
                            .call(DispatchTree.DIRECT_RELEASE, new AttemptId("ended"), Duration.ofMinutes(1));

                    assertThat(release.get(5, TimeUnit.SECONDS)).isEqualTo(Usage.NONE);
                }
            }
        }
    }

    private static boolean hasBlockedThread(Object monitor) {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
                .map(ThreadInfo::getLockInfo)
                .anyMatch(lock -> lock != null && lock.getIdentityHashCode() == System.identityHashCode(monitor));
    }
}
