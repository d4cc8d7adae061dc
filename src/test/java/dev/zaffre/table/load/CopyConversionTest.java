package dev.zaffre.table.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.S3Server;
import dev.zaffre.testing.DuckDb;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

@EnabledIf(S3Server.IS_INSTALLED)
class CopyConversionTest {
    @TempDir
    static Path root;

    private static S3Server server;
    private static LoadCluster cluster;

    private final String prefix = server.createPrefix();
    private final String table = Locations.getFileName(prefix).replace('-', '_');

    @BeforeAll
    static void startCluster() throws IOException {
        server = S3Server.getShared();
        cluster = new LoadCluster(root, server.getSettings());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            text         | csv, HEADER | "v" x            | a: line 1: the first record
            numeric(6,2) | csv         | 1.799            | a: line 1: the value '1.799' of column v
            numeric(6,2) | text        | 1.799            | a: row 1: the value '1.799' of column v
            date         | text        | 2026-01-02 03:04 | a: row 1: the value '2026-01-02 03:04' of column v
            time         | csv         | 08:30+02         | a: line 1: the value '08:30+02' of column v
            dec(6,2)[]   | csv         | {1.799}          | a: line 1: the value '{1.799}' of column v
            timestamp[]  | csv         | {2026-01-02T03:04+02} | a: line 1: the value '{2026-01-02T03:04+02}' of column v
            float8[]     | csv         | {9007199254740993} | a: line 1: the value '{9007199254740993}' of column v
            numeric[]    | csv         | {1.00000000000000000000000000000000000001} | a: line 1: the value '{1.000
            time[]       | csv         | {08:30+02}       | a: line 1: the value '{08:30+02}' of column v
            bytea        | csv         | AP8=             | a: line 1: the value of column v may be Base64
            """)
    void aLineThatWouldBeLostOrChangedIsRefused(String type, String format, String line, String expectedMessage) {
        cluster.fetchRows("CREATE TABLE %s (v %s)".formatted(table, type));
        server.getStore().writeObject(prefix + "/a", (line + "\n").getBytes(UTF_8));

        assertThatThrownBy(() -> cluster.fetchRows("COPY %s FROM '%s' (FORMAT %s)".formatted(table, prefix, format)))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void aParquetColumnOfAnUnsupportedTypeIsNotStoredAsNull() throws IOException, SQLException {
        cluster.fetchRows("CREATE TABLE " + table + " (id INTEGER, opening TIME)");
        byte[] content = writeParquet("a.parquet", "SELECT 1 AS id, TIME '08:30' AS opening");

        assertThatThrownBy(() -> cluster.fetchRows("COPY %s FROM '%s'".formatted(table, prefix)))
                .hasMessageContainingAll("opening", "unsupported type");
        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            assertThatThrownBy(() -> session.unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn(
                                    "COPY " + table + " FROM STDIN (FORMAT parquet)",
                                    new ByteArrayInputStream(content)))
                    .hasMessageContainingAll("opening", "unsupported type");
        }
    }

    @Test
    void parquetFilesConvertToTheTypesOfTheTableInTheZoneOfTheSession() throws IOException, SQLException {
        cluster.fetchRows("CREATE TABLE " + table + " (at TIMESTAMPTZ, month TEXT)");
        writeParquet("month=01/a.parquet", "SELECT TIMESTAMP '2026-01-01 20:00' AS at");
        writeParquet("month=02/a.parquet", "SELECT TIMESTAMPTZ '2026-01-01 20:00+00' AS at");

        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            SqlSessions.execute(session, "SET TIME ZONE 'Asia/Tokyo'");
            SqlSessions.execute(session, "COPY %s FROM '%s'".formatted(table, prefix));
        }

        assertThat(cluster.fetchRows("SELECT month, at FROM " + table + " ORDER BY 1"))
                .containsExactly("[\"01\",\"2026-01-01T11:00:00Z\"]", "[\"02\",\"2026-01-01T20:00:00Z\"]");
    }

    @Test
    void theInstantsOfSparkDoNotDependOnTheZoneOfTheSession() throws IOException, SQLException {
        cluster.fetchRows("CREATE TABLE " + table + " (a TIMESTAMPTZ)");
        Path file = Path.of("src/test/resources/parquet/apache/int96_from_spark.parquet");
        server.getStore().writeObject(prefix + "/a.parquet", Files.readAllBytes(file));

        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            SqlSessions.execute(session, "SET TIME ZONE 'Asia/Tokyo'");
            SqlSessions.execute(session, "COPY %s FROM '%s'".formatted(table, prefix));
        }

        assertThat(cluster.fetchRows("SELECT a FROM " + table)).contains("[\"2024-01-01T20:34:56.123456Z\"]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            text        | 'Berlin'::blob               | Berlin
            numeric     | 1234567890123456::double     | 1234567890123456
            timestamp   | '2026-01-01 10:00:00+00'     | 2026-01-01 19:00:00
            timestamptz | TIMESTAMP '2026-01-01 20:00' | 2026-01-01 20:00:00+09
            """)
    void anUploadedParquetFileConvertsLikeAnObject(String type, String value, String expectedText)
            throws IOException, SQLException {
        cluster.fetchRows("CREATE TABLE %s (v %s)".formatted(table, type));
        byte[] content = writeParquet("a.parquet", "SELECT " + value + " AS v");

        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            SqlSessions.execute(session, "SET TIME ZONE 'Asia/Tokyo'");
            SqlSessions.execute(session, "COPY %s FROM '%s'".formatted(table, prefix));
            session.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table + " FROM STDIN (FORMAT parquet)", new ByteArrayInputStream(content));
            SqlSessions.execute(session, "CREATE TABLE %s_text AS SELECT v::text FROM %1$s".formatted(table));
        }

        assertThat(cluster.fetchRows("SELECT * FROM " + table + "_text"))
                .hasSize(2)
                .containsOnly("[\"" + expectedText + "\"]");
    }

    @Test
    void theBytesOfACsvResultAreNotStoredAsTheirBase64() throws IOException, SQLException {
        cluster.fetchRows("CREATE TABLE " + table + " (v BYTEA)");

        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            session.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(
                            "COPY " + table + " FROM STDIN (FORMAT csv)",
                            new ByteArrayInputStream("AP8=\n".getBytes(UTF_8)));
        } catch (SQLException refusal) {
            assertThat(refusal.getMessage()).contains("Base64");
        }

        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table + " WHERE v <> x'00ff'"))
                .containsExactly("[0]");
    }

    private byte[] writeParquet(String relativePath, String query) throws IOException {
        Path file = root.resolve(table).resolve(relativePath);
        DuckDb.writeParquet(file, query);
        byte[] content = Files.readAllBytes(file);
        server.getStore().writeObject(prefix + "/" + relativePath, content);
        return content;
    }
}
