package dev.zaffre.lookup;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static dev.zaffre.testing.QueryRows.fetchAll;
import static dev.zaffre.testing.QueryRows.fetchCount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.table.load.DirectoryImport;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives a stored table and a lookup table the same name. */
class LookupTableNameTest {
    @TempDir
    Path directory;

    private Source source;

    @BeforeEach
    void writeTable() {
        DuckDb.writeParquet(directory.resolve("data/profile/0.parquet"), "SELECT 1 AS id, 7 AS score");
        source = new Source(directory.resolve("data/profile").toString(), false, 1);
    }

    @Test
    void aLookupTableReplacesAnImportWhichCanOnlyBeDropped() throws IOException {
        startCluster(List.of(), Map.of()).close();
        try (TestCluster cluster = startCluster(List.of("profile:id"), Map.of());
                ZaffreClient client = cluster.createClient()) {
            assertThat(fetchAll(client, "SHOW TABLES")).hasSize(1);
            assertThat(fetchCount(client, "SELECT score FROM profile WHERE id = 1"))
                    .isEqualTo(7);
            assertRefused(cluster, TableAdministration.APPEND_ROWS, new Append("profile", source, null, null));
            assertRefused(cluster, TableAdministration.DELETE_ROWS, new Deletion("profile", "id = 1"));
            assertRefused(
                    cluster, TableAdministration.CHANGE_TABLE, new TableChange(Action.REPLACE, "profile", source));

            assertThat(callCoordinator(
                                    cluster,
                                    TableAdministration.CHANGE_TABLE,
                                    new TableChange(Action.DROP, "profile", null))
                            .tables())
                    .isEmpty();

            assertRefused(cluster, TableAdministration.CHANGE_TABLE, new TableChange(Action.ADD, "Profile", source));
            assertThat(fetchCount(client, "SELECT score FROM profile WHERE id = 1"))
                    .isEqualTo(7);
        }
    }

    @Test
    void aLaterLookupTableDoesNotHideAnAddedTable() throws IOException {
        try (TestCluster cluster = startCluster(List.of(), Map.of())) {
            callCoordinator(cluster, TableAdministration.CHANGE_TABLE, new TableChange(Action.ADD, "added", source));
        }
        // EXPLAIN does not connect to the endpoint.
        Path file = Files.writeString(directory.resolve("redis.json"), """
                {"endpoints": ["redis://127.0.0.1:%d"],
                 "tables": [{"name": "added", "key_column": "id", "key_prefix": "", "columns": {"id": "INTEGER"}}]}
                """.formatted(NodeEndpoints.findFreePort()));
        String sql = "EXPLAIN SELECT id FROM added WHERE id = 1";
        try (TestCluster cluster = startCluster(List.of(), Map.of("lookup.redis_file", file.toString()));
                ZaffreClient client = cluster.createClient()) {
            assertFailure(ErrorCode.INVALID_SQL, () -> fetchAll(client, sql));

            callCoordinator(cluster, TableAdministration.CHANGE_TABLE, new TableChange(Action.DROP, "added", null));

            assertThat(fetchAll(client, sql)).anyMatch(line -> line.contains("Lookup"));
        }
    }

    @Test
    void aReplacedImportIsNotReadBeforeTheStoreHasAnswered() throws IOException, SQLException {
        String sql = "SELECT score FROM profile WHERE id = 1";
        Map<String, String> settings = Map.of("lookup.endpoints", "127.0.0.1:" + NodeEndpoints.findFreePort());
        try (TestCluster cluster = startCluster(List.of(), settings);
                ZaffreClient client = cluster.createClient()) {
            importTables(cluster, Set.of("Profile", "scores"));

            assertFailure(ErrorCode.LOOKUP_FAILED, () -> fetchAll(client, sql));
            assertRefused(cluster, TableAdministration.CHANGE_TABLE, new TableChange(Action.ADD, "scores", source));
            try (Connection session = SqlSessions.connect(cluster.getUrl())) {
                SqlSessions.execute(session, "CREATE SCHEMA archive; CREATE TABLE archive.profile (id int, score int)");
                SqlSessions.execute(session, "SET search_path = public, archive");
                for (String statement : List.of(sql, "DROP TABLE profile")) {
                    assertThatThrownBy(() -> SqlSessions.execute(session, statement))
                            .hasMessageContaining("LOOKUP_FAILED");
                }
            }

            importTables(cluster, Set.of());

            assertThat(fetchCount(client, sql)).isEqualTo(7);
        }
    }

    private void importTables(TestCluster cluster, Set<String> lookupTableNames) {
        callCoordinator(
                cluster,
                DirectoryImport.IMPORT_TABLES,
                new DirectoryImport.Request(directory.resolve("data"), lookupTableNames, List.of("worker-0"), 1));
    }

    private TestCluster startCluster(List<String> lookupTables, Map<String, String> settings) {
        return TestCluster.start(directory.resolve("data"), directory.resolve("state"), 1, lookupTables, settings);
    }

    private static <H> void assertRefused(TestCluster cluster, RequestType<H, ?> type, H request) {
        assertFailure(ErrorCode.INVALID_REQUEST, () -> callCoordinator(cluster, type, request));
    }

    private static <H, R> R callCoordinator(TestCluster cluster, RequestType<H, R> type, H request) {
        try (Transport transport = TestNodes.startTransport("client")) {
            return Futures.getResult(transport
                    .connect(cluster.getNode(TestCluster.COORDINATOR).getRpcAddress())
                    .call(type, request, Duration.ofMinutes(1)));
        }
    }
}
