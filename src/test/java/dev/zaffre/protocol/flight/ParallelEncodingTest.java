package dev.zaffre.protocol.flight;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.TestCluster;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The result is spooled before it is read, so its pages are large enough for several threads. */
@Timeout(120)
class ParallelEncodingTest {
    private static final int ROW_COUNT = 300_000;
    private static final String QUERY =
            "SELECT id, repeat('x', CASE WHEN id % 100000 BETWEEN 40000 AND 45000 THEN 2000 ELSE 30 END) FROM items ORDER BY id";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        DuckDb.writeParquet(
                directory.resolve("data/items/0.parquet"), "SELECT range AS id FROM range(" + ROW_COUNT + ")");
        cluster = TestCluster.start(directory.resolve("data"), directory.resolve("state"), 1, List.of(), Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void rowsKeepTheirOrderWhenWideRowsEndAPartEarly() throws Exception {
        assertThat(readRows(Long.MAX_VALUE)).isEqualTo(ROW_COUNT);
    }

    @Test
    void aCancelledStreamFreesItsParts() throws Exception {
        assertThat(readRows(10_000)).isLessThan(ROW_COUNT);
    }

    /** Checks at least {@code minRowCount} rows or all, and then that the coordinator frees the stream's memory. */
    private static long readRows(long minRowCount) throws Exception {
        long rowCount = 0;
        try (BufferAllocator allocator = new RootAllocator();
                FlightSqlClient client = new FlightSqlClient(
                        FlightClient.builder(allocator, new Location(URI.create(cluster.getFlightUrl())))
                                .build())) {
            var ticket = client.execute(QUERY).getEndpoints().getFirst().getTicket();
            waitUntil(
                    "the query is spooled",
                    () -> NodeEndpoints.fetchText(cluster.getUrl() + "/v1/queries?state=SPOOLED")
                            .contains("query_id"));
            try (FlightStream stream = client.getStream(ticket)) {
                while (rowCount < minRowCount && stream.next()) {
                    BigIntVector ids = (BigIntVector) stream.getRoot().getVector(0);
                    VarCharVector texts = (VarCharVector) stream.getRoot().getVector(1);
                    for (int row = 0; row < ids.getValueCount(); row++, rowCount++) {
                        boolean isWide = rowCount % 100_000 >= 40_000 && rowCount % 100_000 <= 45_000;
                        assertThat(ids.get(row)).isEqualTo(rowCount);
                        assertThat(texts.getValueLength(row)).isEqualTo(isWide ? 2000 : 30);
                    }
                }
            }
        }
        waitUntil("the spool is empty", () -> cluster.sumMetric("zaffre_spool_allocated_bytes") == 0);
        return rowCount;
    }
}
