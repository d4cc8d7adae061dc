package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stored join indexes, joined columns and cached aggregates never change an answer. */
@Tag("slow")
final class WorkerScanTest {
    private static final String WORKER = "worker-0";
    private static final String FACTS = """
            SELECT range // 8192 AS day, nullif(7919 * (hash(range) %% 3300)::BIGINT, 0) AS code, range %% 1000 AS amount,
                'channel ' || range %% 3 AS channel, md5(range::VARCHAR) AS note,
                nullif(md5((hash(range) %% 3300)::VARCHAR), md5('7')) AS label, nullif(range %% 57, 3) AS high, range %% 59 AS low
            FROM range(%d, %d)""";
    private static final String DIMENSION = """
            SELECT 7919 * range AS code, 'kind ' || nullif(range %% %d, 2) AS kind, md5(range::VARCHAR) AS name, range %% 90 AS cost,
                range // 59 AS high, range %% 59 AS low
            FROM range(%d, %d)""";
    private static final List<String> QUERIES = List.of(
            "SELECT count(*), sum(amount * cost) FROM f JOIN d USING (code) WHERE day BETWEEN 1 AND 3 GROUP BY kind",
            "SELECT count(*), sum(amount * cost) FROM f JOIN d USING (code) WHERE day >= 2 GROUP BY kind",
            "SELECT count(*), sum(amount) FROM f JOIN d USING (code) WHERE kind = 'kind 1' AND cost > 40 GROUP BY channel",
            "SELECT count(*), sum(amount) FROM f JOIN d USING (code) WHERE kind = 'kind 3' AND cost > 40 GROUP BY channel",
            "SELECT count(*), sum(cost) FROM f JOIN d USING (code) WHERE kind IS NULL AND amount = 7",
            "SELECT count(*), sum(cost) FROM f JOIN d USING (code) WHERE kind IS NULL AND amount = 8",
            "SELECT count(*), sum(amount) FROM f JOIN d USING (code) WHERE name LIKE '%ab%' AND cost < 70",
            "SELECT count(name), count(kind) FROM f LEFT JOIN d USING (code)",
            "SELECT count(*), sum(amount) FROM f WHERE NOT EXISTS (SELECT 1 FROM d WHERE d.code = f.code)",
            "SELECT count(*), sum(amount * cost), max(name) FROM f JOIN d ON label = name WHERE day > 0 GROUP BY kind",
            "SELECT count(*), sum(cost), max(d.low) FROM f JOIN d ON f.high = d.high AND f.low = d.low WHERE kind = 'kind 1'",
            "SELECT count(d.high), count(kind) FROM f LEFT JOIN d ON f.high = d.low AND f.low = d.high",
            "SELECT count(*), sum(amount) FROM f WHERE NOT EXISTS (SELECT 1 FROM d WHERE name = label)",
            "SELECT count(*), sum(e.cost) FROM f JOIN d USING (code) JOIN d e ON d.name = e.name",
            "SELECT count(*), sum(cost) FROM f JOIN d ON f.high = d.high AND f.low >= d.low AND f.low <= d.low AND amount + cost > 99 GROUP BY kind",
            "SELECT count(*), sum(cost) FROM f LEFT JOIN d ON f.high = d.high AND f.low >= d.low AND f.low <= d.low AND cost > 9",
            "SELECT count(*), sum(cost * amount) FROM f JOIN d ON f.high = d.high AND d.low < day",
            "SELECT day, amount FROM f WHERE note = md5('12345')",
            "SELECT day, amount FROM f WHERE note IN (md5('5'), md5('44000'), 'absent', NULL) AND amount < 900",
            "SELECT count(*), sum(amount) FROM f GROUP BY code");

    @TempDir
    Path root;

    private TestCluster cluster;
    private String facts = FACTS.formatted(0, 40_000);
    private String dimension = DIMENSION.formatted(7, 0, 3000);

    @BeforeEach
    void startCluster() {
        writeSource("data/f", facts);
        writeSource("data/d", dimension);
        cluster = TestCluster.start(root.resolve("data"), root.resolve("state"), 1, List.of(), Map.of());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void answersFollowChangesOfBothTables() throws IOException {
        verifyQueries();
        assertThat(cluster.sumMetric("zaffre_aggregate_cache_hits_total")).isPositive();

        // The first version deletes and adds keys, and the second adds the deleted ones again.
        for (String version : List.of(DIMENSION.formatted(7, 100, 3100), DIMENSION.formatted(5, 0, 3100))) {
            dimension = version;
            Source source = writeSource("d" + version.hashCode(), version);
            callCoordinator(TableAdministration.CHANGE_TABLE, new TableChange(Action.REPLACE, "d", source));
            verifyQueries();
        }

        Source appended = writeSource("appended", FACTS.formatted(40_000, 45_000));
        callCoordinator(TableAdministration.APPEND_ROWS, new Append("f", appended, null, null));
        callCoordinator(TableAdministration.DELETE_ROWS, new Deletion("f", "day = 2 AND amount < 500"));
        facts = FACTS.formatted(0, 45_000) + " WHERE NOT (day = 2 AND amount < 500)";
        verifyQueries();
    }

    @Test
    void derivedFilesSurviveARestartAndDamagedOnesAreComputedAgain() throws IOException {
        verifyQueries();
        cluster.stopNode(WORKER);
        cluster.startWorker(WORKER);
        verifyQueries();
        assertThat(cluster.sumMetric("zaffre_derived_chunks_total")).isZero();

        cluster.stopNode(WORKER);
        damageDerivedFiles();
        cluster.startWorker(WORKER);

        verifyQueries();
        assertThat(cluster.sumMetric("zaffre_derived_chunks_total")).isPositive();
    }

    /** Changes bytes of a file, truncates it, or gives it the content of another. */
    private void damageDerivedFiles() throws IOException {
        Random random = new Random(1);
        byte[] previous = {};
        int count = 0;
        for (Path family : MoreFiles.listFiles(cluster.getDirectory(WORKER).resolve("derived"))) {
            for (Path file : MoreFiles.listFiles(family)) {
                byte[] original = Files.readAllBytes(file);
                byte[] changed = original.clone();
                random.ints(5, 0, changed.length).forEach(offset -> changed[offset]++);
                changed[random.nextInt(80)]++;
                Files.write(
                        file,
                        List.of(changed, Arrays.copyOf(original, original.length / 2), previous)
                                .get(count++ % 3));
                previous = original;
            }
        }
        assertThat(count).isGreaterThanOrEqualTo(3);
    }

    private <R extends Record> void callCoordinator(RequestType<R, ?> type, R request) {
        try (Transport transport = TestNodes.startTransport("client")) {
            transport
                    .connect(cluster.getNode(TestCluster.COORDINATOR).getRpcAddress())
                    .call(type, request, Duration.ofMinutes(2))
                    .join();
        }
    }

    private Source writeSource(String name, String rows) {
        DuckDb.writeParquet(root.resolve(name).resolve("rows.parquet"), rows, "ROW_GROUP_SIZE 8192");
        return new Source(root.resolve(name).toString(), false, 0);
    }

    /** Repeats each query until its results are cached. */
    private void verifyQueries() throws IOException {
        try (ZaffreClient client = cluster.createClient()) {
            for (String sql : QUERIES) {
                List<String> expected =
                        DuckDb.readRows("WITH f AS (%s), d AS (%s) %s".formatted(facts, dimension, sql)).stream()
                                .map(row -> row.toString().replace(" ", ""))
                                .sorted()
                                .toList();
                for (int run = 0; run < 5; run++) {
                    assertThat(QueryRows.fetchAll(client, sql).stream()
                                    .map(row -> row.replace("\"", ""))
                                    .sorted()
                                    .toList())
                            .as("run %d of %s", run, sql)
                            .isEqualTo(expected);
                }
            }
        }
    }
}
