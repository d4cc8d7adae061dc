package dev.zaffre.table.load;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each release in {@code loads-of-releases} imported the source {@code base} (ids from 0) as table t. Those with appends then
 * appended {@code inbox} (100), {@code named} (200), {@code partial} (300), {@code deleted} (400) and {@code pair} (500 and 510),
 * and deleted id 300 and the ids from 400. Each file has four ids. The names of {@code named} and {@code deleted} were request ids.
 */
public class EarlierLoadsTest {
    /** The path that the releases were given, which is independent of the checkout. */
    private static final Path RESOURCES = Path.of("/proc/self/cwd/src/test/resources");

    private static final Path SOURCES = RESOURCES.resolve("loads-of-releases/sources");

    /** The table has only its second row, which is not sampled. */
    private static final String PARTLY_STORED_ROWS = "SELECT IF(range = 1, 201, 5000 + range) AS id FROM range(100)";

    @TempDir
    Path root;

    private StorageCluster cluster;
    private TestTable original;
    private TestTable temporary;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"4a2007b", "72eaf68", "64e145e1"})
    void theFilesOfAnImportAreAmbiguousUntilTheirRowsAreDeleted(String release) throws IOException {
        startCluster("loads-of-releases/" + release, 1);
        assertAmbiguous(original, "base");
        assertThat(original.appendNewFiles("base", null)).isEqualTo(new RowCounts(0, 0, true, 1, 0));
        temporary.writeIds("day=1/batch/a.parquet", 1, 3);
        assertAmbiguous(temporary, "day=1/batch");
        Files.move(root.resolve("day=1/batch/a.parquet"), root.resolve("day=1/batch/b.parquet"));
        assertThat(temporary.appendFiles("day=1/batch").appendedRowCount()).isEqualTo(2);
        assertThat(original.deleteRows("\"day\" = 1")).isEqualTo(6);
        assertThat(original.appendFiles("base").appendedRowCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"72eaf68", "64e145e1"})
    void appendsAreNeitherStoredTwiceNorSkippedAfterADelete(String release) throws IOException {
        startCluster("loads-of-releases/" + release, 1);
        assertAmbiguous(original, "partial");
        assertAmbiguous(original, "pair/b.parquet");
        temporary.writeIds("inbox/2.parquet", 600, 604);
        for (String path : List.of("inbox/1.parquet", "pair/b.parquet")) {
            Files.copy(
                    SOURCES.resolve(path),
                    root.resolve("inbox").resolve(Path.of(path).getFileName()));
        }
        assertAmbiguous(temporary, "inbox");
        assertThat(temporary.appendNewFiles("inbox", null)).isEqualTo(new RowCounts(4, 0, false, 2, 0));

        assertThat(original.appendFiles("deleted").appendedRowCount()).isEqualTo(4);
        assertThat(original.appendFiles("partial", null, "new").appendedRowCount())
                .isEqualTo(4);
        original.loadTable(Action.REPLACE, "base");
        assertDeletedRequest("named");
    }

    @Test
    void anExactRepeatOf64e145e1IsRecognized() throws IOException {
        startCluster("loads-of-releases/64e145e1", 1);
        assertThat(original.appendFiles("pair")).isEqualTo(new RowCounts(0, 0, true, 2, 0));
        assertDeletedRequest("deleted");
        assertThat(original.appendFiles("named", null, "named").isRepeat()).isTrue();
        Files.copy(
                SOURCES.resolve("named/a.parquet"),
                Files.createDirectory(root.resolve("day=9")).resolve("a.parquet"));
        assertThatThrownBy(() -> temporary.appendFiles("day=9", null, "named"))
                .hasMessageContaining("a new --request-id");
    }

    @Test
    void anExactRepeatOf72eaf68IsRefused() throws IOException {
        startCluster("loads-of-releases/72eaf68", 1);
        assertAmbiguous(original, "pair");
        assertThatThrownBy(() -> original.appendFiles("named", null, "named"))
                .hasMessageContainingAll("already appended", "earlier release", "a new --request-id");
    }

    /** Release 72eaf68 appended these sources, partly without their partition values or with a file that is now hidden. */
    @ParameterizedTest
    @CsvSource({"appends-format-4, day=1 day=2 day=3 day=4", "append-with-hidden-file, source"})
    void anAppendUnderOtherFileNamesIsAmbiguous(String fixture, String sources) throws IOException {
        startCluster(fixture, 1);
        for (String source : sources.split(" ", -1)) {
            assertAmbiguous(new TestTable(cluster, "t", RESOURCES.resolve(fixture), false), source);
            assertAmbiguous(new TestTable(cluster, "t", RESOURCES.resolve(fixture), true), source);
        }
    }

    /** Release 72eaf68 appended four ids from 100, 200, 300 and 400 on worker-0, others on worker-1, and merged their files. */
    @Test
    void aCompactedAppendIsAmbiguousWithoutTheFilesOfADrainedWorker() throws IOException {
        startCluster("compacted-appends-format-4", 2);
        cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-1"));
        cluster.stopNode("worker-1");
        TestTable table = new TestTable(cluster, "t", root, true);
        for (int firstId : List.of(150, 200, 900)) {
            table.writeIds(firstId + "/a.parquet", firstId, firstId + 4);
        }
        Files.setLastModifiedTime(root.resolve("900/a.parquet"), FileTime.fromMillis(0));
        table.deleteRows("id BETWEEN 200 AND 202");
        assertAmbiguous(table, "200");
        assertThat(table.appendFiles("150").appendedRowCount()).isEqualTo(4);
        assertThat(table.appendFiles("900").appendedRowCount()).isEqualTo(4);
    }

    /** The append of the ids from 400 had the request id {@code named}. */
    @Test
    void aCompactedAppendKeepsItsRequestIdAndCanBeCorrected() throws IOException {
        startCluster("compacted-appends-format-4", 2);
        List<Long> storedIds = temporary.readIds();
        for (int firstId : List.of(100, 400, 402, 500)) {
            temporary.writeIds(firstId + "/a.parquet", firstId, firstId + 4);
            assertThatThrownBy(() -> temporary.appendFiles(String.valueOf(firstId), null, "named"))
                    .hasMessageContainingAll("already appended", "a new --request-id");
        }
        assertThat(temporary.readIds()).isEqualTo(storedIds);

        assertThat(temporary.appendFiles("100", null, "new")).isEqualTo(new RowCounts(4, 0, false, 0, 1));
        temporary.writeIds("correction/a.parquet", 301, 305);
        assertThat(temporary.appendFiles("correction", "id BETWEEN 300 AND 399", null))
                .isEqualTo(new RowCounts(4, 8, false));
    }

    @Test
    void aFileOfACompactedAppendIsAmbiguousIfItIsWrittenAgainAfterTheUpgrade() throws IOException {
        startCluster("compacted-appends-format-4", 2);
        temporary.writeIds("export/a.parquet", 200, 204);
        assertAmbiguous(temporary, "export");
        temporary.writeIds("new/a.parquet", 204, 208);
        assertThat(temporary.appendFiles("new").appendedRowCount()).isEqualTo(4);
    }

    @Test
    void aFileFromBeforeTheUpgradeIsNotSkippedUnlessTheTableHasItsRows() throws IOException {
        DuckDb.writeParquet(root.resolve("inbox/a.parquet"), "SELECT range AS id FROM range(204, 208)");
        startCluster("compacted-appends-format-4", 2);

        assertThatThrownBy(() -> temporary.appendNewFiles("inbox", null))
                .hasMessageContaining("deleted or never loaded");

        assertThat(temporary.appendFiles("inbox/a.parquet", null, "id").appendedRowCount())
                .isEqualTo(4);
        assertThat(temporary.appendFiles("inbox").isRepeat()).isTrue();
    }

    @Test
    void aTouchedFileIsAmbiguousAlthoughTheTableLacksItsSampledRows() throws IOException {
        DuckDb.writeParquet(root.resolve("inbox/a.parquet"), PARTLY_STORED_ROWS);
        startCluster("compacted-appends-format-4", 2);
        assertThat(temporary.readIds()).contains(201L);

        Files.setLastModifiedTime(
                root.resolve("inbox/a.parquet"), FileTime.from(Instant.now().plus(Duration.ofDays(1))));

        assertThatThrownBy(() -> temporary.appendFiles("inbox"))
                .hasMessageContaining(TableAdministration.AMBIGUOUS_APPEND_REASON);
    }

    @Test
    void aCopiedFileIsAmbiguousAlthoughTheTableLacksItsSampledRows() throws IOException {
        startCluster("compacted-appends-format-4", 2);
        assertThat(temporary.readIds()).contains(201L);
        temporary.writeFile("inbox/a.parquet", PARTLY_STORED_ROWS);

        assertThatThrownBy(() -> temporary.appendFiles("inbox"))
                .hasMessageContaining(TableAdministration.AMBIGUOUS_APPEND_REASON);
    }

    @Test
    void onlyAnEqualRowMakesALargeOverlappingFileAmbiguous() throws IOException {
        startCluster("compacted-appends-format-4", 2);
        TestTable table = new TestTable(cluster, "t", root, true);
        int rowCount = 3 * RowHashes.RESPONSE_ROW_COUNT / 2;
        table.writeFile(
                "inbox/a.parquet",
                "SELECT IF(range = %d, 201, 5000 + range) AS id FROM range(%d)".formatted(rowCount - 1, rowCount));

        assertThatThrownBy(() -> table.appendNewFiles("inbox", null))
                .hasMessageContainingAll("has a few rows that an earlier release loaded", "--request-id");

        table.deleteRows("id = 201");
        assertThat(table.appendFiles("inbox").appendedRowCount()).isEqualTo(rowCount);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"DECIMAL(25,2) | 1e20", "DOUBLE | 0.5"})
    void aColumnWithAWiderTypeInTheFileIsCompared(String type, String widerValue) throws IOException {
        startCluster("compacted-appends-format-4", 2);
        TestTable table = new TestTable(cluster, "t", root, true);
        String query = "SELECT id::" + type + " AS id FROM (%s)";
        table.writeFile("copy/a.parquet", query.formatted("SELECT range AS id FROM range(200, 204)"));
        table.writeFile("partial/a.parquet", query.formatted(PARTLY_STORED_ROWS));
        table.writeFile("new/a.parquet", query.formatted("SELECT range AS id FROM range(204, 208)"));
        table.writeFile("new/b.parquet", query.formatted("SELECT unnest([150, " + widerValue + "]) AS id"));

        assertAmbiguous(table, "copy");
        assertThatThrownBy(() -> table.appendNewFiles("partial", null)).hasMessageContaining("has a few rows");
        assertThat(table.appendNewFiles("new", null).appendedRowCount()).isEqualTo(6);
    }

    /** The table has the prices 0.00, 0.25 and 0.50 as DECIMAL(9,2), and otherwise the rows of the file. */
    @ParameterizedTest
    @ValueSource(strings = {"DECIMAL(6,4)", "REAL"})
    void aFileWithAColumnThatCannotBeComparedIsNotSkipped(String type) throws IOException {
        cluster = new StorageCluster(root);
        cluster.copyDisk(RESOURCES.resolve("stored-format-3").toString(), "worker-0");
        cluster.startNodes(1);
        TestTable table = new TestTable(cluster, "items", root, true);
        String query =
                "SELECT range::INT AS id, 'name ' || range AS name, %s AS price, DATE '2025-01-01' + range::INT AS day FROM range(3)";
        table.writeFile("copy/a.parquet", query.formatted("(range / 4)::DECIMAL(9,2)"));
        table.writeFile("new/a.parquet", query.formatted("7.25::" + type));

        assertThat(table.appendNewFiles("copy", null)).isEqualTo(new RowCounts(0, 0, true, 1, 0));
        assertThatThrownBy(() -> table.appendNewFiles("new", null))
                .hasMessageContainingAll("column price", "--request-id", "--replace-where");
        assertThat(table.appendFiles("new/a.parquet", null, "new").appendedRowCount())
                .isEqualTo(3);
    }

    @Test
    void aSampledNullDoesNotMakeANewFileSkippable() throws IOException {
        startCluster("compacted-appends-format-4", 2);
        TestTable table = new TestTable(cluster, "t", root, true);
        String query =
                "SELECT range AS id, 'name ' || range AS name, %s::TEXT AS note, %<s::INT AS amount FROM range(%s)";
        table.writeFile("added/a.parquet", query.formatted("1", "9000, 9001"));
        table.appendFiles("added");
        table.writeFile("copy/a.parquet", query.formatted("NULL", "200, 204"));
        table.writeFile("new/a.parquet", "SELECT unnest([150, NULL])::BIGINT AS id");

        assertThat(table.appendNewFiles("copy", null)).isEqualTo(new RowCounts(0, 0, true, 1, 0));
        assertThatThrownBy(() -> table.appendNewFiles("new", null))
                .hasMessageContainingAll("NULLs and long strings", "--request-id", "--replace-where");
    }

    private void startCluster(String fixture, int workerCount) throws IOException {
        cluster = new StorageCluster(root);
        cluster.copyDisk(RESOURCES.resolve(fixture).resolve(WRITER).toString(), WRITER);
        for (String id : StorageCluster.listWorkerIds(workerCount)) {
            cluster.copyDisk(RESOURCES.resolve(fixture).resolve(id).toString(), id);
        }
        cluster.startNodes(workerCount);
        original = new TestTable(cluster, "t", SOURCES, false);
        temporary = new TestTable(cluster, "t", root, false);
    }

    private void assertDeletedRequest(String name) {
        assertThatThrownBy(() -> original.appendFiles(name, null, name))
                .hasMessageContaining(TableAdministration.DELETED_APPEND_REASON);
    }

    private static void assertAmbiguous(TestTable table, String path) {
        assertThatThrownBy(() -> table.appendFiles(path))
                .hasMessageContainingAll("by an earlier release", "--request-id", "--new-files-only");
    }
}
