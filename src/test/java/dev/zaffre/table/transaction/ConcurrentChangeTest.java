package dev.zaffre.table.transaction;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentChangeTest {
    /** The consecutive commits that fit in 15 s if a write of the catalog takes 0.3 s. */
    private static final int MAX_COMMIT_COUNT = 25;

    @Test
    void concurrentChangesShareCommits(@TempDir Path root) {
        DuckDb.writeParquet(root.resolve("source/a.parquet"), "SELECT 1 AS id");
        Source source = new Source(root.resolve("source").toString(), false, 1);
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.startNodes(1);
            cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", source));
            long startGeneration = readGeneration(cluster);

            IntStream.range(0, 16)
                    .mapToObj(index -> new TableChange(Action.ADD, "t" + index, source))
                    .map(change -> CompletableFuture.runAsync(
                            () -> cluster.changeTable(WRITER, change), Thread::startVirtualThread))
                    .toList()
                    .forEach(CompletableFuture::join);

            assertThat(readGeneration(cluster) - startGeneration).isLessThanOrEqualTo(MAX_COMMIT_COUNT);
        }
    }

    @Test
    void appendsOfTwoCoordinatorsToOneTableCommute(@TempDir Path root) {
        DuckDb.writeParquet(root.resolve("source/a.parquet"), "SELECT -1 AS id");
        IntStream.range(0, 24)
                .forEach(id -> DuckDb.writeParquet(root.resolve(id + "/a.parquet"), "SELECT " + id + " AS id"));
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.startNodes(1);
            cluster.changeTable(
                    WRITER,
                    new TableChange(
                            Action.ADD, "t", new Source(root.resolve("source").toString(), false, 1)));
            cluster.addCoordinator("coordinator-1");

            IntStream.range(0, 24)
                    .mapToObj(id -> CompletableFuture.runAsync(
                            () -> cluster.call(
                                    "coordinator-" + id % 2,
                                    TableAdministration.APPEND_ROWS,
                                    new TableAdministration.Append(
                                            "t",
                                            new Source(root.resolve("" + id).toString(), false, 0),
                                            null,
                                            null)),
                            BlockingTasks::start))
                    .toList()
                    .forEach(CompletableFuture::join);

            assertThat(cluster.readTable("t")).hasSize(25).doesNotHaveDuplicates();
        }
    }

    private static long readGeneration(StorageCluster cluster) {
        return new CatalogFile(new StorageDirectory(cluster.getNodeDirectory(WRITER)))
                .readGroup()
                .computeLastVersion()
                .generation();
    }
}
