package dev.zaffre.table.transaction;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.ClientProbe;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentReplacementTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    Path root;

    private StorageCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeAfterAConcurrentReplacementHasItsReplicasAndPartitions(boolean isAppend) {
        cluster = new StorageCluster(root);
        cluster.startNodes(2);
        DuckDb.writeParquet(root.resolve("table/day=1/a.parquet"), "SELECT range AS id FROM range(2)");
        DuckDb.writeParquet(root.resolve("day=2/batch/a.parquet"), "SELECT 2 AS id");
        String directory = root.resolve("table").toString();
        DuckDb.writeParquet(root.resolve("unpartitioned/a.parquet"), "SELECT 1 AS id");
        Source original = new Source(isAppend ? root.resolve("unpartitioned").toString() : directory, false, 1);
        cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", original));
        Source batch = new Source(root.resolve("day=2/batch").toString(), false, 0);
        runAroundChange(
                new TableChange(Action.REPLACE, "t", new Source(directory, false, 2)),
                writer -> isAppend
                        ? writer.call(TableAdministration.APPEND_ROWS, new Append("t", batch, null, null), TIMEOUT)
                        : writer.call(
                                TableAdministration.DELETE_ROWS,
                                new TableAdministration.Deletion("t", "id = 0"),
                                TIMEOUT));

        assertThat(cluster.readTable("t")).hasToString(isAppend ? "[[0, 1], [1, 1], [2, 2]]" : "[[1, 1]]");
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            assertThat(snapshot.getManifestIndex(StorageCluster.createScan(snapshot, "t", null))
                            .getManifest()
                            .entries())
                    .allSatisfy(entry -> assertThat(entry.workerIds()).hasSize(2));
        }
    }

    @Test
    void aReplacementInheritsTheLayoutThatAConcurrentChangeHasSet() {
        cluster = new StorageCluster(root);
        cluster.startNodes(2);
        DuckDb.writeParquet(root.resolve("table/a.parquet"), "SELECT range AS id FROM range(2)");
        Source source = new Source(root.resolve("table").toString(), false, 0);
        cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", source));

        runAroundChange(
                new TableChange(
                        Action.REPLACE,
                        "t",
                        new Source(source.directory(), false, 0, null, Map.of("cluster_by", "id"))),
                writer -> writer.call(
                        TableAdministration.CHANGE_TABLE, new TableChange(Action.REPLACE, "t", source), TIMEOUT));

        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            assertThat(snapshot.getTables()
                            .getReadableTable("t")
                            .getManifest()
                            .properties()
                            .clusteringKey())
                    .containsExactly("id");
        }
    }

    /** Commits {@code concurrent} when {@code command} has stored its files, and is about to commit. */
    private void runAroundChange(TableChange concurrent, Function<Connection, CompletableFuture<?>> command) {
        try (Transport client = TestNodes.startTransport("client")) {
            Supplier<?> replacement = Suppliers.memoize(() -> cluster.changeTable(WRITER, concurrent));
            new BlockingHandlers(client, Thread::startVirtualThread).register(ClientProbe.PROBE_CLIENT, (_, _) -> {
                var _ = replacement.get();
                return Empty.INSTANCE;
            });
            command.apply(client.connect(cluster.getWriterAddress())).join();
        }
    }
}
