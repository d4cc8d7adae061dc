package dev.zaffre.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.TestNodes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CachedLookupTest {
    private static final String QUERY =
            "SELECT count(c.city) FROM sales s JOIN customer_profile c ON s.customer_id = c.customer_id";

    @Test
    void cachedQueryOnManyWorkersReadsNoRowFromTheStore(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws Exception {
        new DatasetGenerator(new DatasetSpec(5, 50_000, 1_000, 2_000), Shard.WHOLE).generate(dataDirectory, 2);
        try (TestCluster cluster = TestCluster.start(
                        dataDirectory, stateDirectory, 3, List.of("customer_profile:customer_id"), Map.of());
                ZaffreClient client = cluster.createClient()) {
            long rowCount = QueryRows.fetchCount(client, QUERY);
            long requestCount = cluster.sumMetric("zaffre_lookup_requests_total");

            assertThat(QueryRows.fetchCount(client, QUERY)).isPositive().isEqualTo(rowCount);

            assertThat(cluster.sumMetric("zaffre_lookup_requests_total")).isEqualTo(requestCount);
            assertThat(cluster.sumMetric("zaffre_lookup_keys_total"))
                    .isLessThanOrEqualTo(
                            2 * QueryRows.fetchCount(client, "SELECT count(DISTINCT customer_id) FROM sales"));
        }
    }

    /** With the old score of 0, the second expression fails. */
    @ParameterizedTest
    @CsvSource({"p.score, 20", "6 / p.score, 30"})
    void aQueryAfterAChangeGetsNeitherTheRowsNorTheErrorOfItsCachedVersion(
            String expression, long expectedSum, @TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws Exception {
        String sql = "SELECT sum(%s)::bigint FROM fact f JOIN profile p USING (id)";
        DuckDb.writeParquet(dataDirectory.resolve("fact.parquet"), "SELECT range AS id FROM range(10)");
        DuckDb.writeParquet(dataDirectory.resolve("profile.parquet"), "SELECT range AS id, 0 AS score FROM range(10)");
        try (TestCluster cluster =
                        TestCluster.start(dataDirectory, stateDirectory, 2, List.of("profile:id"), Map.of());
                ZaffreClient client = cluster.createClient()) {
            for (int run = 0; run < 3; run++) {
                assertThat(QueryRows.fetchCount(client, sql.formatted("p.score")))
                        .isZero();
            }
            String simulatorId = cluster.listNodeIds().getFirst();
            NodeOptions options = TestNodes.createOptions(
                    simulatorId, cluster.getNode(simulatorId).getRpcAddress().port(), null, Map.of());
            cluster.stopNode(simulatorId);
            DuckDb.writeParquet(
                    dataDirectory.resolve("profile.parquet"), "SELECT range AS id, 2 AS score FROM range(10)");

            try (LookupSimulator _ = new LookupSimulator(options, dataDirectory, List.of("profile:id"), 0, 1)) {
                assertThat(QueryRows.fetchCount(client, sql.formatted(expression)))
                        .isEqualTo(expectedSum);
            }
        }
    }
}
