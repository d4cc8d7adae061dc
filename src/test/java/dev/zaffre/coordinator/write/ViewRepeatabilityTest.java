package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query has the same result in a view as by itself, although some of its properties are known only after a first binding. */
class ViewRepeatabilityTest {
    @AutoClose
    private static WriteCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new WriteCluster(root, Map.of());
        cluster.fetchRows(
                "CREATE TABLE numbers WITH (distribute_by = 'hash(n)') AS SELECT n FROM generate_series(1, 20000) t(n)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            20000 | WITH w AS (SELECT n, random() AS r FROM numbers) SELECT count(*) FROM w a JOIN w b USING (n, r)
            20000 | WITH w AS (SELECT n, row_number() OVER (ORDER BY n % 3) AS r FROM numbers) SELECT count(*) FROM w a JOIN w b USING (n, r)
            100   | WITH w AS (SELECT n FROM numbers LIMIT 100) SELECT count(*) FROM w a JOIN w b USING (n)
            50    | SELECT count(DISTINCT r) FROM (SELECT (SELECT random() + n % 2 * 0) AS r FROM numbers WHERE n <= 50) t
            50    | SELECT count(DISTINCT r[1]) FROM (SELECT ARRAY(SELECT random() + n % 2 * 0) AS r FROM numbers WHERE n <= 50) t
            50    | SELECT count(DISTINCT r[2]) FROM (SELECT ARRAY(SELECT random() FROM generate_series(1, 3) WHERE n > 0) AS r FROM numbers WHERE n <= 50) t
            """)
    void aQueryHasItsOwnResultInNestedViews(long expectedCount, String query) throws IOException {
        cluster.fetchRows("CREATE OR REPLACE VIEW inner_count AS " + query);
        cluster.fetchRows("CREATE OR REPLACE VIEW outer_count AS TABLE inner_count");

        assertThat(cluster.fetchRows("TABLE inner_count UNION ALL TABLE outer_count"))
                .containsExactly("[" + expectedCount + "]", "[" + expectedCount + "]");
    }

    @Test
    void eachReferenceToAViewDrawsItsOwnValues() throws IOException {
        cluster.fetchRows("""
                CREATE VIEW drawn AS WITH w AS MATERIALIZED (SELECT n, random() AS r FROM numbers WHERE n <= 50)
                SELECT * FROM w a JOIN w b USING (n, r)""");

        assertThat(cluster.fetchRows("SELECT count(*), count(DISTINCT r) FROM (TABLE drawn UNION ALL TABLE drawn) t"))
                .containsExactly("[100,100]");
    }

    @Test
    void withQueriesWhoseCopiesExceedTheFragmentLimitAreStored() throws IOException {
        String query = "WITH w0 AS (SELECT n % 2 AS n FROM numbers GROUP BY 1), w1 AS ("
                + String.join(" UNION ALL ", Collections.nCopies(25, "TABLE w0"))
                + ") SELECT count(*) AS n FROM ("
                + String.join(" UNION ALL ", Collections.nCopies(21, "TABLE w1")) + ") t";

        cluster.fetchRows("CREATE VIEW wide AS " + query);
        cluster.fetchRows("CREATE TABLE counts AS " + query);
        cluster.fetchRows("INSERT INTO counts " + query);
        cluster.fetchRows("UPDATE counts SET n = n + (" + query + ")");

        assertThat(cluster.fetchRows("TABLE wide")).containsExactly("[1050]");
        assertThat(cluster.fetchRows("TABLE counts")).containsExactly("[2100]", "[2100]");
    }

    @Test
    void anOuterConditionGuardsTheDivisionOfAnInlinedWithQuery() throws IOException {
        assertThat(cluster.fetchRows(createGuardedDivision(1, 1))).containsExactly("[1,50]");
    }

    @Test
    void anOuterConditionGuardsTheDivisionOfAStoredWithQuery() throws IOException {
        assertThat(cluster.fetchRows(createGuardedDivision(1, 21))).containsExactly("[1,1050]");
    }

    @Test
    void anOuterConditionGuardsTheDivisionOfARepeatedLargeUnion() throws IOException {
        assertThat(cluster.fetchRows(createGuardedDivision(2, 1))).containsExactly("[1,50]");
    }

    /** With 20 further branches the query is stored, and with none it is inlined for each reference. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0  | SELECT n, 100 / n AS inverse FROM w1
            0  | SELECT a.n, b.q AS inverse FROM w1 a LEFT JOIN (SELECT n, coalesce(100 / n, 1) AS q FROM w0) b USING (n)
            20 | SELECT n, 100 / n AS inverse FROM w1
            20 | SELECT n, sum(100 / n) + 1 AS inverse FROM w1 GROUP BY n
            20 | SELECT n, sum(100 / n) AS inverse FROM w1 GROUP BY ROLLUP (n)
            20 | SELECT n, count(DISTINCT 100 / n) + count(*) AS inverse FROM w1 GROUP BY n
            20 | SELECT n, sum(DISTINCT 100 / n) + count(DISTINCT n) + max(100 / n) AS inverse FROM w1 GROUP BY CUBE (n)
            20 | SELECT n, max(q) AS inverse FROM (SELECT n, 100 / n AS q FROM w1 UNION ALL SELECT n, 7 FROM w1) t GROUP BY n
            20 | SELECT a.n, b.q AS inverse FROM w1 a LEFT JOIN (SELECT n, coalesce(100 / n, 1) AS q FROM w0) b USING (n)
            20 | SELECT n, q + count(*) OVER () AS inverse FROM (SELECT n, 100 / n AS q FROM w1 ORDER BY n LIMIT 40) t
            """)
    void aRepeatedWithQueryFailsOnlyForTheValuesThatAreRead(int branchCount, String query) throws IOException {
        String definitions = """
                WITH w0 AS (SELECT mod(n, 2) AS n FROM numbers GROUP BY 1), w1 AS (%s),
                    w2 AS (SELECT * FROM (%s) t WHERE n IN (TABLE w1)%s), w3 AS (SELECT n, inverse + n AS inverse FROM w2 UNION ALL SELECT n, n FROM w1)
                """.formatted(
                        String.join(" UNION ALL ", Collections.nCopies(25, "TABLE w0")),
                        query,
                        " UNION ALL SELECT n, n FROM w1".repeat(branchCount));
        String copies = " FROM (" + String.join(" UNION ALL ", Collections.nCopies(21, "TABLE w3")) + ") t";

        assertThat(cluster.fetchRows(definitions + "SELECT max(n)" + copies)).containsExactly("[1]");
        assertThat(cluster.fetchRows(definitions + "SELECT max(inverse)" + copies + " WHERE n <> 0"))
                .isEqualTo(cluster.fetchRows(definitions.replace("100 / n", "100 / greatest(n, 1)")
                        + "SELECT max(inverse) FROM w3 WHERE n <> 0"));
        assertThatThrownBy(() -> cluster.fetchRows(definitions + "SELECT max(inverse)" + copies))
                .hasMessageContaining("Division by zero");
    }

    /** With a {@code countedCopyCount} of 21, the copies exceed the fragment limit. */
    private static String createGuardedDivision(int guardedCopyCount, int countedCopyCount) {
        return """
                WITH w0 AS (SELECT n %% 2 AS n FROM numbers GROUP BY 1), w1 AS (%s), w2 AS (SELECT n, 1 / n AS inverse FROM (%<s) t)
                SELECT (SELECT max(inverse) FROM (%s) t), (SELECT count(*) FROM (%s) t)""".formatted(
                String.join(" UNION ALL ", Collections.nCopies(25, "TABLE w0")),
                String.join(
                        " UNION ALL ", Collections.nCopies(guardedCopyCount, "SELECT inverse FROM w2 WHERE n <> 0")),
                String.join(" UNION ALL ", Collections.nCopies(countedCopyCount, "TABLE w1")));
    }

    @Test
    void aViewMayHaveALongChainOfWithQueries() throws IOException {
        cluster.fetchRows(IntStream.range(0, 14)
                .mapToObj(index ->
                        ", w%d AS (SELECT n FROM w%d WHERE n > (SELECT min(n) FROM w%2$d))".formatted(index + 1, index))
                .collect(Collectors.joining("", "CREATE VIEW chained AS WITH w0 AS (TABLE numbers)", " TABLE w14")));

        assertThat(cluster.fetchRows("SELECT min(n) FROM chained")).containsExactly("[15]");
    }
}
