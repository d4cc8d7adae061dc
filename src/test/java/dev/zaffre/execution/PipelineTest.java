package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.testing.OperatorHarness;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PipelineTest {
    private static final List<Type> TYPES = List.of(Type.VARCHAR);

    @Property(tries = 5, seed = "1")
    void anOperatorGetsEveryRowInBatchesOfBoundedSize(@ForAll Random random) {
        List<List<Object>> rows = IntStream.range(0, 1_000)
                .mapToObj(row ->
                        List.<Object>of(row + "x".repeat(random.nextInt(random.nextInt(200) == 0 ? 2 << 20 : 8_000))))
                .toList();
        OperatorFactory checker = _ -> new StreamingOperator() {
            @Override
            protected Batch transform(Batch batch) {
                assertThat(batch.rowCount() == 1 || batch.computeByteCount() <= Batch.MAX_BYTE_COUNT)
                        .isTrue();
                return batch;
            }
        };
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            assertThat(harness.run(OperatorHarness.createSource(TYPES, rows), checker))
                    .isEqualTo(rows);
        }
    }

    @Test
    void anOperatorThatAllocatesMuchForEachRowGetsFewRows() {
        long bytesPerRow = 100 << 10;
        List<List<Object>> rows = Collections.nCopies(2_000, List.of("x"));
        OperatorFactory expander = context -> new StreamingOperator() {
            @Override
            protected Batch transform(Batch batch) {
                assertThat(bytesPerRow * batch.rowCount()).isLessThanOrEqualTo(Batch.MAX_BYTE_COUNT);
                context.getMemory().free(context.getMemory().allocate(bytesPerRow * batch.rowCount()));
                return batch;
            }

            @Override
            public boolean hasUnboundedRowCost() {
                return true;
            }
        };
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            assertThat(harness.run(OperatorHarness.createSource(TYPES, rows), expander))
                    .isEqualTo(rows);
        }
    }
}
