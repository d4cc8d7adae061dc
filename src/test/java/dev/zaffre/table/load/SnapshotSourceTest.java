package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Json;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.lakehouse.Lakehouses;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.HistoryIndex;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The identity of Iceberg and Delta tables, of their files and of their columns. No data file has field ids. */
class SnapshotSourceTest {
    private static final Map<String, String> SETTINGS = Map.of("iceberg.guess_version", "true");
    private static final String NAME_MAPPING = "schema.name-mapping.default";
    private static final InMemoryCatalog CATALOG = new InMemoryCatalog();
    private static LoadCluster cluster;
    private static int tableCount;

    private Path source;
    private String table;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new LoadCluster(root, SETTINGS);
        CATALOG.initialize("writer", Map.of());
        CATALOG.createNamespace(Namespace.of("shop"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        CATALOG.close();
    }

    @BeforeEach
    void chooseNames(@TempDir Path root) {
        source = root.resolve("sales");
        table = "t" + tableCount++;
    }

    @Test
    void anAppendRecognizesItsSourceUnderAnyName() throws IOException {
        commitDelta(0, describeDeltaTable("first", "id"), addDeltaFile("a", "SELECT 1 AS id", 0));
        Path link = Files.createSymbolicLink(source.resolveSibling("link"), source);
        cluster.fetchRows("CREATE TABLE " + table + " (id INTEGER)");
        cluster.appendFiles(table, source);
        cluster.addTable(table + "_added", source);
        commitDelta(1, addDeltaFile("b", "SELECT 2 AS id", 0));
        assertThat(cluster.appendFiles(table, link)).isEqualTo(new RowCounts(1, 0, false, 1, 0));

        commitDelta(2, removeDeltaFile("a"), removeDeltaFile("b"), addDeltaFile("c", "SELECT unnest([1, 2]) AS id", 0));
        Path moved = Files.move(source, source.resolveSibling("moved"));

        for (String name : List.of(table, table + "_added")) {
            Append request = new Append(
                    name, LoadCluster.createSource(moved + "/", Map.of(), SourceOptions.NONE), null, "id", true, false);
            assertThatThrownBy(() -> cluster.appendFiles(name, moved)).hasMessageContaining("may repeat those rows");
            assertThatThrownBy(() -> cluster.runCommand(TableAdministration.APPEND_ROWS, request))
                    .hasMessageContaining("may repeat those rows");
        }
        assertThat(readRows()).containsExactlyInAnyOrder("[1]", "[2]");
    }

    @ParameterizedTest
    @CsvSource({"second, 0", "first, 1"})
    void aDeltaFileWithTheNameAndSizeOfALoadedOneIsAnother(String tableId, long modifiedMillis) throws IOException {
        commitDelta(0, describeDeltaTable("first", "id"), addDeltaFile("a", "SELECT 20 AS id", 0));
        addAndAppendSource();

        commitDelta(1, describeDeltaTable(tableId, "id"), addDeltaFile("a", "SELECT 25 AS id", modifiedMillis));

        assertHasNewFile();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void anIcebergFileWithTheNameAndSizeOfALoadedOneIsAnother(boolean isCreatedAgain) throws IOException {
        Table writer = createIcebergTable("SELECT 20 AS id", "id");
        publishIcebergTable(writer);
        addAndAppendSource();

        if (isCreatedAgain) {
            CATALOG.dropTable(TableIdentifier.of("shop", table));
            MoreFiles.deleteRecursively(source);
            writer = createIcebergTable("SELECT 25 AS id", "id");
        } else {
            DataFile file = writeIcebergFile(writer, "SELECT 25 AS id");
            writer.newDelete().deleteFile(file.location()).commit();
            writer.newAppend().appendFile(file).commit();
        }
        publishIcebergTable(writer);

        assertHasNewFile();
    }

    @Test
    void aCompactionRestoresDeletedRowsOnlyIfAllFilesCount() throws IOException {
        commitDelta(0, describeDeltaTable("first", "id"), addDeltaFile("a", "SELECT 1 AS id", 0));
        cluster.fetchRows("CREATE TABLE " + table + " (id INTEGER)");
        cluster.appendFiles(table, source);
        cluster.fetchRows("DELETE FROM " + table + " WHERE id = 1");
        commitDelta(1, removeDeltaFile("a"), addDeltaFile("b", "SELECT 1 AS id", 0));

        assertThatThrownBy(() -> cluster.appendNewFiles(table, source)).hasMessageContaining("may repeat those rows");
        assertThat(cluster.appendFiles(table, source).appendedRowCount()).isEqualTo(1);
    }

    @Test
    void aSnapshotThatWasRecordedOnlyByAnEarlierMetadataFileIsFound() throws IOException {
        Table writer = createIcebergTable("SELECT 1 AS id", "id");
        String name = ((HasTableOperations) writer).operations().current().metadataFileLocation();
        writer.updateProperties().set("comment", "sales").commit();
        publishIcebergTable(writer);
        BlobReader blobs = _ -> {
            throw new IOException("the history has only new blobs");
        };
        BlobTrie files = BlobTrie.EMPTY.addItems(
                List.of(new HistoryIndex<>("snapshot", LoadedSnapshot.class).createItem(name, new LoadedSnapshot(1))),
                blobs);
        Manifest manifest =
                Manifest.ofFailure(table, "").withLoadHistory(LoadedFiles.replaceFiles(LoadHistory.EMPTY, files));
        SourceSnapshot snapshot = new Lakehouses(new ObjectStores(new Configuration(SETTINGS)))
                .findSnapshot(source.toString())
                .orElseThrow();

        assertThat(LoadedSnapshot.hasOtherFiles(manifest, snapshot, source.toString(), 0, blobs))
                .isTrue();
    }

    @Test
    void aNewColumnReloadsOnlyTheFilesThatStoreIt() throws IOException {
        commitDelta(0, describeDeltaTable("first", "id"), addDeltaFile("a", "SELECT 1 AS id, 5 AS amount", 0));
        cluster.addTable(table, source);
        commitDelta(1, describeDeltaTable("first", "id", "other"));
        assertThat(cluster.syncTable(table, null).loadedFileCount()).isZero();

        commitDelta(2, describeDeltaTable("first", "id", "other", "amount"));
        cluster.syncTable(table, null);

        assertThat(readRows()).containsExactly("[1,null,5]");
    }

    @Test
    void theNameMappingPrefersTheOlderNameAndMatchesItExactly() throws IOException {
        Table writer = createIcebergTable("SELECT 1 AS id, 10 AS price, 11 AS price_new", "id", "price", "price_new");
        writer.updateSchema().deleteColumn("price").commit();
        writer.updateSchema().renameColumn("price_new", "price").commit();
        writer.updateSchema().addColumn("ID", Types.IntegerType.get()).commit();
        publishIcebergTable(writer);

        cluster.addTable(table, source);

        assertThat(readRows()).containsExactly("[1,11,null]");
    }

    @Test
    void aSynchronizationFollowsTheNameMapping() throws IOException {
        Table writer = createIcebergTable("SELECT 1 AS id, 2 AS code", "id");
        publishIcebergTable(writer);
        cluster.addTable(table, source);

        writer.updateProperties()
                .set(NAME_MAPPING, "[{\"field-id\": 1, \"names\": [\"code\"]}]")
                .commit();
        publishIcebergTable(writer);
        cluster.syncTable(table, null);

        assertThat(readRows()).containsExactly("[2]");
    }

    @Test
    void theEarlierKeyOfAFileHasItsLocationAndSize() throws IOException {
        commitDelta(0, describeDeltaTable("first", "id"), addDeltaFile("a", "SELECT 1 AS id", 0));
        Lakehouses lakehouses = new Lakehouses(new ObjectStores(new Configuration(SETTINGS)));
        Path file = source.resolve("a");

        assertThat(SnapshotKeys.listEarlierKeys(
                        lakehouses.findSnapshot(source.toString()).orElseThrow()))
                .containsExactly(ContentHash.compute(file + "\0" + Files.size(file) + "0"));
    }

    private void addAndAppendSource() {
        cluster.addTable(table, source);
        cluster.fetchRows("CREATE TABLE " + table + "_appended (id INTEGER)");
        cluster.appendFiles(table + "_appended", source);
    }

    private void assertHasNewFile() {
        cluster.syncTable(table, null);
        assertThat(readRows()).containsExactly("[25]");
        assertThatThrownBy(() -> cluster.appendFiles(table + "_appended", source))
                .hasMessageContaining("is ambiguous");
    }

    private List<String> readRows() {
        return cluster.fetchRows("SELECT * FROM " + table);
    }

    private void commitDelta(int version, String... actions) throws IOException {
        Path log = Files.createDirectories(source.resolve("_delta_log"));
        Files.write(log.resolve("%020d.json".formatted(version)), List.of(actions));
    }

    private static String describeDeltaTable(String tableId, String... columnNames) throws IOException {
        List<String> fields = Stream.of(columnNames)
                .map("{\"name\":\"%s\",\"type\":\"integer\",\"nullable\":true,\"metadata\":{}}"::formatted)
                .toList();
        return """
                {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
                {"metaData":{"id":"%s","format":{"provider":"parquet","options":{}},"schemaString":%s,"partitionColumns":[],"configuration":{}}}""".formatted(tableId, Json.TEXT.writeValueAsString("{\"type\":\"struct\",\"fields\":" + fields + "}"));
    }

    private String addDeltaFile(String name, String query, long modifiedMillis) throws IOException {
        DuckDb.writeParquet(source.resolve(name), query);
        return "{\"add\":{\"path\":\"%s\",\"partitionValues\":{},\"size\":%d,\"modificationTime\":%d,\"dataChange\":true}}"
                .formatted(name, Files.size(source.resolve(name)), modifiedMillis);
    }

    private static String removeDeltaFile(String name) {
        return "{\"remove\":{\"path\":\"%s\",\"dataChange\":false}}".formatted(name);
    }

    private Table createIcebergTable(String query, String... columnNames) throws IOException {
        List<String> names = List.of(columnNames);
        Schema schema = new Schema(Lists.transform(
                names, name -> Types.NestedField.optional(names.indexOf(name) + 1, name, Types.IntegerType.get())));
        Table writer = CATALOG.buildTable(TableIdentifier.of("shop", table), schema)
                .withLocation(source.toString())
                .withProperty(NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(schema)))
                .create();
        writer.newAppend().appendFile(writeIcebergFile(writer, query)).commit();
        return writer;
    }

    private DataFile writeIcebergFile(Table writer, String query) throws IOException {
        Path file = source.resolve("data/a.parquet");
        DuckDb.writeParquet(file, query);
        return DataFiles.builder(writer.spec())
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build();
    }

    /** Copies the current metadata and manifests from the heap of the catalog to their locations. */
    private void publishIcebergTable(Table writer) throws IOException {
        Files.createDirectories(source.resolve("metadata"));
        Snapshot snapshot = writer.currentSnapshot();
        for (String location : Iterables.concat(
                List.of(snapshot.manifestListLocation()),
                Lists.transform(snapshot.allManifests(writer.io()), ManifestFile::path))) {
            try (InputStream content = writer.io().newInputFile(location).newStream()) {
                Files.write(Path.of(location), content.readAllBytes());
            }
        }
        TableMetadata metadata = ((HasTableOperations) writer).operations().current();
        Files.writeString(Path.of(metadata.metadataFileLocation()), TableMetadataParser.toJson(metadata));
    }
}
