package dev.zaffre.table.write;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.LinkProbe;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The table {@code t} starts with the ids 0 to 299 in three files. */
@Tag("slow")
class RowChangeTest {
    private static final RowCounts REPEAT = new RowCounts(0, 0, true, 1, 0);

    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void startCluster() {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.compaction_interval", "20ms");
        for (int index = 0; index < 3; index++) {
            DuckDb.writeParquet(
                    cluster.getDataDirectory().resolve("t/" + index + ".parquet"),
                    selectIds(100 * index, 100 * index + 100));
        }
        cluster.importTables(3, 2);
        cluster.startNodes(3);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aDeleteNeitherCopiesFromNorToAWorkerThatIsCutOffFromTheOthers() {
        NodeAddress isolatedAddress = cluster.getWorker("worker-1").transport().getAddress();
        for (String workerId : StorageCluster.listWorkerIds(3)) {
            Transport transport = cluster.getWorker(workerId).transport();
            transport.registerSyncHandler(
                    LinkProbe.PROBE_LINK,
                    (_, peer) -> new LinkProbe.Result(peer.equals(isolatedAddress)
                            == transport.getAddress().equals(isolatedAddress)));
        }

        assertThat(delete("id % 100 = 1")).isEqualTo(3);

        assertThat(listFileIds())
                .isNotEmpty()
                .allSatisfy(fileId ->
                        assertThat(cluster.getWriter().getHolders(fileId)).contains("worker-0", "worker-2"));
        assertThat(readIds()).hasSize(297);
    }

    @Test
    void eachWorkerFollowsItsOwnLinkToAnOuterPartition() throws IOException {
        append(writeSource("shard=9", "SELECT 309 AS id"), null, null);
        for (int index = 0; index < 3; index++) {
            writeSource("worker-%d/shard=%d/batch".formatted(index, index), selectIds(300 + index, 301 + index));
            Files.createSymbolicLink(root.resolve("worker-" + index + "/latest"), Path.of("shard=" + index));
        }

        append(new Source("latest/batch", true, 0), null, null);

        assertThat(delete("shard = id - 300")).isEqualTo(4);
    }

    @Test
    void aDeletionRewritesOnlyThePartlyMatchingFilesAndEarlierQueriesKeepTheirRows() {
        List<Long> fileIds = listFileIds();
        try (TableSnapshot earlier = cluster.getWriter().pinTables()) {
            assertThat(append(writeSource(selectIds(0, 5)), "id < 150", null)).isEqualTo(new RowCounts(5, 150, false));

            assertThat(listFileIds()).hasSize(3).contains(fileIds.get(2)).doesNotContain(fileIds.get(1));
            assertThat(readIds()).hasSize(155).containsSequence(4L, 150L);
            assertThat(cluster.readTable(earlier, "t")).hasSize(300);
        }
        waitUntil("the removed files are deleted", () -> countCopies() == 6);
    }

    @Test
    void changesContinueWithoutAWorkerThatCannotStoreFiles() throws IOException {
        Path tables = cluster.getNodeDirectory("worker-1").resolve("tables");
        Files.move(tables, root.resolve("moved"));
        Files.createFile(tables);

        for (int id = 300; id < 303; id++) {
            append(writeSource(selectIds(id, id + 1)), null, null);
        }
        long deletedCount = delete("id IN (1, 101, 201)");

        Files.delete(tables);
        Files.move(root.resolve("moved"), tables);
        assertThat(deletedCount).isEqualTo(3);
        assertThat(readIds()).hasSize(300).contains(300L, 301L, 302L);
    }

    @Test
    void aRowIsRemovedOnlyIfThePredicateIsTrue() {
        append(writeSource("SELECT 300 AS id, NULL::VARCHAR AS label UNION ALL SELECT 301, 'v1'"), null, null);
        List<Long> fileIds = listFileIds();

        assertThat(List.of("false", "NULL", "id % 1000 = 999", "id NOT IN (1, NULL)"))
                .allMatch(predicate -> delete(predicate) == 0);
        assertThat(listFileIds()).isEqualTo(fileIds);
        assertThat(delete("T.LABEL >= 'v' -- a comment")).isEqualTo(301);
        assertThat(readIds()).containsExactly(300L);
        assertThat(delete("true")).isEqualTo(1);
        assertThat(readIds()).isEmpty();
        assertThat(append(writeSource(selectIds(0, 2)), "id < 9", null)).isEqualTo(new RowCounts(2, 0, false));
    }

    @Test
    void aRefusedChangeLeavesNoRowsAndNoFiles() {
        Source source = writeSource(selectIds(300, 310));

        assertThatThrownBy(() -> append(source, "absent = 1", null))
                .hasMessageContainingAll("predicate", "line 1, column 1", "absent");
        assertThatThrownBy(() -> append(source, "100 / (id - 250) > 0", null)).hasMessageContaining("by zero");
        assertThatThrownBy(() -> append(source, "id IN (SELECT max(id) FROM t)", null))
                .hasMessageContaining("subquery");
        assertThatThrownBy(() -> delete("id > 0 LIMIT 1")).hasMessageContaining("predicate");
        assertThatThrownBy(() -> delete("false) UNION ALL (SELECT 1 FROM t")).hasMessageContaining("predicate");
        assertThatThrownBy(() -> delete("")).hasMessageContaining("predicate");
        assertThatThrownBy(() -> append(writeSource("SELECT 'x' AS id"), null, null))
                .hasMessageContainingAll("BIGINT in t/0.parquet", "VARCHAR in t/new.parquet");
        assertThatThrownBy(() -> append(writeSource("SELECT 1 AS other"), null, null))
                .hasMessageContaining("none of those");
        assertThatThrownBy(() -> append(new Source(source.directory(), false, 3), null, null))
                .hasMessageContaining("--replicas 2");

        assertThat(readIds()).hasSize(300);
        waitUntil("the stored files are deleted", () -> countCopies() == 6);
    }

    @Test
    void concurrentAppendsAppearOnceAndKeepTheirIdentityThroughCompaction() {
        List<Source> sources = IntStream.range(0, 24)
                .mapToObj(index -> writeSource(selectIds(300 + 10 * index, 310 + 10 * index)))
                .toList();
        List<CompletableFuture<RowCounts>> appends;
        try (ExecutorService executor = Executors.newFixedThreadPool(6)) {
            appends = IntStream.range(0, 48)
                    .mapToObj(index ->
                            CompletableFuture.supplyAsync(() -> append(sources.get(index / 2), null, null), executor))
                    .toList();
            assertThat(delete("id % 1000 < 50")).isEqualTo(50);
        }
        assertThat(appends)
                .map(CompletableFuture::join)
                .filteredOn(RowCounts::isRepeat)
                .hasSize(24);

        waitUntil("the small files are merged", () -> listFileIds().size() <= 3 + 12);
        assertThat(readIds()).isEqualTo(LongStream.range(50, 540).boxed().toList());
        assertThat(listFileIds().stream()
                        .skip(3)
                        .map(id -> cluster.getWriter().getHolders(id).getFirst())
                        .distinct())
                .hasSize(3);

        assertThat(sources).allMatch(source -> append(source, null, null).isRepeat());
        assertThat(delete("id >= 300 AND (id / 10 % 2 = 0 OR id % 10 = 0)")).isEqualTo(132);
    }

    @Test
    void anAppendAddsAndWidensColumns() {
        append(writeSource("SELECT 300.5 AS \"ID\", NULL AS note"), null, null);
        append(writeSource("SELECT 301 AS id, 'n' AS \"Note\""), null, null);

        assertThat(delete("id < 299")).isEqualTo(299);
        assertThat(cluster.readTable("t")).hasToString("[[299.0, v2, null], [300.5, null, null], [301.0, null, n]]");
        assertThat(delete("note IS NULL AND id > 300")).isEqualTo(1);
        assertThat(delete("note = 'n'")).isEqualTo(1);
    }

    @Test
    void appendsInheritTheClusteringKeyAndThePartitionColumns() {
        DuckDb.writeParquet(root.resolve("u/zip=00501/a.parquet"), "SELECT 2 - range AS id FROM range(3)");
        Function<String, TableChange> replace = key -> new TableChange(
                Action.REPLACE, "t", new Source(root.resolve("u").toString(), false, 0, List.of(key)));
        assertThatThrownBy(() -> cluster.changeTable(WRITER, replace.apply("absent")))
                .hasMessageContainingAll("absent", "[id, zip]");
        cluster.changeTable(WRITER, replace.apply("ID"));

        DuckDb.writeParquet(root.resolve("u/zip=12345/a.parquet"), "SELECT 4 - range AS id FROM range(2)");
        append(new Source(root.resolve("u/zip=12345").toString(), false, 0), "id IN (1, 3, 4)", null);

        assertThat(cluster.readTable("t"))
                .containsExactly(
                        List.of(0L, "00501"), List.of(2L, "00501"), List.of(3L, "12345"), List.of(4L, "12345"));
    }

    @Test
    void partitionDirectoriesAboveTheSourceGiveValuesAndKeepARepeatARepeat() {
        DuckDb.writeParquet(root.resolve("week=5/a.parquet"), "SELECT 1 AS id, 5 AS week");
        DuckDb.writeParquet(root.resolve("week=6/batch/a.parquet"), "SELECT 2 AS id");
        Source source = new Source(root.resolve("week=5").toString(), false, 0);

        append(source, null, null);
        assertThat(append(source, null, null)).isEqualTo(REPEAT);
        append(new Source(root.resolve("week=6/batch").toString(), false, 0), null, null);
        assertThat(delete("week = 6")).isEqualTo(1);
    }

    @Test
    void workersAppendTheirOwnFilesAndAgreeOnPartitionTypes() {
        List<String> values = List.of("01", "1", "2");
        for (int index = 0; index < 3; index++) {
            DuckDb.writeParquet(
                    root.resolve("worker-" + index + "/load/p=" + values.get(index) + "/a.parquet"),
                    selectIds(index, index + 1));
        }
        Source source = new Source("load", true, 0);

        assertThat(append(source, "true", null)).isEqualTo(new RowCounts(3, 300, false));

        assertThat(cluster.readTable("t")).extracting(List::getLast).isEqualTo(values);
    }

    @Test
    void aLargeAppendedFileIsSpreadOverTheWorkers() {
        append(writeSource("SELECT range AS id FROM range(1900000)"), "true", null);

        assertThat(listFileIds().stream()
                        .map(id -> cluster.getWriter().getHolders(id).getFirst())
                        .distinct())
                .hasSize(3);
        assertThat(delete("id % 100000 = 99999")).isEqualTo(19);
    }

    @Test
    void aChangedSourceDirectoryDoesNotDiscardAppendedRows() {
        Source source = writeSource(selectIds(300, 310));
        append(source, null, null);
        cluster.close();
        DuckDb.writeParquet(cluster.getDataDirectory().resolve("t/3.parquet"), selectIds(0, 1));

        assertThat(cluster.importTables(3, 2)).singleElement().asString().contains("t keeps", "table replace");
        cluster.startNodes(3);

        assertThat(readIds()).hasSize(310);
        assertThat(append(source, null, null)).isEqualTo(REPEAT);
    }

    private static String selectIds(int start, int end) {
        return "SELECT range AS id, 'v' || range % 3 AS label FROM range(" + start + ", " + end + ")";
    }

    private Source writeSource(String query) {
        return writeSource(UUID.randomUUID().toString(), query);
    }

    private Source writeSource(String relativePath, String query) {
        Path directory = root.resolve(relativePath);
        DuckDb.writeParquet(directory.resolve("new.parquet"), query);
        return new Source(directory.toString(), false, 0);
    }

    private RowCounts append(Source source, String predicate, String requestId) {
        return cluster.call(
                WRITER,
                TableAdministration.APPEND_ROWS,
                new Append("T", source, predicate, requestId, false, /* allowsColumnChanges= */ true));
    }

    private long delete(String predicate) {
        return cluster.call(WRITER, TableAdministration.DELETE_ROWS, new Deletion("t", predicate))
                .deletedRowCount();
    }

    private List<Long> readIds() {
        return cluster.readTable("t").stream()
                .map(row -> (Long) row.getFirst())
                .sorted()
                .toList();
    }

    private List<Long> listFileIds() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            return snapshot.listAllSplits(StorageCluster.createScan(snapshot, "t", null)).stream()
                    .map(Split::fileId)
                    .distinct()
                    .toList();
        }
    }

    private int countCopies() {
        return StorageCluster.listWorkerIds(3).stream()
                .mapToInt(id -> cluster.listFiles(id, ".index").size())
                .sum();
    }
}
