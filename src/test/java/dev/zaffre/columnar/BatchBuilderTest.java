package dev.zaffre.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.RandomRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BatchBuilderTest {
    private static final List<Type> STRING = List.of(Type.VARCHAR);

    @Property(tries = 50, seed = "1")
    void appendedRowsSurviveTheirSource(@ForAll long seed) {
        Random random = new Random(seed);
        try (OperatorHarness harness = new OperatorHarness(64)) {
            BatchBuilder builder =
                    new BatchBuilder(RandomRows.ALL_TYPES, harness.getFragment().memory());
            BatchBuilder source =
                    new BatchBuilder(RandomRows.ALL_TYPES, harness.getFragment().memory());
            List<List<Object>> expected = new ArrayList<>();
            for (int round = 0; round < 8; round++) {
                List<List<Object>> rows = RandomRows.generateRows(random, RandomRows.ALL_TYPES, 1 + random.nextInt(20));
                source.reset();
                rows.forEach(source::appendJavaRow);
                int[] selected = random.ints(random.nextInt(30), 0, rows.size()).toArray();
                builder.appendRows(source.build(0), selected, selected.length);
                Arrays.stream(selected).mapToObj(rows::get).forEach(expected::add);
                builder.appendRange(source.build(0), 1, rows.size() - 1);
                expected.addAll(rows.subList(1, rows.size()));
            }
            assertThat(RandomRows.toComparable(toRows(builder.build(0)))).isEqualTo(RandomRows.toComparable(expected));
        }
    }

    @Property(tries = 100, seed = "2")
    void encodingChangesNeitherValuesNorHashes(@ForAll long seed) {
        Random random = new Random(seed);
        try (OperatorHarness harness = new OperatorHarness(64)) {
            MemoryContext memory = harness.getFragment().memory();
            List<Dictionary> dictionaries =
                    List.of(new Dictionary(memory, 256, 1 << 20), new Dictionary(memory, 256, 1 << 20));
            BatchBuilder builder = new BatchBuilder(STRING, memory);
            List<List<Object>> expected = new ArrayList<>();
            for (int round = 0; round < 4; round++) {
                List<List<Object>> rows = RandomRows.generateRows(random, STRING, 1 + random.nextInt(20));
                Batch flat = harness.createBatch(STRING, rows);
                Batch encoded = encode(flat, dictionaries.get(random.nextInt(2)), memory);
                assertThat(hashRows(encoded)).isEqualTo(hashRows(flat));
                builder.append(random.nextInt(4) == 0 ? flat : encoded);
                expected.addAll(rows);
            }
            assertThat(toRows(builder.build(0))).isEqualTo(expected);
        }
    }

    @Property(seed = "3")
    void stringsCompareByUtf8Bytes(@ForAll String prefix, @ForAll String left, @ForAll String right) {
        try (OperatorHarness harness = new OperatorHarness(2)) {
            Vector strings = harness.createBatch(STRING, List.of(List.of(prefix + left), List.of(prefix + right)))
                    .getColumn(0);
            int actual = Strings.compare(
                    strings.getStringAddress(0),
                    strings.getStringLength(0),
                    strings.getStringAddress(1),
                    strings.getStringLength(1));
            int expected = Arrays.compareUnsigned((prefix + left).getBytes(UTF_8), (prefix + right).getBytes(UTF_8));
            assertThat(Integer.signum(actual)).isEqualTo(Integer.signum(expected));
        }
    }

    private static Batch encode(Batch flat, Dictionary dictionary, MemoryContext memory) {
        Vector strings = flat.getColumn(0);
        Buffer codes = memory.allocate(8L * flat.rowCount());
        for (int row = 0; row < flat.rowCount(); row++) {
            codes.setLong(row, dictionary.intern(strings.getStringAddress(row), strings.getStringLength(row)));
        }
        return new Batch(flat.rowCount(), List.of(new Vector(Type.VARCHAR, codes, strings.nulls(), dictionary)));
    }

    private static long[] hashRows(Batch batch) {
        long[] hashes = new long[batch.rowCount()];
        Hashing.hashRows(batch, new int[] {0}, 7, hashes);
        return hashes;
    }

    private static List<List<Object>> toRows(Batch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> JavaValues.getRow(batch, row))
                .toList();
    }
}
