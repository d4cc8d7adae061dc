package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.QueryRows;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CatalogLeaseTest {
    @Test
    void aCoordinatorWithoutALeaseRefusesEveryStatementAndIsNotReady(@TempDir Path directory) throws Exception {
        Configuration configuration = new Configuration(
                Map.of("node.cpu_count", "2", "node.memory", "1GB", "coordinator.minimum_workers", "0"));
        NodeOptions options = new NodeOptions(
                "coordinator-0", directory, "127.0.0.1", "127.0.0.1", 0, 0, null, List.of(), configuration);

        try (Coordinator coordinator = new Coordinator(options, 0);
                ZaffreClient client = new ZaffreClient(List.of(URI.create(coordinator.getHttpUrl())));
                BufferAllocator allocator = new RootAllocator();
                FlightSqlClient flight =
                        new FlightSqlClient(FlightClient.builder(allocator, new Location(coordinator.getFlightUrl()))
                                .build())) {
            for (String sql : List.of("SELECT 1", "SHOW TABLES", "EXPLAIN ANALYZE SELECT 1", "SELECT * FROM absent")) {
                QueryRows.assertFailure(ErrorCode.BUSY, () -> client.submit(QueryRequest.of(sql)));
            }
            assertThatThrownBy(() -> readTables(flight)).hasMessageContaining("no catalog lease");
            assertThat(NodeEndpoints.fetchText(coordinator.getHttpUrl() + "/health/live"))
                    .isEqualTo("{\"ready\":false}");
        }
    }

    private static void readTables(FlightSqlClient flight) throws Exception {
        FlightInfo tables = flight.getTables(null, null, null, null, false);
        try (FlightStream stream =
                flight.getStream(tables.getEndpoints().getFirst().getTicket())) {
            stream.next();
        }
    }
}
