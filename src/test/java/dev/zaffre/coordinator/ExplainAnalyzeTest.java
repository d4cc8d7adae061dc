package dev.zaffre.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.shell.Destination;
import dev.zaffre.cli.shell.OutputFormat;
import dev.zaffre.cli.shell.StatementRunner;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With three workers and a fan-in of two, the statistics pass through inner nodes of the dispatch tree. */
class ExplainAnalyzeTest {
    private static final int SALE_COUNT = 200_000;

    private static TestCluster cluster;
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        new DatasetGenerator(new DatasetSpec(3, SALE_COUNT, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        cluster = TestCluster.start(
                dataDirectory,
                stateDirectory,
                3,
                List.of("customer_profile:customer_id"),
                Map.of("exchange.fan_in", "2", "lookup_simulator.latency", "50ms"));
        client = cluster.createClient();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void eachStepReportsItsRowsOverAllWorkers() throws IOException {
        String query = "SELECT channel, count(*) FROM sales WHERE quantity > 2 GROUP BY channel";
        long scannedRowCount = QueryRows.fetchCount(client, "SELECT count(*) FROM sales WHERE quantity > 2");
        int groupCount = QueryRows.fetchAll(client, query).size();

        List<String> lines = analyzeQuery(query);
        assertThat(readValue(lines, "Scan sales", "rows")).isEqualTo(scannedRowCount);
        assertThat(readValue(lines, "Scan sales", "tasks")).isGreaterThanOrEqualTo(3);
        assertThat(readValue(lines, "Scan sales", "time")).isPositive();
        assertThat(readValue(lines, "Scan sales", "bytes")).isPositive();
        assertThat(readValue(lines, "Gather", "rows")).isEqualTo(readValue(lines, "Aggregate partial", "rows"));
        assertThat(readValue(lines, "InnerNodes", "rows")).isGreaterThanOrEqualTo(groupCount);
        assertThat(readValue(lines, "Result", "rows")).isEqualTo(groupCount);
        assertThat(lines.getLast()).contains("Total elapsed=", "retries=0");
    }

    @Test
    void aLookupJoinWaitsForTheLatencyOfTheStore() throws IOException {
        List<String> lines = analyzeQuery(
                "SELECT s.sale_id, c.segment FROM sales s LEFT JOIN customer_profile c USING (customer_id)");

        assertThat(readValue(lines, "LookupJoin", "wait")).isPositive();
        assertThat(readValue(lines, "LookupJoin", "rows")).isEqualTo(SALE_COUNT);
        assertThat(readValue(lines, "Result", "rows")).isEqualTo(SALE_COUNT);
    }

    @Test
    void thePlanOfASubqueryIsMeasuredToo() throws IOException {
        List<String> lines =
                analyzeQuery("SELECT count(*) FROM store WHERE store_id < (SELECT avg(quantity) FROM sales)");

        assertThat(lines.getFirst()).contains("private");
        assertThat(readValue(lines, "Scan sales", "rows")).isEqualTo(SALE_COUNT);
        assertThat(readValue(lines, "BuildImage", "time")).isPositive();
    }

    @Test
    void theResultOfASubqueryNarrowsTheScan() throws IOException {
        List<String> lines =
                analyzeQuery("SELECT quantity FROM sales WHERE sale_date = (SELECT max(sale_date) FROM sales)");

        assertThat(readValue(lines, Pattern.quote("Scan sales[sale_date, quantity]"), "rows"))
                .isEqualTo(readValue(lines, "Result", "rows"));
    }

    @Test
    void aFailureOfTheQueryIsTheError() {
        QueryRows.assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> analyzeQuery("SELECT 1 / (quantity - 1) FROM sales"));
        QueryRows.assertFailure(ErrorCode.INVALID_SQL, () -> analyzeQuery(""));
    }

    @Test
    void flightSqlBindsParameters() throws SQLException {
        List<String> lines = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection(
                        cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false");
                PreparedStatement statement =
                        connection.prepareStatement("explain analyze SELECT * FROM store WHERE store_id < ?")) {
            statement.setInt(1, 7);
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    lines.add(rows.getString("plan"));
                }
            }
        }

        assertThat(readValue(lines, "Result", "rows")).isEqualTo(7);
    }

    @Test
    void theShellPrintsTheOutline() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new StatementRunner(client, OptionalLong.empty(), new PrintWriter(Writer.nullWriter()), false)
                .runStatement(
                        "EXPLAIN ANALYZE SELECT * FROM sales LIMIT 5",
                        new Destination(output, OutputFormat.TABLE, /* isFile= */ false));

        assertThat(readValue(output.toString(UTF_8).lines().toList(), "Result", "rows"))
                .isEqualTo(5);
    }

    private static List<String> analyzeQuery(String sql) throws IOException {
        return QueryRows.fetchAll(client, "EXPLAIN ANALYZE " + sql);
    }

    /** Returns a number, without its unit, from the statistics of the first step that contains {@code step}. */
    private static double readValue(List<String> lines, String step, String name) {
        String text = String.join("\n", lines);
        Matcher value =
                Pattern.compile("  " + step + ".*\n.* " + name + "=([\\d.]+)").matcher(text);
        assertThat(value.find()).as("%s of %s in\n%s", name, step, text).isTrue();
        return Double.parseDouble(value.group(1));
    }
}
