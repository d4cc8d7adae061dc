package dev.zaffre.table.load;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.external.ExportManifest;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.load.SourceScanner.ListRequest;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.HistoryIndex;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceScannerTest {
    private static final BlobReader NO_BLOBS = blobId -> {
        throw new NoSuchFileException(blobId);
    };

    @TempDir
    Path directory;

    private Path file;

    @BeforeEach
    void writeFile() {
        file = directory.resolve("a.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS id");
    }

    @Test
    void temporaryFilesAreNotListed() throws IOException {
        for (String name : List.of("b.parquet._COPYING_", "b.tmp", "b.parquet.part", "b.1a2b.partial", "0001.part")) {
            Files.copy(file, directory.resolve(name));
        }
        assertThat(listFiles("", Instant.now()))
                .extracting(ListedFile::name)
                .containsExactly("t/0001.part", "t/a.parquet");
        assertThat(listFiles("b.tmp", Instant.now())).hasSize(1);
        assertThatThrownBy(() -> listFiles("b.parquet._COPYING_", Instant.now()))
                .hasMessageContaining("temporary file");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void aCopyOfAnExportIsListedOnlyIfItIsComplete(String extension) throws IOException {
        Path export = Files.createDirectories(directory.resolve("copy/day=1"));
        Path first = Files.copy(file, export.resolve("part-1." + extension));
        Path second = Files.copy(file, export.resolve("part-2." + extension));
        Files.createFile(export.resolve(ExportManifest.MARKER_PREFIX + "1"));
        assertIsCorrupt("copy", "has no _manifest.json");

        String manifest = Json.formatText(ExportManifest.of(List.of(
                new ExportManifest.Entry("part-1." + extension, Files.size(first), 1),
                new ExportManifest.Entry("part-2." + extension, Files.size(second), 1))));
        for (int length = 0; length < manifest.length(); length++) {
            Files.writeString(export.resolve(ExportManifest.NAME), manifest.substring(0, length));
            assertIsCorrupt("copy", "is truncated");
        }
        Files.writeString(export.resolve(ExportManifest.NAME), manifest);
        assertThat(listFiles("copy", Instant.now())).hasSize(2);

        Path extra = Files.copy(file, export.resolve("part-3." + extension));
        assertIsCorrupt("copy", "does not list " + extra);
        Files.move(extra, export.resolve("part-3.partial"));
        Files.writeString(second, "truncated");
        assertIsCorrupt("copy", second.getFileName() + " was changed or deleted");
        Files.delete(second);
        assertIsCorrupt("copy/day=1", second.getFileName() + " was changed or deleted");

        assertThat(listFiles(first.toString(), Instant.now())).hasSize(1);
        Files.writeString(export.resolve(ExportManifest.NAME), "{\"entries\": []}");
        assertThat(listFiles("copy", Instant.now())).hasSize(1);
    }

    @Test
    void aFileNameNeedNotBeUtf8() throws IOException {
        Files.move(file, Path.of(URI.create(directory.toUri() + "caf%E9.parquet")));
        assertThat(SourceTable.open(directory).getRowCount()).isEqualTo(1);
    }

    @Test
    void aRequestIdWithoutRowsExpiresAfterSevenDays() throws IOException {
        AppendPlanner first = createPlanner(0);
        var _ = first.planAppend(createTable(LoadHistory.EMPTY));
        Manifest replaced =
                createTable(first.recordAppend(LoadHistory.EMPTY, true).recordReplacement());
        assertThatThrownBy(() -> createPlanner(7).planAppend(replaced))
                .hasMessageContaining(TableAdministration.DELETED_APPEND_REASON);
        assertThat(createPlanner(8).planAppend(replaced).isRepeat()).isFalse();
    }

    @Test
    void aFileThatHasJustChangedHasNoStatusHash() throws IOException {
        assertThat(listFiles("", Files.getLastModifiedTime(file).toInstant())
                        .getFirst()
                        .statusHash())
                .isNull();
    }

    @Test
    void aLoadedFileIsRecognizedByItsStatusUntilItIsWrittenOrLosesRows() throws IOException {
        List<ListedFile> loaded = waitForStatusHashes();
        FileSelection files = FileSelection.of(List.of(describeFile(loaded.getFirst())));
        LoadHistory history = LoadedFiles.recordLoad(LoadHistory.EMPTY, files, List.of(), NO_BLOBS);
        assertThat(findUnchangedFiles(history)).containsExactlyElementsOf(loaded);
        assertThat(findUnchangedFiles(history.recordDeletion(List.of(Lineage.of(0)))))
                .isEmpty();

        FileTime modifiedTime = Files.getLastModifiedTime(file);
        Files.write(file, new byte[(int) Files.size(file)]);
        Files.setLastModifiedTime(file, modifiedTime);
        assertThat(findUnchangedFiles(history)).isEmpty();
    }

    @Test
    void aHistoryWithoutThePathIndexFindsAChangedFileWhileLoadsCompleteThatIndex() throws IOException {
        DescribedFile changed = describeFile(listFiles("", Instant.now()).getFirst());
        String path = changed.file().realPath();
        List<Long> numbers = List.of(0L, 3L * SimilarFiles.BACKFILL_SOURCE_COUNT);
        List<BlobTrie.Item> items =
                new ArrayList<>(List.of(new HistoryIndex<>("status", Object.class).createItem("hash", List.of(0, 1))));
        numbers.forEach(number -> items.add(new HistoryIndex<>("content", Object.class)
                .createItem("hash", Arrays.asList(number, path, null, Map.of()))));
        LoadHistory history = new LoadHistory(
                numbers.getLast() + 1,
                Lineage.NONE,
                BlobTrie.EMPTY.addItems(items, NO_BLOBS),
                BlobTrie.EMPTY,
                List.of(),
                null);

        for (int loadCount = 0; loadCount <= 3; loadCount++) {
            assertThat(new SimilarFiles(history, NO_BLOBS)
                            .findByPath(List.of(changed))
                            .values())
                    .containsExactlyInAnyOrderElementsOf(numbers);
            assertThat(new HistoryIndex<>("path", Long.class)
                            .findValues(history.files(), List.of(path), NO_BLOBS)
                            .size())
                    .isEqualTo(Math.min(loadCount, numbers.size()));
            history = LoadedFiles.recordLoad(history, FileSelection.of(List.of()), List.of(), NO_BLOBS);
        }
    }

    @Test
    void aDeletedFileAndItsRequestAreFoundByAnEarlierKey() throws IOException {
        DescribedFile file = describeFile(listFiles("", Instant.now()).getFirst());
        DescribedFile earlier =
                new DescribedFile(file.file(), new DescribedFile.Content(1, "key", 1, List.of("id"), null, null));
        LoadHistory loaded =
                LoadedFiles.recordLoad(LoadHistory.EMPTY, FileSelection.of(List.of(earlier)), List.of(), NO_BLOBS);
        LoadHistory deleted = new LoadHistory(1, Lineage.of(0), loaded.files(), BlobTrie.EMPTY, List.of(), null);

        LoadedFiles history = new LoadedFiles(createTable(deleted), Map.of(file.file(), "key"), NO_BLOBS);

        assertThat(history.classifyFiles(List.of(file))).containsExactly(new FileStatus.Deleted());
        assertThat(history.areAllAmong(List.of(file), Lineage.of(0))).isTrue();
    }

    @Test
    void aMarkedEarlierKeyIsIgnored() throws IOException {
        DescribedFile file = describeSnapshotFile("first", "new");
        LoadHistory loaded = LoadedFiles.recordLoad(
                LoadHistory.EMPTY,
                FileSelection.of(List.of(describeSnapshotFile("first", "old"))),
                List.of(),
                NO_BLOBS);
        BlobTrie marked = loaded.files()
                .addItems(List.of(new HistoryIndex<>("earlier", Boolean.class).createItem("old/0", true)), NO_BLOBS);
        Map<ListedFile, String> earlierKeys = Map.of(file.file(), "old");

        assertThat(new LoadedFiles(createTable(loaded), earlierKeys, NO_BLOBS).classifyFiles(List.of(file)))
                .containsExactly(new FileStatus.Loaded());
        assertThat(new LoadedFiles(createTable(LoadedFiles.replaceFiles(loaded, marked)), earlierKeys, NO_BLOBS)
                        .classifyFiles(List.of(file)))
                .containsExactly(new FileStatus.New());
    }

    @Test
    void theRepeatOfARequestHasTheRowHashesThatEitherReleaseRecorded() throws IOException {
        DescribedFile first = describeSnapshotFile("first", "new-first");
        DescribedFile second = describeSnapshotFile("second", "new-second");
        DescribedFile earlierFirst = describeSnapshotFile("first", "old-first");
        DescribedFile earlierSecond = describeSnapshotFile("second", "old-second");
        Map<ListedFile, String> earlierKeys = Map.of(first.file(), "old-first", second.file(), "old-second");
        LoadHistory loaded =
                LoadedFiles.recordLoad(LoadHistory.EMPTY, FileSelection.of(List.of(earlierFirst)), List.of(), NO_BLOBS);
        loaded = LoadedFiles.recordLoad(loaded, FileSelection.of(List.of(second)), List.of(), NO_BLOBS);
        Manifest table = createTable(loaded);

        assertThat(new LoadedFiles(table, earlierKeys, NO_BLOBS).listRowHashes(List.of(first, second)))
                .containsExactlyInAnyOrder(
                        Map.of(first.file(), first.hashRows(), second.file(), second.hashRows()),
                        Map.of(first.file(), earlierFirst.hashRows(), second.file(), second.hashRows()),
                        Map.of(first.file(), earlierFirst.hashRows(), second.file(), earlierSecond.hashRows()));
    }

    private static DescribedFile describeSnapshotFile(String name, String key) {
        return new DescribedFile(
                new ListedFile(null, name, name, name, name, 0, key, null),
                new DescribedFile.Content(1, key, 1, List.of("id"), null, null));
    }

    @Test
    void aFileThatChangesAfterItsDescriptionIsRefused() {
        SourceLocation location =
                describeFile(listFiles("", Instant.now()).getFirst()).toLocation();
        DuckDb.writeParquet(file, "SELECT 2 AS id");
        assertThatThrownBy(() -> SourceTable.open("t", List.of(location), List.of()))
                .hasMessageContainingAll("t/a.parquet", "changed during the load");
    }

    private AppendPlanner createPlanner(int day) {
        Append request = new Append("t", new Source(directory.toString(), false, 0), null, "id");
        LoadSource source = new LoadSource(
                new LoadServices(null, null, null), CatalogState.EMPTY, "t", request.source(), List.of(), List.of());
        return new AppendPlanner(request, source, NO_BLOBS, Duration.ofDays(day).toMillis());
    }

    private static Manifest createTable(LoadHistory history) {
        return Manifest.ofFailure("t", "").withLoadHistory(history);
    }

    private Set<ListedFile> findUnchangedFiles(LoadHistory history) throws IOException {
        return new LoadedFiles(createTable(history), Map.of(), NO_BLOBS)
                .findUnchangedFiles(waitForStatusHashes())
                .keySet();
    }

    private List<ListedFile> waitForStatusHashes() {
        waitUntil(
                "the file's status is stable",
                () -> listFiles("", Instant.now()).getFirst().statusHash() != null);
        return listFiles("", Instant.now());
    }

    private void assertIsCorrupt(String source, String message) {
        assertThatThrownBy(() -> listFiles(source, Instant.now()))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT))
                .hasMessageContaining(message);
    }

    private List<ListedFile> listFiles(String source, Instant now) {
        return SourceScanner.listFiles(new ListRequest(null, "t", source, List.of()), directory, now)
                .files();
    }

    private static DescribedFile describeFile(ListedFile listed) {
        return new DescribedFile(listed, SourceScanner.describeFile(listed));
    }
}
