package dev.zaffre.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.testing.OperatorHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FrameAssemblerTest {
    private static final List<Type> TYPES = List.of(Type.VARCHAR, Type.BIGINT);
    private static final int ROW_COUNT = 1 << 12;

    @ParameterizedTest
    @ValueSource(ints = {13, 35, 64})
    void aHashPartitionStoresTheHighBitsOfItsKeysInTwoBits(int keyBitCount) {
        Random random = new Random(keyBitCount);
        List<List<Object>> rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(row ->
                        Arrays.<Object>asList("v" + row % 4, row % 9 == 5 ? null : random.nextLong() >> -keyBitCount))
                .toList();
        try (OperatorHarness harness = new OperatorHarness(ROW_COUNT)) {
            MemoryContext memory = harness.getFragment().memory();
            DecodingSink sink = new DecodingSink(new BatchDecoder(TYPES, memory));
            FrameAssembler assembler = new FrameAssembler(TYPES, List.of(sink), 1, List.of(1), null, memory);

            assembler.appendRows(
                    0,
                    harness.createBatch(TYPES, rows),
                    IntStream.range(0, ROW_COUNT).toArray(),
                    ROW_COUNT);
            assembler.writeFrames(true);

            assertThat(HashMultiset.create(sink.rows)).isEqualTo(HashMultiset.create(rows));
            int codeAndNullBitCount = 3;
            assertThat(sink.byteCount).isLessThan(ROW_COUNT / 8 * (keyBitCount - 12 + 2 + codeAndNullBitCount) + 150);
        }
    }

    private static final class DecodingSink implements FrameSink {
        private final BatchDecoder decoder;
        private final List<List<Object>> rows = new ArrayList<>();
        private long byteCount;

        DecodingSink(BatchDecoder decoder) {
            this.decoder = decoder;
        }

        @Override
        public int getFrameSize() {
            return 1 << 16;
        }

        @Override
        public void write(Buffer frame, FrameTag tag) {
            Batch batch = decoder.decode(frame);
            IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(JavaValues.getRow(batch, row)));
            byteCount += frame.size();
        }

        @Override
        public void finish(SplitCoverage coverage) {}

        @Override
        public CompletableFuture<?> flush() {
            return null;
        }
    }
}
