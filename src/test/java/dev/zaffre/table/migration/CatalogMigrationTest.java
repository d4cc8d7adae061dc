package dev.zaffre.table.migration;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.LegacyCatalog;
import dev.zaffre.table.transaction.CatalogAdministration;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each release wrote one fixture. It imported the tables imported, replaced and dropped with the id 1, replaced the second by
 * the id 2, dropped the third, drained worker-2, and added a table with the id 2, to which format 4 appended the id 3.
 */
@Tag("slow")
class CatalogMigrationTest {
    private static final List<String> NODE_IDS = List.of(WRITER, "worker-0", "worker-1");

    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void createCluster() {
        cluster = new StorageCluster(root);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"3", "4", "4-with-ancestors"})
    void tablesDrainsAndTheRecordsOfCommandsAreMigrated(String format) throws IOException {
        copyFixture(format);
        List<Path> earlierManifests = cluster.listFiles(WRITER, ".manifest");
        cluster.startNodes(2);
        assertThat(readIds("imported")).containsExactly(1L);
        waitUntil(
                "no manifest has an earlier format",
                () -> earlierManifests.stream().noneMatch(Files::exists));
        cluster.close();
        for (String name : List.of("imported", "replaced", "dropped", "added")) {
            DuckDb.writeParquet(cluster.getDataDirectory().resolve(name + ".parquet"), "SELECT 9 AS id");
        }

        assertThat(cluster.importTables(2, 2))
                .hasSize(3)
                .anyMatch(warning -> warning.contains("dropped stays dropped"));

        cluster.startNodes(2);
        assertThat(readIds("imported")).containsExactly(9L);
        assertThat(readIds("replaced")).containsExactly(2L);
        assertThat(readIds("added")).isEqualTo(format.equals("3") ? List.of(2L) : List.of(2L, 3L));
        assertThat(cluster.getWriter().isDrained("worker-2")).isTrue();
    }

    @Test
    void aCoordinatorWithAnEmptyDiskMigratesTheLogsOfTheOtherVoters() throws IOException {
        copyFixture("4");
        cluster.eraseDisk(WRITER);

        cluster.startNodes(2);

        assertThat(readIds("added")).containsExactly(2L, 3L);
    }

    @Test
    void anAbsentVoterBlocksTheMigrationUntilARecoveryWhichItJoinsLater() throws IOException {
        copyFixture("4-with-ancestors");
        CoordinatorStorage coordinator = cluster.startCoordinator(WRITER);
        cluster.startWorker("worker-0");
        waitUntil(
                "the refusal names the voter",
                () -> catchThrowable(coordinator::pinTables).getMessage().contains("Start [worker-1]"));

        cluster.call(WRITER, CatalogAdministration.RECOVER_CLUSTER, Empty.INSTANCE);

        cluster.startWorker("worker-1");
        cluster.waitUntilCaughtUp("worker-1");
        assertThat(readIds("added")).containsExactly(2L, 3L);
        waitUntil("worker-1 is migrated", () -> LegacyCatalog.readCatalog(getDirectory("worker-1")) == null);
    }

    /** The release started a copy of the fixture, and dropped a table there. */
    @Test
    void aChangedCopyIsMigratedOnlyIfHalfOfTheVotersHaveIt() {
        LegacyCatalog original =
                LegacyCatalog.readCatalog(new StorageDirectory(getFixture("4-with-ancestors", WRITER)));
        LegacyCatalog copy =
                LegacyCatalog.readCatalog(new StorageDirectory(getFixture("4-with-ancestors", "changed-copy")));
        CatalogMigration oneCopy = new CatalogMigration(
                Map.of(WRITER, original, "worker-0", original, "worker-1", copy), Set.copyOf(NODE_IDS));
        CatalogMigration oneOriginal = new CatalogMigration(
                Map.of(WRITER, original, "worker-0", copy, "worker-1", copy), Set.copyOf(NODE_IDS));

        assertThatThrownBy(() -> oneCopy.requireAllChanges(true))
                .hasMessageContaining("has diverged from that of worker-1");
        oneOriginal.requireAllChanges(true);
        assertThat(oneOriginal.getNewest().getState().blobIdsByTable()).containsOnlyKeys("imported", "replaced");
    }

    private List<Object> readIds(String tableName) {
        return cluster.readTable(tableName).stream().map(List::getFirst).toList();
    }

    private StorageDirectory getDirectory(String nodeId) {
        return new StorageDirectory(cluster.getNodeDirectory(nodeId));
    }

    private void copyFixture(String format) throws IOException {
        for (String id : NODE_IDS) {
            cluster.copyDisk(getFixture(format, id).toString(), id);
        }
    }

    private static Path getFixture(String format, String nodeId) {
        return Path.of("src/test/resources/catalog-format-" + format, nodeId).toAbsolutePath();
    }
}
