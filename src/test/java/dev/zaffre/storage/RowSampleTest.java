package dev.zaffre.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Column;
import dev.zaffre.testing.DuckDb;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSampleTest {
    @ParameterizedTest
    @ValueSource(ints = {512, 64_000, 65_536})
    void theSampleHasEveryValueOfAPeriodicColumn(int rowCount) {
        assertThat(RowSample.selectIndexes(rowCount, 64))
                .hasSize(64)
                .doesNotHaveDuplicates()
                .allMatch(row -> row >= 0 && row < rowCount)
                .extracting(row -> row % 8)
                .contains(0, 1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void timestampsThatAnEarlierReleaseMayHaveStoredDifferentlyAreNotCompared(@TempDir Path directory) {
        DuckDb.writeParquet(
                directory.resolve("a.parquet"),
                "SELECT 1 AS id, '2020-01-01'::timestamp_ns AS finite, 'infinity'::timestamp_ns AS infinite,"
                        + " NULL::timestamp_ns AS missing");
        SourceTable table = SourceTable.open(directory);

        RowSample sample = RowSample.readSplit(table.getFiles().getFirst(), 0, table.getColumns());

        assertThat(sample.hashedColumns()).extracting(Column::name).containsExactly("id", "finite");
        assertThat(sample.statistics()).containsOnlyKeys("id", "finite");
    }
}
