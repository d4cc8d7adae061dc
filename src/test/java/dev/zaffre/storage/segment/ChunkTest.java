package dev.zaffre.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.testing.RandomRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChunkTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 0", "200, 1, 8", "20000000000, 1, 35", "200000, 1000000, 18"})
    void aChunkTakesOnlyTheBitsOfItsQuotients(long quotientCount, long step, long expectedWidth) {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            List<Object> values = new Random(1)
                    .longs(4096, 0, quotientCount)
                    .<Object>mapToObj(quotient -> 77 + step * quotient)
                    .toList();

            assertThat(encodeValues(Type.BIGINT, values, memory).getBytes().size())
                    .isEqualTo(ChunkHeader.SIZE + Block.ENTRY_SIZE + 4096 * expectedWidth / Byte.SIZE);
        }
    }

    @Property(tries = 400, seed = "1")
    void integersOfAnyWidthAndStepAreFilteredAndRead(@ForAll long seed) {
        Random random = new Random(Hashing.mix(seed));
        long base = random.nextLong();
        long step = random.nextBoolean() ? 1 : random.nextInt(1, 1 << 24);
        int shift = random.nextInt(64);
        Supplier<Long> drawValue = () -> base + step * (random.nextLong() >>> shift);
        List<Object> values = generateValues(random, drawValue::get);
        long first = drawValue.get() + random.nextInt(-1, 2);
        long last = values.getFirst() instanceof Long value ? value + random.nextInt(-1, 2) : drawValue.get();
        boolean negated = random.nextBoolean();
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Chunk chunk = encodeValues(Type.BIGINT, values, memory);
            RowMask mask = selectAllRows(values.size());
            assertThat(readValues(chunk, Type.BIGINT, mask, random, memory)).isEqualTo(values);

            ChunkFilters.retainRange(chunk, first, last, negated, mask);

            assertThat(readValues(chunk, Type.BIGINT, mask, random, memory))
                    .isEqualTo(values.stream()
                            .filter(value ->
                                    value instanceof Long number && (number >= first && number <= last) != negated)
                            .toList());
        }
    }

    @Property(tries = 150, seed = "2")
    void selectedRowsOfEveryTypeSurviveAPartialRead(@ForAll long seed) throws IOException {
        Random random = new Random(Hashing.mix(seed));
        Type type = RandomRows.ALL_TYPES.get(random.nextInt(RandomRows.ALL_TYPES.size()));
        List<Object> values = generateValues(random, createGenerator(random, type));
        RowMask mask = selectAllRows(values.size());
        int[] rows = random.ints(1L << random.nextInt(14), 0, values.size())
                .distinct()
                .sorted()
                .toArray();
        mask.retainAmong(Rows.ofRange(0, values.size()), rows, rows.length);
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Chunk stored = encodeValues(type, values, memory);

            Chunk chunk = stored.getExtent(0).readChunk(createSource(stored), mask, memory);

            assertThat(readValues(chunk, type, mask, random, memory).toArray())
                    .isEqualTo(Arrays.stream(rows).mapToObj(values::get).toArray());
            Vector decoded = ChunkValues.readAll(stored, type, memory);
            assertThat(ChunkEncoder.encode(decoded, values.size(), memory)
                            .getBytes()
                            .asByteBuffer())
                    .isEqualTo(stored.getBytes().asByteBuffer());
        }
    }

    @Property(tries = 100, seed = "3")
    void aChangedByteFailsAChecksum(@ForAll long seed) {
        Random random = new Random(Hashing.mix(seed));
        Type type = RandomRows.ALL_TYPES.get(random.nextInt(RandomRows.ALL_TYPES.size()));
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Chunk chunk = encodeValues(type, generateValues(random, createGenerator(random, type)), memory);
            ChunkExtent extent = chunk.getExtent(0);
            int offset = random.nextInt(random.nextBoolean() ? extent.headerSize() : extent.size());
            chunk.getBytes().setByte(offset, (byte) (chunk.getBytes().getByte(offset) ^ random.nextInt(1, 256)));

            assertThatThrownBy(() -> extent.readChunk(createSource(chunk), null, memory))
                    .hasMessageContaining("checksum");
        }
    }

    /** Returns any values of {@code type}, or values that get its compact encoding, or distinct strings. */
    private static Supplier<Object> createGenerator(Random random, Type type) {
        Supplier<Object> anyValue = () ->
                RandomRows.generateRows(random, List.of(type), 1).getFirst().getFirst();
        if (random.nextBoolean()) {
            return anyValue;
        }
        return switch (type.kind()) {
            case DOUBLE -> () -> random.nextInt(-9999, 9999) / 100.0;
            case DECIMAL -> () -> BigDecimal.valueOf(random.nextInt(-99, 99), type.scale());
            case VARCHAR -> () -> "é".repeat(random.nextInt(100)) + random.nextInt();
            default -> anyValue;
        };
    }

    /** Returns up to three blocks, with no NULL, with scattered ones, or with a first block of nothing else. */
    private static List<Object> generateValues(Random random, Supplier<Object> drawValue) {
        int rowCount = random.nextInt(1, random.nextBoolean() ? 200 : 10_000);
        double nullFraction = random.nextInt(2) * 0.2;
        int leadingNullCount = random.nextInt(4) == 0 ? 4100 : 0;
        return IntStream.range(0, rowCount)
                .mapToObj(row -> row < leadingNullCount || random.nextDouble() < nullFraction ? null : drawValue.get())
                .toList();
    }

    private static Chunk encodeValues(Type type, List<Object> values, MemoryContext memory) {
        VectorBuilder builder = new VectorBuilder(type, memory);
        values.forEach(value -> JavaValues.append(builder, value));
        return ChunkEncoder.encode(builder.build(), values.size(), memory);
    }

    private static ByteSource createSource(Chunk chunk) {
        return (offset, target) -> chunk.getBytes().copyTo(offset, target, 0, target.size());
    }

    private static RowMask selectAllRows(int rowCount) {
        RowMask mask = new RowMask();
        mask.reset(rowCount);
        return mask;
    }

    private static List<Object> readValues(Chunk chunk, Type type, RowMask mask, Random random, MemoryContext memory) {
        Dictionary dictionary = chunk.hasDictionary() ? new Dictionary(memory, 1 << random.nextInt(15), 1 << 20) : null;
        ChunkValues decoder = ChunkValues.open(chunk, dictionary, mask);
        ScratchVector scratch = new ScratchVector(type, memory);
        int[] indexes = new int[random.nextInt(1, 5000)];
        List<Object> values = new ArrayList<>();
        for (Rows rows = mask.findRows(0, indexes.length, indexes);
                rows != null;
                rows = mask.findRows(rows.getEndRow(), indexes.length, indexes)) {
            Vector vector = decoder.read(rows, scratch);
            IntStream.range(0, rows.getCount()).forEach(row -> values.add(JavaValues.get(vector, row)));
        }
        return values;
    }
}
