package dev.zaffre.execution.aggregate;

import static dev.zaffre.execution.spill.SpillHarness.TEMPORARY_DIRECTORY;
import static dev.zaffre.testing.OperatorHarness.createSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.spill.SpillHarness;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.EdgeCaseRows;
import dev.zaffre.testing.OperatorHarness;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

final class AggregateOperatorTest {
    private static final Type WIDE_DECIMAL = Type.decimal(38, 0);
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR);
    private static final List<Integer> KEYS = List.of(0);
    private static final List<AggregateCall> CALLS = List.of(
            new AggregateCall(Function.COUNT_ROWS, 0, Type.BIGINT),
            new AggregateCall(Function.SUM, 0, WIDE_DECIMAL),
            new AggregateCall(Function.MAX, 1, Type.VARCHAR));

    @Property(tries = 300, seed = "5", shrinking = ShrinkingMode.OFF)
    void matchesTheModelInMemory(@ForAll long seed) {
        Random random = new Random(seed);
        try (OperatorHarness harness =
                new OperatorHarness(List.of(1, 2, 5, 4096).get(random.nextInt(4)))) {
            checkRandomAggregation(harness, random, random.nextInt(1 << random.nextInt(14)), random.nextInt(4));
        }
    }

    @Property(tries = 8, seed = "6", shrinking = ShrinkingMode.OFF)
    void matchesTheModelWhenSpilling(@ForAll long seed) {
        Random random = new Random(seed);
        int batchSize = List.of(5, 100, 4096).get(random.nextInt(3));
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(batchSize, TEMPORARY_DIRECTORY)) {
            checkRandomAggregation(harness, random, 40_000, 5);
        }
    }

    @Test
    void partitionsAgainWhenAPartitionDoesNotFit(@TempDir Path directory) {
        List<List<Object>> rows = createRows(24_000, 12_000, "x".repeat(3000));
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(64, directory)) {
            assertAggregated(harness.run(createSource(TYPES, rows), createAggregate(false)), rows);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void partialAggregationOfDistinctKeysEmitsBeforeItsInputEnds() {
        List<List<Object>> rows = createRows(120_000, 60_000, "");
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            List<List<Object>> partialRows = harness.run(createSource(TYPES, rows), createAggregate(true));
            Aggregation merge = describeAggregation(TYPES, KEYS, CALLS).createMerge();

            assertThat(partialRows.size()).isEqualTo(rows.size());
            assertAggregated(
                    harness.run(createSource(merge.inputTypes(), partialRows), createFactory(merge, false)), rows);
        }
    }

    @Test
    void partialAggregationGrowsForBusyKeysAmongRareOnes() {
        List<List<Object>> rows = LongStream.range(0, 80_000)
                .mapToObj(row -> List.<Object>of(1009 * (row % 4 == 0 ? row % 100 : row), ""))
                .toList();
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            assertAggregated(harness.run(createSource(TYPES, rows), createAggregate(true)), rows);
        }
    }

    @Test
    void aCombinerMergesStreamsOfDistinctKeys() {
        List<List<Object>> rows = createRows(120_000, 60_000, "");
        PlanNode.Aggregate combiner =
                new PlanNode.Aggregate(new PlanNode.RemoteSource(List.of(), TYPES), KEYS, CALLS, true);
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            assertAggregated(harness.run(createSource(TYPES, rows), new AggregateFactory(combiner)), rows);
        }
    }

    @Test
    void partialAggregationOfFewKeysEmitsEachOnce() {
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            List<List<Object>> rows = createRows(100_000, 20_000, "");
            assertAggregated(harness.run(createSource(TYPES, rows), createAggregate(true)), rows);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, Integer.MAX_VALUE})
    void outputIsCompleteAfterAnyNumberOfReleaseSteps(int maxReleaseCount) {
        List<List<Object>> rows = createRows(80_000, 80_000, "");
        try (OperatorHarness harness = new OperatorHarness(1024)) {
            SpillHarness.StalledRun run = SpillHarness.runWithStall(
                    harness, maxReleaseCount, createSource(TYPES, rows), createAggregate(false));

            assertAggregated(run.rows(), rows);
            if (maxReleaseCount == Integer.MAX_VALUE) {
                assertThat(run.bytesAfterRelease()).isLessThan(run.bytesBeforeRelease() / 10);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4096})
    void keysWithEqualHashesStayApart(int batchSize) {
        List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
        List<List<Object>> rows = new ArrayList<>();
        try (OperatorHarness harness = new OperatorHarness(batchSize)) {
            long[] hashes = new long[1];
            for (long index = 0; index < 30; index++) {
                // The second key cancels the first one's contribution to the hash.
                Batch firstKey = harness.createBatch(types, List.of(List.of(index % 10, 0L)));
                Hashing.hashRows(firstKey, new int[] {0}, FinalAggregateOperator.FIRST_SEED, hashes);
                rows.add(List.of(index % 10, -hashes[0] * 0x9E3779B97F4A7C15L));
            }
            OperatorFactory factory =
                    createFactory(describeAggregation(types, List.of(0, 1), CALLS.subList(0, 1)), false);

            assertThat(harness.run(createSource(types, rows), factory))
                    .hasSize(10)
                    .allMatch(row -> row.get(2).equals(3L));
        }
    }

    @Test
    void partialAggregationWithoutInputEmitsNothing() {
        try (OperatorHarness harness = new OperatorHarness(5)) {
            OperatorFactory factory = createFactory(describeAggregation(TYPES, List.of(), CALLS), true);
            assertThat(harness.run(createSource(TYPES, List.of()), factory)).isEmpty();
        }
    }

    @Test
    void sumsAreExactBeyond64Bits() {
        assertThat(aggregateValues(Function.SUM, Type.BIGINT, WIDE_DECIMAL, Long.MIN_VALUE, Long.MIN_VALUE, -1L))
                .isEqualTo(new BigDecimal("-18446744073709551617"));
        assertThat(aggregateValues(Function.SUM, Type.BIGINT, Type.BIGINT, Long.MAX_VALUE, 5L, -6L))
                .isEqualTo(Long.MAX_VALUE - 1);
        assertThat(aggregateValues(Function.SUM, Type.DOUBLE, Type.DOUBLE, 0.5, null, 2.0))
                .isEqualTo(2.5);
    }

    /** The keys outgrow their range, and later batches bring NULLs or values whose totals would overflow. */
    @ParameterizedTest
    @NullSource
    @ValueSource(longs = {1, Long.MAX_VALUE, Long.MIN_VALUE})
    void totalsOfDenseKeysAreExactWhenTheInputChanges(Long lateValue) {
        List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
        List<AggregateCall> calls = List.of(
                new AggregateCall(Function.COUNT, 1, Type.BIGINT), new AggregateCall(Function.SUM, 1, WIDE_DECIMAL));
        List<List<Object>> rows = new ArrayList<>();
        for (long index = 0; index < 6_000; index++) {
            boolean isLate = index >= 4_000 && index < 5_000;
            rows.add(Arrays.asList(index % (1 + index / 20), isLate ? lateValue : Long.valueOf(index - 3_000)));
        }
        rows.add(4_500, Arrays.asList(-1L, lateValue));
        try (OperatorHarness harness = new OperatorHarness(100)) {
            List<List<Object>> actual = harness.run(
                    createSource(types, rows), createFactory(describeAggregation(types, KEYS, calls), false));

            assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(rows, KEYS, calls)))
                    .isEmpty();
        }
    }

    @Test
    void overflowingSumsAreErrors() {
        BigDecimal maximum = new BigDecimal("9".repeat(38));
        assertFails(
                ErrorCode.ARITHMETIC_ERROR,
                () -> aggregateValues(Function.SUM, Type.BIGINT, Type.BIGINT, Long.MAX_VALUE, 1L));
        assertFails(
                ErrorCode.ARITHMETIC_ERROR,
                () -> aggregateValues(Function.SUM, WIDE_DECIMAL, WIDE_DECIMAL, maximum, BigDecimal.ONE));
        // Modulo 2^128, this sum has 38 digits.
        assertFails(
                ErrorCode.ARITHMETIC_ERROR,
                () -> aggregateValues(Function.SUM, WIDE_DECIMAL, WIDE_DECIMAL, maximum, maximum, maximum));
    }

    private static void checkRandomAggregation(OperatorHarness harness, Random random, int rowCount, int keyCount) {
        List<Type> types = EdgeCaseRows.generateTypes(random, 8);
        List<Integer> keys = random.ints(keyCount, 0, types.size()).boxed().toList();
        List<AggregateCall> calls = Stream.generate(() -> AggregateModel.generateCall(random, types, keys))
                .limit(random.nextInt(6))
                .toList();
        List<List<Object>> rows = EdgeCaseRows.generateRows(random, types, rowCount);
        Aggregation aggregation = describeAggregation(types, keys, calls);
        OperatorFactory source = createSource(types, rows);
        OperatorFactory reencoder = EdgeCaseRows.createReencoder(random.nextLong());

        List<List<Object>> actual = random.nextBoolean()
                ? harness.run(source, reencoder, createFactory(aggregation, false))
                : harness.run(
                        source,
                        reencoder,
                        createFactory(aggregation, true),
                        createFactory(aggregation.createMerge(), false));

        assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(rows, keys, calls)))
                .isEmpty();
    }

    static Aggregation describeAggregation(List<Type> types, List<Integer> keys, List<AggregateCall> calls) {
        PlanNode node = new PlanNode.Aggregate(new PlanNode.Values(types, List.of()), keys, calls, false);
        return new Aggregation(types, keys, calls, node.getOutputTypes());
    }

    static OperatorFactory createFactory(Aggregation aggregation, boolean partial) {
        PlanNode input = new PlanNode.Values(aggregation.inputTypes(), List.of());
        return new AggregateFactory(new PlanNode.Aggregate(input, aggregation.keys(), aggregation.calls(), partial));
    }

    private static OperatorFactory createAggregate(boolean partial) {
        return createFactory(describeAggregation(TYPES, KEYS, CALLS), partial);
    }

    private static List<List<Object>> createRows(int rowCount, int groupCount, String prefix) {
        return LongStream.range(0, rowCount)
                .mapToObj(row -> List.<Object>of(row % groupCount * 1009, prefix + row))
                .toList();
    }

    private static void assertAggregated(List<List<Object>> actual, List<List<Object>> input) {
        assertThat(AggregateModel.findDifferences(actual, AggregateModel.aggregate(input, KEYS, CALLS)))
                .isEmpty();
    }

    private static Object aggregateValues(Function function, Type inputType, Type resultType, Object... values) {
        List<Type> types = List.of(inputType);
        List<List<Object>> rows =
                Arrays.stream(values).map(Collections::singletonList).toList();
        Aggregation aggregation =
                describeAggregation(types, List.of(), List.of(new AggregateCall(function, 0, resultType)));
        try (OperatorHarness harness = new OperatorHarness(2)) {
            return harness.run(createSource(types, rows), createFactory(aggregation, false))
                    .getFirst()
                    .getFirst();
        }
    }

    private static void assertFails(ErrorCode code, ThrowingCallable operation) {
        assertThatThrownBy(operation)
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(code));
    }
}
