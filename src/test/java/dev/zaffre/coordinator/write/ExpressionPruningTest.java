package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
final class ExpressionPruningTest {
    @AutoClose
    private static WriteCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        DuckDb.writeParquet(root.resolve("data/visits/0.parquet"), """
                SELECT range AS id, if(range < 7, NULL, TIMESTAMP '2025-01-01' + to_minutes(range)) AS seen_at, seen_at::DATE AS day,
                    (range // 1000)::INT AS batch
                FROM range(1000000)""", "ROW_GROUP_SIZE 20000");
        cluster = new WriteCluster(root, Map.of());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            extract(year FROM day) * 100 + extract(month FROM day) = 202602 | day >= '2026-02-01' AND day < '2026-03-01' | 2026-03-01
            to_char(day, 'YYYY-MM') IN ('2025-01', '2026-11')    | day < '2025-02-01' OR day >= '2026-11-01'   | 2026-11-01
            extract(quarter FROM seen_at) = 4                       | day BETWEEN '2025-10-01' AND '2025-12-31' OR day >= '2026-10-01' | 2026-10-01
            coalesce(day + 1, '2000-01-01') < '2025-01-03'       | day IS NULL OR day = '2025-01-01'           | 2025-01-02
            batch / 10 = 77                                      | id BETWEEN 770000 AND 779999                | 780
            extract(hour FROM seen_at) = 5                          | id % 1440 BETWEEN 300 AND 359               | hour
            """)
    void aFunctionOfAClusteredColumnBecomesItsRanges(String condition, String equivalent, String expectedBound)
            throws IOException {
        String query = "SELECT count(*), sum(id) FROM visits WHERE ";

        assertThat(cluster.fetchRows(query + condition)).isEqualTo(cluster.fetchRows(query + equivalent));
        assertThat(cluster.fetchRows("EXPLAIN " + query + condition).toString()).contains(expectedBound);
    }
}
