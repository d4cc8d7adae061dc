package dev.zaffre.table.load;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import java.io.IOException;
import java.nio.file.Path;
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
    void anUnrecordedFileNeedsARequestIdUntilTheTableIsReplaced(String release) throws IOException {
        startCluster("loads-of-releases/" + release, 1);
        List<Long> storedIds = original.readIds();
        temporary.writeIds("new/a.parquet", 600, 604);

        for (String path : List.of("base", "inbox", "partial", "deleted", "pair/b.parquet")) {
            assertAmbiguous(original, path);
        }
        assertAmbiguous(temporary, "new");
        assertThat(original.readIds()).isEqualTo(storedIds);

        assertThat(temporary.appendFiles("new", null, "new").appendedRowCount()).isEqualTo(4);
        assertThat(temporary.appendFiles("new").isRepeat()).isTrue();
        original.loadTable(Action.REPLACE, "base");
        assertThat(temporary.appendFiles("new").appendedRowCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"72eaf68", "64e145e1"})
    void aRequestIdOfAnEarlierReleaseIsRefused(String release) throws IOException {
        startCluster("loads-of-releases/" + release, 1);

        assertThatThrownBy(() -> original.appendFiles("named", null, "named"))
                .hasMessageContainingAll("already appended", "earlier release", "a new --request-id");
        original.loadTable(Action.REPLACE, "base");
        assertDeletedRequest("named");
    }

    /** Release 72eaf68 appended these sources, partly without their partition values or with a file that is now hidden. */
    @ParameterizedTest
    @CsvSource({"appends-format-4, day=1", "append-with-hidden-file, source"})
    void anAppendUnderOtherFileNamesIsAmbiguous(String fixture, String source) throws IOException {
        startCluster(fixture, 1);

        assertAmbiguous(new TestTable(cluster, "t", RESOURCES.resolve(fixture), false), source);
        assertAmbiguous(new TestTable(cluster, "t", RESOURCES.resolve(fixture), true), source);
    }

    /** Release 72eaf68 appended four ids from 100, 200, 300 and 400, the last with the request id {@code named}, and merged their files. */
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
                .hasMessageContainingAll("by an earlier release", "--request-id");
        assertThatThrownBy(() -> table.appendNewFiles(path, null)).hasMessageContaining("by an earlier release");
    }
}
