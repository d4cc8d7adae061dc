package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.TaskHost;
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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests block a worker's execution threads, like starved CPUs or the class loading after a restart. */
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

    @Test
    void aQueryIsReleasedBeforeAStalledWorkerHasPreparedIt(@TempDir Path root) throws Exception {
        for (int index = 0; index < 4; index++) {
            DuckDb.writeParquet(
                    root.resolve("data/facts/" + index + ".parquet"), "SELECT i AS id FROM range(100000) r(i)");
        }
        try (TestCluster cluster = TestCluster.start(
                        root.resolve("data"), root.resolve("state"), 2, List.of(), Map.of("worker.threads", "1"));
                ZaffreClient client = cluster.createClient()) {
            List<String> expectedRows = QueryRows.fetchAll(client, SQL);
            TaskHost host = EXTRACTION.fieldValue("host", TaskHost.class, cluster.getNode("worker-0"));
            Collection<?> preparations = EXTRACTION.fieldValue("scheduler.preparations", Collection.class, host);
            CompletableFuture<Void> resumption = new CompletableFuture<>();
            host.executePreparation(resumption::join);
            try {
                Polling.waitUntil("the thread is blocked", preparations::isEmpty);
                // An earlier delay may have made the coordinator avoid the worker.
                while (preparations.isEmpty()) {
                    try (Query query = client.submit(QueryRequest.of(SQL))) {
                        QueryRows.waitUntilSpooled(query);
                        Polling.waitUntil(
                                "the query is released",
                                () -> QueryRows.fetchStatus(query).statistics().hasNonNull("released_after_ms"));

                        assertThat(QueryRows.fetchStatus(query)
                                        .statistics()
                                        .get("released_after_ms")
                                        .asLong())
                                .as("a release that the worker has confirmed before the call's timeout")
                                .isLessThan(ControlMessages.CALL_TIMEOUT.toMillis());
                    }
                }
            } finally {
                resumption.complete(null);
            }

            assertThat(QueryRows.fetchAll(client, SQL)).containsExactlyInAnyOrderElementsOf(expectedRows);
            Polling.waitUntil("the memory is free", () -> cluster.sumMetric("zaffre_query_memory_bytes") == 0);
        }
    }

    private static boolean hasBlockedThread(Object monitor) {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
                .map(ThreadInfo::getLockInfo)
                .anyMatch(lock -> lock != null && lock.getIdentityHashCode() == System.identityHashCode(monitor));
    }
}
