package dev.zaffre.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.consensus.StoredGroup;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.replica.GarbageCollector;
import dev.zaffre.table.replica.GarbageCollector.Horizon;
import dev.zaffre.testing.SmallDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
    @TempDir
    Path root;

    @Test
    void aCopyThatWouldFillTheDiskIsRefusedBeforeItIsWritten() throws IOException {
        StorageDirectory directory = new StorageDirectory(root);
        FileIndex large = createIndex(1, root.toFile().getTotalSpace() - 1);

        assertThatThrownBy(() -> directory.writeCopy(large, _ -> {})).hasMessageContaining("reserved for the catalog");
        directory.writeCopy(createIndex(2, 0), _ -> {});

        assertThat(directory.listFileIds()).containsExactly(2L);
    }

    @Test
    void anEvictedHistoryStillPermitsDeletionsAndIsThenWrittenAgain() throws IOException {
        StorageDirectory directory = new StorageDirectory(root);
        GarbageCollector<Long> collector = GarbageCollector.ofDataFiles(directory);
        collector.recordHistory(7, Set.of());
        List<Long> deletedIds = new ArrayList<>();

        GarbageCollector.evictHistories(directory);
        assertThat(directory.resolve("data.history")).doesNotExist();
        collector.deleteGarbage(
                List.of(new Horizon(7, 1, Long.MAX_VALUE, null)), Set.of(5L), Set.of(), deletedIds::add);

        assertThat(deletedIds).containsExactly(5L);
        assertThat(directory.resolve("data.history")).exists();
    }

    private void runWithFewInodes(ThrowingConsumer<StorageDirectory> test) throws IOException {
        try (SmallDisk disk = new SmallDisk(root, "size=16m,nr_inodes=64")) {
            test.accept(new StorageDirectory(disk.getPath()));
        }
    }

    @Test
    void aDiskWithoutInodesOrAReserveStoresTheCatalog() throws IOException {
        runWithFewInodes(directory -> {
            GarbageCollector.ofDataFiles(directory).recordHistory(7, Set.of());
            Files.createFile(directory.resolve(StorageDirectory.CATALOG_NAME));
            assertThatThrownBy(() -> {
                        for (long fileId = 0; fileId < 64; fileId++) {
                            Files.createFile(directory.resolve(StorageDirectory.getDataName(fileId)));
                        }
                    })
                    .hasMessageContaining("No space left on device");
            CatalogFile file = new CatalogFile(directory);

            for (long historyId = 0; historyId < 3; historyId++) {
                StoredGroup stored = new StoredGroup(VoterGroup.createFirst(historyId, List.of()), null);
                file.writeGroup(stored);
                assertThat(file.readGroup()).isEqualTo(stored);
            }
        });
    }

    @Test
    void copiesLeaveAnInodeForTheCatalog() throws IOException {
        runWithFewInodes(directory -> {
            assertThatThrownBy(() -> {
                        for (long fileId = 0; fileId < 64; fileId++) {
                            directory.writeCopy(createIndex(fileId, 0), _ -> {});
                        }
                    })
                    .hasMessageContaining("No space left on device");

            assertThatCode(() -> directory.writeBytes(StorageDirectory.CATALOG_NAME, new byte[1]))
                    .doesNotThrowAnyException();
        });
    }

    private static FileIndex createIndex(long fileId, long size) {
        int[] checksums = new int[Math.toIntExact(Math.ceilDiv(size, DataFile.BLOCK_SIZE))];
        return new FileIndex(new DataFile(fileId, "t/a.parquet", size, checksums), null, null, null);
    }
}
