package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.external.ExportManifest;
import dev.zaffre.storage.object.FaultyProxy;
import dev.zaffre.storage.object.FaultyProxy.Fault;
import dev.zaffre.storage.object.S3Server;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loses the coordinator, or the source's snapshot, at a seeded request of a load, a synchronization or an export. */
@Tag("slow")
@EnabledIf(S3Server.IS_INSTALLED)
class InterruptedTransferTest {
    private static final int FILE_COUNT = 6;

    @TempDir
    Path root;

    private final S3Server server = S3Server.getShared();
    private final String prefix = server.createPrefix();
    private FaultyProxy proxy;
    private LoadCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        proxy = new FaultyProxy(server.getPort());
        Map<String, String> settings = new HashMap<>(server.getSettings());
        settings.put("s3.endpoint", proxy.getUrl());
        cluster = new LoadCluster(root, settings);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
        proxy.close();
    }

    /** Each file is read once for its footer, and once for its rows. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void anAppendWhoseCoordinatorIsLostChangesNothingAndCanBeRepeated(long seed) throws Exception {
        for (int index = 0; index < FILE_COUNT; index++) {
            DuckDb.writeParquet(
                    root.resolve("source/" + index + ".parquet"),
                    "SELECT range AS id FROM range(%d, 600, %d)".formatted(index, FILE_COUNT));
        }
        server.uploadFiles(root.resolve("source"), prefix);
        cluster.fetchRows("CREATE TABLE t AS SELECT -1::BIGINT AS id");

        loseCoordinator(
                selectRequest("GET \\S+\\.parquet", FILE_COUNT + 1 + new Random(seed).nextInt(FILE_COUNT)),
                () -> cluster.appendFiles("t", prefix));

        assertThat(cluster.fetchRows("SELECT count(*) FROM t")).containsExactly("[1]");
        cluster.appendFiles("t", prefix);
        assertThat(cluster.fetchRows("SELECT count(*), count(DISTINCT id) FROM t"))
                .containsExactly("[601,601]");
    }

    @ParameterizedTest
    @CsvSource({"iceberg_v2, 2, 1", "delta_classic, 1, 2"})
    void aSynchronizationWhoseCoordinatorIsLostKeepsTheEarlierSnapshot(String name, int version, long seed)
            throws Exception {
        LakehouseTable source = addTable(name, version);
        source.publishVersion(5);

        loseCoordinator(
                selectRequest("GET \\S+(?<!checkpoint)\\.parquet", 1 + new Random(seed).nextInt(4)),
                () -> cluster.syncTable("t", null));

        cluster.assertHasVersion("t", source, version);
        cluster.syncTable("t", null);
        cluster.assertHasVersion("t", source, 5);
    }

    @ParameterizedTest
    @CsvSource({"PUT \\S+partNumber, 2", "POST \\S+uploadId, 2", "PUT \\S+_manifest, 1", "DELETE \\S+_incomplete, 1"})
    void anExportWhoseCoordinatorIsLostIsCompleteOrRefused(String requestPattern, int requestNumber) throws Exception {
        cluster.fetchRows("""
                CREATE TABLE t WITH (file_rows = 300000) AS
                SELECT a::BIGINT * 10000 + b AS id FROM generate_series(1, 1100) AS a, generate_series(1, 1100) AS b""");

        loseCoordinator(
                selectRequest(requestPattern, requestNumber), () -> cluster.fetchRows("COPY t TO '" + prefix + "'"));

        boolean isComplete = requestPattern.startsWith("DELETE");
        assertThat(server.getStore()
                        .findObject(prefix + "/" + ExportManifest.NAME)
                        .isPresent())
                .isEqualTo(isComplete);
        if (isComplete) {
            cluster.addTable("copied", prefix);
            assertThat(cluster.fetchRows("SELECT count(*), count(DISTINCT id) FROM copied"))
                    .containsExactly("[1210000,1210000]");
        } else {
            assertThatThrownBy(() -> cluster.addTable("copied", prefix)).hasMessageContaining("is incomplete");
        }
    }

    @Test
    void aCompleteExportSucceedsWithoutACatalogQuorum() {
        runAtManifestUpload(() -> StorageCluster.listWorkerIds(3).forEach(cluster.nodes::stopNode));

        assertThat(cluster.fetchRows("COPY (SELECT 1 AS id) TO '" + prefix + "'"))
                .containsExactly("[1]");
    }

    @Test
    void anExportThatIsCancelledAtItsManifestIsInDoubtInATransactionBlock() throws SQLException {
        CompletableFuture<Boolean> response = new CompletableFuture<>();
        try (Connection connection = connectSession();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            runAtManifestUpload(() -> {
                assertThatCode(statement::cancel).doesNotThrowAnyException();
                response.join();
            });

            assertExportIsInDoubt(statement, "");
        } finally {
            response.complete(true);
        }
    }

    @Test
    void anExportCommitsTheEarlierStatementsOfItsQueryOrIsInDoubt() throws SQLException {
        cluster.fetchRows("CREATE TABLE t (id int)");
        try (Connection connection = connectSession();
                Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO t VALUES (1); COPY t TO '" + server.createPrefix() + "'");
            assertThat(cluster.fetchRows("TABLE t")).containsExactly("[1]");
            runAtManifestUpload(() -> cluster.fetchRows("DROP TABLE t"));

            assertExportIsInDoubt(statement, "INSERT INTO t VALUES (2);");
        }
    }

    private Connection connectSession() throws SQLException {
        return DriverManager.getConnection(cluster.nodes.getUrl().replace("http:", "jdbc:postgresql:")
                + "/zaffre?user=ann&preferQueryMode=simple");
    }

    private void runAtManifestUpload(Runnable action) {
        AtomicBoolean hasRun = new AtomicBoolean();
        proxy.setPolicy(request -> {
            if (request.startsWith("PUT") && request.contains(ExportManifest.NAME) && !hasRun.getAndSet(true)) {
                action.run();
            }
            return FaultyProxy.Fault.NONE;
        });
    }

    private void assertExportIsInDoubt(Statement statement, String earlierSql) {
        assertThatThrownBy(() -> statement.execute(earlierSql + "COPY (SELECT 1 AS id) TO '" + prefix + "'"))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40003"));
    }

    /** The expiry deletes the data files, the delete files and the manifests, while the nodes have read only some of them. */
    @ParameterizedTest
    @CsvSource({"iceberg_v2, 2, false", "iceberg_v2, 2, true", "delta_classic, 1, false", "delta_classic, 1, true"})
    void aSnapshotThatExpiresWhileItIsReadLeavesTheTableUnchanged(String name, int version, boolean isReplacement) {
        LakehouseTable source = addTable(name, version);
        Runnable command = isReplacement
                ? () -> cluster.changeTable(
                        TableAdministration.Action.REPLACE,
                        "t",
                        LoadCluster.createSource(prefix, Map.of(), SourceOptions.NONE))
                : () -> cluster.syncTable("t", null);
        Random random = new Random(version);
        for (int requestNumber :
                IntStream.of(1, 2 + random.nextInt(2), 4 + random.nextInt(2)).toArray()) {
            source.publishVersion(5);
            Predicate<String> isSelected = selectRequest("GET \\S+\\.(parquet|avro)", requestNumber);
            proxy.setPolicy(request -> {
                if (isSelected.test(request)) {
                    server.getStore().listObjects(prefix).stream()
                            .map(StoredObject::location)
                            .filter(location -> location.matches(".*\\.(parquet|avro)"))
                            .forEach(server.getStore()::deleteObject);
                }
                return Fault.NONE;
            });

            QueryRows.assertFailure(ErrorCode.DATA_CORRUPT, command::run);

            cluster.assertHasVersion("t", source, version);
        }
        source.publishVersion(5);
        command.run();
        cluster.assertHasVersion("t", source, 5);
    }

    private LakehouseTable addTable(String name, int version) {
        LakehouseTable source = new LakehouseTable(name, server.getStore(), prefix);
        source.publishVersion(version);
        cluster.addTable("t", prefix);
        return source;
    }

    /** Returns a predicate that is true once: for the request that is the {@code requestNumber}th to start with {@code pattern}. */
    private static Predicate<String> selectRequest(String pattern, int requestNumber) {
        AtomicInteger count = new AtomicInteger();
        return request -> request.matches("(?s)" + pattern + ".*") && count.incrementAndGet() == requestNumber;
    }

    /** From the selected request on, the old nodes cannot reach the server, so that they clean up as little as after a crash. */
    private void loseCoordinator(Predicate<String> isSelected, Runnable command) throws Exception {
        CompletableFuture<Boolean> isReached = new CompletableFuture<>();
        proxy.setPolicy(request -> {
            if (isSelected.test(request)) {
                isReached.complete(true);
            }
            return isReached.isDone() ? Fault.DISCONNECT : Fault.NONE;
        });
        var _ = CompletableFuture.runAsync(command, BlockingTasks::start)
                .whenComplete((_, _) -> isReached.complete(false));
        assertThat(isReached.get(2, TimeUnit.MINUTES))
                .as("the command sends the selected request")
                .isTrue();
        cluster.nodes.stopNode(TestCluster.COORDINATOR);
        stopCluster();
        startCluster();
    }
}
