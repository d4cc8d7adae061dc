package dev.zaffre.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.SpillChannel;
import dev.zaffre.testing.OperatorHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionedRowsTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR);
    private static final int PARTITION_COUNT = 5;
    private static final int SEGMENT_COUNT = 40;

    @ParameterizedTest
    @ValueSource(ints = {0, SEGMENT_COUNT / 2, SEGMENT_COUNT})
    void eachPartitionKeepsItsRowsWheneverMemoryBecomesShort(int residentSegmentCount) {
        Random random = new Random(1);
        List<List<List<Object>>> expected = Stream.<List<List<Object>>>generate(ArrayList::new)
                .limit(PARTITION_COUNT)
                .toList();
        try (OperatorHarness harness = new OperatorHarness(256)) {
            OperatorContext context = new OperatorContext(harness.getFragment());
            try (SpillChannel channel = context.getSpillChannel()) {
                PartitionedRows partitions = new PartitionedRows(TYPES, PARTITION_COUNT, context);
                for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
                    harness.getFragment().queryMemory().setEvicted(segment >= residentSegmentCount);
                    while (!partitions.isWritable()) {
                        SpillHarness.await(partitions.getBlocker());
                    }
                    for (int partition = 1; partition < PARTITION_COUNT; partition++) {
                        List<List<Object>> rows = IntStream.range(0, random.nextInt(600))
                                .mapToObj(row -> Arrays.<Object>asList(
                                        row % 7 == 0 ? null : random.nextLong(), "row".repeat(row % 90)))
                                .toList();
                        partitions.addRows(partition, harness.createBatch(TYPES, rows));
                        expected.get(partition).addAll(rows);
                    }
                    partitions.endSegment();
                }
                while (!partitions.flush()) {
                    SpillHarness.await(partitions.getBlocker());
                }

                assertThat(channel.getSize() > 0).isEqualTo(residentSegmentCount < SEGMENT_COUNT);
                assertThat(partitions.createReaders().stream().map(PartitionedRowsTest::readRows))
                        .isEqualTo(expected);
            }
        }
    }

    private static List<List<Object>> readRows(SourceOperator reader) {
        List<List<Object>> rows = new ArrayList<>();
        while (!reader.isFinished()) {
            Batch batch = reader.getOutput();
            if (batch == null) {
                SpillHarness.await(reader.getBlocker());
            } else {
                IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(JavaValues.getRow(batch, row)));
            }
        }
        reader.close();
        return rows;
    }
}
