package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.transaction.TerminatedClients;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SQL writes in a cluster without background compaction, so that only the statements change a table's files. */
final class ForegroundWriteTest {
    private static final int BUCKET_COUNT = 4;
    private static final String LAYOUT = "distribute_by = 'hash(id)', file_rows = 1000, bucket_count = " + BUCKET_COUNT;

    @AutoClose
    private static WriteCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new WriteCluster(root, Map.of("storage.compaction_interval", "1h"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"flight", "postgres"})
    void aLayoutIsChangedOverJdbc(String protocol) throws IOException, SQLException {
        String url = protocol.equals("flight")
                ? cluster.nodes.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false"
                : "jdbc:postgresql://" + URI.create(cluster.nodes.getUrl()).getAuthority() + "/zaffre?user=zaffre";
        cluster.fetchRows("CREATE TABLE " + protocol + " AS SELECT id FROM generate_series(1, 900) g(id)");

        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement();
                PreparedStatement prepared =
                        connection.prepareStatement("ALTER TABLE " + protocol + " SET (bucket_count = 2)")) {
            assertThat(statement.executeUpdate("ALTER TABLE " + protocol + " SET (" + LAYOUT + ")"))
                    .isZero();
            assertThat(cluster.countFiles(protocol)).isEqualTo(BUCKET_COUNT);

            assertThatThrownBy(
                            () -> statement.executeUpdate("ALTER TABLE " + protocol + " SET (cluster_by = 'absent')"))
                    .isInstanceOf(SQLException.class)
                    .hasMessageContaining("absent");

            assertThatThrownBy(() -> statement.executeUpdate("ALTER TABLE " + protocol + " DROP COLUMN id"))
                    .hasMessageContaining("is not supported");

            assertThat(prepared.executeUpdate()).isZero();
            assertThat(cluster.countFiles(protocol)).isEqualTo(2);
        }
        assertThat(cluster.fetchRows("SELECT count(DISTINCT id), count(*) FROM " + protocol))
                .containsExactly("[900,900]");
    }

    /** An append to the tail adds one file, and a distributed append one for each bucket. */
    @Test
    void aSmallAppendIsDistributedWhileTheTailIsAtItsLimit() throws IOException {
        String insert = "INSERT INTO lagging SELECT id FROM generate_series(1, 800) g(id)";
        int tailFileCount = 16 * 1_000 / 800;
        cluster.fetchRows("CREATE TABLE lagging (id bigint) WITH (" + LAYOUT + ")");
        for (int fileCount = 1; fileCount <= tailFileCount; fileCount++) {
            cluster.fetchRows(insert);
            assertThat(cluster.countFiles("lagging")).isEqualTo(fileCount);
        }

        cluster.fetchRows(insert);
        assertThat(cluster.countFiles("lagging")).isEqualTo(tailFileCount + BUCKET_COUNT);

        cluster.fetchRows("ALTER TABLE lagging SET (" + LAYOUT + ")");
        int distributedFileCount = cluster.countFiles("lagging");
        cluster.fetchRows(insert);
        assertThat(cluster.countFiles("lagging")).isEqualTo(distributedFileCount + 1);
        assertThat(cluster.fetchRows("SELECT count(*) FROM lagging GROUP BY id"))
                .hasSize(800)
                .containsOnly("[" + (tailFileCount + 2) + "]");
    }

    @Test
    void aPendingDropDoesNotCommitAfterAnInsertOfNoRows() throws IOException {
        cluster.fetchRows("CREATE TABLE fenced AS SELECT 1 AS id");
        try (Transport client = TestNodes.startTransport("client")) {
            AtomicInteger probeCount = TerminatedClients.terminateAfterFirstProbe(
                    client, () -> cluster.fetchRows("INSERT INTO fenced SELECT 2 WHERE false"));

            assertThat(client.connect(cluster.nodes
                                    .getNode(TestCluster.COORDINATOR)
                                    .getRpcAddress())
                            .call(
                                    TableAdministration.CHANGE_TABLE,
                                    new TableChange(Action.DROP, "fenced", null),
                                    Duration.ofMinutes(1)))
                    .failsWithin(Duration.ofMinutes(2));

            assertThat(probeCount).hasValue(2);
        }
        assertThat(cluster.fetchRows("SELECT * FROM fenced")).containsExactly("[1]");
    }
}
