package dev.zaffre.table.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.FileCopies;
import dev.zaffre.table.catalog.StorageMessages.FileCopy;
import dev.zaffre.table.catalog.StorageMessages.Instructions;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairOrderTest {
    private static final NodeAddress FIRST = new NodeAddress("127.0.0.1", 1);
    private static final NodeAddress SECOND = new NodeAddress("127.0.0.1", 2);

    private record ReadRequest(String name, long offset) {}

    @Test
    void aSourceThatHasFailedIsNotAskedForEachFile(@TempDir Path root) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        try (StorageCluster cluster = new StorageCluster(root);
                Transport failing = TestNodes.startTransport("failing");
                Transport client = TestNodes.startTransport("client")) {
            failing.registerHandler(
                    new RequestType<>("storage.read", ReadRequest.class, Empty.class), (connection, _, _) -> {
                        requestCount.incrementAndGet();
                        connection.close("the source has failed");
                        return new CompletableFuture<>();
                    });
            for (int index = 0; index < 40; index++) {
                DuckDb.writeParquet(
                        cluster.getDataDirectory().resolve("t/day=" + index + "/0.parquet"), "SELECT 1 AS id");
            }
            cluster.importTables(1, 1);
            cluster.startNodes(2);
            List<NodeAddress> sources = List.of(
                    failing.getAddress(),
                    cluster.getWorker("worker-0").transport().getAddress());
            List<FileCopy> copies = new StorageDirectory(cluster.getNodeDirectory("worker-0"))
                    .listFileIds().stream().map(id -> new FileCopy(id, sources)).toList();

            client.connect(cluster.getWorker("worker-1").transport().getAddress())
                    .call(StorageMessages.COPY_FILES, new FileCopies(copies), Duration.ofMinutes(1))
                    .join();

            assertThat(copies).hasSize(40);
            assertThat(requestCount).hasValueBetween(1, 4);
        }
    }

    @Test
    void aFailedSourceGoesLastForAWhileAndIsSkippedInItsRound() {
        AtomicLong clockNanos = new AtomicLong(10);
        SourceFailures failures = new SourceFailures(clockNanos::get);
        List<NodeAddress> sources = List.of(FIRST, SECOND);

        failures.recordFailure(FIRST);

        assertThat(failures.sortSources(sources)).containsExactly(SECOND, FIRST);
        assertThat(failures.excludeFailedSince(sources, 9)).containsExactly(SECOND);
        assertThat(failures.excludeFailedSince(sources, 11)).isEqualTo(sources);
        clockNanos.addAndGet(SourceFailures.RETENTION.toNanos() + 1);
        assertThat(failures.sortSources(sources)).isEqualTo(sources);
    }

    @Test
    void lastCopiesGoFirstAlsoIfTheyAriseDuringARound() {
        RepairQueue queue = new RepairQueue();
        List<NodeAddress> both = List.of(FIRST, SECOND);
        queue.addMissingFiles(
                createResponses(new FileCopy(1, both), new FileCopy(2, both), new FileCopy(3, List.of(FIRST))));
        assertThat(queue.pollCopy().fileId()).isEqualTo(3);

        queue.addMissingFiles(createResponses(new FileCopy(3, List.of(FIRST)), new FileCopy(2, List.of(SECOND))));

        assertThat(queue.pollCopy()).isEqualTo(new FileCopy(2, List.of(SECOND)));
        assertThat(queue.pollCopy().fileId()).isEqualTo(1);
        assertThat(queue.pollCopy()).isNull();
    }

    private static List<Instructions> createResponses(FileCopy... copies) {
        return List.of(new Instructions(true, 1, List.of(copies), Set.of(), null));
    }
}
