package dev.zaffre.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.catalog.LegacyCatalog;
import dev.zaffre.table.load.EarlierLoadsTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestMigrationTest {
    /** {@link EarlierLoadsTest} describes the fixtures. */
    @ParameterizedTest
    @CsvSource({"4a2007b, 4", "72eaf68, 23", "64e145e1, 23"})
    void theManifestOfEachReleaseKeepsItsFilesInTheCurrentFormat(String release, long expectedRowCount)
            throws IOException {
        Path fixture = Path.of("src/test/resources/loads-of-releases", release);
        StorageDirectory coordinator = new StorageDirectory(fixture.resolve("coordinator-0"));
        StorageDirectory worker = new StorageDirectory(fixture.resolve("worker-0"));
        List<String> blobIds = LegacyCatalog.readCatalog(coordinator)
                .getState()
                .blobIdsByTable()
                .get("t");

        Manifest migrated = ManifestMigration.readManifest(blobIds, coordinator::readBlob);
        ManifestCodec.EncodedManifest encoded = ManifestCodec.encode(migrated);
        Manifest stored = ManifestCodec.decode(encoded.blobIds().subList(0, 1), encoded.newBlobs()::get);

        assertThat(encoded.newBlobs()).containsOnlyKeys(encoded.blobIds());
        assertThat(stored.schema()).isEqualTo(migrated.schema());
        assertThat(Manifest.countRows(stored.entries()))
                .isEqualTo(stored.schema().rowCount())
                .isEqualTo(expectedRowCount);
        assertThat(stored.entries()).isEqualTo(migrated.entries()).allSatisfy(entry -> {
            FileIndex index = worker.readIndex(entry.fileId());
            Manifest.Entry expected = ManifestEntries.createEntry(
                    index, Manifest.listStoredColumns(stored.schema().columns()));
            assertThat(entry)
                    .usingRecursiveComparison()
                    .comparingOnlyFields("name", "size", "splitRowCounts")
                    .isEqualTo(expected);
            assertThat(entry.workerIds()).containsExactly("worker-0");
            assertThat(entry.isParquet()).isEqualTo(index.segment() == null);
            assertThat(Maps.toMap(
                            expected.statistics().keySet(),
                            name -> entry.statistics().getOrDefault(name, ChunkStatistics.ALL_NULL)))
                    .isEqualTo(
                            entry.isParquet()
                                    ? ChunkStatistics.createUnknown(
                                            expected.statistics().keySet())
                                    : expected.statistics());
        });
    }
}
