package dev.zaffre.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.TestCluster;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a cluster with DuckDB on the 22 queries of TPC-H. */
@Tag("slow")
class TpchTest {
    private static final TpchTables TABLES = new TpchTables(0.05, 3, 20_000);
    /** Gives the small tables the plans of large ones. */
    private static final Map<String, String> SETTINGS =
            Map.of("exchange.rows_per_task", "20000", "planner.shared_image_row_limit", "100000");

    private static DuckDbOracle oracle;
    private static TestCluster cluster;
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException, SQLException {
        oracle = new DuckDbOracle();
        TABLES.create(oracle, dataDirectory);
        cluster = TestCluster.start(dataDirectory, stateDirectory, 3, List.of(), SETTINGS);
        client = cluster.createClient();
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        client.close();
        cluster.close();
        oracle.close();
    }

    static IntStream listQueryNumbers() {
        return IntStream.rangeClosed(1, 22);
    }

    @ParameterizedTest(name = "Q{0}")
    @MethodSource("listQueryNumbers")
    void resultEqualsThatOfDuckDb(int queryNumber) throws IOException, SQLException {
        TestQuery query = TestQuery.fromHandwritten(readQuery(queryNumber));
        QueryResult expected = oracle.runQuery(query.sql());

        assertThat(expected.rows()).isNotEmpty();
        assertThat(expected.findDifference(QueryResult.fetch(client, query.sql()), query.isOrderedColumn()))
                .isEmpty();
    }

    /** Returns the text that the generator ships, with the view of Q15 as a WITH query. */
    private static String readQuery(int queryNumber) throws IOException {
        try (InputStream text =
                requireNonNull(TpchTable.class.getResourceAsStream("queries/q" + queryNumber + ".sql"))) {
            return new String(text.readAllBytes(), UTF_8)
                    .replaceFirst("CREATE OR REPLACE VIEW (\\w+) AS([^;]*);", "WITH $1 AS ($2)");
        }
    }
}
