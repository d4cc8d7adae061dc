package dev.zaffre.table.load;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import dev.zaffre.table.metadata.DirectoryImports;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DirectoryImportTest {
    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new StorageCluster(root);
        Files.createDirectories(cluster.getDataDirectory());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void noSourceUndoesATableCommand() throws IOException {
        List.of("replaced", "dropped", "Recreated", "untouched").forEach(name -> writeSource("data/" + name, 1));
        startCluster(1, 1);
        storeTable(Action.REPLACE, "replaced");
        storeTable(Action.ADD, "added");
        dropTable("dropped");
        dropTable("Recreated");
        storeTable(Action.ADD, "recreated");
        cluster.close();
        cluster.eraseDisk("data/dropped");
        cluster.importTables(1, 1);
        List.of("replaced", "added", "dropped", "Recreated", "untouched")
                .forEach(name -> writeSource("data/" + name, 3));

        List<String> warnings = cluster.importTables(1, 1);

        cluster.startNodes(1);
        assertThat(listTableNames()).containsExactly("added", "recreated", "replaced", "untouched");
        List.of("added", "recreated", "replaced").forEach(this::assertHasStoredRow);
        assertThat(cluster.readTable("untouched")).containsExactly(List.of(1L), List.of(3L));
        assertThat(warnings).hasSize(4).allMatch(warning -> warning.contains("could undo a table command"));
    }

    @Test
    void aDroppedTableThatWasNeverImportedStaysDropped() {
        startCluster(1, 1);
        cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", writeSource("data/t", 1)));
        dropTable("t");
        cluster.close();

        startCluster(1, 1);

        assertThat(listTableNames()).isEmpty();
    }

    @Test
    void aLookupTableRemovesNoStoredTable() throws IOException {
        writeSource("data/imported", 2);
        startCluster(1, 1);
        storeTable(Action.ADD, "added");
        cluster.close();
        cluster.eraseDisk("data/imported");

        assertThat(cluster.importTables(1, 1, "IMPORTED"))
                .singleElement()
                .asString()
                .contains("A lookup table hides it");
        assertThatThrownBy(() -> cluster.importTables(1, 1, "added"))
                .hasMessageContaining("would hide the stored table");

        startCluster(1, 1);
        List.of("imported", "added").forEach(this::assertHasStoredRow);
    }

    @Test
    void aRaisedReplicaCountAppliesToTablesWithoutASource() throws IOException {
        startCluster(1, 1);
        storeTable(Action.ADD, "t");
        cluster.close();

        importAgain(1, 1, 3, 2);

        cluster.eraseDisk("worker-0");
        cluster.startNodes(3);
        assertHasStoredRow("t");
    }

    @Test
    void aDrainedWorkerStaysDrained() {
        startCluster(2, 1);
        cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-1"));
        cluster.close();

        startCluster(1, 1);

        assertThat(cluster.getWriter().isDrained("worker-1")).isTrue();
    }

    @Test
    void moreWorkersShareAnImportedTable() {
        List.of(1, 2).forEach(id -> writeSource("data/t", id));
        cluster.importTables(1, 1);

        importAgain(1, 1, 2, 1);

        assertThat(cluster.listFiles("worker-1", ".index")).hasSize(1);
    }

    @Test
    void aTableWithoutACopyIsImportedAgain() throws IOException {
        cluster.setSetting("storage.recovery_timeout", "100ms");
        writeSource("data/t", 2);
        cluster.importTables(1, 1);
        cluster.eraseDisk("worker-0");

        startCluster(1, 1);

        assertHasStoredRow("t");
    }

    @Test
    void ofTwoSourcesThatDifferInLetterCaseOneIsImportedWithAWarning() {
        writeSource("data/T", 2);
        writeSource("data/t", 3);

        assertThat(cluster.importTables(1, 1)).singleElement().asString().contains("data/t is not imported");
    }

    /** No known source gives such a manifest, so the load is replaced. */
    @Test
    void aSourceWithAnUndecodableManifestKeepsTheStoredVersion() throws IOException {
        record OtherRoot(String unknownComponent) {}
        byte[] blob = MetadataCodec.encode(new OtherRoot("value"));
        writeSource("data/t", 2);
        startCluster(1, 1);
        writeSource("data/t", 3);

        var directory = new DirectoryImport.Request(cluster.getDataDirectory(), Set.of(), List.of("worker-0"), 1);

        List<String> warnings = DirectoryImports.importTables(cluster.getWriter(), directory, (request, change) -> {
            CatalogUpdate update = new CatalogUpdate(change.readLatestTables().getState());
            update.getNewBlobs().put(ContentHash.compute(blob), blob);
            update.putEntry(
                    EntryKind.TABLE, request.tableName(), new TableEntry(1, List.of(ContentHash.compute(blob))));
            var _ = change.commitUpdate(update);
        });

        assertThat(warnings).singleElement().asString().contains("keeps its stored version", "manifest of table t");
        assertHasStoredRow("t");
    }

    @Test
    void aSourceWithAVeryLongColumnNameIsImported() {
        writeSource("data/t", 2);
        cluster.importTables(1, 1);
        DuckDb.writeParquet(root.resolve("data/t/wide.parquet"), "SELECT 3 AS id, 1 AS " + "c".repeat(60_000));

        assertThat(cluster.importTables(1, 1)).isEmpty();

        cluster.startNodes(1);
        assertThat(cluster.readTable("t")).hasSize(2);
    }

    @Test
    void aMissingManifestDoesNotPreventTheImportOfOtherTables() throws IOException {
        startCluster(1, 1);
        storeTable(Action.ADD, "u");
        cluster.close();
        cluster.copyDisk(WRITER, "backup");
        for (String nodeId : List.of(WRITER, "worker-0")) {
            for (Path path : cluster.listFiles(nodeId, ".manifest")) {
                Files.delete(path);
            }
        }
        writeSource("data/t", 2);

        cluster.importTables(1, 1);

        for (Path path : cluster.listFiles("backup", ".manifest")) {
            new StorageDirectory(root.resolve(WRITER)).writeBlob(Files.readAllBytes(path));
        }
        cluster.startNodes(1);
        List.of("t", "u").forEach(this::assertHasStoredRow);
    }

    private void importAgain(int previousWorkerCount, int previousReplicaCount, int workerCount, int replicaCount) {
        cluster.importTables(new DirectoryImport.Request(
                cluster.getDataDirectory().toString(),
                null,
                Set.of(),
                StorageCluster.listWorkerIds(workerCount),
                replicaCount,
                Map.of(),
                new DirectoryImport.PreviousStart(previousWorkerCount, previousReplicaCount),
                false));
    }

    private void startCluster(int workerCount, int replicaCount) {
        cluster.importTables(workerCount, replicaCount);
        cluster.startNodes(workerCount);
    }

    private Source writeSource(String directoryName, int id) {
        DuckDb.writeParquet(root.resolve(directoryName, id + ".parquet"), "SELECT " + id + " AS id");
        return new Source(root.resolve(directoryName).toString(), false, 0);
    }

    private void storeTable(Action action, String name) {
        cluster.changeTable(WRITER, new TableChange(action, name, writeSource("export", 2)));
    }

    private void dropTable(String name) {
        cluster.changeTable(WRITER, new TableChange(Action.DROP, name, null));
    }

    private void assertHasStoredRow(String name) {
        assertThat(cluster.readTable(name)).as(name).containsExactly(List.of(2L));
    }

    private List<String> listTableNames() {
        return cluster.call(WRITER, TableAdministration.LIST_TABLES, Empty.INSTANCE).tables().stream()
                .map(TableSummary::name)
                .toList();
    }
}
