package dev.zaffre.table.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Ordering;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.storage.object.FaultyProxy;
import dev.zaffre.storage.object.FaultyProxy.Fault;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import dev.zaffre.storage.object.S3Server;
import dev.zaffre.testing.QueryRows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

@EnabledIf(S3Server.IS_INSTALLED)
class UrlCopyTest {
    private static final String COLUMNS =
            "(id BIGINT NOT NULL, name TEXT, price DECIMAL(20, 2), at TIMESTAMPTZ, flag BOOLEAN, tags JSONB)";

    /** Its estimate is large enough for a writer in each task. */
    private static final String LARGE_QUERY = "SELECT id FROM numbers";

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
        settings.putAll(Map.of("s3.endpoint", proxy.getUrl(), "s3.retry_timeout", "300ms"));
        cluster = new LoadCluster(root, settings);
        cluster.fetchRows("CREATE TABLE items " + COLUMNS);
        cluster.fetchRows("""
                INSERT INTO items VALUES (1, e'ü,"x"\\n', -1.25, '2026-01-02 03:04:05.5+02', true, '{"a": [1]}'),
                    (2, '', NULL, NULL, false, NULL), (3, NULL, 0, NULL, NULL, NULL), (4, 'NA', 1, NULL, NULL, NULL)""");
        cluster.fetchRows(
                "CREATE TABLE numbers WITH (file_rows = 300000) AS SELECT a::BIGINT * 10000 + b AS id FROM generate_series(1, 1100) AS a, generate_series(1, 1100) AS b");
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "(FORMAT csv)",
                "WITH (FORMAT csv, HEADER, DELIMITER '|', NULL 'NA')",
                "(FORMAT text)",
                "(FORMAT text, HEADER, DELIMITER ',', NULL 'none')",
                "(FORMAT binary)"
            })
    void anExportIsCopiedBackUnchanged(String options) {
        cluster.fetchRows("CREATE TABLE " + table + " " + COLUMNS);

        assertThat(cluster.fetchRows("COPY items TO '%s' %s".formatted(prefix, options)))
                .containsExactly("[4]");
        assertThat(cluster.fetchRows("COPY %s FROM '%s' %s".formatted(table, prefix, options)))
                .containsExactly("[4]");

        assertThat(cluster.fetchRows("SELECT * FROM " + table + " ORDER BY id"))
                .isEqualTo(cluster.fetchRows("SELECT * FROM items ORDER BY id"));
        assertThatThrownBy(() -> cluster.fetchRows("COPY items TO '" + prefix + "'"))
                .hasMessageContaining("already has objects");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "binary"})
    void anExportHasTheBytesOfCopyToStandardOutput(String format) throws SQLException, IOException {
        String copy =
                "COPY (SELECT id, name || e'\\t\\\\', price, at, tags, 0.5::REAL, '\\x00ff'::BYTEA, ARRAY[id] FROM items ORDER BY id) TO %s (FORMAT %s)";
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            session.unwrap(PGConnection.class).getCopyAPI().copyOut(copy.formatted("STDOUT", format), expected);
            SqlSessions.execute(session, copy.formatted("'" + prefix + "'", format));
        }

        StoredObject part = server.getStore().listObjects(prefix).getLast();
        assertThat(server.getStore().readRange(part, 0, (int) part.size())).isEqualTo(expected.toByteArray());
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "binary"})
    void allWorkersWriteAndReadTheFormatsOfPostgres(String format) {
        cluster.fetchRows("CREATE TABLE " + table + " (id BIGINT, label TEXT)");
        cluster.fetchRows(
                "COPY (SELECT id, CASE WHEN id = 10001 THEN repeat('x', 700000) END FROM numbers) TO '%s/rows' (FORMAT %s)"
                        .formatted(prefix, format));
        cluster.fetchRows("COPY %s TO '%s/empty' (FORMAT %s)".formatted(table, prefix, format));

        cluster.fetchRows("COPY %s FROM '%s' (FORMAT %s)".formatted(table, prefix, format));

        assertThat(server.getStore().listObjects(prefix + "/rows")).hasSizeGreaterThan(2);
        assertThat(cluster.fetchRows(
                        "SELECT count(*), count(DISTINCT id), count(label), max(length(label)) FROM " + table))
                .containsExactly("[1210000,1210000,1,700000]");
    }

    @Test
    void aReadOnlyTransactionMayExportButNotImport() throws SQLException {
        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            SqlSessions.execute(session, "BEGIN READ ONLY; COPY items TO '" + prefix + "'; COMMIT");
            SqlSessions.assertFailure("25006", session, "BEGIN READ ONLY; COPY items FROM '" + prefix + "'");
        }
        cluster.addTable(table, prefix);

        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly("[4]");
    }

    @Test
    void anEmptyResultKeepsItsColumns() {
        cluster.fetchRows("COPY (SELECT id, price FROM items WHERE id < 0) TO '" + prefix + "'");
        cluster.addTable(table, prefix);

        assertThat(cluster.describeTable(table)).containsExactly("id BIGINT", "price DECIMAL(20,2)");
    }

    @Test
    void theFilesOfALostAttemptNeverAppear() {
        AtomicInteger partCount = new AtomicInteger();
        proxy.setPolicy(request -> {
            if (request.contains("partNumber=") && partCount.incrementAndGet() == 1) {
                cluster.nodes.stopNode("worker-1");
            }
            return Fault.NONE;
        });

        cluster.fetchRows("COPY (%s) TO '%s'".formatted(LARGE_QUERY, prefix));
        cluster.nodes.startWorker("worker-1");

        cluster.addTable(table, prefix);
        assertThat(cluster.fetchRows("SELECT count(*), count(DISTINCT id) FROM " + table))
                .containsExactly("[1210000,1210000]");
        List<StoredObject> objects = server.getStore().listObjects(prefix);
        assertThat(objects).hasSizeGreaterThan(2);
        assertThat(new String(
                        server.getStore().readRange(objects.getFirst(), 0, (int)
                                objects.getFirst().size()),
                        UTF_8))
                .contains("1210000")
                .contains(objects.stream()
                        .skip(1)
                        .map(object -> Locations.getFileName(object.location()))
                        .toList());
    }

    @Test
    void theFilesOfALargeSortedExportSortInTheOrderOfTheirRows() {
        cluster.fetchRows("COPY (%s ORDER BY id DESC) TO '%s' (FORMAT csv)".formatted(LARGE_QUERY, prefix));

        List<Long> ids = server.getStore().listObjects(prefix).stream()
                .filter(object -> object.location().endsWith(".csv"))
                .flatMap(object ->
                        new String(server.getStore().readRange(object, 0, (int) object.size()), UTF_8).lines())
                .map(Long::valueOf)
                .toList();
        assertThat(ids.size()).isEqualTo(1_210_000);
        assertThat(Ordering.natural().reverse().isOrdered(ids)).isTrue();
    }

    @Test
    void aFileThatIsCompletedAfterItsExportHasFailedIsNotLoaded() {
        proxy.setPolicy(
                request -> request.startsWith("POST") && request.contains("uploadId=") ? Fault.DISCONNECT : Fault.NONE);
        assertThatThrownBy(() -> cluster.fetchRows("COPY items TO '" + prefix + "' (FORMAT csv, HEADER)"))
                .hasMessageContaining("marks the export as incomplete");

        server.getStore().writeObject(prefix + "/part-late.csv", "id\n1\n".getBytes(UTF_8));

        assertThatThrownBy(() -> cluster.addTable(table, prefix)).hasMessageContaining("is incomplete");
    }

    @Test
    void aFailedQueryLeavesNoObject() {
        assertThatThrownBy(
                        () -> cluster.fetchRows("COPY (SELECT 1 / (id - 3) AS ratio FROM items) TO '" + prefix + "'"))
                .hasMessageContaining("ivision by zero");

        assertThat(server.getStore().listObjects(prefix)).isEmpty();
    }

    @Test
    void anExportWithoutItsManifestIsNotLoaded() {
        proxy.setPolicy(request -> request.contains("_manifest.json") ? Fault.THROTTLE : Fault.NONE);

        QueryRows.assertFailure(ErrorCode.COMMIT_UNKNOWN, () -> cluster.fetchRows("COPY items TO '" + prefix + "'"));

        assertThatThrownBy(() -> cluster.addTable(table, prefix)).hasMessageContaining("is incomplete");
    }

    @Test
    void aLoadComparesAnExportWithItsManifest() {
        cluster.fetchRows("COPY items TO '" + prefix + "'");
        StoredObject part = server.getStore().listObjects(prefix).getLast();
        cluster.fetchRows("COPY items TO '" + prefix + "/nested'");
        assertThatThrownBy(() -> cluster.addTable(table, prefix))
                .hasMessageContaining("does not list " + prefix + "/nested/");

        server.getStore().deleteObject(part.location());
        assertThatThrownBy(() -> cluster.addTable(table, prefix)).hasMessageContaining("was changed or deleted");
    }

    @Test
    void aLocalCopyOfAnExportWithAMissingFileIsNotLoaded() {
        cluster.fetchRows("COPY (%s) TO '%s'".formatted(LARGE_QUERY, prefix));
        ObjectStore store = server.getStore();
        String copy = root.resolve(table).toString();
        for (StoredObject object : store.listObjects(prefix)) {
            store.writeObject(copy + "/" + Locations.getFileName(object.location()), store.readRange(object, 0, (int)
                    object.size()));
        }
        cluster.addTable(table, copy);
        store.deleteObject(store.listObjects(copy).getLast().location());

        QueryRows.assertFailure(ErrorCode.DATA_CORRUPT, () -> cluster.addTable(table + "_partial", copy));
        QueryRows.assertFailure(ErrorCode.DATA_CORRUPT, () -> cluster.appendFiles(table, copy));
        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly("[1210000]");
    }

    @Test
    void anExportInAHiddenDirectoryIsIgnored() {
        cluster.fetchRows("COPY items TO '" + prefix + "/_previous'");
        cluster.fetchRows("COPY items TO '" + prefix + "/current'");
        cluster.addTable(table, prefix);

        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly("[4]");
    }

    @Test
    void aRefusedCopyChangesNothing() {
        cluster.fetchRows("CREATE TABLE " + table + " (id INTEGER NOT NULL)");
        server.getStore().writeObject(prefix + "/text.csv", "1\nx\n".getBytes(UTF_8));
        server.getStore().writeObject(prefix + "/null.csv", "1\n\n".getBytes(UTF_8));
        cluster.fetchRows("COPY (SELECT 1 AS other) TO '" + prefix + "/other'");

        Map.of(
                        "'%s/text.csv'", "text.csv: line 2: the value 'x' of column id",
                        "'%s/null.csv'", "is NOT NULL",
                        "'%s/other'", "has the column other",
                        "'%s/other' (FORMAT binary)", "does not start with the header of the binary format",
                        "'%s/other' (FORMAT avro)", "does not support the option format 'avro'",
                        "'%s/null.csv' (FORMAT text, QUOTE '$')", "does not apply to the format TEXT",
                        "'%s/text.csv' (FORMAT text, DELIMITER 'x')", "does not support the option delimiter",
                        "'/data/rows.csv'", "COPY needs STDIN, STDOUT or s3://")
                .forEach((source, message) -> assertThatThrownBy(
                                () -> cluster.fetchRows("COPY " + table + " FROM " + source.formatted(prefix)))
                        .hasMessageContaining(message));
        assertThat(cluster.fetchRows("SELECT * FROM " + table)).isEmpty();
    }
}
