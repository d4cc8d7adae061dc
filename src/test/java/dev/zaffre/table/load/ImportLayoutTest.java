package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.cli.cluster.CoordinatorClient;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.DirectoryImport.PreviousStart;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a later {@code cluster start} does to the layouts that statements have set. */
@Tag("slow")
class ImportLayoutTest {
    private static final String SELECT_ROWS = "SELECT i AS id FROM generate_series(1, 5000) AS s (i)";
    private static final String COUNT_ROWS = "SELECT count(*) FROM hashed WHERE id % 2 = 0";

    @TempDir
    Path root;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() {
        writeSource(3);
        cluster = TestCluster.start(root.resolve("data"), root.resolve("state"), 1, List.of(), Map.of());
        cluster.startWorker("worker-1");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void newFilesOfABucketGetTheChangedReplicaCount() throws IOException {
        importTables(1, 1, Map.of());
        fetchRows("CREATE TABLE hashed WITH (distribute_by = 'hash(id)', file_rows = '1024') AS " + SELECT_ROWS);
        importTables(1, 1, Map.of());
        cluster.stopNode("worker-1");
        fetchRows("INSERT INTO hashed " + SELECT_ROWS);

        cluster.startWorker("worker-1");
        importTables(2, 2, Map.of());
        fetchRows("INSERT INTO hashed " + SELECT_ROWS);
        cluster.stopNode("worker-0");

        assertThat(fetchRows(COUNT_ROWS)).containsExactly("[7500]");
    }

    @Test
    void anImportKeepsTheClusteringKeyUnlessItsOptionChanges() throws IOException {
        fetchRows("ALTER TABLE events SET (cluster_by = 'descending')");
        importTables(2, 1, Map.of());
        assertThat(fetchRows("SELECT id FROM events")).containsExactly("[2]", "[1]", "[0]");

        writeSource(4);
        importTables(1, 1, Map.of());
        assertThat(fetchRows("SELECT id FROM events")).containsExactly("[3]", "[2]", "[1]", "[0]");

        Map<String, List<String>> option = Map.of("events", List.of("parity", "descending"));
        importTables(1, 1, option);
        assertThat(fetchRows("SELECT id FROM events")).containsExactly("[2]", "[0]", "[3]", "[1]");
        importTables(1, 1, Map.of());
        assertThat(fetchRows("SELECT id FROM events")).containsExactly("[0]", "[1]", "[2]", "[3]");

        importTables(1, 1, option);
        fetchRows("ALTER TABLE events SET (cluster_by = 'descending')");
        importTables(2, 1, option);
        assertThat(fetchRows("SELECT id FROM events")).containsExactly("[3]", "[2]", "[1]", "[0]");
    }

    @Test
    void anImportKeepsAnAddedColumn() throws IOException {
        fetchRows("ALTER TABLE events ADD COLUMN note VARCHAR");
        importTables(2, 2, Map.of());
        assertThat(fetchRows("SELECT count(note) FROM events")).containsExactly("[0]");
    }

    private void writeSource(int rowCount) {
        DuckDb.writeParquet(
                root.resolve("data/events.parquet"),
                "SELECT i AS id, -i AS descending, i % 2 AS parity FROM range(" + rowCount + ") AS s (i)");
    }

    /** Imports as a start does after one with a single worker. */
    private void importTables(int workerCount, int replicaCount, Map<String, List<String>> clusteringKeys) {
        new CoordinatorClient(
                        cluster.getNode(TestCluster.COORDINATOR).getRpcAddress(),
                        null,
                        null,
                        CoordinatorClient.SILENCE_TIMEOUT)
                .importTables(new DirectoryImport.Request(
                        root.resolve("data").toString(),
                        null,
                        Set.of(),
                        StorageCluster.listWorkerIds(workerCount),
                        replicaCount,
                        clusteringKeys,
                        new PreviousStart(1, 1),
                        false));
    }

    private List<String> fetchRows(String sql) throws IOException {
        try (ZaffreClient client = cluster.createClient()) {
            return QueryRows.fetchAll(client, sql);
        }
    }
}
