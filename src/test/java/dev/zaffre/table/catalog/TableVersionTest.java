package dev.zaffre.table.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.FileSample;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.Manifest.SampledSplit;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.TableSplits;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A table of 1,024 merged shards. Each has one split for each day, and the sample's ranges divide it evenly. */
class TableVersionTest {
    private static final int WORKER_COUNT = 1_024;
    private static final int FILES_PER_SHARD = 32;
    private static final int SPLITS_PER_FILE = 10;
    private static final int DAY_COUNT = FILES_PER_SHARD * SPLITS_PER_FILE;
    private static final int ROWS_PER_SPLIT = 50_000;

    private static final ManifestIndex TABLE = new ManifestIndex(createManifest(), null);
    private static final TableSplits SPLITS = new TableSplits(TABLE);

    @Test
    void aBoundedSampleEstimatesTheCandidateRows() {
        assertThat(TABLE.getManifest().entries().stream()
                        .mapToInt(entry -> entry.sample().splits().size())
                        .sum())
                .isCloseTo(FileSample.TABLE_SAMPLE_SIZE, withinPercentage(5));
        assertThat(SPLITS.listCandidates(createScanOfLastDays(7)).getEstimatedRowCount())
                .isCloseTo(7L * WORKER_COUNT * ROWS_PER_SPLIT, withinPercentage(20));
        assertThat(SPLITS.listCandidates(createScanOfLastDays(0)).getEstimatedRowCount())
                .isZero();
    }

    @Test
    void splitsOutsideTheSampleArePrunedByTheirFiles() {
        Map<Integer, Long> candidateCountsByDay = SPLITS.listCandidates(createScanOfLastDays(3)).stream()
                .collect(Collectors.groupingBy(split -> split.id() % DAY_COUNT, Collectors.counting()));

        assertThat(candidateCountsByDay.keySet()).allMatch(day -> day >= DAY_COUNT - SPLITS_PER_FILE);
        assertThat(List.of(DAY_COUNT - 3, DAY_COUNT - 2, DAY_COUNT - 1))
                .extracting(candidateCountsByDay::get)
                .containsOnly((long) WORKER_COUNT);
    }

    private static PlanNode.Scan createScanOfLastDays(int dayCount) {
        Call filter = new Call(
                ScalarFunction.GREATER_THAN_OR_EQUAL,
                List.of(new ColumnReference(0, Type.BIGINT), Literal.of(Type.BIGINT, DAY_COUNT - dayCount)),
                Type.BOOLEAN);
        return new PlanNode.Scan("t", "", List.of(new Column("day", Type.BIGINT)), filter, List.of());
    }

    private static Manifest createManifest() {
        List<Manifest> shards = IntStream.range(0, WORKER_COUNT)
                .mapToObj(TableVersionTest::createShard)
                .toList();
        Manifest manifest = Manifest.of(
                new TableSchema(
                        "t",
                        "",
                        shards.getFirst().schema().columns(),
                        (long) WORKER_COUNT * DAY_COUNT * ROWS_PER_SPLIT,
                        null),
                1,
                shards.stream().flatMap(shard -> shard.entries().stream()).toList());
        double rate = FileSample.computeRate(
                WORKER_COUNT * DAY_COUNT, manifest.schema().columns().size());
        return manifest.withEntries(manifest.entries().stream()
                .map(entry -> FileSample.addSample(
                        entry,
                        rate,
                        key -> new SampledSplit(
                                key, createStatistics(getFirstDay(key.fileId()) + key.indexInFile(), 1))))
                .toList());
    }

    private static Manifest createShard(long shardIndex) {
        List<Manifest.Entry> entries = LongStream.range(
                        shardIndex * FILES_PER_SHARD, (shardIndex + 1) * FILES_PER_SHARD)
                .mapToObj(fileId -> new Manifest.Entry(
                        fileId,
                        "t/" + fileId,
                        0,
                        List.of(),
                        Collections.nCopies(SPLITS_PER_FILE, ROWS_PER_SPLIT),
                        createStatistics(getFirstDay(fileId), SPLITS_PER_FILE)))
                .toList();
        TableColumn column = new TableColumn("day", Type.BIGINT, DAY_COUNT, 8, null, null);
        TableSchema schema = new TableSchema("t", "", List.of(column), (long) DAY_COUNT * ROWS_PER_SPLIT, null);
        return Manifest.of(schema, 1, entries);
    }

    private static long getFirstDay(long fileId) {
        return fileId % FILES_PER_SHARD * SPLITS_PER_FILE;
    }

    private static Map<String, ChunkStatistics> createStatistics(long firstDay, int dayCount) {
        return Map.of(
                "day",
                new ChunkStatistics(Long.toString(firstDay), Long.toString(firstDay + dayCount - 1), false, true));
    }
}
