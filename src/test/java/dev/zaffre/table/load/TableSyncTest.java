package dev.zaffre.table.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.sun.net.httpserver.HttpServer;
import dev.zaffre.storage.object.S3Server;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.SyncResult;
import dev.zaffre.table.load.TableAdministration.SyncSummary;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(S3Server.IS_INSTALLED)
class TableSyncTest {
    private static final String CATALOG_TOKEN = "private-catalog-token";
    private static final AtomicInteger TABLE_COUNT = new AtomicInteger();
    private static final Map<String, String> CATALOG_RESPONSES = new ConcurrentHashMap<>(
            Map.of("/v1/config", "{\"defaults\":{},\"overrides\":{\"io-impl\":\"absent.FileIO\"}}"));

    @TempDir
    static Path root;

    private static S3Server server;
    private static HttpServer catalog;
    private static LoadCluster cluster;

    private final String table = "t" + TABLE_COUNT.incrementAndGet();

    @BeforeAll
    static void startCluster() throws IOException {
        server = S3Server.getShared();
        catalog = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), NodeEndpoints.findFreePort()), 0);
        catalog.createContext("/", exchange -> {
            String response = CATALOG_RESPONSES.get(exchange.getRequestURI().getPath());
            int status = !("Bearer " + CATALOG_TOKEN)
                            .equals(exchange.getRequestHeaders().getFirst("Authorization"))
                    ? 401
                    : response == null ? 404 : 200;
            byte[] body = (status == 200
                            ? response
                            : "{\"error\":{\"message\":\"refused\",\"type\":\"NoSuchTableException\",\"code\":" + status
                                    + "}}")
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        catalog.start();
        Map<String, String> settings = new HashMap<>(server.getSettings());
        settings.putAll(Map.of(
                "storage.compaction_interval",
                "50ms",
                "iceberg.catalog_url",
                "http://127.0.0.1:" + catalog.getAddress().getPort(),
                "iceberg.catalog_properties_file",
                Files.writeString(root.resolve("catalog"), "token=" + CATALOG_TOKEN)
                        .toString()));
        cluster = new LoadCluster(root, settings);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        catalog.stop(0);
    }

    @ParameterizedTest
    @CsvSource({
        "iceberg_v2, true,", "iceberg_v2, false, partition_by=day", "iceberg_v3, true,", "iceberg_types, false,",
        "delta_classic, false, distribute_by=hash(id)", "delta_features, true,", "delta_types, true,",
                "delta_ids, false,"
    })
    void eachSynchronizedVersionHasTheRowsThatSparkReads(String name, boolean isS3, String property) {
        LakehouseTable source =
                isS3 ? new LakehouseTable(name, server.getStore(), server.createPrefix()) : createLocalTable(name);
        for (int version : source.listVersions()) {
            source.publishVersion(version);
            if (version == source.listVersions().getFirst()) {
                Map<String, String> properties = property == null
                        ? Map.of()
                        : Splitter.on(' ').withKeyValueSeparator('=').split(property);
                cluster.changeTable(
                        Action.ADD, table, LoadCluster.createSource(source.location(), properties, SourceOptions.NONE));
            } else {
                cluster.syncTable(table, null);
            }
            assertHasVersion(source, version);
        }
        assertThat(cluster.syncTable(table, null).isChanged()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"iceberg_v2, 2", "delta_classic, 1"})
    void onlyTheChangedPartitionIsLoadedAndTheViewsFollow(String name, int version) {
        LakehouseTable source = addVersion(name, version, Map.of());
        cluster.fetchRows("CREATE MATERIALIZED VIEW %s_days AS SELECT day, count(*) AS sales FROM %<s GROUP BY day"
                .formatted(table));
        source.publishVersion(version + 1);

        SyncResult result = cluster.syncTable(table, null);

        assertThat(List.of(result.loadedFileCount(), result.loadedRowCount(), result.removedRowCount()))
                .containsExactly(1, 9L, 10L);
        assertThat(cluster.fetchRows("SELECT sales FROM " + table + "_days ORDER BY day"))
                .containsExactly("[10]", "[9]", "[10]");
    }

    @Test
    void theLoadedSnapshotMayHaveExpired() {
        LakehouseTable source = addVersion("delta_classic", 1, Map.of());
        source.publishVersion(5);
        source.store().listObjects(source.location() + "/_delta_log").stream()
                .filter(object -> object.location().matches(".*/0+[012]\\.json"))
                .forEach(object -> source.store().deleteObject(object.location()));

        cluster.syncTable(table, null);

        assertHasVersion(source, 5);
    }

    @Test
    void aPeriodicSynchronizationReportsMissingFilesAndRecovers() {
        LakehouseTable source = addVersion("iceberg_v2", 2, Map.of());
        source.store()
                .listObjects(source.location() + "/data")
                .forEach(object -> source.store().deleteObject(object.location()));
        cluster.syncTable(table, 10L);
        source.store()
                .writeObject(
                        source.location() + "/metadata/v3.metadata.json",
                        LakehouseTable.selectFiles("iceberg_v2").get("metadata/v3.metadata.json"));

        Polling.waitUntil("the failure is listed", () -> findSync().failure() != null);
        assertThat(findSync().failure()).contains("was changed or deleted");
        assertHasVersion(source, 2);

        source.publishVersion(3);
        Polling.waitUntil("the failure is cleared", () -> findSync().failure() == null);
        assertHasVersion(source, 3);
        cluster.syncTable(table, 0L);
        assertThat(findSync().intervalMillis()).isZero();
    }

    @Test
    void aSynchronizationNeverUndoesAnotherChange() {
        LakehouseTable source = addVersion("iceberg_v2", 2, Map.of());
        source.publishVersion(3);
        cluster.runCommand(TableAdministration.DELETE_ROWS, new TableAdministration.Deletion(table, "id = 0"));
        cluster.fetchRows("INSERT INTO " + table + " (id) VALUES (100)");

        assertThatThrownBy(() -> cluster.syncTable(table, null))
                .hasMessageContaining("were changed since it was loaded");

        cluster.changeTable(
                Action.REPLACE, table, LoadCluster.createSource(source.location(), Map.of(), SourceOptions.NONE));
        source.publishVersion(5);
        cluster.syncTable(table, null);
        assertHasVersion(source, 5);
    }

    @Test
    void aColumnOfASynchronizedTableIsNotRenamed() {
        LakehouseTable source = addVersion("iceberg_v2", 2, Map.of());

        assertThatThrownBy(() -> cluster.fetchRows("ALTER TABLE " + table + " RENAME id TO code"))
                .hasMessageContaining("Rename the column there");
        assertHasVersion(source, 2);
    }

    @Test
    void anAppendTakesNewFilesButRefusesRewrittenOnes() {
        LakehouseTable source = createLocalTable("delta_classic");
        cluster.fetchRows("CREATE TABLE " + table + " (id BIGINT, day DATE)");
        source.publishVersion(2);
        assertThat(cluster.appendFiles(table, source.location()).appendedRowCount())
                .isEqualTo(29);
        source.publishVersion(3);
        assertThat(cluster.appendFiles(table, source.location()).appendedRowCount())
                .isEqualTo(2);
        source.publishVersion(5);

        assertThatThrownBy(() -> cluster.appendFiles(table, source.location()))
                .hasMessageContaining("may repeat those rows");
        assertThatThrownBy(() -> cluster.syncTable(table, null)).hasMessageContaining("has no source to synchronize");
    }

    @Test
    void anAppendedSnapshotIsConvertedToTheTypesOfTheTable() throws IOException {
        LakehouseTable source = createLocalTable("delta_classic");
        source.publishVersion(2);
        cluster.addTable(table + "_source", source.location());
        cluster.fetchRows("CREATE TABLE " + table + " (\"ID\" DECIMAL(10,2), day TIMESTAMP)");

        cluster.appendFiles(table, source.location());

        String query = "SELECT id::BIGINT, day::DATE FROM %s ORDER BY 1, 2";
        assertThat(cluster.fetchRows(query.formatted(table)))
                .hasSize(29)
                .isEqualTo(cluster.fetchRows(query.formatted(table + "_source")));
    }

    @Test
    void theCatalogNamesTheCurrentMetadata() throws IOException {
        LakehouseTable source = createLocalTable("iceberg_v2");
        source.publishVersion(1);
        CATALOG_RESPONSES.put(
                "/v1/namespaces/shop/tables/sales",
                "{\"metadata\":" + Files.readString(Path.of(source.location(), "metadata/v1.metadata.json")) + "}");

        cluster.changeTable(Action.ADD, table, createCatalogSource("shop.sales"));
        assertHasVersion(source, 1);
        CATALOG_RESPONSES.computeIfPresent(
                "/v1/namespaces/shop/tables/sales", (_, text) -> text.replace("\"amount\"", "\"total\""));
        cluster.syncTable(table, null);

        assertThat(cluster.describeTable(table)).contains("total DECIMAL(9,2)");
        assertThatThrownBy(() -> cluster.changeTable(Action.REPLACE, table, createCatalogSource("shop.absent")))
                .hasMessageEndingWith("has no table shop.absent");
    }

    @Test
    void aCatalogTableInS3FollowsAppendsOverwritesAndARollback() throws IOException {
        try (InMemoryCatalog writer = new InMemoryCatalog()) {
            writer.initialize("writer", Map.of("warehouse", server.createPrefix()));
            writer.createNamespace(Namespace.of("shop"));
            Table source = writer.createTable(
                    TableIdentifier.of("shop", "orders"),
                    new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())));
            DataFile first = uploadIds(source, 0, 100);
            source.newAppend()
                    .appendFile(first)
                    .appendFile(uploadIds(source, 100, 150))
                    .commit();
            long firstSnapshotId = source.currentSnapshot().snapshotId();
            publishInCatalog(source);
            cluster.changeTable(Action.ADD, table, createCatalogSource("shop.orders"));
            String summary = "SELECT count(DISTINCT id), min(id), max(id) FROM " + table;
            assertThat(cluster.fetchRows(summary)).containsExactly("[150,0,149]");

            source.newOverwrite()
                    .deleteFile(first)
                    .addFile(uploadIds(source, 150, 160))
                    .commit();
            assertThat(cluster.syncTable(table, null).isChanged()).isFalse();
            publishInCatalog(source);
            cluster.syncTable(table, null);
            assertThat(cluster.fetchRows(summary)).containsExactly("[60,100,159]");

            source.manageSnapshots().rollbackTo(firstSnapshotId).commit();
            publishInCatalog(source);
            cluster.syncTable(table, null);
            assertThat(cluster.fetchRows(summary)).containsExactly("[150,0,149]");
            assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly("[150]");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"futureFeature", "catalogManaged"})
    void anUnknownDeltaFeatureIsRefusedByName(String feature) {
        LakehouseTable source = addVersion("delta_classic", 1, Map.of());
        source.store()
                .writeObject(
                        source.location() + "/_delta_log/%020d.json".formatted(2),
                        "{\"protocol\":{\"minReaderVersion\":3,\"minWriterVersion\":7,\"readerFeatures\":[\"%s\"],\"writerFeatures\":[\"%<s\"]}}"
                                .formatted(feature)
                                .getBytes(UTF_8));

        assertThatThrownBy(() -> cluster.syncTable(table, null)).hasMessageContaining(feature);
        assertHasVersion(source, 1);
    }

    @Test
    void otherFileFormatsAndAmbiguousVersionsAreRefused() {
        assertThatThrownBy(() -> addVersion("iceberg_orc", 1, Map.of())).hasMessageContaining("is an ORC file");

        LakehouseTable source = createLocalTable("iceberg_v2");
        source.publishVersion(2);
        source.store().writeObject(source.location() + "/metadata/00002-failed.metadata.json", new byte[1]);
        assertThatThrownBy(() -> cluster.addTable(table, source.location())).hasMessageContaining("is ambiguous");
        cluster.addTable(table, source.location() + "/metadata/v2.metadata.json");
        assertHasVersion(source, 2);
    }

    private static DataFile uploadIds(Table source, int firstId, int endId) throws IOException {
        Path file = root.resolve("ids-" + firstId + ".parquet");
        DuckDb.writeParquet(file, "SELECT range AS id FROM range(%d, %d)".formatted(firstId, endId));
        String location = source.location() + "/data/" + file.getFileName();
        server.uploadFiles(file, location);
        return DataFiles.builder(source.spec())
                .withPath(location)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(endId - firstId)
                .build();
    }

    /** Uploads the manifests of the current snapshot, and serves its metadata. The data files have no field ids. */
    private static void publishInCatalog(Table source) throws IOException {
        source.updateProperties()
                .set("schema.name-mapping.default", NameMappingParser.toJson(MappingUtil.create(source.schema())))
                .commit();
        Snapshot snapshot = source.currentSnapshot();
        for (String location : Iterables.concat(
                List.of(snapshot.manifestListLocation()),
                Lists.transform(snapshot.allManifests(source.io()), ManifestFile::path))) {
            try (InputStream content = source.io().newInputFile(location).newStream()) {
                server.getStore().writeObject(location, content.readAllBytes());
            }
        }
        CATALOG_RESPONSES.put(
                "/v1/namespaces/shop/tables/orders",
                "{\"metadata\":"
                        + TableMetadataParser.toJson(
                                ((HasTableOperations) source).operations().current()) + "}");
    }

    private static Source createCatalogSource(String name) {
        return LoadCluster.createSource("", Map.of(), new SourceOptions(Map.of(), Map.of(), name, null));
    }

    private SyncSummary findSync() {
        return Iterables.find(
                cluster.runCommand(TableAdministration.LIST_SYNCS, Empty.INSTANCE)
                        .tables(),
                sync -> sync.name().equals(table));
    }

    private LakehouseTable createLocalTable(String name) {
        return new LakehouseTable(
                name, server.getStore(), root.resolve("ü %41 " + table + name).toString());
    }

    private LakehouseTable addVersion(String name, int version, Map<String, String> properties) {
        LakehouseTable source = createLocalTable(name);
        source.publishVersion(version);
        cluster.changeTable(
                Action.ADD, table, LoadCluster.createSource(source.location(), properties, SourceOptions.NONE));
        return source;
    }

    private void assertHasVersion(LakehouseTable source, int version) {
        cluster.assertHasVersion(table, source, version);
    }
}
