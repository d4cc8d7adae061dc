package dev.zaffre.table.placement;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdleTransactionCollectionTest {
    @Test
    void everyNodeDeletesReplacedFilesAndManifestsBesideAnIdleTransaction(@TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.setSetting("storage.report_interval", "200ms");
            Path source = Files.createDirectories(cluster.getDataDirectory().resolve("t"));
            DuckDb.writeParquet(source.resolve("0.parquet"), "SELECT 1 AS id");
            cluster.importTables(3, 3);
            cluster.startNodes(3);
            try (WriteTransaction transaction =
                    cluster.addCoordinator("coordinator-1").getStatementWriter().createTransaction()) {
                var _ = transaction.runStatement(() -> {
                    transaction.beginChange(transaction.createTicket());
                    return 0;
                });
                List<Path> replacedFiles = Stream.of(
                                cluster.listFiles("worker-0", ".parquet"),
                                cluster.listFiles(StorageCluster.WRITER, ".manifest"),
                                cluster.listFiles("coordinator-1", ".manifest"))
                        .peek(files -> assertThat(files).isNotEmpty())
                        .flatMap(List::stream)
                        .toList();

                cluster.changeTable(StorageCluster.WRITER, new TableChange(Action.DROP, "t", null));

                waitUntil("the files are deleted", () -> replacedFiles.stream().noneMatch(Files::exists));
            }
        }
    }
}
