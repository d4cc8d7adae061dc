package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.backup.BackupMessages;
import dev.zaffre.table.catalog.AddedColumns;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The fixture has the disks and a backup of e4b84e15. It loaded {@code added} and {@code inserted} with an empty column {@code refund}, and
 * {@code rewritten} without it. It added {@code code text} and {@code ratio double precision} to each, inserted a row into the second, and
 * deleted one from the third. The views {@code first_ids} and {@code all_ids} read {@code added}.
 */
@Tag("slow")
class Version10CatalogTest {
    private static final Path FIXTURE =
            Path.of("src/test/resources/added-columns-version-10").toAbsolutePath();
    private static final String CREATE_VIEW =
            "CREATE MATERIALIZED VIEW totals AS SELECT to_char(ratio, '990.9') AS label, count(*) FROM added GROUP BY 1";

    @TempDir
    Path root;

    @Test
    void addedColumnsAreDeclaredByTheConversion() throws IOException {
        copyDisks();
        try (LoadCluster cluster = startCluster()) {
            assertKeepsAddedTypes(cluster, "inserted");

            cluster.fetchRows(CREATE_VIEW);
            assertKeepsAddedTypes(cluster, "added");
            assertKeepsAddedTypes(cluster, "rewritten");
        }
    }

    @Test
    void aLoadedRealColumnWithoutValuesStaysInferred() throws IOException {
        copyDisks();
        Path nulls = root.resolve("nulls.parquet");
        DuckDb.writeParquet(nulls, "SELECT range AS id, NULL::REAL AS price FROM range(2)");
        try (LoadCluster cluster = startCluster()) {
            for (String table : List.of("before", "after")) {
                cluster.addTable(table, nulls);
                cluster.fetchRows("ALTER TABLE " + table + " SET (cluster_by = 'id')");
                cluster.fetchRows("INSERT INTO " + table + " (id) VALUES (2)");
            }
            assertWidensReal(cluster, "before");

            cluster.runCommand(
                    ClusterUpgrade.FINALIZE_CLUSTER, new ClusterUpgrade.Request(ClusterVersions.THIRD, false));

            assertWidensReal(cluster, "after");
        }
    }

    @Test
    void aRealColumnThatNoFileHasIsDeclared() throws IOException {
        Path file = root.resolve("ids.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS id");
        try (LoadCluster cluster = new LoadCluster(root, 1, Map.of())) {
            cluster.addTable("prices", file);
            cluster.fetchRows("ALTER TABLE prices ADD COLUMN price real");
        }
        try (StorageCluster disks = new StorageCluster(root.resolve("state"))) {
            disks.startNodes(1);
            try (TableSnapshot snapshot = disks.getWriter().pinTables()) {
                // e4b84e15 did not record the declaration.
                Manifest undeclared = snapshot.getTables()
                        .findTable("prices")
                        .orElseThrow()
                        .getManifest()
                        .withProperties(TableProperties.NONE);

                assertThat(AddedColumns.declareTypes(undeclared).properties().isTypeDeclared("price"))
                        .isTrue();
            }
        }
    }

    @Test
    void addedColumnsAreDeclaredAfterARestore() throws IOException {
        try (LoadCluster cluster = startCluster()) {
            cluster.runCommand(
                    BackupMessages.RESTORE_BACKUP,
                    new BackupMessages.RestoreRequest(FIXTURE.resolve("backup").toString(), null, 0));

            for (String table : List.of("added", "inserted", "rewritten")) {
                assertKeepsAddedTypes(cluster, table);
            }
            assertThat(cluster.fetchRows("TABLE all_ids ORDER BY 1")).containsExactly("[1]", "[7]", "[8]");
        }
    }

    private void assertKeepsAddedTypes(LoadCluster cluster, String table) throws IOException {
        cluster.appendFiles(
                table, Files.writeString(root.resolve(table + ".csv"), "id,refund,code,ratio\n7,1,123,5\n"));
        cluster.fetchRows("INSERT INTO " + table + " (id, code, ratio) VALUES (8, '007', 0.5)");

        assertThat(cluster.describeTable(table))
                .containsExactlyInAnyOrder("id BIGINT", "refund BIGINT", "code VARCHAR", "ratio DOUBLE");
        assertThat(cluster.fetchRows("SELECT code, ratio FROM " + table + " WHERE id = 8"))
                .containsExactly("[\"007\",0.5]");
    }

    private void assertWidensReal(LoadCluster cluster, String table) throws IOException {
        Path source = root.resolve(table);
        DuckDb.writeParquet(source.resolve("b.parquet"), "SELECT 4 AS id, 19.99::DOUBLE AS price");
        cluster.appendFiles(table, source);
        assertThat(cluster.fetchRows("SELECT price::float8 FROM " + table + " WHERE id = 4"))
                .containsExactly("[19.99]");
    }

    private void copyDisks() throws IOException {
        StorageCluster disks = new StorageCluster(root.resolve("state"));
        for (String nodeId : List.of("coordinator-0", "worker-0")) {
            disks.copyDisk(FIXTURE.resolve(nodeId).toString(), nodeId);
        }
    }

    private LoadCluster startCluster() throws IOException {
        return new LoadCluster(root, 1, Map.of("storage.compaction_interval", "1h"));
    }
}
