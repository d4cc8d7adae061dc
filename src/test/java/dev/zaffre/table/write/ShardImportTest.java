package dev.zaffre.table.write;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.SourceOptions;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each worker imports a shard of its own. */
@Tag("slow")
class ShardImportTest {
    private static final int WORKER_COUNT = 32;
    private static final int FILES_PER_SHARD = 4;
    private static final int FILE_COUNT = WORKER_COUNT * FILES_PER_SHARD;
    private static final List<String> WORKER_IDS =
            StorageCluster.listWorkerIds(WORKER_COUNT).stream().sorted().toList();
    private static final TableChange IMPORT = new TableChange(Action.ADD, "t", new Source("shard", true, 2));

    @TempDir
    Path root;

    private StorageCluster cluster;

    /** The hashes make the statistics incompressible. */
    @BeforeEach
    void startCluster() {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.recovery_timeout", "200ms");
        cluster.setSetting("storage.restore_delay", "0");
        cluster.setSetting("storage.report_interval", "500ms");
        for (int id = 0; id < FILE_COUNT; id++) {
            DuckDb.writeParquet(
                    getShardDirectory(id / FILES_PER_SHARD).resolve(id % FILES_PER_SHARD + ".parquet"),
                    "SELECT %d AS id, sha256('%d') AS digest".formatted(id, id));
        }
        cluster.startNodes(WORKER_COUNT);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aFewWorkersStoreTheManifestForACoordinatorThatLosesItsDisk() throws IOException {
        cluster.changeTable(WRITER, IMPORT);
        assertThat(WORKER_IDS)
                .filteredOn(id -> !cluster.listFiles(id, ".manifest").isEmpty())
                .hasSizeBetween(2, 4);
        cluster.stopNode(WRITER);
        cluster.eraseDisk(WRITER);

        cluster.addCoordinator(WRITER);

        assertThat(readIds()).isEqualTo(LongStream.range(0, FILE_COUNT).boxed().toList());
    }

    @Test
    void aWorkersFilesAreCopiedAndRestoredAmongItsNeighbors() {
        cluster.changeTable(WRITER, IMPORT);
        List<Split> splits = listSplits().subList(10 * FILES_PER_SHARD, 11 * FILES_PER_SHARD);
        assertThat(splits)
                .extracting(this::getHolderIndexes)
                .containsExactly(List.of(10, 8), List.of(10, 12), List.of(10, 9), List.of(10, 11));

        cluster.stopNode(WORKER_IDS.get(10));

        waitUntil(
                "every file has two holders",
                () -> listSplits().stream()
                        .allMatch(split -> getHolderIndexes(split).size() == 2));
        assertRestoredCopy(splits.get(0), 8, List.of(6, 7, 9, 11));
        assertRestoredCopy(splits.get(1), 12, List.of(9, 11, 13, 14));
        assertRestoredCopy(splits.get(2), 9, List.of(7, 8, 11, 12));
        assertRestoredCopy(splits.get(3), 11, List.of(8, 9, 12, 13));
        assertThat(readIds()).hasSize(FILE_COUNT);
    }

    @Test
    void conflictingShardsNameBothFilesAndAnUnreadableOneItsWorker() throws IOException {
        for (int index = 0; index < FILES_PER_SHARD; index++) {
            DuckDb.writeParquet(getShardDirectory(5).resolve(index + ".parquet"), "SELECT 'a' AS id, 'b' AS digest");
        }
        assertThatThrownBy(() -> cluster.changeTable(WRITER, IMPORT))
                .hasMessageContainingAll("t/0.parquet on worker-0", "t/0.parquet on " + WORKER_IDS.get(5), "VARCHAR");

        Files.writeString(getShardDirectory(7).resolve("notes.txt"), "These are not rows.");
        assertThatThrownBy(() -> cluster.changeTable(WRITER, IMPORT))
                .hasMessageContainingAll(WORKER_IDS.get(7), "t/notes.txt");
        assertThat(hasTable(cluster.getWriter())).isFalse();
    }

    @Test
    void filesThatDifferOnlyBeforeTheirConversionAreDistinct() {
        for (int index = 0; index < 3; index++) {
            DuckDb.writeParquet(
                    getShardDirectory(index).resolve("time.parquet"),
                    "SELECT '2026-01-01 00:00:00.00000000%d'::TIMESTAMP_NS AS moment".formatted(index % 2));
            DuckDb.writeParquet(
                    getShardDirectory(index).resolve("extra.parquet"),
                    "SELECT -1 AS id, {'host': %d} AS payload".formatted(index % 2));
        }

        SourceOptions options = new SourceOptions(Map.of("unsupported_columns", "omit"), Map.of(), null, null);
        cluster.changeTable(
                WRITER, new TableChange(Action.ADD, "t", new Source("shard", true, 2, null, Map.of(), options)));

        assertThat(listSplits()).hasSize(FILE_COUNT + 4);
    }

    /** The substitute is the one of the remaining holder's {@code neighborIndexes} that has the lowest rendezvous hash. */
    private void assertRestoredCopy(Split split, int remainingIndex, List<Integer> neighborIndexes) {
        int substituteIndex = Collections.min(
                neighborIndexes,
                Comparator.comparingLong(index ->
                        Hashing.combine(split.fileId(), WORKER_IDS.get(index).hashCode())));
        assertThat(getHolderIndexes(split)).containsExactlyInAnyOrder(remainingIndex, substituteIndex);
    }

    private Path getShardDirectory(int workerIndex) {
        return cluster.getNodeDirectory(WORKER_IDS.get(workerIndex)).resolve("shard");
    }

    private List<Split> listSplits() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            return snapshot.listAllSplits(StorageCluster.createScan(snapshot, "t", null));
        }
    }

    private List<Integer> getHolderIndexes(Split split) {
        return cluster.getWriter().getHolders(split.fileId()).stream()
                .map(WORKER_IDS::indexOf)
                .toList();
    }

    private List<Object> readIds() {
        return cluster.readTable("t").stream().map(List::getFirst).toList();
    }

    private static boolean hasTable(CoordinatorStorage coordinator) {
        try (TableSnapshot snapshot = coordinator.pinTables()) {
            return !snapshot.listTables().isEmpty();
        }
    }
}
