package dev.zaffre.table.backup;

import static dev.zaffre.table.backup.BackupTest.call;
import static dev.zaffre.table.backup.BackupTest.fetchRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import dev.zaffre.table.backup.BackupMessages.RestoreRequest;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class BackupOriginTest {
    @TempDir
    Path root;

    @BeforeEach
    void writeSource() {
        DuckDb.writeParquet(root.resolve("data/profile.parquet"), "SELECT 1::bigint AS id, 10 AS score");
    }

    @Test
    void aCopyKeepsTheBackupsOfItsOriginalButAMovedClusterDeletesItsOwn() throws IOException {
        String beforeCopy = createBackup("original", 0).backup().name();
        copyState();
        String afterCopy = createBackup("original", 0).backup().name();

        BackupResult ofCopy = createBackup("copy", 1);
        assertThat(ofCopy.deletedNames()).isEmpty();
        assertThat(ofCopy.warnings()).singleElement().asString().contains("2 backups", "another copy");

        // At the path of the copy, as on another machine, only the history tells them apart.
        Files.move(root.resolve("copy"), root.resolve("stopped"));
        Files.move(root.resolve("original"), root.resolve("copy"));
        assertThat(createBackup("copy", 1).deletedNames()).containsExactly(beforeCopy, afterCopy);
    }

    @Test
    void aCopyAtThePathOfItsOriginalDeletesOnlyItsOwnBackups() throws IOException {
        createBackup("original", 0);
        copyState();
        replaceOriginalByCopy();

        BackupResult first = createBackup("original", 1);

        assertThat(first.deletedNames()).isEmpty();
        assertThat(createBackup("original", 1).deletedNames())
                .containsExactly(first.backup().name());
    }

    @Test
    void aCloneOfWholeFileSystemsKeepsTheBackupsOfItsOriginal() throws IOException {
        createBackup("original", 0);
        cloneState();

        BackupResult first = createBackup("copy", 1);

        assertThat(first.deletedNames()).isEmpty();
        assertThat(createBackup("copy", 1).deletedNames())
                .containsExactly(first.backup().name());
    }

    @Test
    void aCloneAtTheSamePathKeepsTheBackupsThatALaterOneOfItsOriginalContinues() throws IOException {
        createBackup("original", 0);
        cloneState();
        createBackup("original", 0);
        replaceOriginalByCopy();

        BackupResult first = createBackup("original", 1);

        assertThat(first.deletedNames()).isEmpty();
        assertThat(createBackup("original", 1).deletedNames())
                .containsExactly(first.backup().name());
    }

    @Test
    @ExpectedToFail(
            value = "The disks, paths, host names and backups are those of a restart",
            withExceptions = AssertionError.class)
    void aCloneAtTheSamePathKeepsTheLatestBackupOfItsOriginal() throws IOException {
        createBackup("original", 0);
        cloneState();
        replaceOriginalByCopy();

        assertThat(createBackup("original", 1).deletedNames()).isEmpty();
    }

    @Test
    void aRestoredImportStaysHiddenByALookupTableAndNoSourceReplacesIt() throws IOException {
        createBackup("original", 0);
        DuckDb.writeParquet(root.resolve("data/profile.parquet"), "SELECT 1::bigint AS id, 20 AS score");
        String query = "SELECT score FROM (VALUES (1::bigint)) AS t (id) JOIN profile USING (id)";
        try (TestCluster target = startCluster("target", "profile:id")) {
            call(
                    target,
                    BackupMessages.RESTORE_BACKUP,
                    new RestoreRequest(root.resolve("backups").toString(), null, 0));
            assertThat(fetchRows(target, query)).containsExactly(List.of("[20]"));
        }
        try (TestCluster target = startCluster("target")) {
            assertThat(fetchRows(target, query)).containsExactly(List.of("[10]"));
        }
    }

    private void replaceOriginalByCopy() throws IOException {
        Files.move(root.resolve("original"), root.resolve("stopped"));
        Files.move(root.resolve("copy"), root.resolve("original"));
    }

    private void cloneState() throws IOException {
        copyState();
        // A hard link has the inode number and the creation time that a clone preserves.
        Path marker = Path.of(TestCluster.COORDINATOR, "tables", "catalog.copied");
        Files.delete(root.resolve("copy").resolve(marker));
        Files.createLink(
                root.resolve("copy").resolve(marker), root.resolve("original").resolve(marker));
    }

    private void copyState() throws IOException {
        try (Stream<Path> paths = Files.walk(root.resolve("original"))) {
            for (Path path : paths.toList()) {
                Files.copy(
                        path,
                        root.resolve("copy").resolve(root.resolve("original").relativize(path)));
            }
        }
    }

    private BackupResult createBackup(String stateName, int keptCount) {
        try (TestCluster cluster = startCluster(stateName)) {
            return call(
                    cluster,
                    BackupMessages.CREATE_BACKUP,
                    new BackupRequest(root.resolve("backups").toString(), 1 << 30, keptCount));
        }
    }

    private TestCluster startCluster(String stateName, String... lookupTables) {
        return TestCluster.start(root.resolve("data"), root.resolve(stateName), 1, List.of(lookupTables), Map.of());
    }
}
