package dev.zaffre.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.transaction.TerminatedClients;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContendedFinalizeTest {
    private static final int VIEW_COUNT = 4;
    private static final ClusterUpgrade.Request REQUEST = new ClusterUpgrade.Request(ClusterVersions.THIRD, false);

    private StorageCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path root) throws IOException {
        cluster = new StorageCluster(root);
        cluster.startNodes(1);
        commitUpdate(update -> putVersion(update, ClusterVersions.SECOND));
        commitUpdate(update -> createView(update, "base", Map.of()));
        for (int index = 1; index <= VIEW_COUNT; index++) {
            String name = "old" + index;
            commitUpdate(update -> createView(update, name, Map.of("base", "base")));
        }
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void concurrentChangesFindAnOutdatedCatalogConverted() throws IOException {
        commitUpdate(update -> putVersion(update, ClusterVersions.FIRST));

        IntStream.range(0, VIEW_COUNT).parallel().forEach(_ -> {
            try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
                CatalogState state = change.readLatestTables().getState();
                assertThat(ClusterUpgrade.readVersion(state)).isEqualTo(ClusterVersions.SECOND);
                assertThat(state.getEntries(EntryKind.VIEW))
                        .hasSize(VIEW_COUNT + 1)
                        .allSatisfy((_, view) ->
                                assertThat(view.columnListsByName()).hasSameSizeAs(view.keysByName()));
            }
        });
    }

    @Test
    void aTerminatedCommandDoesNotFinalizeLater() {
        try (Transport client = TestNodes.startTransport("client")) {
            AtomicInteger probeCount = TerminatedClients.terminateAfterFirstProbe(
                    client, () -> commitUpdate(update -> putVersion(update, ClusterVersions.SECOND)));

            assertThatThrownBy(() -> client.connect(cluster.getWriterAddress())
                            .call(ClusterUpgrade.FINALIZE_CLUSTER, REQUEST, Duration.ofMinutes(1))
                            .join())
                    .hasCauseInstanceOf(ZaffreException.class);
            assertThat(probeCount).hasValue(2);
        }

        CatalogFile log = new CatalogFile(new StorageDirectory(cluster.getNodeDirectory(StorageCluster.WRITER)));
        Polling.waitUntil(
                "the change has ended",
                () -> log.readGroup().computeLastVersion().openChanges().isEmpty());
        assertThat(ClusterUpgrade.readVersion(readState())).isEqualTo(ClusterVersions.SECOND);
    }

    private CatalogState readState() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            return snapshot.getTables().getState();
        }
    }

    private static void putVersion(CatalogUpdate update, int version) {
        update.putEntry(EntryKind.CLUSTER, "version", new ClusterUpgrade.VersionEntry(version));
    }

    private static void createView(CatalogUpdate update, String name, Map<String, String> keysByName) {
        List<PlainView.ViewColumn> columns = List.of(new PlainView.ViewColumn("id", "id", Type.BIGINT));
        PlainView view = new PlainView("ann", "SELECT 1", columns, new ViewBinding(keysByName));
        new Definitions(update).createView(name, view, keysByName.values(), /* orReplace= */ false);
    }

    private void commitUpdate(Consumer<CatalogUpdate> fillUpdate) throws IOException {
        try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
            CatalogUpdate update;
            do {
                update = new CatalogUpdate(change.readLatestTables().getState());
                fillUpdate.accept(update);
            } while (!change.commitUpdate(update));
        }
    }
}
