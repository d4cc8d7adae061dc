package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class DamagedWriteTest {
    private static final long ROW_COUNT = 3_000_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFileThatItsWriterReadsBackWrongIsNeverCommitted(int replicaCount, @TempDir Path root) throws IOException {
        try (WriteCluster cluster = new WriteCluster(root, Map.of())) {
            // A new table has as many replicas as the other tables.
            DuckDb.writeParquet(root.resolve("other/0.parquet"), "SELECT 1 AS id");
            Source source = new Source(root.resolve("other").toString(), /* onWorkers= */ false, replicaCount);
            cluster.startCommand(TableAdministration.CHANGE_TABLE, new TableChange(Action.ADD, "other", source))
                    .join();
            String sql = "CREATE TABLE t WITH (file_rows = 10000) AS SELECT id FROM generate_series(1, %d) g(id)";
            try (Query query = cluster.client.submit(QueryRequest.of(sql.formatted(ROW_COUNT)))) {
                Polling.waitUntil(
                        "a file is stored",
                        () -> !cluster.listCopies("t", WriteCluster.WORKER_IDS).isEmpty());
                zeroStoredFiles(cluster);
                assertThat(cluster.countFiles("t")).as("committed files").isZero();
                QueryRows.appendRemainingPages(query, new ArrayList<>());
            } catch (ZaffreException e) {
                assertThat(e.getCode()).as(e.getMessage()).isIn(ErrorCode.DATA_CORRUPT, ErrorCode.DATA_UNAVAILABLE);
                assertThat(cluster.listFiles("t")).isEmpty();
                return;
            }

            assertThat(cluster.fetchRows("SELECT count(*), sum(id)::bigint FROM t"))
                    .containsExactly("[%d,%d]".formatted(ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1) / 2));
        }
    }

    private static void zeroStoredFiles(WriteCluster cluster) throws IOException {
        for (String workerId : WriteCluster.WORKER_IDS) {
            StorageDirectory directory = new StorageDirectory(cluster.nodes.getDirectory(workerId));
            for (FileIndex index : cluster.listCopies("t", List.of(workerId))) {
                Path path = directory.resolve(
                        StorageDirectory.getDataName(index.file().id()));
                Files.write(path, new byte[(int) Files.size(path)], StandardOpenOption.WRITE);
            }
        }
    }
}
