package dev.zaffre.execution.aggregate;

import static dev.zaffre.execution.aggregate.AggregateOperatorTest.createFactory;
import static dev.zaffre.execution.aggregate.AggregateOperatorTest.describeAggregation;
import static dev.zaffre.testing.OperatorHarness.createSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.execution.spill.SpillHarness;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.testing.OperatorHarness;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Aggregates rows whose values are small enough to be packed, until their ranges, signs or NULLs change. */
class PackedTableTest {
    private static final Type WIDE = Type.decimal(38, 0);
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR, Type.INTEGER, Type.BIGINT, WIDE);

    @Property(tries = 60, seed = "1")
    void matchesTheModel(@ForAll Random random) {
        List<Integer> keys = random.ints(1 + random.nextInt(2), 0, 3).boxed().toList();
        List<AggregateCall> calls = Stream.of(
                        new AggregateCall(Function.COUNT_ROWS, 0, Type.BIGINT),
                        new AggregateCall(Function.COUNT, 1, Type.BIGINT),
                        new AggregateCall(Function.COUNT, 3, Type.BIGINT),
                        new AggregateCall(Function.SUM, 3, WIDE),
                        new AggregateCall(Function.SUM_OR_ZERO, 3, Type.BIGINT),
                        new AggregateCall(Function.SUM, 4, WIDE))
                .filter(_ -> random.nextBoolean())
                .toList();
        List<List<Object>> rows = new ArrayList<>();
        for (int phase = random.nextInt(3); phase >= 0; phase--) {
            appendRows(random, rows);
        }
        Aggregation aggregation = describeAggregation(TYPES, keys, calls);
        try (OperatorHarness harness = new OperatorHarness(random.nextBoolean() ? 4096 : 1 + random.nextInt(300))) {
            List<List<Object>> actual = harness.run(
                    createSource(TYPES, rows),
                    PackedTableTest::createStringEncoder,
                    createFactory(aggregation, true),
                    createFactory(aggregation.createMerge(), false));
            assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(rows, keys, calls)))
                    .isEmpty();
        }
    }

    /** The runs have repeated keys, gaps and carries, and may be followed by rows in no order. */
    @Property(tries = 40, seed = "1")
    void sortedRunsMatchTheModel(@ForAll Random random) {
        List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
        List<List<Object>> rows = new ArrayList<>();
        int keyCount = 1 + random.nextInt(1 << random.nextInt(16));
        for (int run = random.nextInt(12); run >= 0; run--) {
            int maxStep = 2 + random.nextInt(4);
            for (long key = random.nextInt(keyCount) / 4; key < keyCount; key += random.nextInt(maxStep)) {
                for (int copy = random.nextInt(5_000) == 0 ? 5_000 : 1; copy > 0; copy--) {
                    rows.add(List.of(key * 1_000_003, random.nextLong(1L << 45)));
                }
            }
            rows.add(Arrays.asList(random.nextBoolean() ? null : 0L, 1L));
        }
        for (int row = random.nextBoolean() ? keyCount : 0; row > 0; row--) {
            rows.add(List.of(random.nextLong(2 * keyCount) * 1_000_003, random.nextLong(1L << 45)));
        }
        List<AggregateCall> calls = List.of(
                new AggregateCall(Function.COUNT_ROWS, 0, Type.BIGINT), new AggregateCall(Function.SUM, 1, WIDE));
        Aggregation aggregation = describeAggregation(types, List.of(0), calls);
        try (OperatorHarness harness = new OperatorHarness(random.nextBoolean() ? 4096 : 1 + random.nextInt(300))) {
            List<List<Object>> actual = harness.run(
                    createSource(types, rows),
                    createFactory(aggregation, random.nextBoolean()),
                    createFactory(aggregation.createMerge(), false));
            assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(rows, List.of(0), calls)))
                    .isEmpty();
        }
    }

    /** Each phase has its own prefix, lengths and alphabet, so that some strings do not fit an earlier format or any. */
    @Property(tries = 150, seed = "1")
    void shortStringsArePackedWithoutMergingGroups(@ForAll Random random) {
        List<Type> types = List.of(Type.VARCHAR, Type.VARCHAR, Type.INTEGER, Type.BIGINT);
        List<List<Object>> rows = new ArrayList<>();
        for (int phase = random.nextInt(3); phase >= 0; phase--) {
            Supplier<String> firstKeys = createTextGenerator(random);
            Supplier<String> secondKeys = createTextGenerator(random);
            for (int row = random.nextInt(1_000); row >= 0; row--) {
                rows.add(Arrays.asList(firstKeys.get(), secondKeys.get(), random.nextLong(5), random.nextLong(100)));
            }
        }
        List<Integer> keys = List.of(List.of(0), List.of(0, 1), List.of(2, 0)).get(random.nextInt(3));
        List<AggregateCall> calls = List.of(new AggregateCall(Function.SUM, 3, Type.BIGINT));
        Aggregation aggregation = describeAggregation(types, keys, calls);
        try (OperatorHarness harness = new OperatorHarness(1 + random.nextInt(300))) {
            List<List<Object>> actual = harness.run(
                    createSource(types, rows),
                    createFactory(aggregation, random.nextBoolean()),
                    createFactory(aggregation.createMerge(), false));
            assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(rows, keys, calls)))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"SKU-10000013, SKU-99999999, true", "'', 12345678, true", "'', 123456789, false", "a, é, false"})
    void stringsArePackedIfTheyDifferInEightAsciiCharacters(String first, String second, boolean isPacked) {
        List<Type> types = List.of(Type.VARCHAR);
        try (OperatorHarness harness = new OperatorHarness(2)) {
            Batch batch = harness.createBatch(types, List.of(List.of(first), List.of(second)));
            PackedFormatPlanner planner =
                    new PackedFormatPlanner(describeAggregation(types, List.of(0), List.of()), true);
            assertThat(planner.planFormat(batch) != null).isEqualTo(isPacked);
        }
    }

    @Property(tries = 20, seed = "1")
    void aFinalAggregationKeepsItsGroupsWhenItStopsPacking(@ForAll Random random) {
        List<AggregateCall> calls =
                List.of(new AggregateCall(Function.SUM, 3, Type.BIGINT), new AggregateCall(Function.SUM, 4, WIDE));
        List<List<Object>> rows = new ArrayList<>();
        appendRows(random, rows);
        appendRows(random, rows);
        List<Integer> keys = List.of(2, 0);
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(1024, SpillHarness.TEMPORARY_DIRECTORY)) {
            List<List<Object>> actual = harness.run(
                    createSource(TYPES, rows), createFactory(describeAggregation(TYPES, keys, calls), false));
            assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(rows, keys, calls)))
                    .isEmpty();
        }
    }

    /** The phases have busy keys with carries, mostly new keys, repeated keys, and addends that end the packing. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void aTableThatExceedsTheCacheKeepsItsGroups(boolean isPartial, boolean endsPacking) {
        Random random = new Random(1);
        List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < 1_600_000; row++) {
            boolean isBusy = random.nextInt(4) == 0;
            long key = isBusy ? random.nextInt(2) : random.nextLong(400_000) * 1_000_003;
            long addend = random.nextLong(isBusy ? 1L << 40 : 100);
            rows.add(Arrays.asList(key == 1 ? null : key, endsPacking && row == 1_200_000 ? -addend - 1 : addend));
        }
        List<AggregateCall> calls = List.of(new AggregateCall(Function.SUM, 1, Type.BIGINT));
        Aggregation aggregation = describeAggregation(types, List.of(0), calls);
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            List<List<Object>> actual = harness.run(
                    createSource(types, rows),
                    createFactory(aggregation, isPartial),
                    createFactory(aggregation.createMerge(), false));
            assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(rows, List.of(0), calls)))
                    .isEmpty();
        }
    }

    @Test
    void carriesMakeASumOfOver64BitsExactOrAnError() {
        List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
        List<List<Object>> rows = Collections.nCopies(1 << 15, List.of(7L, 1L << 50));
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            Aggregation wide =
                    describeAggregation(types, List.of(0), List.of(new AggregateCall(Function.SUM, 1, WIDE)));
            assertThat(new PackedFormatPlanner(wide, true).planFormat(harness.createBatch(types, rows.subList(0, 1))))
                    .isNotNull();
            assertThat(harness.run(createSource(types, rows), createFactory(wide, true)))
                    .containsExactly(List.of(7L, BigDecimal.TWO.pow(65)));

            Aggregation narrow =
                    describeAggregation(types, List.of(0), List.of(new AggregateCall(Function.SUM, 1, Type.BIGINT)));
            assertThatThrownBy(() -> harness.run(createSource(types, rows), createFactory(narrow, true)))
                    .hasMessageContaining("Overflow in sum");
        }
    }

    private static void appendRows(Random random, List<List<Object>> rows) {
        int keyBitCount = random.nextBoolean() ? 2 : 24;
        Supplier<Long> firstKeys = createGenerator(random, keyBitCount);
        Supplier<Long> otherKeys = createGenerator(random, Math.min(keyBitCount, 10));
        Supplier<Long> addends = createGenerator(random, 44);
        Supplier<Long> wideAddends = createGenerator(random, 50);
        int wideExponent = random.nextInt(10) == 0 ? 15 : 0;
        for (int row = random.nextInt(25_000); row >= 0; row--) {
            Long label = otherKeys.get();
            Long wideAddend = wideAddends.get();
            rows.add(Arrays.asList(
                    firstKeys.get(),
                    label == null ? null : "label" + label,
                    otherKeys.get(),
                    addends.get(),
                    wideAddend == null
                            ? null
                            : BigDecimal.TEN.pow(wideExponent).multiply(BigDecimal.valueOf(wideAddend))));
        }
    }

    private static Supplier<String> createTextGenerator(Random random) {
        String prefix = "SKU-é/2026/number-".substring(0, random.nextBoolean() ? 4 : random.nextInt(19));
        String alphabet = List.of("01", "01", "\1\177", "a\0", "aé").get(random.nextInt(5));
        int lengthBound = 1 + random.nextInt(10);
        double nullFraction = List.of(0.0, 0.0, 0.2, 1.0).get(random.nextInt(4));
        return () -> random.nextDouble() < nullFraction
                ? null
                : random.ints(random.nextInt(lengthBound), 0, 2)
                        .mapToObj(index -> alphabet.substring(index, index + 1))
                        .collect(Collectors.joining("", prefix, ""));
    }

    private static Supplier<Long> createGenerator(Random random, int maxBitCount) {
        long bound = 1L << random.nextInt(maxBitCount);
        long origin = random.nextBoolean() ? 0 : -bound;
        double nullFraction = List.of(0.0, 0.0, 0.0, 0.2, 1.0).get(random.nextInt(5));
        return () -> random.nextDouble() < nullFraction ? null : random.nextLong(origin, bound);
    }

    private static Operator createStringEncoder(OperatorContext context) {
        Dictionary dictionary = new Dictionary(context.getFragment().memory(), 2_000, 1 << 20);
        Buffer codes = context.getMemory().allocate(8L * context.getBatchSize());
        return new StreamingOperator() {
            @Override
            protected Batch transform(Batch batch) {
                Vector strings = batch.getColumn(1);
                for (int row = 0; row < batch.rowCount(); row++) {
                    codes.setLong(row, dictionary.intern(strings.getStringAddress(row), strings.getStringLength(row)));
                }
                List<Vector> columns = new ArrayList<>(batch.columns());
                columns.set(1, new Vector(strings.type(), codes, strings.nulls(), dictionary));
                return new Batch(batch.rowCount(), columns);
            }
        };
    }
}
