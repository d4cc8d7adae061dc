package dev.zaffre.table.migration;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetColumn;
import dev.zaffre.storage.parquet.ParquetLayout;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class UpgradeTest {
    private static final String FIXTURE =
            Path.of("src/test/resources/stored-format-3").toAbsolutePath().toString();
    private static final Call ID_ABOVE_MAXIMUM = new Call(
            ScalarFunction.GREATER_THAN,
            List.of(new ColumnReference(0, Type.BIGINT), Literal.of(Type.BIGINT, 2L)),
            Type.BOOLEAN);

    @Test
    void aStoredTableIsReadAndPrunedBeforeAndAfterAChange(@TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.copyDisk(FIXTURE, "worker-0");
            cluster.startNodes(1);
            assertItemsAreReadAndPruned(cluster);

            DuckDb.writeParquet(cluster.getDataDirectory().resolve("a.parquet"), "SELECT 1 AS x");
            Source source = new Source(cluster.getDataDirectory().toString(), false, 1);
            cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", source));
            cluster.stopNode("worker-0");
            cluster.stopNode(WRITER);
            cluster.startNodes(1);
            assertItemsAreReadAndPruned(cluster);
        }
    }

    /** A node that still has format 3 either missed an interrupted migration, or was restored from a backup. */
    @ParameterizedTest
    @CsvSource({"coordinator-0, false", "worker-0, false", "coordinator-0, true", "worker-0, true"})
    void aMigrationThatReachedOnlyOneNodeContinues(String unmigratedId, boolean isOffline, @TempDir Path root)
            throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.setSetting("storage.compaction_interval", "1h");
            cluster.copyDisk(FIXTURE, WRITER);
            cluster.copyDisk(FIXTURE, "worker-0");
            cluster.startNodes(1);
            cluster.close();
            cluster.eraseDisk(unmigratedId);
            cluster.copyDisk(FIXTURE, unmigratedId);

            if (isOffline) {
                Files.createDirectories(cluster.getDataDirectory());
                cluster.importTables(1, 1);
            }
            cluster.startNodes(1);

            assertItemsAreReadAndPruned(cluster);
        }
    }

    @Test
    void parquetFilesOfFormat3BecomeSegmentFilesInTheBackground(@TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.setSetting("storage.compaction_interval", "20ms");
            cluster.copyDisk(FIXTURE, "worker-0");
            StorageDirectory directory = new StorageDirectory(cluster.getNodeDirectory("worker-0"));
            Set<Long> parquetIds = directory.listFileIds();

            cluster.startNodes(1);

            waitUntil(
                    "the Parquet copies are deleted",
                    () -> parquetIds.stream().allMatch(id -> directory.readIndex(id) == null));
            assertThat(directory.listFileIds())
                    .map(directory::readIndex)
                    .filteredOn(Objects::nonNull)
                    .singleElement()
                    .extracting(FileIndex::segment)
                    .isNotNull();
            assertItemsAreReadAndPruned(cluster);
        }
    }

    @Test
    void aPartitionColumnOfFormat3IsNotHiddenByAnotherLetterCase() {
        ParquetColumn stored = new ParquetColumn("year", Type.BIGINT, ParquetColumn.Format.INT64, 8, false);
        FileIndex index = new FileIndex(
                new DataFile(1, "t/Year=2020/a.parquet", 0, new int[0]),
                new ParquetLayout(List.of(stored), List.of()),
                null,
                List.of(List.of(ChunkStatistics.UNKNOWN)));

        assertThat(index.findStoredColumn(0, new Column("year", Type.BIGINT))).isZero();
        assertThat(index.findStoredColumn(0, new Column("Year", Type.BIGINT))).isNegative();
        assertThat(index.getConstant(new Column("Year", Type.BIGINT))).isEqualTo(2020L);
    }

    @Test
    void theMigrationWaitsForTheWorkersOfTheCatalog(@TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.copyDisk(FIXTURE, WRITER);

            CoordinatorStorage coordinator = cluster.startCoordinator(WRITER);

            waitUntil(
                    "the refusal names the worker",
                    () -> catchThrowable(coordinator::pinTables).getMessage().contains("Start [worker-0]"));
            assertThat(coordinator.hasLease()).isFalse();
        }
    }

    private static void assertItemsAreReadAndPruned(StorageCluster cluster) {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            PlanNode.Scan scan = StorageCluster.createScan(snapshot, "items", ID_ABOVE_MAXIMUM);
            List<Split> splits =
                    cluster.getWorker("worker-0").storage().pruneSplits(snapshot.listAllSplits(scan), scan);

            assertThat(cluster.readTable(snapshot, "items"))
                    .extracting(List::getFirst)
                    .containsExactly(0L, 1L, 2L);
            FileIndex file = cluster.getWorker("worker-0")
                    .storage()
                    .resolveSplits(snapshot.listAllSplits(scan))
                    .getFirst()
                    .file()
                    .getIndex();
            // The bounds in a Parquet footer may be incorrect, so nothing is pruned by them.
            int expectedSplitCount = file.segment() == null ? file.getSplitCount() : 0;
            assertThat(splits).hasSize(expectedSplitCount);
            assertThat(snapshot.listSplits(scan)).hasSize(expectedSplitCount);
            assertThat(snapshot.countCandidateRows(scan)).isEqualTo(file.segment() == null ? 3 : 0);
        }
    }
}
