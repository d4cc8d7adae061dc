package dev.zaffre.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.parquet.DecodedChunk;
import dev.zaffre.testing.OperatorHarness;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ColumnChunkTest {
    @AutoClose
    private final OperatorHarness harness = new OperatorHarness(4096);

    private final MemoryContext memory = harness.getFragment().memory();
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"200, 1, 1", "20000000000, 1, 5", "200000, 1000000, 4"})
    void aChunkTakesOnlyTheBytesOfItsQuotients(long quotientCount, long step, long expectedWidth) {
        createChunk(random.longs(4096, 0, quotientCount)
                .map(quotient -> 77 + step * quotient)
                .toArray());
        assertThat(memory.getUsedBytes()).isEqualTo(4096 * expectedWidth + Buffer.PADDING);
    }

    @Test
    void valuesOfAnyWidthAndStepAreFilteredAndRead() {
        ScratchVector scratch = new ScratchVector(Type.BIGINT, memory);
        for (int iteration = 0; iteration < 3_000; iteration++) {
            long[] values = generateValues();
            ColumnChunk chunk = createChunk(values);
            long first = values[0] + random.nextInt(-1, 2);
            long last = values[random.nextInt(2)] + random.nextInt(-1, 3);
            boolean negated = random.nextBoolean();
            int[] expectedRows = IntStream.range(0, values.length)
                    .filter(row -> (values[row] >= first && values[row] <= last) != negated)
                    .toArray();

            RowMask mask = new RowMask();
            mask.reset(values.length);
            chunk.retainRange(first, last, negated, mask);
            int[] rows = new int[4096];
            int count = mask.isExhausted() ? 0 : mask.takeRows(rows, rows.length);

            assertThat(Arrays.copyOf(rows, count)).isEqualTo(expectedRows);
            assertThat(toArray(chunk.readRange(1, values.length - 1, scratch), values.length - 1))
                    .isEqualTo(Arrays.copyOfRange(values, 1, values.length));
            assertThat(toArray(chunk.readRows(new int[] {0, 2}, 2, scratch), 2)).containsExactly(values[0], values[2]);
        }
    }

    private long[] generateValues() {
        long base = random.nextLong();
        long step = random.nextBoolean() ? 1 : random.nextInt(1, 1 << 24);
        int shift = random.nextInt(64);
        long[] values = random.longs(random.nextInt(3, 300))
                .map(value -> base + step * (value >>> shift))
                .toArray();
        values[values.length - 1] += random.nextInt(4) / 3;
        return values;
    }

    private ColumnChunk createChunk(long[] values) {
        Buffer buffer = memory.allocate(8L * values.length);
        IntStream.range(0, values.length).forEach(row -> buffer.setLong(row, values[row]));
        LongSummaryStatistics bounds = Arrays.stream(values).summaryStatistics();
        Vector vector = new Vector(Type.BIGINT, buffer, null, null);
        return new ColumnChunk(new DecodedChunk(vector, bounds.getMin(), bounds.getMax()), values.length, memory);
    }

    private static long[] toArray(Vector vector, int count) {
        return IntStream.range(0, count).mapToLong(vector::getLong).toArray();
    }
}
