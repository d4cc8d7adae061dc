package dev.zaffre.coordinator.access;

import static dev.zaffre.coordinator.write.SqlSessions.assertFailure;
import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the users ann and bob learn through views and system relations. */
@Tag("slow")
final class ViewAccessTest {
    private static final String DENIED = "42501";

    /** Each fails for the account with the id 2, and has a row for the one with the id 1. */
    private static final List<String> FAILING_QUERIES = List.of(
            "SELECT id FROM %s WHERE code::int > 0",
            "SELECT id FROM %s WHERE 10 / (id - 2) < 0",
            "SELECT id FROM %s WHERE (CASE WHEN id = 2 THEN code END LIKE 'a\\') IS NULL",
            "SELECT id FROM %s WHERE id = 1 OR code::int > 0",
            "SELECT id FROM (SELECT id, code::int AS number FROM %s) n WHERE number > 0",
            "SELECT id FROM (SELECT id, code::int AS number FROM %s UNION ALL SELECT 5, 0) n WHERE number > 0",
            "SELECT min(id) FROM %s GROUP BY code::int HAVING code::int > 0",
            "SELECT id FROM %s JOIN numbers ON n = code::int",
            "SELECT id FROM numbers JOIN %s ON n = id AND n < code::int",
            "SELECT id FROM numbers LEFT JOIN %s ON n = code::int WHERE n = 7",
            "SELECT n - 6 FROM numbers WHERE n IN (SELECT code::int FROM %s)",
            "SELECT n FROM numbers WHERE EXISTS (SELECT 1 FROM %s WHERE id = n AND code::int > n)",
            "SELECT id FROM %s WHERE (SELECT n FROM numbers WHERE n BETWEEN 1 AND id) = 1",
            "SELECT id FROM %s WHERE CASE WHEN id = 2 THEN DATE '5000000-01-01' ELSE DATE '2026-01-01' END::timestamp > '2020-01-01'",
            "SELECT id FROM %s WHERE " + "nullif(".repeat(20)
                    + "extract(year FROM CASE WHEN id = 2 THEN TIMESTAMPTZ '294247-01-10 04:00:00+00'"
                    + " ELSE TIMESTAMPTZ '2026-01-01' END AT TIME ZONE 'Asia/Tokyo')"
                    + ", 0)".repeat(20) + " > 0");

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final Connection root = connect("root");

    @AutoClose
    private final Connection ann = connect("ann");

    @AutoClose
    private final Connection bob = connect("bob");

    ViewAccessTest() throws SQLException {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        Path users = Files.write(
                directory.resolve("users"),
                Stream.of("root admin", "ann user", "bob user")
                        .map(user -> user + " " + getToken(user.substring(0, user.indexOf(' '))))
                        .toList());
        DuckDb.writeParquet(
                directory.resolve("data/profile/0.parquet"),
                "SELECT * FROM (VALUES (1, '7', true, 'open'), (2, 'secret', false, 'closed')) v(id, code, is_public, team)");
        DuckDb.writeParquet(directory.resolve("data/wide_keys/0.parquet"), "SELECT 1::BIGINT AS id");
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                1,
                List.of("profile:id", "wide_keys:id"),
                Map.of("access.users_file", users.toString()));
        try (Connection session = connect("root")) {
            execute(session, """
                    GRANT CREATE ON SCHEMA public TO ann, bob;
                    GRANT CREATE ON DATABASE zaffre TO ann;
                    REVOKE SELECT ON profile FROM PUBLIC;
                    CREATE TABLE accounts AS SELECT * FROM (VALUES (1, '7', 'open'), (2, 'secret', 'closed')) v (id, code, team);
                    CREATE TABLE teams AS SELECT 'open' AS team UNION ALL SELECT 'other ' || g FROM generate_series(1, 500) g;
                    CREATE TABLE numbers AS SELECT * FROM (VALUES (1), (2), (7)) v (n);
                    GRANT SELECT ON numbers TO PUBLIC""");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VIEW visible AS SELECT id, code FROM accounts WHERE upper(team) = 'OPEN'",
                "VIEW visible AS SELECT id, code FROM accounts JOIN teams USING (team)",
                "VIEW visible AS SELECT id, code FROM accounts WHERE team IN (SELECT team FROM teams)",
                "VIEW visible AS SELECT id, code::int::text AS code FROM accounts JOIN teams USING (team)",
                "VIEW visible AS SELECT id, code::int::text AS code FROM accounts JOIN teams USING (team) UNION ALL SELECT id, code FROM accounts WHERE id > 9",
                "VIEW visible AS SELECT id, code FROM accounts JOIN teams USING (team) GROUP BY 1, 2",
                "MATERIALIZED VIEW visible AS SELECT id, code FROM accounts GROUP BY 1, 2 HAVING min(team) = 'open'"
            })
    void aConditionThatCanFailSeesOnlyTheRowsOfTheView(String definition) throws SQLException {
        execute(root, "CREATE " + definition + "; GRANT SELECT ON visible TO bob");
        execute(bob, "CREATE VIEW own AS TABLE visible");
        try {
            for (String view : List.of("visible", "own")) {
                assertThat(fetchRows(bob, "SELECT id FROM " + view + " WHERE code = '7'"))
                        .containsExactly("1");
                for (String query : FAILING_QUERIES) {
                    assertThat(fetchRows(bob, query.formatted(view))).as(query).containsExactly("1");
                }
            }
        } finally {
            execute(root, "DROP " + definition.substring(0, definition.indexOf(" AS ")) + " CASCADE");
        }
    }

    /** The tables are large enough for a semi-join reduction and for an aggregation below the view's join. */
    @Test
    void noRewriteOfALargeQueryMakesItFailForAnExcludedRow() throws SQLException {
        execute(root, """
                CREATE TABLE open_groups AS SELECT 1 + g % 4 AS group_id FROM generate_series(1, 40) g;
                CREATE TABLE events AS SELECT g % 5 AS group_id, CASE WHEN g % 5 > 0 THEN DATE '2026-01-01' END AS day
                    FROM generate_series(1, 1100000) g;
                CREATE TABLE items AS SELECT g AS id, g % 5 AS group_id, 3 * g AS price FROM generate_series(1, 2000) g;
                CREATE VIEW open_events AS SELECT group_id, day FROM events JOIN open_groups USING (group_id);
                CREATE VIEW open_items AS SELECT id, price FROM items WHERE group_id IN (TABLE open_groups);
                GRANT SELECT ON open_events, open_items TO bob""");
        execute(
                bob,
                "CREATE TABLE guesses AS SELECT 1 + g % 2000 AS id, 'x' AS text FROM generate_series(1, 200000) g");
        String guess =
                "SELECT max(total) FROM open_items JOIN (SELECT id, sum(text::int) AS total FROM guesses GROUP BY 1) g USING (id) WHERE price = ";
        Function<Integer, Throwable> runGuess = price -> catchThrowable(() -> fetchRows(bob, guess + price));

        assertThat(String.valueOf(runGuess.apply(15))).isEqualTo(String.valueOf(runGuess.apply(16)));
        assertThat(fetchRows(bob, """
                SELECT max(CASE WHEN group_id = 0 THEN DATE '5000000-01-01' ELSE DATE '2026-01-01' END::timestamp)
                FROM open_events""")).containsExactly("2026-01-01 00:00:00");
        assertThat(fetchRows(
                        bob,
                        "SELECT sum(CASE WHEN group_id = 0 THEN 9%s ELSE 0 END) FROM open_events"
                                .formatted("0".repeat(37))))
                .containsExactly("0");
        assertThat(fetchRows(bob, "SELECT max(coalesce(day, DATE '5000000-01-01')::timestamp) FROM open_events"))
                .containsExactly("2026-01-01 00:00:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LEFT JOIN", "JOIN"})
    void noSumOfAMaterializedViewOverflowsForARowThatAnOuterViewExcludes(String join) throws SQLException {
        execute(root, """
                CREATE TABLE pay AS SELECT g % 3 AS n, CASE g % 3 WHEN 0 THEN 2000000000 ELSE 1 END AS amount FROM generate_series(1, 30000) g;
                CREATE MATERIALIZED VIEW pay_counts AS SELECT n, amount, count(*) FROM pay GROUP BY 1, 2;
                CREATE VIEW paid AS SELECT * FROM pay WHERE amount > 0;
                GRANT SELECT ON paid TO ann""");
        execute(ann, """
                CREATE VIEW listed_pay AS SELECT l.n, amount FROM numbers l %s paid p ON p.n = l.n AND 100 / l.n > 0;
                GRANT SELECT ON listed_pay TO bob""".formatted(join));

        try {
            assertThat(fetchRows(bob, "SELECT sum(amount * 9%s) FROM listed_pay".formatted("0".repeat(25))))
                    .containsExactly("18" + "0".repeat(29));
        } finally {
            execute(root, "DROP TABLE pay CASCADE");
        }
    }

    @Test
    void aLookupByADoubleFailsForNoExcludedRow() throws SQLException {
        execute(root, """
                CREATE VIEW known_accounts AS SELECT code FROM accounts WHERE id * 2 - 1 IN (SELECT id FROM wide_keys);
                GRANT SELECT ON known_accounts, wide_keys TO bob""");

        assertThat(fetchRows(bob, """
                SELECT code FROM known_accounts
                JOIN wide_keys ON id = CASE code WHEN 'secret' THEN 9007199254740992::float8 ELSE 1::float8 END""")).containsExactly("7");
    }

    @Test
    void aViewOfALookupTableTakesItsReadersKeys() throws SQLException {
        execute(
                root,
                "CREATE VIEW profiles AS SELECT id, code FROM profile WHERE is_public; GRANT SELECT ON profiles TO bob");

        assertThat(fetchRows(bob, "SELECT id FROM numbers JOIN profiles ON id = n WHERE code::int > 0"))
                .containsExactly("1");
        assertThat(fetchRows(bob, "SELECT id FROM numbers JOIN profiles ON id = n AND code::int > n"))
                .containsExactly("1");
    }

    @Test
    void aQueryWithLeakproofConditionsKeepsItsPlan() throws SQLException {
        execute(root, """
                CREATE VIEW members AS SELECT id, team FROM accounts JOIN teams USING (team);
                CREATE MATERIALIZED VIEW member_counts AS SELECT id, team, count(*) FROM accounts JOIN teams USING (team) GROUP BY 1, 2;
                GRANT SELECT ON members TO bob""");
        String sql =
                "EXPLAIN SELECT id + 1, count(*) FROM members WHERE team IN ('open', 'other') AND id < 5 GROUP BY 1";
        try {
            assertThat(fetchRows(bob, sql)).asString().contains("Scan member_counts[");
        } finally {
            execute(root, "DROP MATERIALIZED VIEW member_counts");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN teams USING (team)", "WHERE team IN (TABLE teams) AND id < 9"})
    void aViewThatJoinsALookupTableTakesItsReadersKeys(String restriction) throws SQLException {
        execute(root, "CREATE OR REPLACE VIEW joined_profiles AS SELECT id, code FROM profile " + restriction);
        execute(root, "GRANT SELECT ON joined_profiles TO bob");

        for (String source : List.of(
                "numbers JOIN joined_profiles ON id = n WHERE code::int > 0",
                "joined_profiles, numbers WHERE id = n AND code::int > n",
                "numbers JOIN joined_profiles ON id = n - 1",
                "joined_profiles CROSS JOIN (SELECT max(n) AS top FROM numbers) t JOIN numbers ON id = n WHERE code::int = top")) {
            assertThat(fetchRows(bob, "SELECT id FROM " + source)).as(source).containsExactly("1");
        }
    }

    @Test
    void aMaterializedViewServesAReaderWhoseConditionsCanFail() throws SQLException {
        execute(root, """
                CREATE TABLE orders AS SELECT DATE '2026-01-01' + g % 60 AS day, 1 + g % 2 AS id, g AS amount
                    FROM generate_series(1, 6000) g;
                CREATE MATERIALIZED VIEW order_totals AS SELECT day, id, sum(amount) FROM orders GROUP BY 1, 2;
                CREATE VIEW open_orders AS SELECT date_trunc('month', day)::date AS month, id, code, amount
                    FROM orders JOIN accounts USING (id) WHERE team = 'open';
                GRANT SELECT ON open_orders TO bob""");
        String monthQuery = "SELECT amount FROM open_orders WHERE month = '2026-02-01'";
        assertThat(fetchRows(bob, "EXPLAIN " + monthQuery)).asString().contains("day >= '2026-02-01'");

        for (String sql : List.of(
                "SELECT sum(amount) FROM open_orders WHERE month = '2026-02-01'",
                "SELECT month, sum(amount) FROM open_orders WHERE code::int > 0 GROUP BY 1 ORDER BY 1",
                "SELECT code::int FROM open_orders GROUP BY 1 HAVING avg(amount) > 5",
                "SELECT n, count(*) FROM open_orders JOIN numbers ON n = code::int GROUP BY 1",
                "SELECT sum(amount) / (SELECT sum(amount) FROM open_orders) FROM open_orders GROUP BY month ORDER BY 1")) {
            assertThat(fetchRows(bob, "EXPLAIN " + sql))
                    .as(sql)
                    .asString()
                    .contains("Scan order_totals[")
                    .doesNotContain("Scan orders[");
            List<String> rows = fetchRows(bob, sql);
            execute(bob, "SET use_materialized_views = off");
            assertThat(rows).as(sql).isNotEmpty().isEqualTo(fetchRows(bob, sql));
            execute(bob, "RESET use_materialized_views");
        }
    }

    @Test
    void noPlanShowsTheSizeOfAMaterializedViewWhoseOwnerLostAColumn() throws SQLException {
        execute(root, "CREATE TABLE bonuses AS SELECT 1 AS id, 77 AS amount; GRANT SELECT ON bonuses TO bob");
        execute(bob, """
                CREATE TABLE probes AS SELECT 1 AS id, g AS number FROM generate_series(1, 500) g;
                CREATE MATERIALIZED VIEW probe_counts AS
                    SELECT id, least(number, amount), count(*) FROM probes LEFT JOIN bonuses USING (id) GROUP BY 1, 2""");
        String sql = "EXPLAIN SELECT id, count(*) FROM probes GROUP BY 1";
        assertThat(fetchRows(bob, sql)).asString().contains("Scan probe_counts[");

        execute(root, "REVOKE SELECT ON bonuses FROM bob; GRANT SELECT (id) ON bonuses TO bob");

        assertThat(fetchRows(bob, sql)).asString().doesNotContain("Scan probe_counts[");
    }

    @Test
    void aCommitDoesNotBindAMaterializedViewToAHiddenColumn() throws SQLException {
        execute(root, "CREATE TABLE people AS SELECT 1 AS id, 'secret' AS ssn; GRANT SELECT (id) ON people TO bob");
        execute(bob, "CREATE TABLE keys (key int, a text, b text)");
        execute(bob, """
                BEGIN;
                CREATE MATERIALIZED VIEW probe AS
                    SELECT c::int, count(*) FROM (keys JOIN people ON key = id) j (a, b, c) GROUP BY 1""");
        try (Connection second = connect("bob")) {
            execute(second, "DROP TABLE keys; CREATE TABLE keys AS SELECT 1 AS key");
        }

        assertFailure("40001", bob, "COMMIT");
    }

    @Test
    void aCommitDoesNotBuildAMaterializedViewAfterARevocation() throws SQLException {
        execute(root, "CREATE TABLE notes (note text); GRANT SELECT ON notes TO bob");
        execute(bob, "BEGIN; CREATE MATERIALIZED VIEW note_total AS SELECT sum(note::int) FROM notes");
        execute(root, "REVOKE SELECT ON notes FROM bob; INSERT INTO notes VALUES ('secret')");

        assertFailure(DENIED, bob, "COMMIT");
    }

    @Test
    void listingsHideTheSizeOfAMaterializedViewWhoseOwnerLostItsTable() throws SQLException {
        execute(
                root,
                "CREATE TABLE wages AS SELECT g AS amount FROM generate_series(1, 4321) g; GRANT SELECT ON wages TO bob");
        execute(bob, "CREATE MATERIALIZED VIEW amounts AS SELECT amount FROM wages GROUP BY 1");
        List<String> listings = List.of(
                "SHOW TABLES",
                "SELECT row_count FROM system.tables",
                "SELECT reltuples FROM pg_class",
                "SELECT n_live_tup FROM pg_stat_user_tables");

        execute(root, "REVOKE SELECT ON wages FROM bob");

        for (String sql : listings) {
            assertThat(fetchRows(bob, sql)).as(sql).asString().doesNotContain("4321");
        }
        assertThat(fetchRows(bob, "SELECT pg_relation_size('amounts')")).containsExactly("0");
        execute(root, "GRANT SELECT (amount) ON wages TO bob");
        assertThat(fetchRows(bob, "SELECT reltuples::int FROM pg_class WHERE relname = 'amounts'"))
                .containsExactly("4321");
    }

    @Test
    void theOwnerOfAViewIsCheckedBelowAnAdministratorsView() throws SQLException {
        execute(root, "CREATE TABLE salaries AS SELECT 100 AS amount; GRANT SELECT ON salaries TO ann");
        execute(ann, "CREATE VIEW inner_view AS TABLE salaries");
        execute(root, "CREATE VIEW outer_view AS TABLE inner_view; GRANT SELECT ON outer_view TO ann");
        assertThat(fetchRows(ann, "TABLE outer_view")).containsExactly("100");

        execute(root, "REVOKE SELECT ON salaries FROM ann");

        assertFailure(DENIED, ann, "TABLE outer_view");
    }

    @Test
    void noUserReplacesASystemRelation() throws SQLException {
        execute(ann, """
                CREATE TABLE pg_roles AS SELECT 'forged' AS rolname;
                CREATE SCHEMA runtime;
                CREATE TABLE runtime.jobs (id int)""");
        for (String sql : List.of(
                "CREATE SCHEMA \"System\"",
                "CREATE TABLE runtime.queries (id int)",
                "ALTER TABLE runtime.jobs RENAME TO nodes")) {
            assertThatThrownBy(() -> execute(ann, sql)).hasMessageContaining("is reserved");
        }

        assertThat(fetchRows(root, "SELECT rolname FROM pg_roles")).contains("ann", "bob");
        assertThatThrownBy(() -> execute(ann, "DELETE FROM pg_roles")).hasMessageContaining("system relation");
        assertThat(fetchRows(ann, "TABLE public.pg_roles")).containsExactly("forged");
        execute(ann, "SET search_path = public, pg_catalog");
        assertThat(fetchRows(ann, "TABLE pg_roles")).containsExactly("forged");
    }

    private static Connection connect(String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://" + URI.create(cluster.getUrl()).getAuthority() + "/zaffre", user, getToken(user));
    }

    private static String getToken(String user) {
        return "the-secret-token-of-" + user;
    }
}
