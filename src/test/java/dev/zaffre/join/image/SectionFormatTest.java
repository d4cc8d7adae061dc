package dev.zaffre.join.image;

import static dev.zaffre.testing.RandomRows.toComparable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.memory.SpillSpace;
import dev.zaffre.testing.Fuzzer;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.RandomRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SectionFormatTest {
    private static final int FUZZED_ROW_COUNT = 60;

    /** Offsets within a section are checked when they are used. */
    private static final Predicate<Exception> IS_REFUSAL =
            Fuzzer.hasCode(ErrorCode.DATA_CORRUPT).or(IndexOutOfBoundsException.class::isInstance);

    private final OperatorHarness harness = new OperatorHarness(4096);
    private final MemoryContext memory = harness.getFragment().memory();
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @AfterEach
    void closeHarness() {
        harness.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 300, 6_000})
    void columnsOfEveryTypeKeepTheirValues(int rowCount) throws IOException {
        for (int repetition = 0; repetition < 4; repetition++) {
            for (Type type : RandomRows.ALL_TYPES) {
                verifyColumn(type, RandomRows.generateRows(random, List.of(type), rowCount));
            }
        }
    }

    @Test
    void narrowValuesTakeFewBytes() throws IOException {
        int rowCount = 20_000;

        assertThat(verifyColumn(Type.BIGINT, createColumn(rowCount, row -> (1L << 60) + row)))
                .isLessThan(2 * rowCount + 200);
        assertThat(verifyColumn(Type.VARCHAR, createColumn(rowCount, row -> "label_" + row % 40)))
                .isLessThan(rowCount + 700);
        assertThat(verifyColumn(Type.VARCHAR, createColumn(rowCount, row -> "label_" + row % 300)))
                .isLessThan(2 * rowCount + 4_000);
        assertThat(verifyColumn(Type.VARCHAR, createColumn(rowCount, "%012d"::formatted)))
                .isLessThan(12 * rowCount + 200);
    }

    @Test
    void longTextIsCompressedAndRandomBytesAreNot() throws IOException {
        int rowCount = 12_000;
        List<String> words = Stream.generate(() -> Long.toString(random.nextLong(1L << 32), 36))
                .limit(100)
                .toList();
        List<List<Object>> text = createColumn(
                rowCount,
                row -> row % 97 == 0
                        ? RandomRows.generateRows(random, List.of(Type.VARCHAR), 1)
                                .getFirst()
                                .getFirst()
                        : random.ints(20, 0, words.size()).mapToObj(words::get).collect(Collectors.joining(" ")));
        List<List<Object>> noise = createColumn(rowCount, _ -> {
            byte[] bytes = new byte[100];
            random.nextBytes(bytes);
            return bytes;
        });

        assertThat(verifyColumn(Type.VARCHAR, text)).isLessThan(60 * rowCount);
        assertThat(verifyColumn(Type.VARBINARY, noise)).isLessThan(100 * rowCount + 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 15, 16, 1_000, 131_071, 131_072})
    void indexFindsExactlyItsKeys(int rowCount) throws IOException {
        long[] keys = LongStream.concat(LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE), random.longs(rowCount - 2))
                .toArray();
        KeyIndex index = new KeyIndex(writeTwice(
                Type.BIGINT, createColumn(rowCount, row -> keys[row]), table -> new KeyIndexWriter(table, List.of(0))));
        KeyProbe probe = new KeyProbe(List.of(0), rowCount);

        assertThat(probe.findMatches(createBatch(keys, 0), index, null)).isEqualTo(rowCount);
        assertThat(probe.getFirstRows()).isEqualTo(IntStream.range(0, rowCount).toArray());
        for (long flippedBit : new long[] {1, 1L << 31, 1L << 62}) {
            assertThat(probe.findMatches(createBatch(keys, flippedBit), index, null))
                    .isZero();
        }
        Buffer allRows = memory.allocate(Bitmaps.getSize(rowCount));
        allRows.fill((byte) -1);
        LongStream.Builder words = LongStream.builder();
        index.getTable().visitEntries(allRows, (word, _) -> words.accept(word));
        assertThat(words.build().sorted().toArray())
                .isEqualTo(Arrays.stream(keys).sorted().toArray());
    }

    @Test
    void aKeyFilterIsBuiltAfterManyMissesAndKeepsEveryMatch() throws IOException {
        long[] keys = random.longs(40_000).toArray();
        KeyIndex index = new KeyIndex(writeTwice(
                Type.BIGINT,
                createColumn(keys.length, row -> keys[row]),
                table -> new KeyIndexWriter(table, List.of(0))));
        LazyKeyFilter matchedFilter = new LazyKeyFilter(memory);
        LazyKeyFilter missedFilter = new LazyKeyFilter(memory);

        matchedFilter.recordProbes(index, 10 * keys.length, 5 * keys.length);
        missedFilter.recordProbes(index, keys.length / 2, 0);
        assertThat(matchedFilter.findFilter()).isNull();
        assertThat(missedFilter.findFilter()).isNull();

        missedFilter.recordProbes(index, keys.length / 2, 0);
        KeyProbe probe = new KeyProbe(List.of(0), keys.length);
        assertThat(missedFilter.findFilter()).isNotNull();
        assertThat(probe.findMatches(createBatch(keys, 0), index, missedFilter.findFilter()))
                .isEqualTo(keys.length);
    }

    @Test
    void keysThatAreFibonacciHashesGetAnIndex() throws IOException {
        long[] keys =
                LongStream.range(0, 3_000).map(row -> row * 0x9E3779B97F4A7C15L).toArray();
        KeyIndex index = new KeyIndex(writeTwice(
                Type.BIGINT,
                createColumn(keys.length, row -> keys[row]),
                table -> new KeyIndexWriter(table, List.of(0))));
        KeyProbe probe = new KeyProbe(List.of(0), keys.length);

        assertThat(probe.findMatches(createBatch(keys, 0), index, null)).isEqualTo(keys.length);
        assertThat(probe.getFirstRows())
                .isEqualTo(IntStream.range(0, keys.length).toArray());
    }

    @Test
    @Tag(Fuzzer.TAG)
    void malformedColumnIsReadWithinItsBounds() throws Exception {
        for (Type type : List.of(Type.BIGINT, Type.decimal(38, 6), Type.VARCHAR)) {
            fuzzColumn(type, RandomRows.generateRows(random, List.of(type), FUZZED_ROW_COUNT));
        }
        fuzzColumn(Type.VARCHAR, createColumn(FUZZED_ROW_COUNT, row -> row % 9 == 0 ? null : "label_" + row % 5));
        fuzzColumn(Type.VARCHAR, createColumn(12_000, row -> "a long and repeated text ".repeat(4) + row));
    }

    @Test
    @Tag(Fuzzer.TAG)
    void malformedIndexFindsOnlyRowsOfItsImage() throws Exception {
        for (int distinctCount : new int[] {FUZZED_ROW_COUNT, 7}) {
            for (long step : new long[] {1, 1L << 40}) {
                fuzzIndex(LongStream.range(0, FUZZED_ROW_COUNT)
                        .map(row -> row % distinctCount * step)
                        .toArray());
            }
        }
    }

    private void fuzzColumn(Type type, List<List<Object>> rows) throws Exception {
        KeyIndex index = new KeyIndex(writeTwice(type, rows, table -> new KeyIndexWriter(table, List.of(0))));
        int[] rowIndexes = IntStream.range(0, FUZZED_ROW_COUNT)
                .map(row -> rows.size() - 1 - row)
                .toArray();
        Buffer section = writeTwice(type, rows, table -> new ColumnWriter(table, 0));
        new Fuzzer("column sections", 600, IS_REFUSAL).assertSurvives(toArray(section), bytes -> {
            try (MemoryContext caseMemory = memory.createChild()) {
                ColumnSection column = new ColumnSection(Fuzzer.copyBeforeGuard(bytes), type, caseMemory);
                Vector values = new Image(index, Map.of(0, column))
                        .getColumn(0)
                        .gather(rowIndexes, rowIndexes.length, new ScratchVector(type, caseMemory));
                if (values.dictionary() != null) {
                    assertThat(IntStream.range(0, rowIndexes.length).mapToLong(values::getLong))
                            .allMatch(code ->
                                    code >= 0 && code < values.dictionary().getSize());
                }
                Batch batch = new Batch(rowIndexes.length, List.of(values));
                new BatchEncoder(caseMemory).encode(batch, caseMemory.allocate(BatchEncoder.getMaxEncodedSize(batch)));
            }
        });
    }

    private void fuzzIndex(long[] keys) throws Exception {
        Batch probeRows = createBatch(keys, 0);
        Buffer section = writeTwice(
                Type.BIGINT,
                createColumn(keys.length, row -> keys[row]),
                table -> new KeyIndexWriter(table, List.of(0)));
        new Fuzzer("index sections", 600, IS_REFUSAL).assertSurvives(toArray(section), bytes -> {
            KeyIndex index = new KeyIndex(Fuzzer.copyBeforeGuard(bytes));
            KeyProbe probe = new KeyProbe(List.of(0), keys.length);
            int matchCount = probe.findMatches(probeRows, index, null);
            RowGroups groups = index.getGroups();
            IntStream rows = Arrays.stream(probe.getFirstRows(), 0, matchCount);
            if (groups != null) {
                rows = rows.flatMap(firstRow -> IntStream.range(groups.getStart(firstRow), groups.getEnd(firstRow)))
                        .map(groups::getRow);
            }
            assertThat(rows.filter(row -> row < 0 || row >= index.getRowCount()))
                    .isEmpty();
        });
    }

    private static byte[] toArray(Buffer section) {
        return NativeMemory.toArray(section.address(), (int) section.size());
    }

    /** Returns the size of the section. */
    private long verifyColumn(Type type, List<List<Object>> rows) throws IOException {
        Buffer section = writeTwice(type, rows, table -> new ColumnWriter(table, 0));
        int[] rowIndexes = IntStream.range(0, Math.max(1, rows.size())).toArray();
        Vector vector = new ColumnSection(section, type, memory)
                .gather(rowIndexes, rowIndexes.length, new ScratchVector(type, memory));
        assertThat(toComparable(createColumn(rows.size(), row -> JavaValues.get(vector, row))))
                .isEqualTo(toComparable(rows));
        return section.size();
    }

    /** Checks that batch sizes and staging files do not affect the bytes, and returns them at another address. */
    private Buffer writeTwice(Type type, List<List<Object>> rows, Function<StagedTable, SectionWriter> writerFactory)
            throws IOException {
        Batch batch = harness.createBatch(List.of(type), rows);
        List<byte[]> sections = new ArrayList<>();
        for (int batchSize : new int[] {4096, 77}) {
            try (MemoryContext buildMemory = memory.createChild();
                    StagedTable table = new StagedTable(
                            List.of(type),
                            buildMemory,
                            new SpillSpace(directory, "execution.spill_limit", Long.MAX_VALUE)
                                    .createAccount(harness.getFragment().queryMemory()))) {
                for (int row = 0; row < rows.size(); row += batchSize) {
                    table.append(batch.slice(row, Math.min(batchSize, rows.size() - row)));
                    if (row % 1001 == 77) {
                        table.flush();
                    }
                }
                table.seal();
                SectionWriter writer = writerFactory.apply(table);
                Buffer target = buildMemory.allocateZeroed(writer.getMaxSize());
                sections.add(NativeMemory.toArray(target.address(), (int) writer.write(target)));
            }
        }
        assertThat(sections.getFirst()).isEqualTo(sections.getLast());
        Buffer copy = memory.allocate(sections.getFirst().length);
        NativeMemory.copyFromArray(sections.getFirst(), 0, copy.address(), (int) copy.size());
        return copy;
    }

    private Batch createBatch(long[] keys, long flippedBits) {
        return harness.createBatch(List.of(Type.BIGINT), createColumn(keys.length, row -> keys[row] ^ flippedBits));
    }

    private static List<List<Object>> createColumn(int rowCount, Function<Integer, Object> valueOfRow) {
        return IntStream.range(0, rowCount)
                .mapToObj(row -> Collections.singletonList(valueOfRow.apply(row)))
                .toList();
    }
}
