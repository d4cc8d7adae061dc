package dev.zaffre.table.load;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.transport.Empty;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares random commands with a model that knows which load every row came from. An append that succeeds must neither lose nor
 * duplicate a row. One that is refused must be ambiguous, or have a file that may share a data file with deleted rows.
 */
@Tag("slow")
class LoadModelTest {
    private static final int STEP_COUNT = 120;
    private static final int FILE_ROW_COUNT = 3;

    /** A source file; files with the same {@code firstId} are identical. */
    private record ModelFile(String directory, int number, long firstId) {
        List<Long> listIds() {
            return LongStream.range(firstId, firstId + FILE_ROW_COUNT).boxed().toList();
        }
    }

    /** The rows that remain of one load of a file. */
    private record Load(ModelFile file, int step, List<Long> ids) {}

    private final List<ModelFile> files = new ArrayList<>();
    private final List<Load> loads = new ArrayList<>();
    private final Set<Integer> stepsWithDeletedRows = new HashSet<>();
    private final Multiset<String> outcomes = TreeMultiset.create();
    private Random random;
    private TestTable table;
    private boolean compacts;
    private int step;

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void randomCommandsMatchTheModel(long seed, boolean withCompaction, @TempDir Path root) {
        random = new Random(seed + Long.getLong("fuzz.seed", 0));
        compacts = withCompaction;
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.setSetting("storage.recovery_timeout", "100ms");
            cluster.setSetting("storage.compaction_interval", compacts ? "10ms" : "1h");
            cluster.startNodes(1);
            table = new TestTable(cluster, "t", root, false);
            writeFile("source-0", false);
            loadTable(Action.ADD, "source-0");
            reloadAfterDeletingAllRows("source-0");
            for (step = 1; step < STEP_COUNT; step++) {
                runRandomCommand();
                assertThat(table.readIds())
                        .as("step %d", step)
                        .isEqualTo(loads.stream()
                                .flatMap(load -> load.ids().stream())
                                .sorted()
                                .toList());
            }
        }
        assertThat(outcomes).contains("skipped", "refused", "reloaded after a delete");
    }

    private void runRandomCommand() {
        String directory = drawFile().directory();
        switch (random.nextInt(20)) {
            case 0, 1, 2 -> appendNewFile("source-" + step, random.nextInt(3) == 0);
            case 3, 4, 5 -> appendNewFile(directory, random.nextInt(8) == 0);
            case 6, 7 -> deleteIds(List.of(drawFile().firstId() + random.nextInt(FILE_ROW_COUNT)));
            case 8, 9 -> deleteIds(listIds(directory));
            case 10 -> appendWithRequestId(directory);
            case 11, 12 -> replaceIds(directory);
            case 13 -> {
                if (random.nextBoolean()) {
                    loadTable(Action.REPLACE, directory);
                } else {
                    reloadAfterDeletingAllRows(directory);
                }
            }
            case 14 -> compactFiles();
            default -> appendDirectory(directory);
        }
    }

    private void reloadAfterDeletingAllRows(String directory) {
        deleteIds(files.stream().flatMap(file -> file.listIds().stream()).toList());
        appendDirectory(directory);
    }

    private void appendNewFile(String directory, boolean isCopy) {
        writeFile(directory, isCopy);
        appendDirectory(directory);
    }

    private void appendDirectory(String directory) {
        List<ModelFile> unloaded = listFiles(directory, file -> !isLoaded(file));
        RowCounts counts;
        try {
            counts = table.appendFiles(directory);
        } catch (ZaffreException e) {
            assertThat(e).hasMessageContaining(TableAdministration.AMBIGUOUS_APPEND_REASON);
            assertThat(listFiles(
                            directory,
                            file -> (!isLoaded(file) && hasRows(file))
                                    || mayShareDeletedFile(file)
                                    || isDeletedBesideLoadedFile(file)))
                    .as("step %d: %s", step, e)
                    .isNotEmpty();
            outcomes.add("refused");
            return;
        }
        assertThat(unloaded).as("step %d", step).noneMatch(this::hasRows).noneMatch(this::isDeletedBesideLoadedFile);
        assertThat(counts.skippedFileCount())
                .isEqualTo(listFiles(directory, this::isLoaded).size());
        outcomes.add("skipped", counts.skippedFileCount());
        outcomes.add("reloaded after a delete", (int)
                loads.stream().map(Load::file).filter(unloaded::contains).count());
        recordLoads(unloaded);
    }

    /** The model cannot tell which loaded files are ambiguous after a delete, so this appends a single file. */
    private void appendWithRequestId(String directory) {
        ModelFile file = listFiles(directory, _ -> true).getLast();
        assertThat(table.appendFiles(getPath(file), null, "id-" + step).appendedRowCount())
                .isEqualTo(FILE_ROW_COUNT);
        assertThat(table.appendFiles(getPath(file), null, "id-" + step).isRepeat())
                .isTrue();
        recordLoads(List.of(file));
    }

    private void replaceIds(String directory) {
        table.appendFiles(directory, formatPredicate(listIds(directory)), null);
        recordDeletion(listIds(directory));
        recordLoads(listFiles(directory, _ -> true));
    }

    private void deleteIds(List<Long> ids) {
        table.deleteRows(formatPredicate(ids));
        recordDeletion(ids);
    }

    private void loadTable(Action action, String directory) {
        table.loadTable(action, directory);
        loads.clear();
        recordLoads(listFiles(directory, _ -> true));
    }

    private void compactFiles() {
        int uncompactedCount = countDataFiles() + 4;
        for (int index = 0; index < 4; index++) {
            appendNewFile("source-" + step, false);
        }
        waitUntil("small files are merged", () -> !compacts || countDataFiles() < uncompactedCount);
    }

    private int countDataFiles() {
        return table.cluster()
                .call(WRITER, TableAdministration.LIST_TABLES, Empty.INSTANCE)
                .tables()
                .getFirst()
                .fileCount();
    }

    private void recordLoads(List<ModelFile> loadedFiles) {
        loadedFiles.forEach(file -> loads.add(new Load(file, step, new ArrayList<>(file.listIds()))));
    }

    /** The files of one command may share a data file, and with compaction so may those of all commands. */
    private void recordDeletion(List<Long> ids) {
        for (Load load : loads) {
            if (load.ids().removeAll(ids)) {
                (compacts ? loads : List.of(load)).forEach(affected -> stepsWithDeletedRows.add(affected.step()));
            }
        }
    }

    private boolean mayShareDeletedFile(ModelFile file) {
        return loads.stream()
                .filter(load -> load.file().firstId() == file.firstId() && stepsWithDeletedRows.contains(load.step()))
                .anyMatch(load -> loads.stream()
                        .anyMatch(other -> !other.ids().isEmpty() && (compacts || other.step() == load.step())));
    }

    private boolean isDeletedBesideLoadedFile(ModelFile file) {
        return !hasRows(file)
                && loads.stream().anyMatch(load -> load.file().firstId() == file.firstId())
                && !listFiles(file.directory(), this::isLoaded).isEmpty();
    }

    private boolean isLoaded(ModelFile file) {
        return loads.stream()
                .anyMatch(load -> load.file().equals(file) && load.ids().size() == FILE_ROW_COUNT);
    }

    private boolean hasRows(ModelFile file) {
        return loads.stream()
                .anyMatch(load ->
                        load.file().firstId() == file.firstId() && !load.ids().isEmpty());
    }

    private void writeFile(String directory, boolean isCopy) {
        ModelFile file =
                new ModelFile(directory, files.size(), isCopy ? drawFile().firstId() : 10L * files.size());
        table.writeIds(getPath(file), file.firstId(), file.firstId() + FILE_ROW_COUNT);
        files.add(file);
    }

    private ModelFile drawFile() {
        return files.get(random.nextInt(files.size()));
    }

    private List<ModelFile> listFiles(String directory, Predicate<ModelFile> isSelected) {
        return files.stream()
                .filter(file -> file.directory().equals(directory))
                .filter(isSelected)
                .toList();
    }

    private List<Long> listIds(String directory) {
        return listFiles(directory, _ -> true).stream()
                .flatMap(file -> file.listIds().stream())
                .toList();
    }

    private static String getPath(ModelFile file) {
        return file.directory() + "/" + file.number() + ".parquet";
    }

    private static String formatPredicate(List<Long> ids) {
        return ids.stream().map(String::valueOf).collect(Collectors.joining(", ", "id IN (", ")"));
    }
}
