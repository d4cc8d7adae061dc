package dev.zaffre.join.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowOrderTest {
    private static final int NUMBERS_PER_BLOCK = 64;
    private static final int NUMBER_COUNT = 3 * NUMBERS_PER_BLOCK + 1;

    @Test
    void readerVerifiesEachBlockOnceAndReadsItsCopy() {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Buffer tableRows = memory.allocate(4L * NUMBER_COUNT).slice(0, 4L * NUMBER_COUNT);
            IntStream.range(0, NUMBER_COUNT).forEach(number -> tableRows.setInt(number, number));
            try (BlockChecksums checksums = new BlockChecksums(tableRows, 8, () -> Path.of("images"))) {
                checksums.updateRange(tableRows.address(), tableRows);
                IntUnaryOperator reader = new RowOrder(NUMBER_COUNT, tableRows, checksums).createReader();
                assertThat(IntStream.range(0, NUMBER_COUNT).map(reader).toArray())
                        .isEqualTo(IntStream.range(-1, NUMBER_COUNT - 1).toArray());

                assertThat(reader.applyAsInt(0)).isEqualTo(-1);
                tableRows.setInt(5, 1000);
                tableRows.setInt(NUMBERS_PER_BLOCK, 1000);

                assertThat(reader.applyAsInt(5)).isEqualTo(4);
                assertThatThrownBy(() -> reader.applyAsInt(NUMBERS_PER_BLOCK))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPT);
            }
        }
    }
}
