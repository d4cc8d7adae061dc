package dev.zaffre.table.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.LeadingKey;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TestManifests;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates the batches of a layout on files whose rows are their partition values. */
final class LayoutSweepTest {
    private static final int FILE_ROW_COUNT = 40;
    private static final LayoutSweep.BatchLimits LIMITS =
            new LayoutSweep.BatchLimits(8 * FILE_ROW_COUNT, 48 * FILE_ROW_COUNT);
    private static final LeadingKey KEY = new LeadingKey(new Column("day", Type.BIGINT), null);
    private static final TableProperties LAYOUT = TestManifests.createLayout(
            new TableProperties.Partitioning("day", null),
            new TableProperties.Distribution(List.of("store"), 0, List.of(), List.of()),
            FILE_ROW_COUNT);

    private final Map<Long, List<Long>> rowsByFileId = new HashMap<>();
    private final SetMultimap<Long, Integer> batchesByPartition = HashMultimap.create();
    private long finalRowCount;

    @ParameterizedTest
    @CsvSource({"1, 1.0", "3, 1.8", "200, 2.6"})
    void oneBatchWritesEachPartition(int daysPerFile, double maxWriteFactor) {
        Random random = new Random(daysPerFile);
        List<Manifest.Entry> files = IntStream.range(0, 600)
                .mapToObj(_ -> random.nextInt(201 - daysPerFile))
                .map(firstDay -> createFile(random.longs(FILE_ROW_COUNT, firstDay, firstDay + daysPerFile)
                        .boxed()
                        .toList()))
                .toList();

        long writtenRowCount = runSweep(files);

        assertThat(finalRowCount).isEqualTo(Manifest.countRows(files));
        assertThat(batchesByPartition.asMap().values()).allMatch(batches -> batches.size() == 1);
        assertThat((double) writtenRowCount / finalRowCount).isLessThanOrEqualTo(maxWriteFactor);
    }

    @Test
    void aPartitionThatExceedsABatchIsWrittenOnce() {
        List<Manifest.Entry> files = Stream.generate(() -> createFile(Collections.nCopies(FILE_ROW_COUNT, 7L)))
                .limit(200)
                .toList();

        assertThat(runSweep(files)).isEqualTo(finalRowCount).isEqualTo(Manifest.countRows(files));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void theNextBatchWaitsOnlyForOneThatSharesAPartitionWithIt(long spannedDayCount, boolean expected) {
        LayoutSweep<Long> sweep = new LayoutSweep<>(LAYOUT, KEY);
        for (long day = 0; day < 40; day++) {
            List<Long> rows = new ArrayList<>(Collections.nCopies(FILE_ROW_COUNT - 1, day));
            rows.add(day + spannedDayCount);
            Manifest.Entry file = createFile(rows);
            sweep.addFile(file.fileId(), file);
        }

        assertThat(sweep.mayRepeatOutputs(sweep.takeBatch(LIMITS))).isEqualTo(expected);
    }

    /** Returns the rows of all batches. */
    private long runSweep(List<Manifest.Entry> files) {
        LayoutSweep<Long> sweep = new LayoutSweep<>(LAYOUT, KEY);
        files.forEach(file -> sweep.addFile(file.fileId(), file));
        long writtenRowCount = 0;
        for (int batchIndex = 0; !sweep.isEmpty(); batchIndex++) {
            List<LayoutSweep.Input<Long>> batch = sweep.takeBatch(LIMITS);
            List<Manifest.Entry> outputs = batch.stream()
                    .flatMap(input -> rowsByFileId.get(input.value()).stream())
                    .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.toList()))
                    .values()
                    .stream()
                    .flatMap(rows -> Lists.partition(rows, FILE_ROW_COUNT).stream())
                    .map(this::createFile)
                    .toList();
            assertThat(Manifest.countRows(outputs)).isLessThanOrEqualTo(LIMITS.maxRowCount() + FILE_ROW_COUNT);
            writtenRowCount += Manifest.countRows(outputs);
            for (Manifest.Entry file : sweep.repeatOverlappingFiles(batch, outputs, Manifest.Entry::fileId)) {
                batchesByPartition.put(rowsByFileId.get(file.fileId()).getFirst(), batchIndex);
                finalRowCount += file.countRows();
            }
        }
        return writtenRowCount;
    }

    private Manifest.Entry createFile(List<Long> rows) {
        long fileId = rowsByFileId.size();
        rowsByFileId.put(fileId, rows);
        ChunkStatistics bounds = new ChunkStatistics(
                Collections.min(rows).toString(), Collections.max(rows).toString(), false, true);
        return new Manifest.Entry(
                fileId, "t/part", 1, List.of("worker-0"), List.of(rows.size()), Map.of("day", bounds));
    }
}
