package dev.zaffre.table.transaction;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes with empty directories that have the id of another process. */
@Tag("slow")
class NodeIdentityTest {
    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void importTable() {
        cluster = new StorageCluster(root);
        DuckDb.writeParquet(cluster.getDataDirectory().resolve("t.parquet"), "SELECT 1 AS id");
        cluster.importTables(1, 1);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aWorkerWithADuplicateIdDoesNotDisplaceTheOriginal() {
        cluster.startNodes(1);

        try (Transport duplicate = TestNodes.startTransport("worker-0")) {
            assertThatThrownBy(() -> sendEmptyReport(duplicate, cluster.getWriterAddress()))
                    .hasMessageContaining("already has the id worker-0");
        }

        assertThat(cluster.readTable("t")).hasSize(1);
    }

    @Test
    void aCoordinatorWithADuplicateIdIsRefused() {
        cluster.startNodes(1);
        NodeOptions options = createSecondWriterOptions();

        try (Transport transport = new Transport(options, new Metrics());
                CoordinatorStorage duplicate = new CoordinatorStorage(options, transport, 1)) {
            transport.start();
            connectWorker("worker-0", transport);

            Polling.waitUntil(
                    "the duplicate is refused", () -> describeRefusal(duplicate).contains("its own --id"));
            assertThat(cluster.readTable("t")).hasSize(1);
        }
    }

    @Test
    void noClusterIsFoundedWithFewerThanTheMinimumWorkers() {
        cluster.startWorker("worker-1");
        NodeOptions options = createSecondWriterOptions();

        try (Transport transport = new Transport(options, new Metrics());
                CoordinatorStorage coordinator = new CoordinatorStorage(options, transport, 2)) {
            transport.start();
            Connection connection = connectWorker("worker-1", transport);

            assertThatThrownBy(() -> connection
                            .call(CatalogAdministration.INITIALIZE_CLUSTER, Empty.INSTANCE, Duration.ofMinutes(1))
                            .join())
                    .hasMessageContaining("coordinator.minimum_workers");
            assertThat(coordinator.hasLease()).isFalse();
        }
    }

    @Test
    void emptyNodesWaitForTheTablesOfAbsentOnes() throws IOException {
        cluster.setSetting("storage.recovery_timeout", "1ms");
        cluster.eraseDisk(WRITER);
        cluster.startWorker("worker-1");
        CoordinatorStorage coordinator = cluster.startCoordinator(WRITER);

        assertThatThrownBy(() -> cluster.call(WRITER, CatalogAdministration.RECOVER_CLUSTER, Empty.INSTANCE))
                .hasMessageContaining("zaffre cluster init");

        cluster.startWorker("worker-0");
        StorageCluster.waitForLease(coordinator);
        cluster.waitUntilCaughtUp("worker-0");
        assertThat(cluster.readTable("t")).hasSize(1);
    }

    @Test
    void anInitializationBesideANodeOfAClusterChangesNothing() throws IOException {
        cluster.eraseDisk(WRITER);
        cluster.startWorker("worker-0");
        cluster.startWorker("worker-1");
        CoordinatorStorage coordinator = cluster.startCoordinator(WRITER);

        assertThat(cluster.call(WRITER, CatalogAdministration.INITIALIZE_CLUSTER, Empty.INSTANCE)
                        .isNew())
                .isFalse();

        StorageCluster.waitForLease(coordinator);
        cluster.waitUntilCaughtUp("worker-0");
        assertThat(cluster.readTable("t")).hasSize(1);
    }

    @Test
    void emptyNodesFoundAClusterIfFoundingIsOn() throws IOException {
        cluster.setSetting("storage.founding", "on");
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.eraseDisk(WRITER);
        cluster.startWorker("worker-1");

        try (TableSnapshot snapshot = cluster.addCoordinator(WRITER).pinTables()) {
            assertThat(snapshot.listTables()).isEmpty();
        }
    }

    private Connection connectWorker(String workerId, Transport coordinator) {
        StorageCluster.Worker worker = cluster.getWorker(workerId);
        Connection connection = worker.transport().connect(coordinator.getAddress());
        worker.storage().connect(connection).join();
        return connection;
    }

    private NodeOptions createSecondWriterOptions() {
        return new NodeOptions(
                WRITER,
                root.resolve("second"),
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                null,
                List.of(),
                new Configuration(Map.of("transport.threads", "1")));
    }

    private static String describeRefusal(CoordinatorStorage coordinator) {
        return String.valueOf(catchThrowable(() -> coordinator.pinTables().close()));
    }

    private static void sendEmptyReport(Transport worker, NodeAddress coordinator) {
        StorageMessages.Report report = new StorageMessages.Report(
                worker.getAddress(),
                "",
                null,
                Set.of(),
                Set.of(),
                StorageMessages.FileIds.of(Set.of()),
                StorageMessages.FileIds.of(Set.of()),
                Set.of(),
                false,
                Long.MAX_VALUE,
                0);
        worker.connect(coordinator)
                .call(StorageMessages.REPORT, report, Duration.ofSeconds(30))
                .join();
    }
}
