package dev.zaffre.differential;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Futures;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A cluster and a DuckDB database that get the same changes. A change that the cluster refuses throws, and reaches neither. */
final class MirroredTables implements AutoCloseable {
    static final int WORKER_COUNT = 3;

    final DuckDbOracle oracle = new DuckDbOracle();
    final TestCluster cluster;
    final ZaffreClient client;

    private final Transport commands = TestNodes.startTransport("client");
    private final Path root;
    private int fileCount;

    /** Starts without stored tables. {@code profileQuery} gives the rows of the lookup table {@code profiles}. */
    MirroredTables(Path root, String profileQuery, Map<String, String> settings) throws IOException, SQLException {
        this.root = root;
        oracle.execute("SET error_on_division_by_zero = false");
        oracle.execute("CREATE TABLE profiles AS " + profileQuery);
        DuckDb.writeParquet(root.resolve("data/profiles/0.parquet"), profileQuery);
        cluster = TestCluster.start(
                root.resolve("data"), root.resolve("state"), WORKER_COUNT, List.of("profiles:id"), settings);
        client = cluster.createClient();
    }

    /** {@code action} is ADD or REPLACE. */
    void loadTable(Action action, String tableName, String query, Map<String, String> properties) throws SQLException {
        runCommand(
                TableAdministration.CHANGE_TABLE, new TableChange(action, tableName, writeSource(query, properties)));
        oracle.execute("CREATE OR REPLACE TABLE " + tableName + " AS " + query);
    }

    /** Also deletes the rows of {@code replacedPredicate}, if that is not null. */
    void appendRows(String tableName, String query, String replacedPredicate) throws SQLException {
        runCommand(
                TableAdministration.APPEND_ROWS,
                new TableAdministration.Append(tableName, writeSource(query, Map.of()), replacedPredicate, null));
        oracle.execute("DELETE FROM " + tableName + " WHERE " + Objects.requireNonNullElse(replacedPredicate, "FALSE"));
        oracle.execute("INSERT INTO " + tableName + " " + query);
    }

    void deleteRows(String tableName, String predicate) throws SQLException {
        runCommand(TableAdministration.DELETE_ROWS, new TableAdministration.Deletion(tableName, predicate));
        oracle.execute("DELETE FROM " + tableName + " WHERE " + predicate);
    }

    void execute(String sql, String oracleSql) throws IOException, SQLException {
        QueryResult.fetch(client, sql);
        oracle.execute(oracleSql);
    }

    @Override
    public void close() throws SQLException {
        commands.close();
        client.close();
        cluster.close();
        oracle.close();
    }

    private TableAdministration.Source writeSource(String query, Map<String, String> properties) {
        Path path = root.resolve("source-" + fileCount++ + ".parquet");
        DuckDb.writeParquet(path, query);
        return new TableAdministration.Source(path.toString(), false, 0, null, properties);
    }

    private <H, R> void runCommand(RequestType<H, R> type, H request) {
        var _ = Futures.getResult(
                commands.connect(cluster.getNode(TestCluster.COORDINATOR).getRpcAddress())
                        .call(type, request, Duration.ofMinutes(2)));
    }
}
