package dev.zaffre.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.zaffre.cli.cluster.CoordinatorClient;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Json;
import dev.zaffre.table.backup.BackupMessages;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.ReleaseRecords;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the backup and the persisted result that each release has recorded. They have catalog entries, manifests, segments and frames. */
class StoredDataCompatibilityTest {
    private static final String RECORD_NAME = "stored-data";
    private static final List<String> STATEMENTS = List.of(
            """
            CREATE TABLE digits AS SELECT * FROM (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)) AS v (d)""",
            """
            CREATE TABLE facts WITH (distribute_by = 'hash(id)', cluster_by = 'label') AS
            SELECT id, 'label ' || id % 7 AS label, CAST(id AS DECIMAL(30,2)) / 4 AS amount, id / 3e0 AS ratio,
                DATE '2026-01-01' + id % 3 AS day, NULLIF(id % 5, 0) = 1 AS flag
            FROM (SELECT 100 * a.d + 10 * b.d + c.d AS id FROM digits a, digits b, digits c) AS numbers""",
            "CREATE MATERIALIZED VIEW totals AS SELECT label, count(*) AS fact_count, sum(amount) AS total FROM facts GROUP BY 1",
            "CREATE VIEW small_digits AS SELECT * FROM digits WHERE d < 5",
            "ALTER TABLE digits ADD COLUMN name text",
            "CREATE ROLE analysts",
            "GRANT SELECT (id, label) ON facts TO analysts");
    private static final List<String> QUERIES = List.of(
            "SELECT * FROM facts WHERE id % 20 = 3 ORDER BY id",
            "SELECT * FROM facts WHERE id = 77",
            "SELECT * FROM totals ORDER BY 1",
            "SELECT column_name FROM information_schema.columns WHERE table_name = 'small_digits'");

    @TempDir
    Path directory;

    @Test
    void whatEachReleaseHasStoredGivesTheSameRows() throws IOException {
        if (ReleaseRecords.isRecording()) {
            recordData(ReleaseRecords.createRecordPath(RECORD_NAME).toAbsolutePath());
        }
        for (Path record : ReleaseRecords.listRecords(RECORD_NAME, ClusterVersions.FIRST)) {
            Path state = Files.createTempDirectory(directory, "state");
            copyFiles(
                    record.resolve("spool"),
                    state.resolve(TestCluster.COORDINATOR).resolve("spool"));
            try (TestCluster cluster = startCluster(state)) {
                createClient(cluster)
                        .requestChange(
                                BackupMessages.RESTORE_BACKUP,
                                new BackupMessages.RestoreRequest(
                                        record.resolve("backup")
                                                .toAbsolutePath()
                                                .toString(),
                                        null,
                                        0));

                assertThat(readRows(cluster, Files.readString(record.resolve("query-id.txt"))))
                        .isEqualTo(Files.readAllLines(record.resolve("rows.txt")));
            }
        }
    }

    private void recordData(Path record) throws IOException {
        if (Files.exists(record)) {
            MoreFiles.deleteRecursively(record, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        try (TestCluster cluster = startCluster(directory.resolve("recorded"));
                ZaffreClient client = cluster.createClient()) {
            for (String sql : STATEMENTS) {
                QueryRows.fetchAll(client, sql);
            }
            createClient(cluster)
                    .requestChange(
                            BackupMessages.CREATE_BACKUP,
                            new BackupMessages.BackupRequest(
                                    record.resolve("backup").toString(), 1 << 30, 0));
            Query query = client.submit(QueryRequest.of(QUERIES.getFirst()).withDurable(true));
            Polling.waitUntil(
                    "the result is durable", () -> QueryRows.fetchStatus(query).isDurable());
            copyFiles(cluster.getDirectory(TestCluster.COORDINATOR).resolve("spool"), record.resolve("spool"));
            Files.writeString(record.resolve("query-id.txt"), query.getId());
            Files.write(record.resolve("rows.txt"), readRows(cluster, query.getId()));
        }
    }

    private static List<String> readRows(TestCluster cluster, String queryId) throws IOException {
        List<String> rows = new ArrayList<>();
        Json.TEXT
                .readTree(NodeEndpoints.fetchText(cluster.getUrl() + "/v1/queries/" + queryId + "/rows"))
                .path("rows")
                .forEach(row -> rows.add(row.toString()));
        assertThat(rows).hasSize(50);
        try (ZaffreClient client = cluster.createClient()) {
            for (String sql : QUERIES) {
                rows.addAll(QueryRows.fetchAll(client, sql));
            }
        }
        return rows;
    }

    private TestCluster startCluster(Path stateDirectory) throws IOException {
        return TestCluster.start(Files.createTempDirectory(directory, "data"), stateDirectory, 2, List.of(), Map.of());
    }

    private static CoordinatorClient createClient(TestCluster cluster) {
        return new CoordinatorClient(
                cluster.getNode(TestCluster.COORDINATOR).getRpcAddress(),
                null,
                null,
                CoordinatorClient.SILENCE_TIMEOUT);
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        Files.createDirectories(target);
        for (Path file : MoreFiles.listFiles(source)) {
            Files.copy(file, target.resolve(file.getFileName()));
        }
    }
}
