package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write succeeds wherever its query does, also if only a fallback plan can run that query. */
class WriteFallbackTest {
    /** The stored form of {@code w} divides by zero in a row that both references exclude. */
    private static final String QUERY = """
            WITH w AS MATERIALIZED (SELECT id, sum(100 / (id - 50)) AS quotient FROM numbers GROUP BY id)
            SELECT a.id, a.quotient + b.quotient AS total FROM w a JOIN w b ON a.id = b.id WHERE a.id > 90 AND b.id > 90""";

    @AutoClose
    private static WriteCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new WriteCluster(root, Map.of());
        cluster.fetchRows("CREATE TABLE numbers AS SELECT id FROM generate_series(1, 100) t(id)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO target %s                                                                   | [110,40]
            CREATE TABLE created AS %s                                                              | [100,0]
            UPDATE target SET total = q.total FROM (%s) q WHERE q.id = target.id                    | [100,40]
            DELETE FROM target WHERE id IN (SELECT id FROM (%s) q WHERE total > 0)                  | [90,0]
            MERGE INTO target USING (%s) q ON q.id = target.id WHEN MATCHED THEN UPDATE SET total = q.total | [100,40]
            """)
    void aWriteUsesTheFallbackOfItsQuery(String statement, String expectedTotals) throws IOException {
        cluster.fetchRows("DROP TABLE IF EXISTS target");
        cluster.fetchRows("CREATE TABLE target AS SELECT id, 0 AS total FROM numbers");
        assertThat(cluster.fetchRows(QUERY)).hasSize(10);

        assertThat(cluster.fetchRows(statement.formatted(QUERY))).containsExactly("[10]");

        assertThat(cluster.fetchRows("SELECT count(*), sum(total)::int FROM target"))
                .containsExactly(expectedTotals);
    }

    @Test
    void anErrorOfEveryPlanChangesNothing() throws IOException {
        QueryRows.assertFailure(
                ErrorCode.ARITHMETIC_ERROR,
                () -> cluster.fetchRows(
                        "INSERT INTO numbers SELECT total FROM (" + QUERY.replace("> 90", "> 9") + ") q"));

        assertThat(cluster.fetchRows("SELECT count(*) FROM numbers")).containsExactly("[100]");
    }
}
