package dev.zaffre.columnar;

import static dev.zaffre.testing.RandomRows.ALL_TYPES;
import static dev.zaffre.testing.RandomRows.generateRows;
import static dev.zaffre.testing.RandomRows.toComparable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.testing.Fuzzer;
import dev.zaffre.testing.OperatorHarness;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCodecTest {
    private final OperatorHarness harness = new OperatorHarness(4096);
    private final MemoryContext memory = harness.getFragment().memory();
    private final BatchEncoder encoder = new BatchEncoder(memory);
    private final Random random = new Random(1);

    @AfterEach
    void closeHarness() {
        harness.close();
    }

    @Test
    void anyRangeDecodesToTheEncodedRows() {
        BatchDecoder decoder = new BatchDecoder(ALL_TYPES, memory);
        for (int iteration = 0; iteration < 300; iteration++) {
            List<List<Object>> rows = generateRows(random, ALL_TYPES, random.nextInt(1 << random.nextInt(10)));
            Buffer frame = iteration % 3 == 0 ? encoder.encodeAligned(createBatch(rows)) : encode(createBatch(rows));
            BatchDecoder.verifyChecksum(frame);
            assertThat(decoder.open(frame)).isEqualTo(rows.size());
            int endRow = 0;
            for (int range = 0; range < 4; range++) {
                int firstRow = random.nextBoolean() ? endRow : random.nextInt(rows.size() + 1);
                endRow = random.nextInt(firstRow, rows.size() + 1);
                assertThat(readRows(decoder.decodeRange(firstRow, endRow - firstRow)))
                        .isEqualTo(toComparable(rows.subList(firstRow, endRow)));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1, 616263, 78, false",
        "100, 616263, c3a4, false",
        "1, 616263, c3a4, true",
        "100, 616263, ff, true",
        "1, 616263, ff, true",
        "1, 6162ff6162, 78, true",
        "100, 6162ff6162, 78, true"
    })
    void onlyAsciiAndValidDictionariesAreKnownToBeUtf8(
            int copyCount, String prefix, String lastSuffix, boolean isUnverified) {
        List<List<Object>> rows = IntStream.range(0, 1000)
                .mapToObj(row -> prefix
                        + (row == 999 ? lastSuffix : HexFormat.of().formatHex(("n" + row / copyCount).getBytes(UTF_8))))
                .map(hex -> List.<Object>of(HexFormat.of().parseHex(hex)))
                .toList();
        BatchDecoder decoder = new BatchDecoder(List.of(Type.VARCHAR), memory);

        decoder.open(encode(harness.createBatch(List.of(Type.VARBINARY), rows)));

        assertThat(decoder.listUnverifiedTextColumns()).hasSize(isUnverified ? 1 : 0);
    }

    @Test
    void aFrameWithoutColumnsKeepsItsRowCount() {
        Buffer frame = encode(new Batch(BatchEncoder.MAX_ROW_COUNT, List.of()));
        assertThat(new BatchDecoder(List.of(), memory).decode(frame).rowCount()).isEqualTo(BatchEncoder.MAX_ROW_COUNT);
    }

    @Test
    void valuesOfANarrowRangeTakeOneByteEach() {
        List<List<Object>> rows = IntStream.range(0, 10_000)
                .mapToObj(row -> List.<Object>of((1L << 50) + row % 200, BigDecimal.valueOf(row % 200 - 100, 2), 5L))
                .toList();
        Batch batch = harness.createBatch(List.of(Type.BIGINT, Type.decimal(38, 2), Type.INTEGER), rows);
        assertThat(encode(batch).size()).isBetween(20_000L, 20_100L);
    }

    @Test
    void flatStringsWithFewValuesTakeTheBitsOfTheirCodes() {
        List<List<Object>> rows = IntStream.range(0, 10_000)
                .mapToObj(row -> List.<Object>of("category_" + row % 40))
                .toList();
        Buffer frame = encode(harness.createBatch(List.of(Type.VARCHAR), rows));
        assertThat(frame.size()).isBetween(7_500L, 7_700L);
        assertThat(readRows(new BatchDecoder(List.of(Type.VARCHAR), memory).decode(frame)))
                .isEqualTo(rows);
    }

    @Test
    void multiplesOfAStepTakeTheBytesOfTheirQuotients() {
        List<List<Object>> rows = IntStream.range(0, 10_000)
                .mapToObj(row -> List.<Object>of(-7 + 1_000_000L * random.nextInt(60_000)))
                .toList();
        assertThat(assertRoundTrip(Type.BIGINT, rows).size()).isBetween(20_000L, 20_100L);
    }

    @Test
    void aValueThatIsNoMultipleOfTheStepIsKept() {
        for (int iteration = 0; iteration < 500; iteration++) {
            long base = random.nextLong();
            long step = random.nextLong() >>> random.nextInt(64);
            long[] values = random.longs(random.nextInt(1, 100), 0, 1L << random.nextInt(1, 40))
                    .map(quotient -> base + step * quotient)
                    .toArray();
            values[random.nextInt(values.length)] += random.nextInt(2);
            assertRoundTrip(
                    Type.BIGINT,
                    Arrays.stream(values).mapToObj(List::<Object>of).toList());
        }
    }

    @Test
    void aFewLargeValuesDoNotWidenTheOthers() {
        List<List<Object>> rows = generateLongs(8_000, row -> row % 1_000 == 0 ? 500 : 1);
        assertThat(assertRoundTrip(Type.BIGINT, rows).size()).isLessThan(1_600);
    }

    @Test
    void ascendingValuesTakeTwoBitsMoreThanTheirMeanGap() {
        List<List<Object>> rows = generateLongs(8_000, row -> 64L * row + random.nextInt(64));
        assertThat(assertRoundTrip(Type.BIGINT, rows).size()).isBetween(8_000L, 8_100L);
    }

    @Test
    void integersOfAnyWidthSkewAndOrderAreKept() {
        for (int iteration = 0; iteration < 2_000; iteration++) {
            long base = random.nextLong();
            long step = random.nextBoolean() ? 1 : random.nextInt(1, 1 << 20);
            int minShift = random.nextInt(64);
            int maxShift = random.nextInt(minShift, 64);
            long[] values = random.longs(random.nextInt(1, 600))
                    .map(value -> base + step * (value >>> random.nextInt(minShift, maxShift + 1)))
                    .toArray();
            Arrays.sort(values, 0, random.nextBoolean() ? 0 : values.length - random.nextInt(2));
            assertRoundTrip(Type.BIGINT, generateLongs(values.length, row -> values[row]));
        }
    }

    @Test
    void aCommonPrefixIsStoredOnceAndDigitsTakeFourBits() {
        List<List<Object>> rows = IntStream.range(0, 9_000)
                .mapToObj(row -> List.<Object>of("order-2026-" + (1_000 + row)))
                .toList();
        assertThat(assertRoundTrip(Type.VARCHAR, rows).size()).isBetween(18_000L, 18_100L);
    }

    @Test
    void aByteOutsideTheRangeOfTheDigitsIsKept() {
        for (char outlier = 0; outlier < 200; outlier++) {
            List<List<Object>> rows = new ArrayList<>();
            random.ints(random.nextInt(40)).forEach(value -> rows.add(List.of(Integer.toString(value))));
            rows.add(random.nextInt(rows.size() + 1), List.of("1" + outlier));
            assertRoundTrip(Type.VARCHAR, rows);
        }
    }

    @Test
    void aStringThatLacksPartOfThePrefixIsKept() {
        for (int iteration = 0; iteration < 500; iteration++) {
            String prefix = "\0\0é€https://example.org/".substring(0, random.nextInt(24));
            List<List<Object>> rows = new ArrayList<>();
            for (int row = random.nextInt(100); row >= 0; row--) {
                rows.add(List.of(prefix + Long.toString(random.nextLong()).repeat(random.nextInt(4))));
            }
            String shortValue =
                    random.nextInt(9) == 0 ? null : prefix.substring(0, random.nextInt(prefix.length() + 1));
            rows.set(random.nextInt(rows.size()), Collections.singletonList(shortValue));
            assertRoundTrip(Type.VARCHAR, rows);
        }
    }

    @Test
    void aDictionaryOfThousandsOfEntriesSurvivesAFrame() {
        List<List<Object>> rows = IntStream.range(0, 12_000)
                .mapToObj(row -> Collections.<Object>singletonList(row % 7 == 0 ? null : "brand_" + row % 4_000))
                .toList();
        Vector column = encodeDictionary(
                harness.createBatch(List.of(Type.VARCHAR), rows).getColumn(0), rows.size());
        Buffer frame = encode(new Batch(rows.size(), List.of(column)));
        Batch batch = new BatchDecoder(List.of(Type.VARCHAR), memory, memory).decode(frame);

        assertThat(readRows(batch)).isEqualTo(rows);
        assertThat(batch.getColumn(0).dictionary()).isNotNull();
        assertThat(frame.size())
                .as("13 bits for a row and 3 bytes for an entry")
                .isLessThan(12_000 / 8 * 13 + 4_000 * 3);
    }

    @Test
    void framesShareADictionaryUntilItIsFull() {
        BatchDecoder decoder = new BatchDecoder(List.of(Type.VARCHAR), memory, memory);
        List<Dictionary> dictionaries = new ArrayList<>();
        for (int frameIndex = 0; frameIndex < 20; frameIndex++) {
            int firstValue = 100 * frameIndex;
            List<List<Object>> rows = IntStream.range(0, 1_000)
                    .mapToObj(row ->
                            Collections.<Object>singletonList(row % 7 == 0 ? null : "v" + (firstValue + row % 200)))
                    .toList();
            Batch batch = decoder.decode(encode(harness.createBatch(List.of(Type.VARCHAR), rows)));

            assertThat(readRows(batch)).isEqualTo(rows);
            dictionaries.add(batch.getColumn(0).dictionary());
        }
        assertThat(dictionaries.get(1)).isNotNull().isSameAs(dictionaries.getFirst());
        assertThat(dictionaries.getLast()).isNull();
    }

    @Test
    @Tag(Fuzzer.TAG)
    void aChangedFrameFailsItsChecksum() throws Exception {
        Fuzzer fuzzer = new Fuzzer("frames", 2_000, Fuzzer.hasCode(ErrorCode.DATA_CORRUPT));
        BatchDecoder decoder = new BatchDecoder(ALL_TYPES, memory);
        fuzzer.assertDetectsChanges(encodeRandomRows(9), bytes -> {
            Buffer frame = Fuzzer.copyBeforeGuard(bytes);
            BatchDecoder.verifyChecksum(frame);
            return readRows(decoder.decode(frame));
        });
    }

    @Test
    @Tag(Fuzzer.TAG)
    void anUnverifiedFrameIsDecodedWithinItsBounds() throws Exception {
        Fuzzer fuzzer = new Fuzzer("unverified frames", 1_000, Fuzzer.hasCode(ErrorCode.DATA_CORRUPT));
        for (int rowCount : new int[] {0, 1, 9, 40, 300}) {
            fuzzer.assertSurvives(encodeRandomRows(rowCount), bytes -> {
                try (MemoryContext caseMemory = memory.createChild()) {
                    Buffer frame = Fuzzer.copyBeforeGuard(bytes);
                    BatchDecoder decoder = new BatchDecoder(ALL_TYPES, caseMemory, rowCount > 9 ? caseMemory : null);
                    int frameRowCount = decoder.open(frame);
                    decoder.decodeRange(frameRowCount / 2, frameRowCount / 2);
                    Batch batch = decoder.decodeRange(0, frameRowCount);
                    new BatchEncoder(caseMemory)
                            .encode(batch, caseMemory.allocate(BatchEncoder.getMaxEncodedSize(batch)));
                }
            });
        }
    }

    private static List<List<Object>> generateLongs(int rowCount, IntToLongFunction generator) {
        return IntStream.range(0, rowCount)
                .mapToLong(generator)
                .mapToObj(List::<Object>of)
                .toList();
    }

    private byte[] encodeRandomRows(int rowCount) {
        Buffer frame = encode(createBatch(generateRows(random, ALL_TYPES, rowCount)));
        return NativeMemory.toArray(frame.address(), (int) frame.size());
    }

    /** Checks the whole frame of {@code rows} and a random range of it, and returns the frame. */
    private Buffer assertRoundTrip(Type type, List<List<Object>> rows) {
        Buffer frame = encode(harness.createBatch(List.of(type), rows));
        BatchDecoder decoder = new BatchDecoder(List.of(type), memory);
        assertThat(readRows(decoder.decode(frame))).isEqualTo(rows);
        int firstRow = random.nextInt(rows.size() + 1);
        assertThat(readRows(decoder.decodeRange(firstRow, rows.size() - firstRow)))
                .isEqualTo(rows.subList(firstRow, rows.size()));
        return frame;
    }

    private Batch createBatch(List<List<Object>> rows) {
        List<Vector> columns = harness.createBatch(ALL_TYPES, rows).columns().stream()
                .map(column -> column.getLayout() == Layout.STRING && random.nextBoolean()
                        ? encodeDictionary(column, rows.size())
                        : column)
                .toList();
        return new Batch(rows.size(), columns);
    }

    private Vector encodeDictionary(Vector column, int rowCount) {
        Dictionary dictionary = new Dictionary(memory, rowCount + 1, Long.MAX_VALUE);
        Buffer codes = memory.allocate(8L * rowCount);
        for (int row = rowCount - 1; row >= 0; row--) {
            codes.setLong(row, dictionary.intern(column.getStringAddress(row), column.getStringLength(row)));
        }
        return new Vector(column.type(), codes, column.nulls(), dictionary);
    }

    /** Encodes {@code batch}, and checks that the bytes after the upper bound are untouched. */
    private Buffer encode(Batch batch) {
        long maxSize = BatchEncoder.getMaxEncodedSize(batch);
        Buffer target = memory.allocate(maxSize + 8);
        target.fill((byte) -1);
        int size = encoder.encode(batch, target.slice(0, maxSize));
        assertThat(target.slice(maxSize, 8).getLong(0)).isEqualTo(-1);
        return target.slice(0, size);
    }

    private static List<List<Object>> readRows(Batch batch) {
        return toComparable(IntStream.range(0, batch.rowCount())
                .mapToObj(row -> JavaValues.getRow(batch, row))
                .toList());
    }
}
