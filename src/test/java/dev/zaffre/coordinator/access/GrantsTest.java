package dev.zaffre.coordinator.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.cli.cluster.CoordinatorClient;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants and revokes privileges on a cluster with the admin root and the users ann and bob. */
@Tag("slow")
class GrantsTest {
    private static final String PROFILES = " FROM sales s JOIN profile p ON p.id = s.customer";

    private static Path directory;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        Path users = Files.write(
                directory.resolve("users"),
                List.of(
                        "root admin " + getToken("root"),
                        "ann user " + getToken("ann"),
                        "bob user " + getToken("bob")));
        DuckDb.writeParquet(
                directory.resolve("data/sales/0.parquet"),
                "SELECT range AS id, range % 10 AS customer FROM range(1000)");
        DuckDb.writeParquet(
                directory.resolve("data/profile/0.parquet"),
                "SELECT range AS id, 'segment' AS segment, 'a@b' AS email FROM range(10)");
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                1,
                List.of("profile:id"),
                Map.of(
                        "access.users_file",
                        users.toString(),
                        "s3.endpoint",
                        "http://127.0.0.1:" + NodeEndpoints.findFreePort(),
                        "s3.credentials",
                        "anonymous"));
        runAs("root", "CREATE TABLE staff AS SELECT 1 AS id, 'x' AS team, 100 AS salary");
        runAs("root", "GRANT SELECT (id, team) ON staff TO ann");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT salary FROM staff",
                "SELECT * FROM staff",
                "SELECT id FROM (SELECT * FROM staff) s",
                "SELECT s.* FROM staff s",
                "SELECT c FROM staff s(a, b, c)",
                "SELECT id FROM staff WHERE salary > 0",
                "SELECT id FROM staff WHERE false AND salary > 0",
                "SELECT id FROM staff ORDER BY salary",
                "SELECT DISTINCT ON (salary) id FROM staff",
                "SELECT count(*) FROM staff GROUP BY salary",
                "SELECT team FROM staff GROUP BY team HAVING max(salary) > 0",
                "SELECT rank() OVER (ORDER BY salary) FROM staff",
                "SELECT count(*) FILTER (WHERE salary > 0) FROM staff",
                "SELECT count(DISTINCT s.*) FROM staff s",
                "SELECT 1 FROM staff JOIN sales ON salary = sales.id",
                "SELECT 1 FROM staff JOIN (SELECT 100 AS salary) guess USING (salary)",
                "SELECT 1 FROM (SELECT 100 AS salary) guess NATURAL FULL JOIN staff",
                "SELECT j.salary FROM (staff JOIN sales USING (id)) j",
                "SELECT (SELECT count(*) FROM sales WHERE customer < salary) FROM staff",
                "WITH unused AS (SELECT salary FROM staff) SELECT 1",
                "SELECT 1 UNION ALL SELECT salary FROM zaffre.public.staff",
                "EXPLAIN SELECT salary FROM staff",
                "EXPLAIN ANALYZE SELECT salary FROM staff"
            })
    void aColumnWithoutAGrantCannotBeReadInAnyClause(String sql) {
        assertThatThrownBy(() -> runAs("ann", sql))
                .hasMessageContaining("User ann lacks the SELECT privilege on column salary of relation staff");
        assertDenied("bob", sql);
    }

    @Test
    void grantedColumnsAreReadableAndTheOnlyOnesListed() throws IOException {
        assertThat(runAs("ann", "SELECT team AS salary, count(*) FROM staff GROUP BY team ORDER BY salary"))
                .containsExactly("[\"x\",1]");
        assertDenied("bob", "SELECT count(*) FROM staff");
        assertDenied("bob", "DESCRIBE staff");
        for (String sql : List.of(
                "DESCRIBE staff",
                "SELECT column_name FROM information_schema.columns",
                "SELECT attname FROM pg_attribute")) {
            assertThat(runAs("ann", sql).toString()).contains("team").doesNotContain("salary");
        }
        assertThat(runAs("bob", "SHOW TABLES").toString()).contains("sales").doesNotContain("staff");
    }

    @Test
    void flightMetadataShowsOnlyWhatIsGranted() throws SQLException {
        for (String user : List.of("ann", "bob")) {
            try (Connection connection = DriverManager.getConnection(getFlightUrl(), user, getToken(user));
                    ResultSet columns = connection.getMetaData().getColumns(null, null, "staff", null)) {
                List<String> names = new ArrayList<>();
                while (columns.next()) {
                    names.add(columns.getString("COLUMN_NAME"));
                }
                assertThat(names).isEqualTo(user.equals("ann") ? List.of("id", "team") : List.of());
            }
        }
    }

    @Test
    void aRevocationReachesCachedPlansAndPreparedStatements() throws IOException, SQLException {
        String sql = "SELECT count(segment)" + PROFILES;
        try (Connection connection = DriverManager.getConnection(getPostgresUrl(), "ann", getToken("ann"));
                PreparedStatement prepared = connection.prepareStatement(sql)) {
            for (int round = 0; round < 6; round++) {
                assertThat(runAs("ann", sql)).containsExactly("[1000]");
                prepared.execute();
            }

            runAs("root", "REVOKE SELECT ON profile FROM PUBLIC");

            assertDenied("ann", sql);
            assertThatThrownBy(prepared::execute)
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42501"));
        }
        runAs("root", "GRANT SELECT (id, segment) ON profile TO ann");
        assertThat(runAs("ann", sql)).containsExactly("[1000]");
        assertDenied("ann", "SELECT count(email)" + PROFILES);
        runAs("root", "REVOKE ALL ON profile FROM ann");
        assertDenied("ann", sql);
    }

    @Test
    void rolesAreInheritedAndTheirGrantsEndWithThem() throws IOException {
        String sql = "SELECT * FROM budget";
        runAs("root", "CREATE TABLE budget AS SELECT 7 AS amount", "CREATE ROLE readers", "CREATE ROLE finance");
        runAs("root", "GRANT SELECT ON budget TO readers", "GRANT readers TO finance", "GRANT finance TO ann");
        assertThat(runAs("ann", sql, sql, sql)).containsExactly("[7]");
        assertDenied("bob", sql);
        assertThatThrownBy(() -> runAs("root", "GRANT finance TO readers")).hasMessageContaining("a member of itself");

        runAs("root", "REVOKE readers FROM finance");
        assertDenied("ann", sql);

        runAs("root", "GRANT readers TO ann", "DROP ROLE readers", "CREATE ROLE readers", "GRANT readers TO bob");
        assertDenied("ann", sql);
        assertDenied("bob", sql);
    }

    @Test
    void aViewServesOnlyQueriesThatAreAllowedAsWritten() throws IOException {
        String query = "SELECT customer, sum(id) AS total FROM orders GROUP BY 1";
        runAs("root", "CREATE TABLE orders AS SELECT * FROM sales", "CREATE MATERIALIZED VIEW totals AS " + query);
        runAs("root", "GRANT SELECT (customer) ON totals TO ann", "GRANT SELECT ON totals TO bob");

        assertDenied("bob", query);
        assertDenied("ann", "SELECT total FROM totals");
        assertThat(runAs("ann", "SELECT customer FROM totals")).hasSize(10);
        assertThat(runAs("bob", "EXPLAIN SELECT * FROM totals").toString()).contains("Scan totals[");
    }

    @Test
    void anOwnerControlsItsTablesAndLosesItsViewWithTheSource() throws IOException {
        runAs("root", "CREATE TABLE visits AS SELECT * FROM sales", "GRANT SELECT ON visits TO bob");
        assertDenied("bob", "CREATE TABLE notes (id int, note text)");
        runAs("root", "GRANT CREATE ON SCHEMA public TO bob");
        runAs("bob", "CREATE TABLE notes (id int, note text)", "GRANT INSERT (id) ON notes TO ann");
        runAs("bob", "CREATE MATERIALIZED VIEW visit_counts AS SELECT customer, count(*) FROM visits GROUP BY 1");
        assertThat(runAs("bob", "SELECT * FROM visit_counts")).hasSize(10);
        assertDenied("bob", "CREATE TABLE copied AS SELECT * FROM staff");
        assertDenied("bob", "CREATE MATERIALIZED VIEW pay AS SELECT team, sum(salary) FROM staff GROUP BY 1");

        assertThat(runAs("ann", "INSERT INTO notes (id) SELECT id FROM staff")).containsExactly("[1]");
        for (String sql : List.of(
                "INSERT INTO notes VALUES (1, 'x')",
                "INSERT INTO notes (id) SELECT salary FROM staff",
                "SELECT id FROM notes",
                "DROP TABLE notes",
                "ALTER TABLE notes SET (cluster_by = 'id')",
                "GRANT SELECT ON notes TO ann",
                "GRANT CREATE ON SCHEMA public TO ann",
                "CREATE ROLE own")) {
            assertDenied("ann", sql);
        }

        runAs("bob", "DROP TABLE notes", "CREATE TABLE notes (id int)");
        assertDenied("ann", "INSERT INTO notes VALUES (1)");
        runAs("root", "REVOKE SELECT ON visits FROM bob");
        assertDenied("bob", "SELECT * FROM visit_counts");
        assertThat(runAs("root", "SELECT * FROM visit_counts")).hasSize(10);
    }

    @Test
    void aPrivateLoadHasNoDefaultGrantAndAReplacementKeepsTheGrants() throws IOException {
        TableAdministration.Source source =
                new TableAdministration.Source(directory.resolve("data/sales").toString(), false, 0);
        CoordinatorClient client = new CoordinatorClient(
                cluster.getNode(TestCluster.COORDINATOR).getRpcAddress(), null, null, Duration.ofMinutes(1));
        String sql = "SELECT count(*) FROM loaded";

        client.requestChange(
                TableAdministration.CHANGE_TABLE,
                new TableChange(TableAdministration.Action.ADD, "loaded", source, true));
        assertDenied("ann", sql);

        runAs("root", "GRANT SELECT ON loaded TO ann");
        client.requestChange(
                TableAdministration.CHANGE_TABLE,
                new TableChange(TableAdministration.Action.REPLACE, "LOADED", source));
        assertThat(runAs("ann", sql)).containsExactly("[1000]");
        assertDenied("bob", sql);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theGrantOnAColumnEndsWithTheReplacementThatRemovesIt(boolean isPrivate) throws IOException {
        String table = "replaced_" + isPrivate;
        loadTable(TableAdministration.Action.ADD, table, "SELECT 1 AS id, 'a' AS note", true);
        runAs("root", "GRANT SELECT (id, note) ON " + table + " TO bob");

        loadTable(TableAdministration.Action.REPLACE, table, "SELECT 2 AS id", isPrivate);
        loadTable(TableAdministration.Action.REPLACE, table, "SELECT 3 AS id, 'b' AS note", isPrivate);

        assertDenied("bob", "SELECT note FROM " + table);
        assertThat(runAs("bob", "SELECT id FROM " + table)).containsExactly("[3]");
    }

    private static void loadTable(TableAdministration.Action action, String table, String query, boolean isPrivate)
            throws IOException {
        Path file = Files.createTempDirectory(directory, table).resolve("rows.parquet");
        DuckDb.writeParquet(file, query);
        new CoordinatorClient(
                        cluster.getNode(TestCluster.COORDINATOR).getRpcAddress(), null, null, Duration.ofMinutes(1))
                .requestChange(
                        TableAdministration.CHANGE_TABLE,
                        new TableChange(
                                action, table, new TableAdministration.Source(file.toString(), false, 0), isPrivate));
    }

    @Test
    void aPlainViewReadsAsItsOwnerAndItsGrantsFollowARename() throws IOException {
        runAs(
                "root",
                "CREATE SCHEMA hr",
                "CREATE VIEW hr.pay AS SELECT team, salary, salary * 12 AS yearly FROM staff");
        runAs("root", "GRANT SELECT (team, yearly) ON hr.pay TO bob");
        assertThatThrownBy(() -> runAs("bob", "SELECT team FROM hr.pay"))
                .hasMessageContaining("USAGE privilege on schema hr");
        assertThat(runAs("bob", "SELECT nspname FROM pg_namespace").toString()).doesNotContain("hr");

        runAs("root", "GRANT ALL ON SCHEMA hr TO ann, bob", "ALTER TABLE hr.pay RENAME TO wages");
        assertThat(runAs("bob", "SELECT yearly FROM hr.wages")).containsExactly("[1200]");
        assertDenied("bob", "SELECT salary FROM hr.wages");
        assertDenied("bob", "CREATE OR REPLACE VIEW hr.wages AS SELECT 'x' AS team, 1 AS salary, 1 AS yearly");
        assertDenied("bob", "CREATE VIEW hr.leak AS SELECT salary FROM hr.wages");
        assertThat(
                        runAs(
                                "bob",
                                "SELECT has_table_privilege('hr.wages', 'select'), has_any_column_privilege('hr.wages', 'select'), has_column_privilege('hr.wages', 'team', 'select'), has_schema_privilege('hr', 'create')"))
                .containsExactly("[false,true,true,true]");

        runAs(
                "root",
                "CREATE TABLE hr.offices AS SELECT 'x' AS city",
                "GRANT SELECT ON ALL TABLES IN SCHEMA hr TO ann");
        runAs("ann", "CREATE VIEW hr.cities AS SELECT * FROM hr.offices", "GRANT SELECT ON hr.cities TO bob");
        String sql = "SELECT * FROM hr.cities";
        assertThat(runAs("bob", sql, sql, sql)).hasSize(1);
        runAs("root", "REVOKE SELECT ON hr.offices FROM ann");
        assertDenied("bob", sql);

        runAs("root", "DROP SCHEMA hr CASCADE", "CREATE SCHEMA hr", "CREATE VIEW hr.wages AS SELECT 1 AS team");
        assertDenied("bob", "CREATE TABLE hr.own (id int)");
        runAs("root", "GRANT USAGE ON SCHEMA hr TO bob");
        assertDenied("bob", "SELECT team FROM hr.wages");
    }

    @Test
    void aChangeOfRowsReadsOnlyGrantedColumns() throws IOException {
        runAs(
                "root",
                "CREATE TABLE cases AS SELECT 1 AS id, 'a' AS label, 5 AS secret",
                "GRANT SELECT (id), UPDATE (label), DELETE ON cases TO ann");
        for (String sql : List.of(
                "DELETE FROM cases WHERE secret = 4",
                "DELETE FROM cases WHERE secret IN (SELECT 4)",
                "UPDATE cases SET label = secret::text",
                "UPDATE cases SET label = 'b' WHERE secret = 4",
                "UPDATE cases SET label = 'b' FROM sales WHERE customer = secret",
                "UPDATE cases SET id = 2",
                "TRUNCATE cases")) {
            assertDenied("ann", sql);
        }

        assertThat(runAs("ann", "UPDATE cases SET label = 'b' WHERE id = 1")).containsExactly("[1]");
        assertThat(runAs("ann", "UPDATE cases SET label = 'c' FROM sales s WHERE s.id = cases.id"))
                .containsExactly("[1]");
        assertThat(runAs("root", "SELECT * FROM cases")).containsExactly("[1,\"c\",5]");
        assertThat(runAs("ann", "DELETE FROM cases WHERE id IN (SELECT id FROM sales)"))
                .containsExactly("[1]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE notes SET note = (%s)",
                "UPDATE notes SET note = s.note FROM (%s) s(note)",
                "MERGE INTO notes USING (%s) s(note) ON true WHEN MATCHED THEN UPDATE SET note = s.note"
            })
    void aRowChangeReadsTheCatalogsAsItsUser(String statement) throws IOException {
        String query = "SELECT count(*) || ' ' || has_table_privilege('staff', 'SELECT')"
                + " FROM information_schema.columns WHERE table_name = 'staff'";
        runAs("root", "CREATE TABLE notes AS SELECT '' AS note", "GRANT ALL ON notes TO ann");

        List<String> rows = runAs("ann", statement.formatted(query), "TABLE notes");

        runAs("root", "DROP TABLE notes");
        assertThat(rows).containsExactly("[\"2 false\"]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "GRANT SELECT ON staff TO anne | neither a role nor a user",
                "REVOKE SELECT ON staff FROM anne | neither a role nor a user",
                "GRANT SELECT (pay) ON staff TO ann | not found in relation staff",
                "GRANT DELETE (id) ON staff TO ann | Invalid privilege DELETE on columns",
                "GRANT INSERT ON profile TO ann | expected one of [SELECT]",
                "GRANT USAGE ON SCHEMA missing TO ann | not found",
                "GRANT bob TO ann | does not exist",
                "CREATE ROLE ann | already exists",
                "CREATE ROLE public | is reserved",
                "DROP ROLE missing | does not exist"
            })
    void invalidStatementsAreRefused(String sql, String expectedMessage) {
        assertThatThrownBy(() -> runAs("root", sql)).hasMessageContaining(expectedMessage);
    }

    @Test
    void theGrantsOnAColumnFollowARename() throws IOException {
        runAs(
                "root",
                "CREATE TABLE renamed AS SELECT 1 AS shown, 2 AS hidden",
                "GRANT SELECT (shown) ON renamed TO ann",
                "ALTER TABLE renamed RENAME shown TO visible",
                "ALTER TABLE renamed RENAME hidden TO shown");

        assertThat(runAs("ann", "SELECT visible FROM renamed")).containsExactly("[1]");
        assertDenied("ann", "SELECT shown FROM renamed");
        assertDenied("ann", "ALTER TABLE renamed RENAME visible TO other");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COPY (SELECT 1) TO 's3://bucket/prefix'",
                "COPY copied TO 's3://bucket/prefix' (FORMAT csv)",
                "COPY copied FROM 's3://bucket/prefix'",
                "COPY copied (id) FROM 'S3A://bucket/rows.csv'"
            })
    void onlyAnAdminMayNameAUrlInCopy(String sql) throws IOException, SQLException {
        runAs("root", "CREATE TABLE IF NOT EXISTS copied (id INTEGER)", "GRANT ALL ON copied TO ann");

        assertDenied("ann", sql);
        for (String url : List.of(getPostgresUrl(), getFlightUrl())) {
            try (Connection connection = DriverManager.getConnection(url, "ann", getToken("ann"))) {
                assertThatThrownBy(() -> connection.createStatement().execute(sql))
                        .hasStackTraceContaining("name a URL in COPY");
                assertThatThrownBy(() -> connection.prepareStatement(sql).execute())
                        .hasStackTraceContaining("name a URL in COPY");
            }
        }
    }

    private static String getPostgresUrl() {
        return cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre";
    }

    private static String getFlightUrl() {
        return cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false";
    }

    @Test
    void aClusterJoinNeedsItsOwnersPrivilegeOnTheDimension() throws IOException {
        runAs(
                "root",
                "CREATE TABLE pay AS SELECT n AS id, -n AS salary, n AS rank FROM generate_series(1, 2000) s(n)",
                "GRANT CREATE ON SCHEMA public TO bob");
        String order = "(cluster_join = 'pay USING (id)', cluster_by = 'pay.salary', file_rows = '4000')";
        String rows = "SELECT n AS id FROM generate_series(1, 2000) s(n)";
        runAs("bob", "CREATE TABLE probe AS " + rows);
        for (String grant : List.of("GRANT SELECT (id, rank) ON pay TO bob", "GRANT SELECT (salary) ON pay TO bob")) {
            assertDenied("bob", "CREATE TABLE ordered WITH " + order + " AS " + rows);
            assertDenied("bob", "ALTER TABLE probe SET " + order);
            assertDenied(
                    "bob",
                    "CREATE MATERIALIZED VIEW ordered WITH " + order
                            + " AS SELECT id, count(*) AS n FROM probe GROUP BY id");
            assertThatThrownBy(() ->
                            runAs("bob", "ALTER TABLE probe SET (cluster_join = 'pay USING (id)', cluster_by = 'x')"))
                    .hasMessageNotContaining("salary");
            runAs("root", grant);
        }
        assertThat(runAs("bob", "ALTER TABLE probe SET " + order, "SELECT id FROM probe LIMIT 1"))
                .containsExactly("[2000]");

        runAs("root", "REVOKE SELECT (salary) ON pay FROM bob");
        assertThat(runAs("bob", "TRUNCATE probe", "INSERT INTO probe " + rows, "SELECT id FROM probe LIMIT 1"))
                .containsExactly("[1]");
        runAs("root", "DROP TABLE probe, pay", "REVOKE CREATE ON SCHEMA public FROM bob");
    }

    @Test
    void aMergeThatDoesNothingNeedsSelect() throws IOException {
        String sql = "MERGE INTO staff USING (SELECT 1) s ON true WHEN MATCHED THEN DO NOTHING";

        assertDenied("bob", sql);
        assertThat(runAs("ann", sql)).containsExactly("[0]");
    }

    private static void assertDenied(String user, String sql) {
        QueryRows.assertFailure(ErrorCode.PERMISSION_DENIED, () -> runAs(user, sql));
    }

    /** Returns the rows of the last statement. */
    @CanIgnoreReturnValue
    private static List<String> runAs(String user, String... statements) throws IOException {
        try (ZaffreClient client =
                new ZaffreClient(List.of(URI.create(cluster.getUrl())), new ClientSecurity(getToken(user), null))) {
            List<String> rows = List.of();
            for (String sql : statements) {
                rows = QueryRows.fetchAll(client, sql);
            }
            return rows;
        }
    }

    private static String getToken(String user) {
        return "the-secret-token-of-" + user;
    }
}
