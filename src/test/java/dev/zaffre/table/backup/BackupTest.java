package dev.zaffre.table.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.cluster.CoordinatorClient;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Configuration;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.table.backup.BackupMessages.BackupList;
import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import dev.zaffre.table.backup.BackupMessages.ListRequest;
import dev.zaffre.table.backup.BackupMessages.RestoreRequest;
import dev.zaffre.table.backup.BackupMessages.RestoreResult;
import dev.zaffre.table.backup.BackupMessages.Summary;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class BackupTest {
    private static final String BY_PRODUCT = "SELECT product_id, sum(amount) FROM sales GROUP BY 1 ORDER BY 1";
    private static final List<String> QUERIES = List.of(
            "SHOW TABLES",
            BY_PRODUCT,
            "SELECT * FROM sales ORDER BY sale_id",
            "SELECT category, count(*) FROM sales JOIN product USING (product_id) GROUP BY 1 ORDER BY 1",
            "SELECT id, count(*) FROM hashed GROUP BY 1 ORDER BY 1",
            "SELECT * FROM hashed WHERE id = 7",
            "SELECT * FROM reports.totals",
            "SELECT * FROM reports.long_text",
            "SELECT has_table_privilege('analysts', 'hashed', 'SELECT'), has_table_privilege('analysts', 'store', 'SELECT')",
            "SELECT * FROM pg_temp_empty");

    private static TestCluster source;
    private static Path backupDirectory;
    private static BackupResult firstBackup;
    private static List<List<String>> expectedRows;

    @TempDir
    Path directory;

    @BeforeAll
    static void backUpCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory, @TempDir Path location)
            throws IOException {
        new DatasetGenerator(new DatasetSpec(5, 5_000, 300, 300), Shard.WHOLE).generate(dataDirectory, 2);
        source = TestCluster.start(dataDirectory, stateDirectory, 3, List.of(), Map.of());
        fetchRows(
                source,
                "CREATE TABLE hashed WITH (distribute_by = 'hash(id)') AS SELECT product_id AS id, amount FROM sales",
                "CREATE TABLE pg_temp_empty (id BIGINT NOT NULL)",
                "CREATE SCHEMA reports",
                "CREATE TABLE reports.stores AS SELECT store_id FROM store",
                "CREATE VIEW reports.totals AS SELECT count(*) AS store_count FROM reports.stores",
                "CREATE VIEW reports.long_text AS SELECT '" + "x".repeat(1_000) + "' AS body",
                "CREATE ROLE analysts",
                "GRANT SELECT ON hashed TO analysts",
                "REVOKE SELECT ON store FROM PUBLIC",
                "CREATE MATERIALIZED VIEW by_product AS SELECT product_id, sum(amount) AS revenue FROM sales GROUP BY 1");
        expectedRows = fetchRows(source, QUERIES.toArray(String[]::new));
        backupDirectory = location;
        firstBackup = createBackup(location, 0);
    }

    @AfterAll
    static void stopCluster() {
        source.close();
    }

    @Test
    void restoresEverythingOnMoreWorkersAndSurvivesTheLossOfOne() throws IOException {
        try (TestCluster target = startEmptyCluster(4)) {
            RestoreResult result = restoreBackup(target, backupDirectory, null);

            assertThat(result.backup()).isEqualTo(firstBackup.backup());
            assertThat(result.warnings()).isEmpty();
            assertThat(call(target, TableAdministration.LIST_TABLES, Empty.INSTANCE)
                            .tables())
                    .allMatch(table -> table.replicaCount() == 2);
            assertThat(fetchRows(target, "EXPLAIN " + BY_PRODUCT).toString()).contains("Scan by_product[");
            assertThatThrownBy(() -> restoreBackup(target, backupDirectory, null))
                    .hasMessageContaining("the cluster has tables");
            target.stopNode("worker-3");
            assertThat(fetchRows(target, QUERIES.toArray(String[]::new))).isEqualTo(expectedRows);
            assertThatThrownBy(() -> fetchRows(target, "INSERT INTO pg_temp_empty VALUES (NULL)"))
                    .hasMessageContaining("is NOT NULL");
            fetchRows(target, "INSERT INTO hashed VALUES (-1, 1)", "INSERT INTO sales SELECT * FROM sales");
            assertThat(fetchRows(
                            target, "SELECT sum(revenue) / 2 = (SELECT sum(amount) - 1 FROM hashed) FROM by_product"))
                    .containsExactly(List.of("[true]"));
        }
    }

    @Test
    void aDamagedBackupRestoresNothingAndAnIntactOneFitsOneWorker() throws IOException {
        Path location = directory.resolve("backups");
        createBackup(location, 0);
        Path file = listDataFiles(location).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        try (TestCluster target = startEmptyCluster(1)) {
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
            assertThatThrownBy(() -> restoreBackup(target, location, null))
                    .hasMessageContainingAll(file.toString(), "does not match its checksum");
            Files.write(file, new byte[1]);
            assertThatThrownBy(() -> restoreBackup(target, location, null))
                    .hasMessageContainingAll(file.toString(), "missing or truncated");
            assertThatThrownBy(() -> restoreBackup(target, location, "../other"))
                    .hasMessageContaining("has no backup");
            assertThatThrownBy(() -> restoreBackup(target, directory, null)).hasMessageContaining("finds no backups");
            assertThat(fetchRows(target, "SHOW TABLES")).containsExactly(List.of());

            assertThat(createBackup(location, 0).copiedFileCount()).isEqualTo(1);

            assertThat(restoreBackup(target, location, null).warnings()).isNotEmpty();
            assertThat(fetchRows(target, QUERIES.toArray(String[]::new))).isEqualTo(expectedRows);
        }
    }

    @Test
    void copiesOnlyNewFilesAndDeletesOnlyUnreferencedOnes() throws IOException {
        Path location = directory.resolve("backups");
        Summary first = createBackup(location, 0).backup();
        fetchRows(source, "CREATE TABLE added AS SELECT 42 AS answer");
        BackupResult second = createBackup(location, 0);
        fetchRows(source, "DROP TABLE added");
        BackupResult third = createBackup(location, 2);

        assertThat(second.copiedFileCount()).isEqualTo(1);
        assertThat(third.copiedFileCount()).isZero();
        assertThat(third.deletedNames()).containsExactly(first.name());
        try (TestCluster target = startEmptyCluster(1)) {
            restoreBackup(target, location, second.backup().name());
            assertThat(fetchRows(target, "SELECT * FROM added")).containsExactly(List.of("[42]"));
            fetchRows(target, "DROP TABLE added");
            Summary foreign = call(
                            target, BackupMessages.CREATE_BACKUP, new BackupRequest(location.toString(), 1 << 30, 1))
                    .backup();

            Summary last = createBackup(location, 1).backup();

            assertThat(call(source, BackupMessages.LIST_BACKUPS, new ListRequest(location.toString()))
                            .backups())
                    .containsExactly(foreign, last);
            assertThat(listDataFiles(location)).hasSize(first.fileCount());
        }
        assertThatThrownBy(() -> createBackup(directory, 1)).hasMessageContaining("has other files");
    }

    @Test
    void keepsItsVersionWhileTablesChangeAndAWorkerIsLost() throws IOException {
        Path location = directory.resolve("backups");
        fetchRows(source, "CREATE TABLE dropped AS SELECT * FROM sales WHERE sale_id % 2 = 0");
        List<List<String>> droppedRows = fetchRows(source, "SELECT count(*), sum(amount) FROM dropped");
        BackupRequest request =
                new BackupRequest(location.toString(), firstBackup.backup().byteCount() / 6, 0);
        CompletableFuture<BackupResult> backup =
                CompletableFuture.supplyAsync(() -> call(source, BackupMessages.CREATE_BACKUP, request));
        Polling.waitUntil("the backup copies files", () -> Files.exists(location.resolve("files")));
        source.stopNode("worker-1");
        fetchRows(source, "DROP TABLE dropped");
        backup.join();
        source.startWorker("worker-1");

        try (TestCluster target = startEmptyCluster(2)) {
            restoreBackup(target, location, null);
            assertThat(fetchRows(target, "SELECT count(*), sum(amount) FROM dropped"))
                    .isEqualTo(droppedRows);
            assertThat(fetchRows(target, QUERIES.get(2)).getFirst()).isEqualTo(expectedRows.get(2));
        }
    }

    @Test
    void replacesSharedObjectsWithAnyDamage() throws IOException {
        Path location = directory.resolve("backups");
        createBackup(location, 0);
        List<Path> files = listDataFiles(location);
        flipBit(files.get(0));
        flipBit(getIndexPath(files.get(1)));
        Files.write(getIndexPath(files.get(2)), Arrays.copyOf(Files.readAllBytes(getIndexPath(files.get(2))), 20));
        Files.write(getIndexPath(files.get(3)), Files.readAllBytes(getIndexPath(files.get(4))));
        for (Path blob : MoreFiles.listFiles(location.resolve("blobs"))) {
            flipBit(blob);
        }

        BackupResult repair = createBackup(location, 1);

        assertThat(repair.copiedFileCount()).isEqualTo(4);
        assertThat(repair.warnings()).singleElement().asString().contains("damaged objects");
        try (TestCluster target = startEmptyCluster(1)) {
            restoreBackup(target, location, null);
            assertThat(fetchRows(target, QUERIES.toArray(String[]::new))).isEqualTo(expectedRows);
        }
    }

    @Test
    void waitsForADeletionAndKeepsTheManifestsOfItsVersion() throws IOException {
        Path location = directory.resolve("backups");
        createBackup(location, 0);
        fetchRows(source, "CREATE TABLE changing AS SELECT 1 AS id", "CREATE TABLE marker AS SELECT 1 AS id");
        Path coordinatorDirectory = source.getDirectory(TestCluster.COORDINATOR);
        CompletableFuture<BackupResult> backup;
        try (RepositoryLock _ = acquireLock(location, RepositoryLock.Kind.DELETION)) {
            backup = CompletableFuture.supplyAsync(() -> createBackup(location, 0));
            Polling.waitUntil("the backup waits", () -> countLocks(location) == 2);
            fetchRows(source, "DROP TABLE changing");
            // Once these later blobs are collected, those of the dropped table would be too.
            List<Path> earlierBlobs = listBlobs(coordinatorDirectory);
            fetchRows(source, "INSERT INTO marker VALUES (2)");
            List<Path> laterBlobs = listBlobs(coordinatorDirectory).stream()
                    .filter(path -> !earlierBlobs.contains(path))
                    .toList();
            fetchRows(source, "DROP TABLE marker");
            Polling.waitUntil("blobs are collected", () -> laterBlobs.stream().anyMatch(Files::notExists));
            assertThat(backup).isNotDone();
        }
        backup.join();

        try (TestCluster target = startEmptyCluster(1)) {
            CompletableFuture<RestoreResult> restore;
            try (RepositoryLock _ = acquireLock(location, RepositoryLock.Kind.DELETION)) {
                restore = CompletableFuture.supplyAsync(() -> restoreBackup(target, location, null));
                Polling.waitUntil("the restore has a lock", () -> countLocks(location) == 2);
            }
            restore.join();
            assertThat(fetchRows(target, "SELECT * FROM changing")).containsExactly(List.of("[1]"));
        }
    }

    @Test
    void anUnreadableRootHidesNoOtherBackupAndKeepsTheFiles() throws IOException {
        Path location = directory.resolve("backups");
        fetchRows(source, "CREATE TABLE obsolete AS SELECT 43 AS answer");
        Summary damaged = createBackup(location, 0).backup();
        fetchRows(source, "DROP TABLE obsolete");
        Summary second = createBackup(location, 0).backup();
        flipBit(location.resolve("backups").resolve(damaged.name()));

        BackupResult last = createBackup(location, 1);

        assertThat(last.deletedNames()).containsExactly(second.name());
        assertThat(last.warnings()).singleElement().asString().contains(damaged.name());
        assertThat(listDataFiles(location)).hasSize(damaged.fileCount());
        BackupList list = call(source, BackupMessages.LIST_BACKUPS, new ListRequest(location.toString()));
        assertThat(list.backups()).containsExactly(last.backup());
        assertThat(list.warnings()).singleElement().asString().contains(damaged.name());
    }

    @Test
    void aCopiedRootDoesNotCountAsAKeptBackup() throws IOException {
        Path location = directory.resolve("backups");
        Path roots = location.resolve("backups");
        String first = createBackup(location, 0).backup().name();
        String second = createBackup(location, 0).backup().name();
        Files.copy(roots.resolve(first), roots.resolve("saved"));

        assertThat(createBackup(location, 3).deletedNames()).isEmpty();
        assertThat(createBackup(location, 3).deletedNames()).containsExactly(first);
        assertThat(createBackup(location, 3).deletedNames()).containsExactly(second);
        assertThat(roots.resolve("saved")).exists();
    }

    @ParameterizedTest
    @CsvSource({"0, before-upgrade", "1, 0-saved"})
    void aRenamedRootKeepsItsPositionForTheDefaultRestore(int backupIndex, String newName) throws IOException {
        Path location = directory.resolve("backups");
        Path roots = location.resolve("backups");
        List<Summary> backups = List.of(
                createBackup(location, 0).backup(), createBackup(location, 0).backup());
        Files.move(roots.resolve(backups.get(backupIndex).name()), roots.resolve(newName));

        try (TestCluster target = startEmptyCluster(1)) {
            assertThat(restoreBackup(target, location, null).backup()).isEqualTo(backups.getLast());
        }
    }

    @Test
    void aRestoreSkipsItsOwnEmptyBackupAndCountsAnAbsentWorker() throws IOException {
        Path location = directory.resolve("backups");
        Summary expected = createBackup(location, 0).backup();
        try (TestCluster target = startEmptyCluster(2)) {
            call(target, BackupMessages.CREATE_BACKUP, new BackupRequest(location.toString(), 1 << 30, 1));
            target.stopNode("worker-1");

            RestoreResult result = restoreBackup(target, location, null);

            assertThat(result.backup()).isEqualTo(expected);
            assertThat(result.warnings()).singleElement().asString().contains("worker-1");
            target.startWorker("worker-1");
            Polling.waitUntil(
                    "every file has two copies",
                    () -> call(target, TableAdministration.LIST_TABLES, Empty.INSTANCE).tables().stream()
                            .allMatch(table -> table.replicaCount() == 2 && table.liveReplicaCount() == 2));
            target.stopNode("worker-0");
            assertThat(fetchRows(target, QUERIES.toArray(String[]::new))).isEqualTo(expectedRows);
        }
    }

    private static void flipBit(Path path) throws IOException {
        FileTime time = Files.getLastModifiedTime(path);
        byte[] bytes = Files.readAllBytes(path);
        bytes[bytes.length / 2] ^= 1;
        Files.setLastModifiedTime(Files.write(path, bytes), time);
    }

    private static Path getIndexPath(Path dataPath) {
        return dataPath.resolveSibling(MoreFiles.getNameWithoutExtension(dataPath) + ".index");
    }

    private static RepositoryLock acquireLock(Path location, RepositoryLock.Kind kind) {
        return RepositoryLock.acquireLock(
                new BackupRepository(new ObjectStores(Configuration.DEFAULTS), location.toString()),
                kind,
                InstantSource.system());
    }

    private static int countLocks(Path location) {
        return location.resolve("locks").toFile().list((_, name) -> !name.startsWith(".")).length;
    }

    private static List<Path> listBlobs(Path nodeDirectory) throws IOException {
        return MoreFiles.listFiles(new StorageDirectory(nodeDirectory).getRoot()).stream()
                .filter(path -> path.toString().endsWith(".manifest"))
                .toList();
    }

    private TestCluster startEmptyCluster(int workerCount) throws IOException {
        return TestCluster.start(
                Files.createDirectory(directory.resolve("data")),
                directory.resolve("state"),
                workerCount,
                List.of(),
                Map.of());
    }

    private static List<Path> listDataFiles(Path location) throws IOException {
        return MoreFiles.listFiles(location.resolve("files")).stream()
                .filter(file -> file.toString().endsWith(".data"))
                .toList();
    }

    private static BackupResult createBackup(Path location, int keptCount) {
        return call(source, BackupMessages.CREATE_BACKUP, new BackupRequest(location.toString(), 1 << 30, keptCount));
    }

    private static RestoreResult restoreBackup(TestCluster target, Path location, String name) {
        return call(target, BackupMessages.RESTORE_BACKUP, new RestoreRequest(location.toString(), name, 0));
    }

    static <H, R> R call(TestCluster cluster, RequestType<H, R> type, H request) {
        return new CoordinatorClient(
                        cluster.getNode(TestCluster.COORDINATOR).getRpcAddress(),
                        null,
                        null,
                        CoordinatorClient.SILENCE_TIMEOUT)
                .requestChange(type, request);
    }

    static List<List<String>> fetchRows(TestCluster cluster, String... statements) throws IOException {
        List<List<String>> results = new ArrayList<>();
        try (ZaffreClient client = cluster.createClient()) {
            for (String sql : statements) {
                results.add(QueryRows.fetchAll(client, sql));
            }
        }
        return results;
    }
}
