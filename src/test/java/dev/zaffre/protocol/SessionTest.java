package dev.zaffre.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PGInterval;

/** The session and the system catalog, through each protocol. */
@Timeout(120)
class SessionTest {
    private static final String LOCAL_TIME_QUERY = "SELECT (TIMESTAMPTZ '2026-07-01 00:00Z')::timestamp::text";

    private static TestCluster cluster;
    private static String url;
    private Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        DuckDb.writeParquet(dataDirectory.resolve("numbers/0.parquet"), "SELECT range AS id FROM range(3)");
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of());
        url = cluster.getNode(TestCluster.COORDINATOR).getHttpUrl().replace("http:", "jdbc:postgresql:")
                + "/zaffre?user=ann";
    }

    @BeforeEach
    void openConnection() throws SQLException {
        connection = DriverManager.getConnection(url);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void theTimeZoneFollowsTransactionsAndSavepoints() throws SQLException {
        runSql("SET TIME ZONE 'asia/tokyo'");
        assertThat(connection.unwrap(PGConnection.class).getParameterStatus("TimeZone"))
                .isEqualTo("Asia/Tokyo");
        connection.setAutoCommit(false);
        runSql("SET LOCAL TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE");
        Savepoint savepoint = connection.setSavepoint();
        assertThat(runSql("SELECT set_config('timezone', 'Europe/Paris', false)"))
                .containsExactly("Europe/Paris");
        assertThat(runSql(LOCAL_TIME_QUERY)).containsExactly("2026-07-01 02:00:00");
        connection.rollback(savepoint);
        assertThat(runSql(LOCAL_TIME_QUERY)).containsExactly("2026-07-01 05:30:00");
        connection.commit();
        assertThat(runSql("SELECT TIMESTAMPTZ '2026-07-01 00:00Z'")).containsExactly("2026-07-01 09:00:00+09");
    }

    @Test
    void pgjdbcFindsATypeByItsNameInTheCatalog() throws SQLException {
        try (var statement = connection.prepareStatement("SELECT ?::text")) {
            statement.setObject(1, new PGInterval("2 days"));
            ResultSet rows = statement.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString(1)).isEqualTo("2 days");
        }
    }

    @Test
    void httpAndFlightHaveATimeZoneAndTheCatalog() throws SQLException, IOException {
        String sql = LOCAL_TIME_QUERY
                + " || ' ' || current_setting('TimeZone') || ' ' || table_name FROM information_schema.tables";
        String expected = "2026-07-01 09:00:00 Asia/Tokyo numbers";
        QueryRequest request = QueryRequest.of(sql + " WHERE ? = TIMESTAMP '1970-01-01 09:00'", Instant.EPOCH)
                .withSettings(Map.of("timezone", "Asia/Tokyo"));
        try (ZaffreClient client = new ZaffreClient(List.of(
                        URI.create(cluster.getNode(TestCluster.COORDINATOR).getHttpUrl())));
                var reader = client.readResult(request, new JsonRowsDecoder())) {
            assertThat(reader.readPage().content()).asString().contains(expected);
        }
        connectToFlight("&zaffre-timezone=Asia/Tokyo");
        assertThat(runSql(sql)).containsExactly(expected);
    }

    @Test
    void eachProtocolCanDisableAnOptimizerRule() throws SQLException, IOException {
        String sql = "EXPLAIN SELECT count(*) FROM numbers a JOIN numbers b ON a.id = b.id WHERE b.id = 12345";
        List<String> defaultPlan = runSql(sql);
        assertThat(runSql(sql)).isEqualTo(defaultPlan);
        assertThat(runSql("SELECT name FROM system.optimizer_rules")).contains("implied_filters");
        runSql("SET disabled_optimizer_rules = 'Implied_Filters,view_rewrite'");
        assertThat(runSql("SHOW disabled_optimizer_rules")).containsExactly("view_rewrite, implied_filters");
        List<String> plan = runSql(sql);
        assertThat(plan).isNotEqualTo(defaultPlan);
        assertThatThrownBy(() -> runSql("SET disabled_optimizer_rules = 'join_order'"))
                .hasMessageContaining("unknown rule 'join_order', expected a name from system.optimizer_rules");
        try (ZaffreClient client = cluster.createClient();
                var reader = client.readResult(
                        QueryRequest.of(sql).withSettings(Map.of("disabled_optimizer_rules", "implied_filters")),
                        new JsonRowsDecoder())) {
            assertThat(reader.readPage().content()).asString().contains(plan);
        }
        connectToFlight("&zaffre-disabled-optimizer-rules=implied_filters");
        assertThat(runSql(sql)).isEqualTo(plan);
    }

    @Test
    void eachProtocolCanTurnMaterializedViewsOff() throws SQLException, IOException {
        String sql = "EXPLAIN SELECT sum(id) FROM numbers";
        String rejection = "Rejected view total: use_materialized_views is off";
        try (ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(client, "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM numbers");
            assertThat(runSql(sql)).asString().contains("Scan total[");
            assertThat(runSql("SELECT pg_get_viewdef(c.oid, true) FROM pg_class c WHERE relkind = 'm'"))
                    .containsExactly("SELECT sum(id) FROM numbers");
            runSql("SET use_materialized_views = off");
            assertThat(runSql(sql)).contains(rejection);
            QueryRequest request = QueryRequest.of(sql).withSettings(Map.of("use_materialized_views", "off"));
            try (var reader = client.readResult(request, new JsonRowsDecoder())) {
                assertThat(reader.readPage().content()).asString().contains(rejection);
            }
            connectToFlight("&zaffre-use-materialized-views=off");
            assertThat(runSql(sql)).contains(rejection);
            QueryRows.fetchAll(client, "DROP MATERIALIZED VIEW total");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT count(*) FROM (SELECT 1 FROM pg_policy GROUP BY ()) t => 1
            SELECT proname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive WHERE t.oid = 16 => boolrecv
            SELECT relname FROM pg_class c LEFT JOIN pg_index ON indrelid = c.oid AND 1 = ANY (indkey) WHERE relkind = 'r' => numbers
            SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'public.numbers'::regclass => bigint
            SELECT 'numbers'::regclass::oid::regclass::text => numbers
            SELECT array_agg(conname) IS NULL FROM pg_constraint => t
            SELECT nspname FROM pg_namespace WHERE nspname = ANY (current_schemas(false)) => public
            SELECT current_setting('app.missing', true) => null
            """)
    void systemRelationsAreOrdinary(String sql, String expected) throws SQLException {
        assertThat(runSql(sql)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT max(relacl) FROM pg_class => have no order
            SELECT missing FROM pg_index => missing
            SELECT set_config('jit', 'on', false) FROM numbers => set_config is supported only
            SELECT current_setting('missing') => Unknown session parameter
            BEGIN; ROLLBACK TO missing => does not exist
            BEGIN; ALTER TABLE numbers RESET (cluster_by) => inside a transaction block
            BEGIN READ ONLY; DROP TABLE numbers => read-only transaction
            DROP TABLE numbers; SELECT 1 / 0 => by zero
            """)
    void refusalsNameTheirCauseAndChangeNothing(String sql, String expectedMessage) throws SQLException {
        for (String mode : List.of("extended", "simple")) {
            connection.close();
            connection = DriverManager.getConnection(url + "&preferQueryMode=" + mode);
            assertThatThrownBy(() -> runSql(sql)).hasMessageContaining(expectedMessage);
            runSql("ROLLBACK");
            assertThat(runSql("SELECT count(*) FROM numbers")).containsExactly("3");
        }
    }

    private void connectToFlight(String options) throws SQLException {
        connection.close();
        connection = DriverManager.getConnection(
                cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false" + options);
    }

    @CanIgnoreReturnValue
    private List<String> runSql(String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            if (statement.execute(sql)) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    values.add(String.valueOf(rows.getString(1)));
                }
            }
        }
        return values;
    }
}
