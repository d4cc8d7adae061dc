package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestEntries;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.SmallDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class AlterTableFaultTest {
    private static final long ROW_COUNT = 480_000;
    private static final int FILE_COUNT = 24;
    private static final int DAY_COUNT = 12;
    /** Less than the reserve of the catalog, by more than the deletion of any batch frees. */
    private static final long FULL_DISK_FREE_BYTES = 1 << 20;
    /** It has about ten batches, and each file of its result has one day. */
    private static final String ALTERATION =
            "ALTER TABLE t SET (partition_by = 'day', distribute_by = 'range(store)', cluster_by = 'id', file_rows = 2000)";

    @TempDir
    static Path source;

    @TempDir
    Path root;

    @AutoClose
    private WriteCluster cluster;

    /** Each file has two days. */
    @BeforeAll
    static void writeSource() {
        for (int file = 0; file < FILE_COUNT; file++) {
            DuckDb.writeParquet(source.resolve(file + ".parquet"), """
                    SELECT range AS id, (hash(range) %% 1000)::INT AS store, (range * %d // %d + range %% 2)::INT AS day
                    FROM range(%d, %d)""".formatted(
                            DAY_COUNT, ROW_COUNT, ROW_COUNT / FILE_COUNT * file, ROW_COUNT / FILE_COUNT * (file + 1)));
        }
    }

    private void startCluster() throws IOException {
        cluster = new WriteCluster(root, Map.of("worker.memory_limit", "24MB"));
        cluster.addTable("t", source, Map.of());
    }

    @Test
    void theRewriteCompletesAlthoughAWorkerIsLost() throws IOException {
        startCluster();
        try (Query alteration = startAlteration()) {
            cluster.nodes.stopNode("worker-1");
            assertHasEachRowOnce();
            QueryRows.appendRemainingPages(alteration, new ArrayList<>());
        }

        assertHasLayout(List.of("worker-0", "worker-2"));
    }

    @Test
    void aCancelledRewriteKeepsItsBatchesAndIsResumed() throws IOException {
        startCluster();
        try (Query alteration = startAlteration()) {
            Polling.waitUntil(
                    "the status has the progress",
                    () -> QueryRows.fetchStatus(alteration)
                                    .statistics()
                                    .path("completed_splits")
                                    .asLong()
                            > 0);
        }
        Polling.waitUntil("the workers are released", () -> cluster.nodes.sumMetric("zaffre_query_memory_bytes") == 0);

        assertHasEachRowOnce();
        List<Manifest.Entry> files = cluster.listFiles("t");
        assertThat(files).anyMatch(file -> !hasOneDay(file)).anyMatch(AlterTableFaultTest::hasOneDay);

        cluster.fetchRows(ALTERATION);

        assertHasLayout(WriteCluster.WORKER_IDS);
        assertThat(cluster.listFiles("t")).containsAnyElementsOf(files);
    }

    @Test
    void aRewriteThatFailsForLackOfWorkersLosesNothing() throws IOException {
        startCluster();
        try (Query alteration = startAlteration()) {
            cluster.nodes.stopNode("worker-1");
            cluster.nodes.stopNode("worker-2");
            // These are also two of the four voters, so a batch that has been written fails in its commit.
            assertThatThrownBy(() -> QueryRows.appendRemainingPages(alteration, new ArrayList<>()))
                    .isInstanceOfSatisfying(
                            ZaffreException.class,
                            e -> assertThat(e.getCode())
                                    .as(e.getMessage())
                                    .isEqualTo(
                                            e.getMessage().startsWith("The catalog has no quorum")
                                                    ? ErrorCode.BUSY
                                                    : ErrorCode.DATA_UNAVAILABLE));
            assertThat(QueryRows.fetchStatus(alteration).toString()).contains("has the new properties");
        }
        cluster.nodes.startWorker("worker-1");
        cluster.nodes.startWorker("worker-2");

        assertHasEachRowOnce();
        cluster.fetchRows(ALTERATION);
        assertHasLayout(WriteCluster.WORKER_IDS);
    }

    @Test
    void aRewriteAvoidsOneFullDiskAndFailsWithTwo() throws IOException {
        try (SmallDisk first = createDisk("worker-1");
                SmallDisk second = createDisk("worker-2")) {
            startCluster();
            try (Query alteration = startAlteration()) {
                first.fillSpace(FULL_DISK_FREE_BYTES);
                second.fillSpace(FULL_DISK_FREE_BYTES);
                QueryRows.assertFailure(
                        ErrorCode.DISK_FULL, () -> QueryRows.appendRemainingPages(alteration, new ArrayList<>()));
            }
            assertHasEachRowOnce();

            second.releaseSpace();
            cluster.fetchRows(ALTERATION);

            assertHasLayout(WriteCluster.WORKER_IDS);
            cluster.close();
            cluster = null;
        }
    }

    private SmallDisk createDisk(String workerId) throws IOException {
        SmallDisk disk = new SmallDisk(root.resolve("mounts").resolve(workerId), "size=64m");
        Path directory = Files.createDirectories(root.resolve("state").resolve(workerId));
        Files.createSymbolicLink(
                directory.resolve("tables"),
                Files.createDirectory(disk.getPath().resolve("tables")));
        return disk;
    }

    /** Returns once a batch is committed, and the workers have deleted an input of it. */
    private Query startAlteration() throws IOException {
        Query alteration = cluster.client.submit(QueryRequest.of(ALTERATION));
        Polling.waitUntil(
                "an input is deleted",
                () -> cluster.listCopies("t", WriteCluster.WORKER_IDS).stream()
                                .filter(copy -> copy.file().name().endsWith(".parquet"))
                                .count()
                        < 2 * FILE_COUNT);
        return alteration;
    }

    private void assertHasLayout(List<String> workerIds) throws IOException {
        assertHasEachRowOnce();
        Polling.waitUntil(
                "each file has one day",
                () -> cluster.listCopies("t", workerIds).stream()
                        .allMatch(copy -> hasOneDay(ManifestEntries.createEntry(copy, copy.listColumns()))));
    }

    private void assertHasEachRowOnce() throws IOException {
        assertThat(cluster.fetchRows("SELECT count(*), sum(id)::bigint FROM t"))
                .containsExactly("[%d,%d]".formatted(ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) / 2));
    }

    private static boolean hasOneDay(Manifest.Entry file) {
        return file.statistics()
                .get("day")
                .minimum()
                .equals(file.statistics().get("day").maximum());
    }
}
