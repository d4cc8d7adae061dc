package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.storage.object.FaultyProxy;
import dev.zaffre.storage.object.FaultyProxy.Fault;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.S3Server;
import dev.zaffre.storage.object.S3Upload;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(S3Server.IS_INSTALLED)
class S3LoadTest {
    private static final AtomicInteger FILE_COUNT = new AtomicInteger();

    @TempDir
    static Path root;

    private static S3Server server;
    private static FaultyProxy proxy;
    private static LoadCluster cluster;

    private final String prefix = server.createPrefix();
    private final String table = Locations.getFileName(prefix).replace('-', '_');

    @BeforeAll
    static void startCluster() throws IOException {
        server = S3Server.getShared();
        proxy = new FaultyProxy(server.getPort());
        Map<String, String> settings = new HashMap<>(server.getSettings());
        settings.putAll(Map.of("s3.endpoint", proxy.getUrl(), "s3.retry_timeout", "1s"));
        cluster = new LoadCluster(root, settings);
    }

    @AfterEach
    void removeFaults() {
        proxy.setPolicy(_ -> Fault.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        proxy.close();
    }

    @Test
    void repeatedAppendsOfAPrefixReadOnlyItsNewObjects() throws Exception {
        uploadRows("day=2026-01-01/a.parquet", "SELECT range::INTEGER AS id, NULL::INTEGER AS name FROM range(10)");
        uploadRows("day=2026-01-02/b.parquet", "SELECT 'x' AS NAME, range AS id FROM range(10, 30)");
        for (String name : List.of("_SUCCESS", "_temporary/0/c.parquet", "day=2026-01-01_$folder$")) {
            server.getStore().writeObject(prefix + "/" + name, new byte[0]);
        }
        cluster.addTable(table, prefix);
        assertThat(cluster.describeTable(table)).containsExactly("id BIGINT", "name VARCHAR", "day DATE");

        uploadRows("day=2026-01-03/c.parquet", "SELECT 30 AS id, 'y' AS name");
        List<String> requests = new CopyOnWriteArrayList<>();
        proxy.setPolicy(request -> requests.add(request) ? Fault.NONE : Fault.DISCONNECT);
        assertThat(cluster.appendFiles(table, prefix)).isEqualTo(new RowCounts(1, 0, false, 2, 0));
        assertThat(cluster.appendFiles(table, prefix + "/").isRepeat()).isTrue();
        assertThat(cluster.appendFiles(table, prefix + "/day=2026-01-03/c.parquet")
                        .isRepeat())
                .isTrue();

        assertThat(requests).noneMatch(request -> request.contains("a.parquet") || request.contains("b.parquet"));
        assertThat(cluster.fetchRows("SELECT day, count(*), count(name) FROM " + table + " GROUP BY 1 ORDER BY 1"))
                .containsExactly("[\"2026-01-01\",10,0]", "[\"2026-01-02\",20,20]", "[\"2026-01-03\",1,1]");
    }

    @Test
    void anObjectThatIsUploadedAgainWithAnotherEntityTagIsAmbiguous() throws Exception {
        Path file = writeRows("SELECT 1 AS id");
        server.uploadFiles(file, prefix + "/a.parquet");
        cluster.addTable(table, prefix);

        uploadInParts(file, prefix + "/a.parquet");

        assertThatThrownBy(() -> cluster.appendFiles(table, prefix))
                .hasMessageContaining("a.parquet was changed or uploaded again");
        uploadInParts(file, prefix + "/copy.parquet");
        for (Object copy : List.of(prefix + "/copy.parquet", file)) {
            assertThatThrownBy(() -> cluster.appendFiles(table, copy))
                    .hasMessageContaining("is identical to a loaded file");
        }
        assertThat(cluster.appendNewFiles(table, prefix).isRepeat()).isTrue();
    }

    @Test
    void aCopyWithAnotherEntityTagIsAmbiguousUnderAnotherPartitionColumn() throws Exception {
        Path file = writeRows("SELECT 1 AS id");
        server.uploadFiles(file, prefix + "/old/day=1/a.parquet");
        cluster.addTable(table, prefix + "/old");
        cluster.fetchRows("ALTER TABLE " + table + " RENAME day TO sale_day");

        uploadInParts(file, prefix + "/new/sale_day=1/a.parquet");

        assertThatThrownBy(() -> cluster.appendFiles(table, prefix + "/new")).hasMessageContaining("is identical");
    }

    @Test
    void objectsWhoseFootersDifferOnlyBeforeTheLast64KilobytesAreNoCopies() throws Exception {
        for (int id = 1; id <= 2; id++) {
            Path file = root.resolve(table + id + ".parquet");
            DuckDb.writeParquet(file, "SELECT " + id + " AS id", "KV_METADATA {schema: '" + "x".repeat(70_000) + "'}");
            server.uploadFiles(file, prefix + "/" + id + "/a.parquet");
        }
        cluster.addTable(table, prefix + "/1");

        assertThat(cluster.appendNewFiles(table, prefix).appendedRowCount()).isEqualTo(1);
    }

    @Test
    void localFilesWithEqualTailsAreNoCopies() {
        Path directory = root.resolve(table);
        for (int index = 1; index <= 2; index++) {
            DuckDb.writeParquet(
                    directory.resolve(index + ".parquet"),
                    "SELECT CASE range WHEN 1 THEN " + index + " ELSE range * 3 END AS id FROM range(20000)",
                    "COMPRESSION uncompressed");
        }
        cluster.addTable(table, directory.resolve("1.parquet"));

        assertThat(cluster.appendNewFiles(table, directory).appendedRowCount()).isEqualTo(20_000);
    }

    @Test
    void objectsThatDifferOnlyInAnEarlyValueAreNoCopies() throws Exception {
        for (int index = 1; index <= 2; index++) {
            Path file = root.resolve(table + index + ".parquet");
            DuckDb.writeParquet(
                    file,
                    "SELECT CASE range WHEN 1 THEN " + index + " ELSE range * 3 END AS id FROM range(20000)",
                    "COMPRESSION uncompressed");
            server.uploadFiles(file, prefix + "/" + index + "/a.parquet");
        }
        cluster.addTable(table, prefix + "/1");

        assertThat(cluster.appendNewFiles(table, prefix).appendedRowCount()).isEqualTo(20_000);
    }

    @ParameterizedTest
    @CsvSource({
        "1.5::REAL, 19.99, 0.1234567890123::DOUBLE, is not a REAL",
        "NULL::INTEGER, 7, current_date, Conflicting schemas"
    })
    void anAppendRetypesNoColumnThatAnotherHasFilledMeanwhile(
            String storedValue, String csvValue, String widerValue, String expectedMessage) throws Exception {
        cluster.addTable(table, writeRows("SELECT " + storedValue + " AS v"));
        uploadRows("a.parquet", "SELECT " + widerValue + " AS v");
        Path csv = Files.writeString(root.resolve(table + ".csv"), "v\n" + csvValue + "\n");
        AtomicBoolean isAppended = new AtomicBoolean();
        proxy.setPolicy(request -> {
            if (request.contains("a.parquet") && !isAppended.getAndSet(true)) {
                cluster.appendFiles(table, csv);
            }
            return Fault.NONE;
        });

        assertThatThrownBy(() -> cluster.appendFiles(table, prefix)).hasMessageContaining(expectedMessage);
        assertThat(cluster.fetchRows("SELECT max(v)::TEXT FROM " + table)).containsExactly("[\"" + csvValue + "\"]");
    }

    @Test
    void anExportedRowOfNullsIsLoaded() {
        cluster.fetchRows(
                "COPY (VALUES (NULL, NULL), (1, 1.234), (NULL, NULL)) TO '" + prefix + "' (FORMAT csv, HEADER)");

        cluster.addTable(table, prefix);

        assertThat(cluster.fetchRows("SELECT count(*), max(column2) FROM " + table))
                .containsExactly("[3,\"1.234\"]");
    }

    @Test
    void aMetadataFileWithoutAVersionMarksNoIcebergTable() throws Exception {
        uploadRows("orders/a.parquet", "SELECT 1 AS id");
        server.getStore().writeObject(prefix + "/metadata/orders.metadata.json", new byte[1]);

        cluster.addTable(table, prefix + "/orders");

        assertThat(cluster.fetchRows("SELECT id FROM " + table)).containsExactly("[1]");
    }

    @Test
    void anEarlierDirectoryGivesTheValueOfADeclaredPartitionColumn() throws Exception {
        cluster.fetchRows("CREATE TABLE " + table + " (id INTEGER, day BIGINT) WITH (partition_by = 'day')");
        cluster.fetchRows("INSERT INTO " + table + " VALUES (1, 1)");
        uploadRows("day=2/batch/a.parquet", "SELECT 2 AS id");

        cluster.appendFiles(table, prefix + "/day=2/batch");

        assertThat(cluster.fetchRows("SELECT day FROM " + table + " ORDER BY id"))
                .containsExactly("[1]", "[2]");
    }

    @Test
    void theLoadHistoryFollowsARenamedPartitionColumn() throws Exception {
        uploadRows("old/day=1/a.parquet", "SELECT 1 AS id");
        uploadRows("renamed/sale_day=1/a.parquet", "SELECT 1 AS id");
        uploadRows("sale_day=2/batch/a.parquet", "SELECT 2 AS id");
        uploadRows("day=3/batch/a.parquet", "SELECT 3 AS id");
        cluster.addTable(table, prefix + "/old");
        cluster.fetchRows("ALTER TABLE " + table + " RENAME day TO sale_day");

        assertThat(cluster.appendFiles(table, prefix + "/old").isRepeat()).isTrue();
        assertThatThrownBy(() -> cluster.appendFiles(table, prefix + "/renamed"))
                .hasMessageContaining("is identical");
        assertThatThrownBy(() -> cluster.appendFiles(table, prefix + "/day=3/batch"))
                .hasMessageContaining("lacks the columns [sale_day]");
        cluster.appendFiles(table, prefix + "/sale_day=2/batch");

        assertThat(cluster.fetchRows("SELECT * FROM " + table + " ORDER BY id")).containsExactly("[1,1]", "[2,2]");
    }

    @Test
    void aLayoutIsCompleteDespiteThrottlingAndBrokenResponses() throws Exception {
        uploadParts(3);
        Set<String> seenRequests = ConcurrentHashMap.newKeySet();
        List<Fault> faults = List.of(Fault.THROTTLE, Fault.DISCONNECT, Fault.TRUNCATE);
        proxy.setPolicy(request -> seenRequests.add(request.lines()
                        .filter(line -> line.matches("GET .*|Range: .*-\\d+"))
                        .map(line -> line.replaceAll("=\\d+-", ""))
                        .toList()
                        .toString())
                ? faults.get(seenRequests.size() % faults.size())
                : Fault.NONE);

        cluster.changeTable(
                Action.ADD,
                table,
                LoadCluster.createSource(
                        prefix, Map.of("partition_by", "part", "distribute_by", "hash(id)"), SourceOptions.NONE));

        assertHasParts(3);
    }

    @Test
    void anObjectThatChangesDuringTheLoadFailsIt() throws Exception {
        uploadParts(1);
        cluster.addTable(table, prefix);
        uploadParts(2);
        byte[] replacement = Files.readAllBytes(writeRows("SELECT 1 AS id, 1 AS part, 'a' AS text"));
        AtomicInteger readCount = new AtomicInteger();
        proxy.setPolicy(request -> {
            if (request.contains("1.parquet") && readCount.incrementAndGet() == 3) {
                server.getStore().writeObject(prefix + "/1.parquet", replacement);
            }
            return Fault.NONE;
        });

        assertThatThrownBy(() -> cluster.appendFiles(table, prefix))
                .hasMessageContaining("1.parquet was changed or deleted");
        assertHasParts(1);
    }

    @Test
    void aServerThatDiesLeavesTheTableUnchanged() throws Exception {
        uploadParts(1);
        cluster.addTable(table, prefix);
        uploadParts(2);
        AtomicInteger readCount = new AtomicInteger();
        proxy.setPolicy(request ->
                request.contains("1.parquet") && readCount.incrementAndGet() > 2 ? Fault.DISCONNECT : Fault.NONE);

        QueryRows.assertFailure(ErrorCode.DATA_UNAVAILABLE, () -> cluster.appendFiles(table, prefix));
        assertHasParts(1);

        removeFaults();
        cluster.appendFiles(table, prefix);
        assertHasParts(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void theOtherWorkersCompleteTheLoadOfOneThatDies(int readCountBeforeLoss) throws Exception {
        uploadParts(3);
        AtomicInteger readCount = new AtomicInteger();
        proxy.setPolicy(request -> {
            if (request.contains(".parquet") && readCount.incrementAndGet() == readCountBeforeLoss) {
                cluster.nodes.stopNode("worker-1");
            }
            return Fault.NONE;
        });

        cluster.addTable(table, prefix);

        assertHasParts(3);

        cluster.nodes.startWorker("worker-1");
    }

    @Test
    void sourcesWithoutPlainParquetFilesAreRefused() throws Exception {
        uploadRows("lake/day=1/a.parquet", "SELECT 1 AS id");
        server.getStore().writeObject(prefix + "/lake/.hoodie/hoodie.properties", new byte[1]);
        uploadRows("iceberg/day=1/a.parquet", "SELECT 1 AS id");
        server.getStore().writeObject(prefix + "/iceberg/metadata/v1.metadata.json", new byte[1]);
        server.getStore().writeObject(prefix + "/text/a.parquet", new byte[100]);
        server.getStore().writeObject(prefix + "/empty/a.parquet", new byte[0]);

        Map.of(
                        prefix + "/lake",
                        "include deleted and superseded rows",
                        prefix + "/lake/day=1",
                        "include deleted and superseded rows",
                        prefix + "/iceberg/day=1",
                        "include deleted and superseded rows",
                        prefix + "/text",
                        "text/a.parquet: it is not a Parquet file",
                        prefix + "/empty",
                        "empty/a.parquet: it is not a Parquet file",
                        prefix + "/tex",
                        "has no Parquet files",
                        "s3://absent/prefix",
                        "NoSuchBucket",
                        "gs://bucket/prefix",
                        "scheme gs is not supported")
                .forEach((location, message) -> assertThatThrownBy(() -> cluster.addTable(table, location))
                        .hasMessageContaining(message));
    }

    private void uploadParts(int count) throws Exception {
        for (int part = 0; part < count; part++) {
            if (server.getStore().findObject(prefix + "/" + part + ".parquet").isEmpty()) {
                uploadRows(
                        part + ".parquet",
                        "SELECT range AS id, %d AS part, md5(range::TEXT) AS text FROM range(5000)".formatted(part));
            }
        }
    }

    private void assertHasParts(int count) {
        assertThat(cluster.fetchRows(
                        "SELECT count(*), sum(id)::BIGINT, count(DISTINCT text) FROM " + table + " GROUP BY part"))
                .isEqualTo(Collections.nCopies(count, "[5000,12497500,5000]"));
    }

    /** The ETag of a multipart upload differs from that of a single request. */
    private static void uploadInParts(Path file, String location) throws IOException {
        try (S3Upload upload = server.getStore().getS3().createUpload(location)) {
            upload.write(Files.readAllBytes(file));
            server.getStore().getS3().completeUpload(upload.prepare());
        }
    }

    private void uploadRows(String name, String query) throws Exception {
        server.uploadFiles(writeRows(query), prefix + "/" + name);
    }

    private static Path writeRows(String query) throws SQLException {
        Path file = root.resolve(FILE_COUNT.incrementAndGet() + ".parquet");
        try (java.sql.Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                java.sql.Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + file + "' (ROW_GROUP_SIZE 2048)");
        }
        return file;
    }
}
