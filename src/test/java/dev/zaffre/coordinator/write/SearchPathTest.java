package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchPathTest {
    private static final String SCHEMA_QUERY = "SELECT array_to_string(current_schemas(false), '|')";

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Connection session;

    @BeforeAll
    static void createSchemas(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws SQLException {
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of());
        session = SqlSessions.connect(cluster.getUrl());
        execute(session, """
                CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA anonymous; CREATE SCHEMA "a,b"; CREATE SCHEMA "a""b";
                CREATE TABLE a.item AS SELECT * FROM (VALUES (1, 3), (2, 1), (3, 2)) t(id, rank);
                CREATE TABLE public.item AS SELECT id, -id AS rank FROM a.item;
                """);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            "a,b"; a,b
            b, "a,b", "a"; b|a,b|a
            "a""b", b; a"b|b
            'a, b'; a|b
            '"a,b" , b'; a,b|b
            "$user", public; anonymous|public
            """)
    void onlyCommasOutsideQuotedNamesSeparateSchemas(String path, String expectedNames) throws SQLException {
        execute(session, "SET search_path = " + path);

        assertThat(fetchText(session, SCHEMA_QUERY)).isEqualTo(expectedNames);
    }

    /** Each schema has a table {@code item} that orders the keys differently. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            a, public; item;        item.rank; 2
            public, a; item;        item.rank; 3
            b;         item;        item.rank; 3
            b;         a.item;      item.rank; 2
            a;         public.item; rank; 3
            public;    a/item;      rank; 2
            """)
    void theDimensionOfAClusterJoinIsSearchedInThePath(
            String path, String dimension, String order, String expectedFirstId) throws SQLException {
        execute(session, "SET search_path = " + path);
        execute(session, """
                DROP TABLE IF EXISTS b.fact;
                CREATE TABLE b.fact WITH (cluster_join = '%s USING (id)', cluster_by = '%s') AS SELECT id FROM a.item
                """.formatted(dimension, order));

        assertThat(fetchText(session, "SELECT id FROM b.fact LIMIT 1")).isEqualTo(expectedFirstId);
    }

    @Test
    void theStartupParameterIsAList() throws SQLException {
        String url = cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre?currentSchema=a,b";
        try (Connection connection = DriverManager.getConnection(url, "tester", "")) {
            assertThat(fetchText(connection, SCHEMA_QUERY)).isEqualTo("a|b");
        }
    }
}
