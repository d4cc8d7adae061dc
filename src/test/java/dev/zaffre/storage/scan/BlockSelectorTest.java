package dev.zaffre.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fact table in the order that a dimension's column had at first. Some of its keys are NULL or have no match. */
@Tag("slow")
final class BlockSelectorTest {
    private static final String WORKER = "worker-0";
    private static final String SKIPPED_BLOCKS = "zaffre_skipped_blocks_total";
    private static final String DERIVED_CHUNKS = "zaffre_derived_chunks_total";
    private static final String SUMMARIZED_SPLITS = "zaffre_summarized_splits_total";
    private static final int BLOCK_COUNT = 32;

    private static final String FACTS = """
            SELECT nullif(7919 * number, 0) AS code, amount
            FROM (SELECT (hash(range) %% 3100)::BIGINT AS number, range %% 1000 AS amount FROM range(%d))
            ORDER BY number >= 3000, number %% 30, number""".formatted(4096 * BLOCK_COUNT);

    /** Takes the expression of the group, and the condition on the number of a key. */
    private static final String DIMENSION = """
            SELECT 7919 * number AS code, 'kind ' || nullif(grp, 2) AS kind, grp - 10 AS level, number %% 7 AS cost
            FROM (SELECT range AS number, %s AS grp FROM range(3100) WHERE %s)""";

    private static final String MOVED_GROUP = "CASE WHEN range IN (17, 1500, 2999) THEN 5 ELSE range % 30 END";

    private static final List<String> FILTERS = List.of(
            "kind = 'kind 5'",
            "kind = 'none'",
            "kind <> 'kind 5'",
            "kind IS NULL",
            "kind IN ('kind 17', 'kind 29') AND amount < 500",
            "level BETWEEN -6 AND -4 AND cost = 3",
            "(level = -5 OR level > 18)",
            "level <> -10 AND 100 % (level + 10) = 0");

    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private String dimension = DIMENSION.formatted("range % 30", "range < 3000");

    @BeforeEach
    void startCluster() throws IOException {
        DuckDb.writeParquet(root.resolve("data/f/rows.parquet"), FACTS, "ROW_GROUP_SIZE 65536");
        DuckDb.writeParquet(root.resolve("data/d/rows.parquet"), dimension);
        cluster = TestCluster.start(
                root.resolve("data"),
                root.resolve("state"),
                1,
                List.of(),
                Map.of("storage.report_interval", "100ms", "worker.aggregate_cache", "off"));
        verifyQueries();
        restartWorker(/* damagesFiles= */ false);
    }

    @Test
    void theFirstQueryAfterARefreshSkipsBlocksAndComputesNoColumn() throws IOException {
        assertSkipsBlocks(BLOCK_COUNT - 2);
        replaceDimension(DIMENSION.formatted(MOVED_GROUP, "range < 3000"));
        assertSkipsBlocks(BLOCK_COUNT - 5);
        // The blocks with keys that had no match, or are NULL, may now have any value.
        replaceDimension(DIMENSION.formatted(MOVED_GROUP, "TRUE"));
        assertSkipsBlocks(BLOCK_COUNT - 8);
        verifyQueries();
    }

    @Test
    void answersFollowDeletedAndReturningKeys() throws IOException {
        for (String version : List.of(
                DIMENSION.formatted("range % 30", "range < 3000 AND range % 300 <> 7"),
                DIMENSION.formatted("CASE WHEN range % 300 = 7 THEN 5 ELSE range % 30 END", "TRUE"),
                DIMENSION.formatted("range // 100", "range > 50"),
                DIMENSION.formatted("range", "FALSE"))) {
            replaceDimension(version);
            verifyQueries();
        }
    }

    @Test
    void damagedSummariesAreNotUsed() throws IOException {
        restartWorker(/* damagesFiles= */ true);
        verifyQueries();
    }

    @Test
    void theFirstQueryOfAClusterJoinSkipsBlocksAndComputesNoColumn() throws IOException {
        declareOrder("d.kind, code");

        assertSkipsBlocks(BLOCK_COUNT - 3);
        verifyQueries();
    }

    @Test
    void backgroundSummariesServeALaterDimensionAfterARestart() throws IOException {
        declareOrder("d.kind, code");
        replaceDimension(DIMENSION.formatted(MOVED_GROUP, "range < 3000"));
        restartWorker(/* damagesFiles= */ false);
        awaitSummaries();

        assertThat(cluster.sumMetric(SUMMARIZED_SPLITS)).isZero();
        assertSkipsBlocks(BLOCK_COUNT - 6);
        verifyQueries();
    }

    @Test
    void aRestartedWorkerReplacesLostSummaries() throws IOException {
        declareOrder("d.kind, code");
        cluster.stopNode(WORKER);
        MoreFiles.deleteRecursively(cluster.getDirectory(WORKER).resolve("derived"));
        cluster.startWorker(WORKER);
        awaitSummaries();

        assertSkipsBlocks(BLOCK_COUNT - 3);
    }

    @Test
    void aFileThatTheJoinedColumnHardlyOrdersIsSummarizedOnce() throws IOException {
        declareOrder("amount, d.kind");
        restartWorker(/* damagesFiles= */ false);
        awaitSummaries();

        assertThat(cluster.sumMetric(SUMMARIZED_SPLITS)).isZero();
        verifyQueries();
    }

    /** Rewrites the fact table, so that no query has read its files. */
    private void declareOrder(String columns) throws IOException {
        try (ZaffreClient client = cluster.createClient()) {
            var _ = QueryRows.fetchAll(
                    client,
                    "ALTER TABLE f SET (cluster_join = 'd USING (code)', cluster_by = '%s')".formatted(columns));
        }
        // No file is pending either until the worker has seen the commit.
        Polling.waitUntil("a split is summarized", () -> cluster.sumMetric(SUMMARIZED_SPLITS) > 0);
        awaitSummaries();
        restartWorker(/* damagesFiles= */ false);
    }

    private void awaitSummaries() {
        Polling.waitUntil("no file is pending", () -> cluster.sumMetric("zaffre_summary_pending_files") == 0);
    }

    private void assertSkipsBlocks(int minBlockCount) throws IOException {
        long skippedCount = cluster.sumMetric(SKIPPED_BLOCKS);
        long derivedCount = cluster.sumMetric(DERIVED_CHUNKS);
        verifyQuery(FILTERS.getFirst());
        assertThat(cluster.sumMetric(SKIPPED_BLOCKS) - skippedCount).isGreaterThanOrEqualTo(minBlockCount);
        assertThat(cluster.sumMetric(DERIVED_CHUNKS)).isEqualTo(derivedCount);
    }

    /** A worker that stops completes the writes of its derived files. */
    private void restartWorker(boolean damagesFiles) throws IOException {
        cluster.stopNode(WORKER);
        Random random = new Random(1);
        for (Path family : MoreFiles.listFiles(cluster.getDirectory(WORKER).resolve("derived"))) {
            for (Path file : damagesFiles ? MoreFiles.listFiles(family) : List.<Path>of()) {
                byte[] bytes = Files.readAllBytes(file);
                random.ints(bytes.length / 50, 80, bytes.length).forEach(offset -> bytes[offset]++);
                Files.write(file, bytes);
            }
        }
        cluster.startWorker(WORKER);
    }

    private void replaceDimension(String rows) {
        dimension = rows;
        Path directory = root.resolve("d" + rows.hashCode());
        DuckDb.writeParquet(directory.resolve("rows.parquet"), rows);
        try (Transport transport = TestNodes.startTransport("client")) {
            transport
                    .connect(cluster.getNode(TestCluster.COORDINATOR).getRpcAddress())
                    .call(
                            TableAdministration.CHANGE_TABLE,
                            new TableChange(Action.REPLACE, "d", new Source(directory.toString(), false, 0)),
                            Duration.ofMinutes(2))
                    .join();
        }
    }

    private void verifyQueries() throws IOException {
        for (int run = 0; run < 2; run++) {
            for (String filter : FILTERS) {
                verifyQuery(filter);
            }
        }
    }

    private void verifyQuery(String filter) throws IOException {
        String sql = "SELECT count(*), sum(amount + cost) FROM f JOIN d USING (code) WHERE " + filter;
        String expected = DuckDb.readRows("WITH f AS (FROM '%s'), d AS (%s) %s"
                        .formatted(root.resolve("data/f/rows.parquet"), dimension, sql))
                .getFirst()
                .toString();
        try (ZaffreClient client = cluster.createClient()) {
            assertThat(QueryRows.fetchAll(client, sql).getFirst().replace("\"", ""))
                    .as(sql)
                    .isEqualTo(expected.replace(" ", ""));
        }
    }
}
