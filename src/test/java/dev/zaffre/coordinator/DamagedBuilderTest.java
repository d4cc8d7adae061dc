package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedBuilderTest {
    private static final int MIN_DIMENSION_FILE_SIZE = 10_000;

    @TempDir
    Path root;

    /** One of the two workers is the builder. */
    @ParameterizedTest
    @ValueSource(strings = {"worker-0", "worker-1"})
    void anotherWorkerBuildsTheImageOfABuilderWithDamagedCopies(String workerId) throws IOException {
        DuckDb.writeParquet(root.resolve("data/fact/0.parquet"), "SELECT 7 AS k FROM range(200000)");
        for (int index = 0; index < 60; index++) {
            DuckDb.writeParquet(
                    root.resolve("data/dimension/" + index + ".parquet"),
                    "SELECT (range * 60 + " + index
                            + ")::INTEGER AS k, md5(range || 'a') AS a, md5(range || 'b') AS b FROM range(1000)");
        }
        try (TestCluster cluster = TestCluster.start(
                        root.resolve("data"),
                        root.resolve("state"),
                        2,
                        List.of(),
                        Map.of("storage.column_cache", "off", "cluster.suspicion_timeout", "9s"));
                ZaffreClient client = cluster.createClient()) {
            damageDimension(cluster.getDirectory(workerId).resolve("tables"));

            try (Query query =
                    client.submit(QueryRequest.of("SELECT DISTINCT a, b FROM fact LEFT JOIN dimension USING (k)"))) {
                List<String> rows = new ArrayList<>();
                QueryRows.appendRemainingPages(query, rows);

                assertThat(rows).hasSize(1);
                assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                        .isZero();
            }
        }
    }

    private static void damageDimension(Path directory) throws IOException {
        for (Path path : MoreFiles.listFiles(directory)) {
            if (path.toString().endsWith(".parquet") && Files.size(path) > MIN_DIMENSION_FILE_SIZE) {
                Files.write(path, new byte[(int) Files.size(path)]);
            }
        }
    }
}
