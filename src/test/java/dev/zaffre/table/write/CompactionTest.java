package dev.zaffre.table.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CompactionTest {
    private final List<Manifest.Entry> files = new ArrayList<>();
    private long nextFileId;

    /** A round follows 100 inserts, as at 20 inserts a second with the default interval. */
    @Test
    void theFileCountLevelsOffBesideSteadyInserts() {
        for (int round = 0; round < 360; round++) {
            addFiles(100, 1);
            for (List<Manifest.Entry> inputs : Compaction.selectInputs(files, TableProperties.NONE)) {
                files.removeAll(inputs);
                addFiles(1, (int) Manifest.countRows(inputs));
            }

            assertThat(files).hasSizeLessThan(40);
        }
    }

    @Test
    void aRoundRewritesABoundedNumberOfRowsAndStartsWithTheSmallestFiles() {
        int fileRowCount = TableProperties.NONE.fileRowCount();
        addFiles(1_000, fileRowCount / 8);
        addFiles(4, 1);

        List<List<Manifest.Entry>> groups = Compaction.selectInputs(files, TableProperties.NONE);

        assertThat(Manifest.countRows(groups.getFirst())).isEqualTo(4);
        assertThat(groups.stream().mapToLong(Manifest::countRows).sum())
                .isBetween(4L * fileRowCount, 6L * fileRowCount);
    }

    private void addFiles(int fileCount, int rowCount) {
        for (int index = 0; index < fileCount; index++) {
            files.add(new Manifest.Entry(
                    nextFileId++, "t/part", rowCount, List.of("worker-0"), List.of(rowCount), Map.of()));
        }
    }
}
