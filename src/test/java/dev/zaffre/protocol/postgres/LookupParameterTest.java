package dev.zaffre.protocol.postgres;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.simulator.LookupSimulator;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGStatement;

class LookupParameterTest {
    private static final String SIMULATOR = "lookup-simulator-0";
    private static final List<String> TABLES = List.of("profile:id");

    @Test
    void aParameterFollowsTheTypeOfALookupColumn(@TempDir Path data, @TempDir Path state)
            throws IOException, SQLException {
        DuckDb.writeParquet(data.resolve("profile.parquet"), "SELECT 1 AS id, 1 AS score");
        try (TestCluster cluster = TestCluster.start(data, state, 1, TABLES, Map.of());
                Connection session = SqlSessions.connect(cluster.getUrl());
                PreparedStatement query =
                        session.prepareStatement("SELECT id FROM profile WHERE id = 1 AND score = ?")) {
            query.unwrap(PGStatement.class).setPrepareThreshold(1);
            query.setObject(1, "1", Types.OTHER);
            query.executeQuery().close();
            int port = cluster.getNode(SIMULATOR).getRpcAddress().port();
            cluster.stopNode(SIMULATOR);
            DuckDb.writeParquet(
                    data.resolve("profile.parquet"), "SELECT 1 AS id, 1.75::DOUBLE AS score UNION SELECT 2, 0");
            NodeOptions options = new NodeOptions(
                    SIMULATOR,
                    cluster.getDirectory(SIMULATOR),
                    "127.0.0.1",
                    "127.0.0.1",
                    port,
                    0,
                    null,
                    List.of(),
                    new Configuration(Map.of()));

            try (var _ = new LookupSimulator(options, data, TABLES, 0, 1)) {
                waitUntil(
                        "the coordinator knows the new table",
                        () -> NodeEndpoints.fetchText(cluster.getUrl() + "/v1/tables")
                                .contains("\"row_count\":2"));
                query.setObject(1, "1.75", Types.OTHER);

                try (ResultSet rows = query.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                }
            }
        }
    }
}
