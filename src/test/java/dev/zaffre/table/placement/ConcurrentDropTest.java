package dev.zaffre.table.placement;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.DuckDb;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentDropTest {
    @Test
    void aDrainEndsAlthoughATableIsDroppedWhileItsMovesAreCommitted(@TempDir Path root) {
        try (StorageCluster cluster = new StorageCluster(root)) {
            Path directory = cluster.getDataDirectory().resolve("t");
            DuckDb.writeParquet(directory.resolve("0.parquet"), "SELECT 1 AS id");
            cluster.importTables(2, 2);
            cluster.startNodes(3);
            cluster.addCoordinator("coordinator-1");
            // The first makes the drain commit the table by itself, and the second precedes that commit.
            DuckDb.writeParquet(root.resolve("more/1.parquet"), "SELECT 2 AS id");
            Source source = new Source(root.resolve("more").toString(), false, 0);
            Queue<Runnable> changes = new ConcurrentLinkedQueue<>(List.<Runnable>of(
                    () -> cluster.call(
                            "coordinator-1", TableAdministration.APPEND_ROWS, new Append("t", source, null, "again")),
                    () -> cluster.changeTable("coordinator-1", new TableChange(Action.DROP, "t", null))));

            AtomicBoolean isChanging = new AtomicBoolean();
            cluster.getWriter().setVersionPreparer(_ -> {
                if (!changes.isEmpty() && isChanging.compareAndSet(false, true)) {
                    changes.remove().run();
                    isChanging.set(false);
                }
                return CompletableFuture.completedFuture(null);
            });

            cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-0"));

            assertThat(changes).isEmpty();
            assertThat(cluster.getWriter().isDrained("worker-0")).isTrue();
        }
    }
}
