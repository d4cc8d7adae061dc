package dev.zaffre.table.metadata;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CatalogSizeTest {
    private static final List<String> NODE_IDS = List.of(WRITER, "worker-0", "worker-1");
    private static final int VIEW_LENGTH = 1 << 20;

    private StorageCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path root) {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.report_interval", "100ms");
        cluster.startNodes(2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void largeViewsStayOutOfTheLogAndTheirBlobsEndWithThem() throws IOException {
        commitUpdate(update -> putViews(update, "v", 0, 23));

        restartCluster();

        assertHasViews("v", 23);
        assertThat(measureLoggedLength()).isLessThan(10_000);
        commitUpdate(update -> update.getBase()
                .getEntries(EntryKind.VIEW)
                .keySet()
                .forEach(name -> update.putEntry(EntryKind.VIEW, name, null)));
        waitUntil(
                "the blobs are deleted",
                () -> NODE_IDS.stream()
                        .allMatch(id -> cluster.listFiles(id, ".manifest").isEmpty()));
    }

    @Test
    void conversionStoresTheViewsThatItBindsInBlobs() throws IOException {
        PlainView.ViewColumn column = new PlainView.ViewColumn("c".repeat(VIEW_LENGTH), "c", Type.BIGINT);
        commitUpdate(update -> {
            update.putEntry(EntryKind.CLUSTER, "version", new ClusterUpgrade.VersionEntry(ClusterVersions.FIRST));
            update.putEntry(
                    EntryKind.VIEW,
                    "wide",
                    new PlainView("ann", "SELECT 1", List.of(column), new ViewBinding(Map.of())));
            for (int index = 0; index < 18; index++) {
                update.putEntry(
                        EntryKind.VIEW,
                        "v" + index,
                        new PlainView("ann", "SELECT 1 FROM wide", List.of(), new ViewBinding(Map.of("wide", "wide"))));
            }
        });

        awaitConversion();

        assertThat(getTables()
                        .getState()
                        .findEntry(EntryKind.VIEW, "v17")
                        .columnListsByName()
                        .keySet())
                .containsExactly("wide");
        assertThat(measureLoggedLength()).isLessThan(10_000);
    }

    @Test
    void aVersion10CatalogAboveItsReleasesLimitStartsAndMovesToBlobs() throws IOException {
        cluster.close();
        Map<String, String> entries = new HashMap<>();
        entries.put(
                "cluster/version",
                EntryKind.CLUSTER.encodeValue(new ClusterUpgrade.VersionEntry(ClusterVersions.FIRST)));
        for (int index = 0; index < 21; index++) {
            entries.put(EntryKind.VIEW.createKey("v" + index), EntryKind.VIEW.encodeValue(createView(index)));
        }
        cluster.writeEntries(entries);

        cluster.startNodes(2);
        commitUpdate(update -> update.putEntry(EntryKind.SCHEMA, "reports", new SchemaEntry("ann", null)));
        restartCluster();

        assertHasViews("v", 21);
        awaitConversion();
        assertHasViews("v", 21);
    }

    @Test
    void aVersion10EntryAboveTheLimitMovesToABlob() throws IOException {
        cluster.close();
        PlainView view = new PlainView("ann", "x".repeat(17 << 20), List.of(), new ViewBinding(Map.of()));
        cluster.writeEntries(Map.of(
                "cluster/version",
                EntryKind.CLUSTER.encodeValue(new ClusterUpgrade.VersionEntry(ClusterVersions.FIRST)),
                EntryKind.VIEW.createKey("large"),
                EntryKind.VIEW.encodeValue(view)));
        cluster.startNodes(2);

        awaitConversion();

        assertThat(view.equals(getTables().getState().findEntry(EntryKind.VIEW, "large")))
                .isTrue();
    }

    @Test
    void temporaryViewsCountAgainstTheirUser() throws IOException {
        try (WriteTransaction first = cluster.getWriter().getStatementWriter().createTransaction();
                WriteTransaction second =
                        cluster.getWriter().getStatementWriter().createTransaction()) {
            String firstPrefix = createTemporarySchema(first, "ann") + "/v";
            String secondPrefix = createTemporarySchema(second, "bob") + "/v";
            commitUpdate(update -> putViews(update, firstPrefix, 0, 63));

            assertThatThrownBy(() -> commitUpdate(update -> putViews(update, firstPrefix, 63, 65)))
                    .isInstanceOfSatisfying(
                            ZaffreException.class,
                            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.STORAGE_LIMIT_EXCEEDED))
                    .hasMessageContaining("user ann");

            commitUpdate(update -> putViews(update, secondPrefix, 0, 2));
            commitUpdate(update -> putViews(update, "v", 0, 2));
        }
        waitUntil(
                "only the permanent views count",
                () -> getTables().getUsage().temporaryByteCounts().isEmpty());
        assertThat(getTables().getUsage().objectCount()).isEqualTo(2);
    }

    @Test
    void aLostBlobFailsOnlyItsViewUntilACopyReturns() throws IOException {
        commitUpdate(update -> putViews(update, "v", 0, 2));
        String blobId =
                getTables().getState().listEntryBlobIds(List.of("view/v1")).getFirst();
        byte[] blob = cluster.getWriter().getCatalog().fetchBlob(blobId);
        cluster.close();
        for (String nodeId : NODE_IDS) {
            Files.deleteIfExists(getDirectory(nodeId).resolve(StorageDirectory.getBlobName(blobId)));
        }
        cluster.setSetting("storage.recovery_timeout", "100ms");

        cluster.startNodes(2);

        assertThat(getTables().getState().getUnavailableKeys()).containsExactly("view/v1");
        assertThatThrownBy(() -> commitUpdate(update ->
                        update.putEntry(EntryKind.VIEW, "copy", update.getBase().findEntry(EntryKind.VIEW, "v1"))))
                .hasMessageContaining("No running node has");
        commitUpdate(update -> putViews(update, "v", 2, 3));
        cluster.stopNode("worker-0");
        var _ = getDirectory("worker-0").writeBlob(blob);
        cluster.startWorker("worker-0");
        waitUntil(
                "the view is available",
                () -> getTables().getState().getUnavailableKeys().isEmpty());
        assertHasViews("v", 3);
    }

    @Test
    void aDrainMovesMoreTablesThanFitOneCommit() throws IOException {
        cluster.close();
        DuckDb.writeParquet(cluster.getDataDirectory().resolve("t/0.parquet"), "SELECT 1 AS id");
        cluster.importTables(2, 2);
        cluster.startNodes(3);
        Manifest manifest = getTables().getReadableTable("t").getManifest();
        try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
            CatalogUpdate update = new CatalogUpdate(change.readLatestTables().getState());
            for (int index = 0; index < 510; index++) {
                TableSchema schema = new TableSchema(
                        "t" + index, "v" + index, manifest.schema().columns(), 1, null);
                update.createTable(
                        schema.name(), Manifest.of(schema, 2, List.of()).withParts(manifest.parts()));
            }
            Preconditions.checkState(change.commitUpdate(update));
        }

        cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerAdministration.WorkerChange("worker-0"));

        assertThat(getTables().getState().drainedWorkerIds()).containsExactly("worker-0");
        assertThat(getTables().listManifests())
                .hasSize(511)
                .allSatisfy(table -> assertThat(
                                table.parts().getFirst().listWorkerIds().getFirst())
                        .containsExactlyInAnyOrder("worker-1", "worker-2"));
    }

    private void awaitConversion() {
        waitUntil(
                "the catalog is converted",
                () -> !ClusterUpgrade.isOutdated(getTables().getState()));
        waitUntil("the views are in blobs", () -> getTables().getUsage().inlineBulkLength() == 0);
    }

    private String createTemporarySchema(WriteTransaction session, String owner) throws IOException {
        String name = session.reserveTemporarySchema();
        SchemaEntry schema =
                cluster.getWriter().getCatalog().getTemporarySchemas().createEntry(owner);
        commitUpdate(update -> update.putEntry(EntryKind.SCHEMA, name, schema));
        return name;
    }

    private void restartCluster() {
        cluster.close();
        cluster.startNodes(2);
    }

    private void commitUpdate(Consumer<CatalogUpdate> fillUpdate) throws IOException {
        try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
            CatalogUpdate update = new CatalogUpdate(change.readLatestTables().getState());
            fillUpdate.accept(update);
            assertThat(change.commitUpdate(update)).isTrue();
        }
    }

    private static void putViews(CatalogUpdate update, String prefix, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            update.putEntry(EntryKind.VIEW, prefix + index, createView(index));
        }
    }

    private static PlainView createView(int index) {
        return new PlainView("ann", "SELECT " + index + " ".repeat(VIEW_LENGTH), List.of(), new ViewBinding(Map.of()));
    }

    private void assertHasViews(String prefix, int count) {
        Map<String, PlainView> views = getTables().getState().getEntries(EntryKind.VIEW);
        assertThat(views.keySet()).hasSize(count);
        for (int index = 0; index < count; index++) {
            assertThat(createView(index).equals(views.get(prefix + index)))
                    .as("view %d is as it was written", index)
                    .isTrue();
        }
    }

    private long measureLoggedLength() {
        CatalogState state = getTables().getState();
        return state.getEntries(EntryKind.VIEW).keySet().stream()
                .mapToLong(name -> state.getText(EntryKind.VIEW.createKey(name)).length())
                .sum();
    }

    private TableSet getTables() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            return snapshot.getTables();
        }
    }

    private StorageDirectory getDirectory(String nodeId) {
        return new StorageDirectory(cluster.getNodeDirectory(nodeId));
    }
}
