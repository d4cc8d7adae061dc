package dev.zaffre.table.load;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** The partition values and the repeats of appends, for each layout of symbolic links in {@code link-layouts.csv}. */
@Tag("slow")
class LinkLayoutTest {
    private static final Splitter WORDS = Splitter.on(' ');
    private static StorageCluster cluster;
    private static int tableCount;

    @TempDir
    Path root;

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) {
        cluster = new StorageCluster(clusterDirectory);
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.startNodes(1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/link-layouts.csv", delimiter = '|')
    void appendsStoreTheExpectedRowsInEitherOrder(String file, String links, String sources, String expectedRows)
            throws IOException {
        DuckDb.writeParquet(root.resolve(file), "SELECT 2 AS id");
        createLinks(links);
        List<String> paths = WORDS.splitToList(sources);

        for (boolean isOnWorkers : List.of(false, true)) {
            String tableName = addTable("day=1/region=us");
            for (String path : isOnWorkers ? paths.reversed() : paths) {
                var _ = appendPath(tableName, path, isOnWorkers);
                assertThat(appendPath(tableName, path, isOnWorkers).isRepeat()).isTrue();
            }

            assertThat(cluster.readTable(tableName).stream().map(row -> row.get(1) + ":" + row.get(2)))
                    .containsExactlyInAnyOrderElementsOf(WORDS.split("1:us " + expectedRows));
        }
    }

    @ParameterizedTest
    @CsvSource({"plain, false", "day=1, false", "region=us, true"})
    void aRepeatIsRecognizedAfterTheTableGainsPartitionColumns(String initialPartition, boolean isOnWorkers)
            throws IOException {
        String tableName = addTable(initialPartition);
        for (int day = 2; day <= 5; day++) {
            DuckDb.writeParquet(root.resolve("day=" + day + "/region=eu/batch/a"), "SELECT 2 AS id");
        }
        createLinks("in/x>day=2/region=eu/batch in/y>day=3/region=eu/batch");
        createLinks("other/x>day=4/region=eu/batch other/y>day=5/region=eu/batch");
        var _ = appendPath(tableName, "in", isOnWorkers);
        var _ = appendPath(tableName, "day=5", false);

        assertThat(appendPath(tableName, "in", isOnWorkers).isRepeat()).isTrue();
        assertThat(appendPath(tableName, "other", isOnWorkers).appendedRowCount())
                .isEqualTo(1);
    }

    private String addTable(String partition) {
        String tableName = "t" + tableCount++;
        DuckDb.writeParquet(root.resolve(tableName).resolve(partition).resolve("a"), "SELECT 1 AS id");
        Source source = new Source(root.resolve(tableName).toString(), false, 0);
        cluster.changeTable(WRITER, new TableChange(Action.ADD, tableName, source));
        return tableName;
    }

    private void createLinks(String links) throws IOException {
        for (var link : WORDS.withKeyValueSeparator('>').split(links).entrySet()) {
            Path path = root.resolve(link.getKey());
            Files.createDirectories(path.getParent());
            Files.createSymbolicLink(path, path.getParent().relativize(root.resolve(link.getValue())));
        }
    }

    private TableAdministration.RowCounts appendPath(String tableName, String path, boolean isOnWorkers) {
        Source source = new Source(root.resolve(path).toString(), isOnWorkers, 0);
        return cluster.call(WRITER, TableAdministration.APPEND_ROWS, new Append(tableName, source, null, null));
    }
}
