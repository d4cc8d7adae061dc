package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static dev.zaffre.coordinator.write.SqlSessions.fetchText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view keeps the meaning of its creation, whatever happens to its tables and whoever reads it. */
@Tag("slow")
final class ViewBindingTest {
    @AutoClose
    private static ViewCluster views;

    @AutoClose
    private final Connection session = SqlSessions.connect(views.cluster.nodes.getUrl());

    ViewBindingTest() throws SQLException {}

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        views = new ViewCluster(root, Map.of());
    }

    @BeforeEach
    void createTables() throws SQLException {
        execute(session, """
                DROP TABLE IF EXISTS orders, stores, old_stores CASCADE;
                DROP VIEW IF EXISTS report;
                DROP SCHEMA IF EXISTS marts CASCADE;
                CREATE TABLE orders AS SELECT * FROM (VALUES (1, 1), (2, 2), (3, 2)) v (id, store_id);
                CREATE TABLE stores AS SELECT * FROM (VALUES (1, 'Oslo'), (2, 'Rome')) v (store_id, city)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM orders NATURAL JOIN stores",
                "SELECT id FROM orders JOIN stores USING (store_id)",
                "SELECT id FROM orders WHERE EXISTS (SELECT 1 FROM stores WHERE stores.store_id = id)",
                "SELECT *, -store_id AS rank FROM stores ORDER BY 3 LIMIT 1",
                "SELECT * FROM stores UNION ALL SELECT 3, 'Bern'",
                "SELECT region FROM (SELECT * FROM stores, (SELECT 'north') r) s (store_id, city, region)",
                "SELECT store_id / 5 AS id, count(*) FROM stores GROUP BY id"
            })
    void anAddedColumnDoesNotChangeAView(String query) throws SQLException {
        execute(session, "CREATE VIEW report AS " + query);
        List<String> expectedRows = fetchRows(session, query);

        execute(session, "ALTER TABLE stores ADD COLUMN id int; UPDATE stores SET id = 10 * store_id");

        assertThat(fetchRows(session, "TABLE report")).containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @Test
    void aColumnThatAnInnerViewGainsDoesNotChangeTheOuterOne() throws SQLException {
        execute(session, """
                CREATE VIEW cities AS SELECT store_id, city FROM stores;
                CREATE VIEW report AS SELECT id, city FROM orders NATURAL JOIN cities;
                CREATE OR REPLACE VIEW cities AS SELECT store_id, upper(city) AS city, 0 AS id FROM stores""");

        assertThat(fetchRows(session, "TABLE report")).containsExactlyInAnyOrder("1 OSLO", "2 ROME", "3 ROME");
    }

    @Test
    void aReplacementKeepsTheColumnsOfAViewByTheirNames() throws SQLException {
        execute(session, """
                CREATE VIEW report AS SELECT a FROM (SELECT * FROM stores) s (a, b);
                CREATE VIEW cities AS SELECT city FROM stores WHERE city <> ''
                """);

        views.replaceTable("stores", "SELECT 'secret' AS code, 7 AS store_id");

        assertThat(fetchRows(session, "TABLE report")).containsExactly("7");
        assertThatThrownBy(() -> fetchRows(session, "TABLE cities"))
                .hasMessageContaining("column city, which stores no longer has");
    }

    @Test
    void aWidenedColumnDoesNotExposeAddedOnesToAMaterializedView() throws SQLException {
        views.cluster.addTable("sales", views.writeFile("SELECT 1 AS store_id, 5 AS amount"), Map.of());
        execute(session, """
                CREATE MATERIALIZED VIEW totals AS
                    SELECT c, sum(d) FROM (sales NATURAL JOIN stores) j (a, d, c) GROUP BY 1""");

        views.appendRows("sales", "SELECT 2 AS store_id, 5000000000 AS amount, 'Bern' AS city", null);

        assertThat(fetchRows(session, "TABLE totals")).containsExactlyInAnyOrder("Oslo 5", "Rome 5000000000");
    }

    @Test
    void theCatalogsShowTheTypesOfViewsAfterAColumnIsWidened() throws SQLException {
        views.cluster.addTable("prices", views.writeFile("SELECT 5 AS price"), Map.of());
        execute(session, """
                CREATE MATERIALIZED VIEW highest AS SELECT max(price) AS price FROM prices;
                CREATE VIEW all_prices AS TABLE prices;
                CREATE VIEW report AS SELECT a.price AS plain, h.price AS materialized FROM all_prices a, highest h""");

        views.appendRows("prices", "SELECT 5000000000 AS price", null);

        assertThat(fetchRows(session, "DESCRIBE report")).containsExactly("plain BIGINT", "materialized BIGINT");
        execute(session, "CREATE OR REPLACE VIEW all_prices AS TABLE prices");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TIMESTAMPTZ '2026-01-01'                    | 2025-12-31 15:00:00+00
            coalesce(NULL::timestamptz, '2026-01-01')   | 2025-12-31 15:00:00+00
            ('{2026-01-01}'::timestamptz[])[1]          | 2025-12-31 15:00:00+00
            DATE '2026-01-01'::timestamptz              | 2026-01-01 00:00:00+00
            """)
    void onlyALiteralHasTheZoneOfTheCreation(String value, String expectedText) throws SQLException {
        execute(session, "SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW report AS SELECT " + value + " AS instant");
        execute(session, "SET TIME ZONE 'UTC'");

        assertThat(fetchText(session, "SELECT instant::text, TIMESTAMPTZ '2026-01-01'::text FROM report"))
                .isEqualTo(expectedText + " 2026-01-01 00:00:00+00");
    }

    @Test
    void aRegclassConstantKeepsItsRelation() throws SQLException {
        execute(session, """
                CREATE VIEW report AS SELECT 'stores'::regclass::text AS name;
                CREATE SCHEMA marts;
                CREATE TABLE marts.stores (id int);
                ALTER TABLE stores RENAME TO old_stores;
                SET search_path = marts""");

        assertThat(fetchText(session, "TABLE public.report")).isEqualTo("public.old_stores");
        assertThat(fetchText(session, fetchText(session, "SELECT pg_get_viewdef('public.report')")))
                .isEqualTo("public.old_stores");
        assertThatThrownBy(() -> execute(session, "DROP TABLE public.old_stores"))
                .hasMessageContaining("depend on it");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE stores",
                "SELECT stores.city, id FROM stores JOIN orders USING (store_id)",
                "SELECT public.stores.*, public.stores.city AS name FROM public . \"stores\"",
                "SELECT s.city, 'stores' AS stores FROM stores s WHERE store_id IN (SELECT store_id FROM stores)",
                "WITH stores AS (SELECT upper(city) AS city FROM stores) SELECT * FROM stores"
            })
    void theDefinitionHasTheRowsOfTheViewAfterARenameAndInAnotherSearchPath(String query) throws SQLException {
        execute(session, "CREATE VIEW report AS " + query);
        assertThat(fetchText(session, "SELECT pg_get_viewdef('report')")).isEqualTo(query);

        execute(session, """
                ALTER TABLE stores RENAME TO old_stores;
                CREATE TABLE stores AS SELECT 1 AS store_id, 'Bern' AS city;
                CREATE SCHEMA marts;
                CREATE TABLE marts.orders (id int, store_id int);
                SET search_path = marts, public""");

        assertThat(fetchRows(session, fetchText(session, "SELECT definition FROM pg_views WHERE viewname = 'report'")))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(fetchRows(session, "TABLE report"));
    }
}
