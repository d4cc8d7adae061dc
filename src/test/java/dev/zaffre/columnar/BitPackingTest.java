package dev.zaffre.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BitPackingTest {
    private static final int VALUE_COUNT = 5000;
    private static final long BASE = -7;

    @Test
    void everyWidthUnpacksARangeWithoutWritingBeyondIt() {
        SplittableRandom random = new SplittableRandom(1);
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Buffer values = memory.allocate(8L * VALUE_COUNT);
            Buffer packed = memory.allocate(8L * VALUE_COUNT);
            Buffer unpacked = memory.allocate(8L * VALUE_COUNT);
            for (int width = 1; width <= BitPacking.MAX_UNALIGNED_WIDTH; width++) {
                for (int index = 0; index < VALUE_COUNT; index++) {
                    values.setLong(index, BASE + (random.nextLong() >>> -width));
                }
                BitPacking.pack(values, VALUE_COUNT, BASE, width, packed.address());
                int firstIndex = random.nextInt(1, 100);
                int count = random.nextInt(3000, VALUE_COUNT - firstIndex);
                unpacked.fill((byte) -1);

                BitPacking.unpack(packed.address(), width, firstIndex, count, BASE, unpacked.slice(0, 8L * count));

                assertThat(LongStream.range(0, VALUE_COUNT)
                                .map(unpacked::getLong)
                                .toArray())
                        .as("width %d", width)
                        .isEqualTo(LongStream.range(0, VALUE_COUNT)
                                .map(index -> index < count ? values.getLong(firstIndex + index) : -1)
                                .toArray());
            }
        }
    }
}
