package dev.zaffre.table.transaction;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.table.transaction.TerminatedClients.terminateAfterFirstProbe;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TerminatedCommandTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPendingDropDoesNotUndoALaterCommandThatChangedNoRow(boolean isAppend, @TempDir Path root) {
        DuckDb.writeParquet(root.resolve("source/a.parquet"), "SELECT 1 AS id");
        Source source = new Source(root.resolve("source").toString(), false, 0);
        try (StorageCluster cluster = new StorageCluster(root);
                Transport client = TestNodes.startTransport("client")) {
            cluster.setSetting("storage.recovery_timeout", "100ms");
            cluster.startNodes(1);
            cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", source));
            Runnable runCommand = isAppend
                    ? () -> cluster.call(WRITER, TableAdministration.APPEND_ROWS, new Append("t", source, null, null))
                    : () -> cluster.changeTable(WRITER, new TableChange(Action.REPLACE, "t", source));
            runCommand.run();
            AtomicInteger probeCount = terminateAfterFirstProbe(client, runCommand::run);

            assertThat(client.connect(cluster.getWriterAddress())
                            .call(
                                    TableAdministration.CHANGE_TABLE,
                                    new TableChange(Action.DROP, "t", null),
                                    Duration.ofMinutes(1)))
                    .failsWithin(Duration.ofMinutes(2));

            assertThat(probeCount).hasValue(2);
            assertThat(cluster.readTable("t")).hasSize(1);
        }
    }

    @Test
    void aPendingChangeDoesNotCommitAfterADeleteThatFoundNoRow(@TempDir Path root) {
        DuckDb.writeParquet(root.resolve("source/a.parquet"), "SELECT 1 AS id");
        Source source = new Source(root.resolve("source").toString(), false, 0);
        try (StorageCluster cluster = new StorageCluster(root);
                Transport client = TestNodes.startTransport("client")) {
            cluster.setSetting("storage.recovery_timeout", "100ms");
            cluster.startNodes(1);
            cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", source));
            DuckDb.writeParquet(root.resolve("source/b.parquet"), "SELECT 2 AS id");
            var _ = terminateAfterFirstProbe(
                    client, () -> cluster.call(WRITER, TableAdministration.DELETE_ROWS, new Deletion("t", "id = 2")));

            var _ = client.connect(cluster.getWriterAddress())
                    .call(
                            TableAdministration.CHANGE_TABLE,
                            new TableChange(Action.REPLACE, "t", source),
                            Duration.ofMinutes(1))
                    .handle((_, _) -> true)
                    .join();

            assertThat(cluster.readTable("t")).hasSize(1);
        }
    }

    @Test
    void aPendingDrainDoesNotCommitAfterAnAdditionThatMovedNoFile(@TempDir Path root) {
        try (StorageCluster cluster = new StorageCluster(root);
                Transport client = TestNodes.startTransport("client")) {
            cluster.startNodes(2);
            WorkerAdministration.WorkerChange worker = new WorkerAdministration.WorkerChange("worker-1");
            var _ = terminateAfterFirstProbe(
                    client, () -> cluster.call(WRITER, WorkerAdministration.ADD_WORKER, worker));

            assertThat(client.connect(cluster.getWriterAddress())
                            .call(WorkerAdministration.DRAIN_WORKER, worker, Duration.ofMinutes(1)))
                    .failsWithin(Duration.ofMinutes(2));

            assertThat(cluster.getWriter().isDrained("worker-1")).isFalse();
        }
    }
}
