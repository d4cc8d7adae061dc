package dev.zaffre.coordinator.write;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Build 85eea516 (format 5) stored {@code layouts-format-5} on three workers. Each table has {@link #ROWS} from id 0.
 *
 * <ul>
 *   <li>{@code plain} loaded the source {@code base} (100 rows), and appended {@code later} (50) with that name as its request id.
 *   <li>{@code hashed} has {@code hash(code)} with 6 buckets: two distributed writes of 1,000 rows, and a tail of 50.
 *   <li>{@code ranged} has {@code partition_by = 'part'} and {@code range(code)}: 4,000 rows, and a tail of 50.
 * </ul>
 *
 * The last two have {@code file_rows = 1000}.
 */
final class EarlierLayoutsTest {
    /** The path that the build was given, which is independent of the checkout. It resolved to another directory. */
    private static final Path FIXTURE = Path.of("/proc/self/cwd/src/test/resources/layouts-format-5");

    private static final String ROWS =
            "SELECT id::bigint AS id, nullif(id::bigint %% 50, 7) AS code, id::bigint %% 2 AS part FROM generate_series(%d, %d) g(id)";
    private static final String GROUPS = "SELECT part, code, count(*), sum(id) FROM %s GROUP BY 1, 2";
    /** The series multiplies the groups, because few would be gathered by one task. */
    private static final String LOCAL_GROUPS = """
            SELECT count(*), sum(total * total) FROM (
                SELECT sum(id * factor) AS total FROM %s, generate_series(1, 10) f(factor) GROUP BY code, mod(id, 500), factor) l""";

    private static final String ONE_KEY = "SELECT count(*), max(id) FROM %s WHERE code = 3";
    private static final List<String> QUERIES = List.of(
            GROUPS + " ORDER BY 1, 2",
            "SELECT code, count(*), sum(id) FROM %s GROUP BY 1 ORDER BY 1",
            "SELECT sum(id * position) FROM (SELECT id, rank() OVER (PARTITION BY code ORDER BY id) AS position FROM %s) r",
            LOCAL_GROUPS,
            ONE_KEY,
            "SELECT count(*), max(id) FROM %s WHERE code IN (0, 7, 24, 25, 49)",
            "SELECT count(*), max(id) FROM %s WHERE code IS NULL",
            "SELECT * FROM %s WHERE part = 1 ORDER BY code, id DESC LIMIT 5");

    @TempDir
    Path root;

    @BeforeEach
    void copyFixture() throws IOException {
        StorageCluster disks = new StorageCluster(root.resolve("state"));
        for (String nodeId : Lists.asList(WRITER, WriteCluster.WORKER_IDS.toArray(String[]::new))) {
            disks.copyDisk(FIXTURE.resolve(nodeId).toString(), nodeId);
        }
    }

    /** {@link StorageCluster} cannot shuffle rows, so the rack repair starts from the stored buckets too. */
    @Test
    void hashBucketsGetTheirWorkersAndMoveWholeToASecondRack() {
        try (StorageCluster cluster = new StorageCluster(root.resolve("state"))) {
            cluster.setSetting("storage.report_interval", "50ms");
            cluster.setSetting("node.rack", "a");
            cluster.startNodes(WriteCluster.WORKER_IDS.size());
            waitUntilBucketsArePlaced(cluster, workerIds -> workerIds.size() == 2);

            List<String> secondRack = List.of("worker-3", "worker-4");
            cluster.setSetting("node.rack", "b");
            secondRack.forEach(cluster::startWorker);
            waitUntilBucketsArePlaced(
                    cluster,
                    workerIds -> workerIds.stream().filter(secondRack::contains).count() == 1);

            assertThat(cluster.readTable("hashed")).hasSize(2_050).doesNotHaveDuplicates();
        }
    }

    @Test
    void everyTableGivesItsRowsBeforeAndAfterAppendsAndAView() throws IOException {
        try (WriteCluster cluster = new WriteCluster(root, Map.of("storage.compaction_interval", "1h"))) {
            assertThatThrownBy(() -> appendSource(cluster, "base", null))
                    .hasMessageContaining("identical to the loaded file");
            assertThat(appendSource(cluster, "later", "later").isRepeat()).isTrue();
            assertThat(cluster.fetchRows("EXPLAIN " + LOCAL_GROUPS.formatted("hashed"))
                            .toString())
                    .contains("bucket_local=[code]");
            String total = cluster.fetchRows("EXPLAIN ANALYZE " + ONE_KEY.formatted("hashed"))
                    .getLast();
            assertThat(total).as("two files of one bucket, and the tail").containsPattern("splits=3\\b");

            verifyChanges(cluster, "plain", 150);
            verifyChanges(cluster, "hashed", 2_050);
            verifyChanges(cluster, "ranged", 4_050);
        }
    }

    /** Waits until the workers of every bucket of {@code hashed} satisfy {@code isExpected}, and hold the bucket's files. */
    private static void waitUntilBucketsArePlaced(StorageCluster cluster, Predicate<List<String>> isExpected) {
        Polling.waitUntil("each file is on the expected workers of its bucket", () -> {
            try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
                Manifest table =
                        snapshot.getTables().findTable("hashed").orElseThrow().getManifest();
                List<List<String>> buckets = table.properties().listBucketWorkers();
                return buckets.size() == 6
                        && buckets.stream().allMatch(isExpected)
                        && table.entries().stream()
                                .filter(file -> !file.distribution().isTail())
                                .allMatch(file -> file.workerIds()
                                                .equals(buckets.get(
                                                        file.distribution().bucket()))
                                        && cluster.getWriter()
                                                .getHolders(file.fileId())
                                                .containsAll(file.workerIds()));
            }
        });
    }

    private static RowCounts appendSource(WriteCluster cluster, String name, @Nullable String requestId) {
        TableAdministration.Source source =
                WriteCluster.createSource(FIXTURE.resolve("sources").resolve(name), Map.of());
        return cluster.startCommand(TableAdministration.APPEND_ROWS, new Append("plain", source, null, requestId))
                .join();
    }

    /** Appends 1,000 rows, which a layout distributes, and then, under a view, 10 rows to the tail. */
    private static void verifyChanges(WriteCluster cluster, String tableName, int rowCount) throws IOException {
        verifyQueries(cluster, tableName, rowCount);

        cluster.fetchRows("INSERT INTO " + tableName + " " + ROWS.formatted(rowCount, rowCount + 999));
        verifyQueries(cluster, tableName, rowCount + 1_000);

        cluster.fetchRows("CREATE MATERIALIZED VIEW %s_groups WITH (distribute_by = 'hash(code)') AS %s"
                .formatted(tableName, GROUPS.formatted(tableName)));
        cluster.fetchRows("INSERT INTO " + tableName + " " + ROWS.formatted(rowCount + 1_000, rowCount + 1_009));
        verifyQueries(cluster, tableName, rowCount + 1_010);
        assertThat(cluster.fetchRows("SELECT * FROM " + tableName + "_groups"))
                .containsExactlyInAnyOrderElementsOf(cluster.fetchRows(GROUPS.formatted(selectRows(rowCount + 1_010))));
    }

    private static void verifyQueries(WriteCluster cluster, String tableName, int rowCount) throws IOException {
        for (String query : QUERIES) {
            assertThat(cluster.fetchRows(query.formatted(tableName)))
                    .as(query, tableName)
                    .isEqualTo(cluster.fetchRows(query.formatted(selectRows(rowCount))));
        }
    }

    private static String selectRows(int rowCount) {
        return "(" + ROWS.formatted(0, rowCount - 1) + ") t";
    }
}
