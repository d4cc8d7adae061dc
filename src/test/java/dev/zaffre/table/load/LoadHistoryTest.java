package dev.zaffre.table.load;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each table starts with the ids 0 and 1, from {@code base/a.parquet}. */
class LoadHistoryTest {
    private static final RowCounts REPEATED_REQUEST = new RowCounts(0, 0, true);
    private static StorageCluster cluster;

    @TempDir
    Path root;

    private TestTable table;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = startCluster(directory, 2);
    }

    private static StorageCluster startCluster(Path directory, int workerCount) {
        StorageCluster started = new StorageCluster(directory);
        started.setSetting("storage.recovery_timeout", "100ms");
        started.startNodes(workerCount);
        return started;
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void addTable() {
        table = new TestTable(cluster, root.getFileName().toString(), root, false);
        table.writeIds("base/a.parquet", 0, 2);
        table.loadTable(Action.ADD, "base");
    }

    @Test
    void anAppendLoadsOnlyTheNewFilesOfADirectory() {
        assertThat(table.appendFiles("base")).isEqualTo(new RowCounts(0, 0, true, 1, 0));
        table.writeIds("base/b.parquet", 2, 3);
        table.writeIds("base/c.parquet._COPYING_", 9, 10);
        assertThat(table.appendFiles("base")).isEqualTo(new RowCounts(1, 0, false, 1, 0));
        assertThat(table.appendFiles("base/b.parquet").isRepeat()).isTrue();
        table.writeIds("base/b.parquet", 3, 4);
        assertThatThrownBy(() -> table.appendFiles("base"))
                .hasMessageContainingAll("base/b.parquet was changed", "--request-id", "--new-files-only");
        assertThatThrownBy(() -> table.appendNewFiles("base", null)).hasMessageContaining("base/b.parquet was changed");
        assertThatThrownBy(() -> table.appendNewFiles("base", "id")).hasMessageContaining("base/b.parquet was changed");
        assertThat(table.appendFiles("base", null, "id")).isEqualTo(new RowCounts(1, 0, false, 1, 1));
        assertThat(table.appendFiles("base").isRepeat()).isTrue();
        assertThat(table.readIds()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void aFileIsAmbiguousAfterAPartialDeleteAndNewAfterACompleteOne() {
        table.deleteRows("id = 0");
        assertThatThrownBy(() -> table.appendFiles("base"))
                .hasMessageContainingAll(
                        "base/a.parquet", "a delete may have removed", "--request-id", "--new-files-only");
        table.deleteRows("id = 1");
        assertThat(table.appendFiles("base")).isEqualTo(new RowCounts(2, 0, false));
        assertThat(table.appendFiles("base").isRepeat()).isTrue();
    }

    @Test
    void aDeleteInOneFileLeavesTheOtherFilesOfItsLoadRepeats() {
        table.writeIds("inbox/a.parquet", 10, 12);
        table.writeIds("inbox/b.parquet", 20, 22);
        table.appendFiles("inbox");
        table.deleteRows("id >= 20 OR id % 100 = 99");
        assertThat(table.appendFiles("inbox/a.parquet").isRepeat()).isTrue();
        assertThatThrownBy(() -> table.appendFiles("inbox"))
                .hasMessageContainingAll(
                        "inbox/b.parquet", "its rows were deleted", "--request-id", "--new-files-only");
        assertThat(table.appendNewFiles("inbox", null).isRepeat()).isTrue();
        assertThat(table.appendFiles("inbox", null, "id")).isEqualTo(new RowCounts(2, 0, false, 1, 0));
    }

    @Test
    void aSourceOfOnlyDeletedFilesIsLoadedAgainUnlessOnlyNewFilesCount() {
        table.writeIds("inbox/a.parquet", 10, 12);
        table.writeIds("inbox/b.parquet", 20, 22);
        table.writeIds("inbox/empty.parquet", 0, 0);
        table.appendFiles("inbox");
        table.deleteRows("id >= 10");
        assertThat(table.appendNewFiles("inbox", null).isRepeat()).isTrue();

        table.writeIds("inbox/b.parquet", 20, 23);
        table.writeIds("inbox/empty.parquet", 0, 0);
        table.appendFiles("inbox");

        assertThat(table.readIds()).containsExactly(0L, 1L, 10L, 11L, 20L, 21L, 22L);
    }

    @Test
    void aFileWithoutRowsMayGetSome() {
        table.writeIds("base/b.parquet", 0, 0);
        table.appendFiles("base");
        table.writeIds("base/b.parquet", 2, 3);

        assertThat(table.appendFiles("base")).isEqualTo(new RowCounts(1, 0, false, 1, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"day=2", "day=__HIVE_DEFAULT_PARTITION__"})
    void identicalContentIsAmbiguousOnlyWithTheSamePartitionValues(String partition) {
        List.of("copy", "day=1", partition, "export/" + partition)
                .forEach(directory -> table.writeIds(directory + "/b.parquet", 0, 2));
        assertThatThrownBy(() -> table.appendFiles("copy"))
                .hasMessageContainingAll("copy/b.parquet is identical", "base/a.parquet");
        table.appendFiles("day=1");
        table.appendFiles(partition);
        assertThatThrownBy(() -> table.appendFiles("export")).hasMessageContaining("is identical");
        assertThat(table.readIds()).hasSize(6);
    }

    @Test
    void aMovedFileIsAmbiguousUnderAnotherSpellingOfItsPartitionValue() throws IOException {
        table.writeIds("month=01/a.parquet", 2, 4);
        table.appendFiles("month=01");
        Files.move(root.resolve("month=01"), root.resolve("month=1"));
        assertThatThrownBy(() -> table.appendFiles("month=1")).hasMessageContaining("is identical");
        table.createLink("month=01", "month=1");
        assertThatThrownBy(() -> table.appendFiles("month=01"))
                .hasMessageContaining("month=1/a.parquet, which is identical");
        assertThat(table.readIds()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void filesWithoutRowsAreNeverAmbiguous() {
        for (String directory : List.of("monday", "tuesday")) {
            table.writeIds(directory + "/a.parquet", 0, 0);
            assertThat(table.appendFiles(directory).isRepeat()).isFalse();
            assertThat(table.appendFiles(directory).isRepeat()).isTrue();
        }
    }

    @Test
    void aNewRequestIdLoadsTheAmbiguousFilesOrElseAllFiles() {
        table.writeIds("base/copy.parquet", 0, 2);
        table.writeIds("base/new.parquet", 2, 3);
        assertThat(table.appendNewFiles("base", null)).isEqualTo(new RowCounts(1, 0, false, 2, 0));
        assertThat(table.appendFiles("base", null, "first")).isEqualTo(new RowCounts(2, 0, false, 2, 1));
        assertThat(table.appendFiles("base", null, "first")).isEqualTo(REPEATED_REQUEST);
        assertThat(table.appendNewFiles("base", "second")).isEqualTo(new RowCounts(0, 0, true, 3, 0));
        assertThat(table.appendFiles("base", null, "third")).isEqualTo(new RowCounts(5, 0, false, 0, 3));
    }

    @Test
    void aRequestIdIsARepeatOnlyWithItsFilesAndItsPredicate() throws IOException {
        table.writeIds("load/a.parquet", 2, 3);
        table.writeIds("copy/a.parquet", 2, 3);
        table.appendFiles("load", null, "id");
        assertThat(table.appendFiles("copy", null, "id")).isEqualTo(REPEATED_REQUEST);
        assertThatThrownBy(() -> table.appendFiles("load", "id > 0", "id")).hasMessageContaining("another predicate");
        Files.delete(root.resolve("load/a.parquet"));
        assertThat(table.appendFiles("load", null, "id")).isEqualTo(REPEATED_REQUEST);
        assertThatThrownBy(() -> table.appendFiles("load", "id > 0", "id")).hasMessageContaining("another predicate");
        for (String path : List.of("base", "absent")) {
            assertThatThrownBy(() -> table.appendFiles(path, null, "id")).hasMessageContaining("other files");
        }
    }

    @Test
    void aUsedRequestIdIsAmbiguousAfterADeleteThatMayHaveRemovedItsRows() {
        table.writeIds("load/a.parquet", 2, 4);
        table.appendFiles("load", null, "id");
        table.deleteRows("id = 0");
        assertThat(table.appendFiles("load", null, "id")).isEqualTo(REPEATED_REQUEST);
        table.deleteRows("id = 2");
        assertThatThrownBy(() -> table.appendFiles("load", null, "id"))
                .hasMessageContainingAll("already appended", TableAdministration.AMBIGUOUS_APPEND_REASON);
        assertThat(table.appendNewFiles("load", "id")).isEqualTo(REPEATED_REQUEST);
        assertThat(table.readIds()).containsExactly(1L, 3L);
    }

    @Test
    void aReplacementForgetsTheFilesButNotTheRequestIds() {
        table.writeIds("load/a.parquet", 2, 3);
        table.writeIds("empty/a.parquet", 0, 0);
        table.appendFiles("load", null, "load");
        table.appendFiles("empty", "true", "clear");
        assertThatThrownBy(() -> table.appendFiles("load", null, "load")).hasMessageContaining("its rows were deleted");
        table.loadTable(Action.REPLACE, "base");
        assertThatThrownBy(() -> table.appendFiles("load", null, "load")).hasMessageContaining("its rows were deleted");
        assertThat(table.appendFiles("empty", "true", "clear")).isEqualTo(REPEATED_REQUEST);
        assertThat(table.appendFiles("base").isRepeat()).isTrue();
        table.appendFiles("load");
        assertThat(table.readIds()).containsExactly(0L, 1L, 2L);
    }

    @Test
    void replaceWhereAppliesUnlessItsIdRepeats() {
        table.writeFile("correction/a.parquet", "SELECT 1 AS id FROM range(3)");
        assertThat(table.appendFiles("base", "id IN (0, 1)", null)).isEqualTo(new RowCounts(2, 2, false));
        assertThat(table.appendFiles("correction", "id = 1", "id")).isEqualTo(new RowCounts(3, 1, false));
        assertThat(table.appendFiles("correction", "id = 1", "id")).isEqualTo(REPEATED_REQUEST);
        assertThat(table.appendFiles("base", "id IN (0, 1)", null)).isEqualTo(new RowCounts(2, 4, false));

        assertThat(table.readIds()).containsExactly(0L, 1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[1, 2, 3]", "[1, NULL]", "[1, 1.2]", "[7]"})
    void replaceWhereRefusesRowsOutsideItsPredicate(String ids) {
        table.writeFile("load/a.parquet", "SELECT unnest(" + ids + ") AS id");
        for (String predicate : List.of("id IN (1, 3)", "false")) {
            assertThatThrownBy(() -> table.appendFiles("load", predicate, null))
                    .hasMessageContaining("--replace-where");
        }
        assertThat(table.readIds()).containsExactly(0L, 1L);
    }

    @Test
    void aFileThatLacksAndAddsColumnsNeedsAnOption() {
        table.writeFile("wider/a.parquet", "SELECT 2 AS id, 5 AS amount");
        table.writeFile("narrower/a.parquet", "SELECT 3 AS \"ID\"");
        table.writeFile("other/a.parquet", "SELECT 4 AS id, 5 AS amount");
        table.writeFile("other/b.parquet", "SELECT 5 AS id, 'north' AS region");
        table.appendFiles("wider");
        table.appendFiles("narrower");
        assertThatThrownBy(() -> table.appendFiles("other"))
                .hasMessageContainingAll("b.parquet", "[amount]", "[region]", "--allow-column-changes");
        table.sendAppend(new Append(table.name(), table.createSource("other"), null, null, false, true));
        assertThat(table.readIds()).hasSize(6);
    }

    @Test
    void aRepeatStaysOneAfterItsOuterDirectoryHasBecomeAPartition() {
        table.writeIds("day=5/batch/a.parquet", 2, 3);
        table.writeIds("day=6/batch/a.parquet", 2, 3);
        table.writeIds("day=2/a.parquet", 3, 4);
        table.appendFiles("day=5/batch", null, "id");
        table.appendFiles("day=2");
        assertThat(table.appendFiles("day=5/batch").isRepeat()).isTrue();
        assertThat(table.appendFiles("day=5/batch", null, "id").isRepeat()).isTrue();
        assertThatThrownBy(() -> table.appendFiles("day=6/batch", null, "id")).hasMessageContaining("other files");
        table.appendFiles("day=6/batch");
        assertThat(table.deleteRows("\"day\" = 6")).isEqualTo(1);
    }

    @Test
    void aLinkToAnotherPartitionIsNewAndALinkThatBecameACopyIsAmbiguous() throws IOException {
        for (String target : List.of("day=2/a.parquet", "attempt=2/export/day=4/a.parquet")) {
            table.writeIds(target, 2, 3);
            table.createLink("incoming/a.parquet", target);
            assertThat(table.appendFiles("incoming").appendedRowCount()).isEqualTo(1);
        }
        Files.delete(root.resolve("incoming/a.parquet"));
        table.writeIds("incoming/a.parquet", 2, 3);
        assertThatThrownBy(() -> table.appendFiles("incoming")).hasMessageContaining("is identical");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatBecameALinkIsAmbiguousAndARetargetedLinkIsNoRepeatOfItsRequest(boolean isOnWorkers)
            throws IOException {
        TestTable appender = new TestTable(cluster, table.name(), root, isOnWorkers);
        table.writeIds("day=1/a.parquet", 2, 3);
        table.appendFiles("day=1");
        List.of("incoming", "day=2/batch", "attempt=2/export/day=4")
                .forEach(directory -> table.writeIds(directory + "/a.parquet", 3, 4));
        appender.appendFiles("incoming");

        table.createLink("incoming/a.parquet", "day=2/batch/a.parquet");
        assertThatThrownBy(() -> appender.appendFiles("incoming")).hasMessageContaining("is identical");
        appender.appendFiles("incoming", null, "load");

        table.createLink("incoming/a.parquet", "attempt=2/export/day=4/a.parquet");
        assertThatThrownBy(() -> appender.appendFiles("incoming", null, "load"))
                .hasMessageContaining("a new --request-id");
        assertThat(table.readIds()).containsExactly(0L, 1L, 2L, 3L, 3L);
    }

    @Test
    void concurrentAppendsOfOverlappingSourcesLoadEachFileOnce() {
        IntStream.range(2, 6).forEach(id -> table.writeIds("base/" + id + ".parquet", id, id + 1));
        List<CompletableFuture<RowCounts>> appends = IntStream.range(0, 6)
                .mapToObj(id -> id < 2 ? "base" : "base/" + id + ".parquet")
                .map(path -> CompletableFuture.supplyAsync(() -> table.appendFiles(path), Thread.ofPlatform()::start))
                .toList();
        assertThat(appends.stream()
                        .mapToLong(append -> append.join().appendedRowCount())
                        .sum())
                .isEqualTo(4);
        assertThat(table.readIds()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void theFilesOfWorkersAreLoadedOnceAcrossADrain() {
        try (StorageCluster ownCluster = startCluster(root, 3)) {
            new TestTable(ownCluster, "t", root, false).loadTable(Action.ADD, "base");
            TestTable shards = new TestTable(ownCluster, "t", Path.of(""), true);
            for (int index = 0; index < 3; index++) {
                table.writeIds("worker-" + index + "/load/own.parquet", 2 + index, 3 + index);
                table.writeIds("worker-" + index + "/load/shared.parquet", 5, 6);
            }
            assertThat(shards.appendFiles("load", null, "id").appendedRowCount())
                    .isEqualTo(4);
            ownCluster.stopNode("worker-2");
            assertThatThrownBy(() -> shards.appendFiles("load")).hasMessageContaining("absent workers [worker-2]");
            ownCluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-2"));
            assertThat(shards.appendFiles("load", null, "id")).isEqualTo(REPEATED_REQUEST);
            table.writeIds("worker-0/load/late.parquet", 6, 7);
            assertThat(shards.appendFiles("load")).isEqualTo(new RowCounts(1, 0, false, 3, 0));
            assertThat(shards.readIds()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
        }
    }
}
