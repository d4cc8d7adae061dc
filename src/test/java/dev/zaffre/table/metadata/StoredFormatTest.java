package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.segment.ChunkExtent;
import dev.zaffre.storage.segment.SegmentLayout;
import dev.zaffre.storage.segment.SegmentLayout.SegmentSplit;
import dev.zaffre.storage.segment.SegmentLayout.StoredChunk;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.Format3Catalog;
import dev.zaffre.table.catalog.Format4State;
import dev.zaffre.testing.Fuzzer;
import dev.zaffre.testing.QueryRows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fixture is a worker's directory in one format version. Every later release must open it. */
class StoredFormatTest {
    private record UnknownCatalog(String unknownField) {}

    @ParameterizedTest
    @ValueSource(strings = {"stored-format-3"})
    void everyFormatOpensWhole(String fixtureName) throws IOException {
        StorageDirectory directory = new StorageDirectory(Path.of("src/test/resources", fixtureName));
        Format4State catalog = new CatalogFile(directory).readLegacyCatalog().getState();
        Manifest manifest = ManifestCodec.decode(catalog.blobIdsByTable().get("items"), directory::readBlob);
        Manifest.Entry entry = manifest.entries().getFirst();
        FileIndex index = directory.readIndex(entry.fileId());
        byte[] content = Files.readAllBytes(directory.resolve(StorageDirectory.getDataName(entry.fileId())));

        assertThat(catalog.workerIds()).isEqualTo(entry.workerIds()).containsExactly("worker-0");
        assertThat(manifest.schema().rowCount()).isEqualTo(3);
        assertThat(manifest.schema().version()).isEqualTo(Manifest.computeVersion(manifest.entries()));
        assertThat(manifest.schema().columns())
                .extracting(TableColumn::name)
                .containsExactly("id", "name", "price", "day");
        assertThat(index.file())
                .usingRecursiveComparison()
                .isEqualTo(DataFile.compute(entry.name(), MemorySegment.ofArray(content)));
    }

    @Test
    void aCatalogOfAnotherReleaseIsRefusedAndADamagedOneIsIgnored(@TempDir Path nodeDirectory) throws IOException {
        StorageDirectory directory = new StorageDirectory(nodeDirectory);
        Path catalogFile = directory.resolve(StorageDirectory.CATALOG_NAME);
        Files.createDirectories(catalogFile.getParent());
        byte[] bytes = MetadataCodec.encode(new UnknownCatalog("value"));

        Files.write(catalogFile, bytes);
        assertThatThrownBy(new CatalogFile(directory)::readGroup)
                .isInstanceOf(ZaffreException.class)
                .hasMessageContaining("another release");

        bytes[7]++;
        Files.write(catalogFile, bytes);
        assertThat(new CatalogFile(directory).readGroup()).isNull();
    }

    @ParameterizedTest
    @Tag(Fuzzer.TAG)
    @ValueSource(strings = {"stored-format-3"})
    void malformedMetadataIsRefused(String fixtureName) throws Exception {
        StorageDirectory directory = new StorageDirectory(Path.of("src/test/resources", fixtureName));
        long fileId = directory.listFileIds().iterator().next();

        fuzzRecord(Files.readAllBytes(directory.resolve(StorageDirectory.CATALOG_NAME)), Format3Catalog.class);
        fuzzRecord(Files.readAllBytes(directory.resolve(StorageDirectory.getIndexName(fileId))), FileIndex.class);
        fuzzRecord(directory.readBlob(directory.listBlobIds().iterator().next()), Format3Manifest.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{\"entries\": [null]}", "{\"entries\": [{}]}", "{\"entries\": []}"})
    void aManifestPartWithAMissingComponentIsRefused(String json) throws IOException {
        ManifestCodec.EncodedManifest manifest =
                ManifestCodec.encode(TestManifests.createManifest(1, _ -> List.of("worker-0")));
        byte[] header = manifest.newBlobs().get(manifest.blobIds().getFirst());
        byte[] part = addHeader(
                Json.BINARY.writeValueAsBytes(Json.TEXT.readTree(json)),
                ByteBuffer.wrap(header).getInt(4));

        QueryRows.assertFailure(
                ErrorCode.INVALID_CONFIGURATION,
                () -> ManifestCodec.decode(List.of("header", "part"), id -> id.equals("header") ? header : part));
    }

    @Test
    void metadataThatInflatesBeyondTheLimitIsRefused() throws IOException {
        record Values(List<Integer> values) {}
        byte[] file = MetadataCodec.encode(new Values(Collections.nCopies(1 << 20, 0)));

        assertThat(MetadataCodec.decodeWithin(file, Values.class, 2 << 20).values())
                .hasSize(1 << 20);
        assertThatThrownBy(() -> MetadataCodec.decodeWithin(file, Values.class, 1 << 20))
                .hasMessageContaining("inflates to more than");
    }

    /** Earlier releases bounded an index only by the heap. Equal values make it as compressible as an index can be. */
    @Test
    void anIndexAboveTheInflationLimitIsDecoded() throws IOException {
        int chunkCount = 20_000;
        List<SegmentSplit> splits = IntStream.range(0, chunkCount)
                .mapToObj(index -> new SegmentSplit(
                        1, List.of(new StoredChunk(new ChunkExtent(256L * index, 256, 128, 7), 0, 0, false))))
                .toList();
        ChunkStatistics bounds = new ChunkStatistics("78".repeat(48), "78".repeat(48), false, true);
        byte[] file = MetadataCodec.encode(new FileIndex(
                new DataFile(1, "t/a.parquet", 0, new int[0]),
                null,
                new SegmentLayout(List.of(new Column("text", Type.VARCHAR)), splits),
                Collections.nCopies(chunkCount, List.of(bounds))));

        assertThat(MetadataCodec.decodeWithin(file, FileIndex.class, 1 << 20).getSplitCount())
                .isEqualTo(chunkCount);
    }

    private static void fuzzRecord(byte[] file, Class<? extends Record> recordClass) throws Exception {
        Predicate<Exception> isDamage = IOException.class::isInstance;
        new Fuzzer("metadata files", 300, isDamage)
                .assertDetectsChanges(file, bytes -> Json.BINARY.valueToTree(MetadataCodec.decode(bytes, recordClass)));

        int version = ByteBuffer.wrap(file).getInt(4);
        byte[] body = Arrays.copyOfRange(file, 8, file.length);
        byte[] content = version == 1 ? body : new InflaterInputStream(new ByteArrayInputStream(body)).readAllBytes();
        new Fuzzer("metadata records", 600, isDamage.or(Fuzzer.hasCode(ErrorCode.INVALID_CONFIGURATION)))
                .assertSurvives(
                        content, bytes -> requireNonNull(MetadataCodec.decode(addHeader(bytes, version), recordClass)));
    }

    /** Returns a file of {@code content} with a valid checksum. */
    private static byte[] addHeader(byte[] content, int version) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(ByteBuffer.allocate(8).putInt(4, version).array());
        try (OutputStream body = version == 1 ? file : new DeflaterOutputStream(file)) {
            body.write(content);
        }
        byte[] bytes = file.toByteArray();
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 4, bytes.length - 4);
        return ByteBuffer.wrap(bytes).putInt(0, (int) checksum.getValue()).array();
    }
}
