package dev.zaffre.execution.sort;

import static dev.zaffre.execution.spill.SpillHarness.TEMPORARY_DIRECTORY;
import static dev.zaffre.testing.OperatorHarness.createSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.execution.spill.SpillHarness;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.testing.EdgeCaseRows;
import dev.zaffre.testing.OperatorHarness;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SortOperatorTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR);
    private static final List<SortKey> ORDER = List.of(new SortKey(0, true, true), new SortKey(1, false, false));

    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesTheModelInMemory(@ForAll long seed) {
        Random random = new Random(seed);
        try (OperatorHarness harness =
                new OperatorHarness(List.of(1, 2, 5, 4096).get(random.nextInt(4)))) {
            checkRandomSort(harness, random, random.nextInt(1 << random.nextInt(14)));
        }
    }

    @Property(tries = 10, seed = "2", shrinking = ShrinkingMode.OFF)
    void matchesTheModelWhenSpilling(@ForAll long seed) {
        Random random = new Random(seed);
        int batchSize = List.of(5, 100, 4096).get(random.nextInt(3));
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(batchSize, TEMPORARY_DIRECTORY)) {
            checkRandomSort(harness, random, 20_000 + random.nextInt(40_000));
        }
    }

    @Property(tries = 30, seed = "3", shrinking = ShrinkingMode.OFF)
    void groupsAreAdjacentAndSortedInMemoryAndWhenSpilling(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = EdgeCaseRows.generateTypes(random, 6);
        List<SortKey> order = SortModel.generateOrder(random, types.size());
        List<List<Object>> rows = EdgeCaseRows.generateRows(random, types, random.nextInt(30_000));
        try (OperatorHarness harness = random.nextInt(4) == 0
                ? SpillHarness.createStarvedHarness(1024, TEMPORARY_DIRECTORY)
                : new OperatorHarness(1024)) {
            checkGroupedSort(harness, types, rows, order, 1 + random.nextInt(order.size()));
        }
    }

    @Test
    void aLargeGroupAndLargeRowsAreSortedAmongSmallOnes() {
        Random random = new Random(4);
        List<List<Object>> rows = IntStream.range(0, 200_000)
                .mapToObj(row -> List.<Object>of(
                        row % 4 == 0 ? random.nextLong(5_000) : 7L,
                        String.valueOf(random.nextInt()).repeat(row % 1_000 == 0 ? random.nextInt(2_000) : 1)))
                .toList();
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            checkGroupedSort(harness, TYPES, rows, ORDER, 1);
        }
    }

    @Test
    void fewValuesOfManyBitsAreOrderedByTheNextKey() {
        Random random = new Random(3);
        List<List<Object>> rows = IntStream.range(0, 20_000)
                .mapToObj(_ -> List.<Object>of(1_000_000L * random.nextInt(4_000), "name" + random.nextInt()))
                .toList();
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            SortModel.assertSorted(
                    harness.run(createSource(TYPES, rows), createSort(Long.MAX_VALUE)), rows, ORDER, Long.MAX_VALUE);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 70_000, 1000})
    void mergesManyRunsInSeveralPasses(long limit, @TempDir Path directory) {
        List<List<Object>> rows = createRows(150_000);
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(4096, directory)) {
            SortModel.assertSorted(harness.run(createSource(TYPES, rows), createSort(limit)), rows, ORDER, limit);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, Integer.MAX_VALUE})
    void outputIsCompleteAfterAnyNumberOfReleaseSteps(int maxReleaseCount) {
        List<List<Object>> rows = createRows(100_000);
        try (OperatorHarness harness = new OperatorHarness(1024)) {
            SpillHarness.StalledRun run = SpillHarness.runWithStall(
                    harness, maxReleaseCount, createSource(TYPES, rows), createSort(Long.MAX_VALUE));

            SortModel.assertSorted(run.rows(), rows, ORDER, Long.MAX_VALUE);
            if (maxReleaseCount == Integer.MAX_VALUE) {
                assertThat(run.bytesAfterRelease()).isLessThan(run.bytesBeforeRelease() / 10);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 90_000})
    void stalledMergeReleasesItsReaders(long limit) {
        List<List<Object>> rows = createRows(150_000);
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(1024, TEMPORARY_DIRECTORY)) {
            // The pool has room again when the source closes, so that all runs are merged at once.
            OperatorFactory unloader = context -> new StreamingOperator() {
                @Override
                protected Batch transform(Batch batch) {
                    return batch;
                }

                @Override
                public void close() {
                    context.getFragment().memory().addExternalBytes(-SpillHarness.OCCUPIED_BYTES);
                }
            };
            SpillHarness.StalledRun run = SpillHarness.runWithStall(
                    harness, Integer.MAX_VALUE, createSource(TYPES, rows), unloader, createSort(limit));

            SortModel.assertSorted(run.rows(), rows, ORDER, limit);
            assertThat(run.bytesAfterRelease()).isLessThan(run.bytesBeforeRelease() / 2);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 70_000, 10})
    void rowsThatDifferOnlyInTheSignOfAZeroHaveOneOrder(long limit, @TempDir Path directory) {
        List<Type> types = List.of(Type.DOUBLE, Type.BIGINT);
        List<List<Object>> expected = IntStream.range(0, 150_000)
                .mapToObj(index -> List.<Object>of(index % 1000 < 15 ? -0.0 : 0.0, index / 1000L))
                .toList();
        List<List<Object>> input = new ArrayList<>(expected);
        Collections.shuffle(input, new Random(1));
        List<SortKey> order = List.of(new SortKey(0, true, true), new SortKey(1, false, false));

        try (OperatorHarness harness = SpillHarness.createStarvedHarness(4096, directory)) {
            List<List<Object>> actual = harness.run(
                    createSource(types, input),
                    new SortFactory(new PlanNode.Sort(new PlanNode.Values(types, List.of()), order, limit)));

            assertThat(actual.equals(expected.stream().limit(limit).toList())).isTrue();
        }
    }

    @Test
    void sortsStringsThatDifferOnlyAfterALongPrefix() {
        List<List<Object>> rows = LongStream.range(0, 40)
                .mapToObj(value -> List.<Object>of(0L, "x".repeat(100_000) + value * 7 % 40))
                .toList();
        try (OperatorHarness harness = new OperatorHarness(5)) {
            SortModel.assertSorted(harness.run(createSource(TYPES, rows), createSort(30)), rows, ORDER, 30);
        }
    }

    @Test
    void failsWhenItCannotSpill(@TempDir Path directory) {
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(4096, directory.resolve("missing/spill"))) {
            assertThatThrownBy(() -> harness.run(createSource(TYPES, createRows(50_000)), createSort(Long.MAX_VALUE)))
                    .hasMessageContaining("cannot spill to " + directory.resolve("missing/spill"));
        }
    }

    private static void checkRandomSort(OperatorHarness harness, Random random, int rowCount) {
        List<Type> types = EdgeCaseRows.generateTypes(random, 10);
        List<SortKey> order = SortModel.generateOrder(random, types.size());
        List<List<Object>> rows = EdgeCaseRows.generateRows(random, types, rowCount);
        if (random.nextInt(4) == 0) {
            rows.sort(SortModel.createComparator(order.subList(0, 1 + random.nextInt(order.size()))));
        }
        List<List<Object>> input = random.nextBoolean() ? rows : rows.reversed();
        long limit = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(rowCount + 2) >> random.nextInt(8);

        List<List<Object>> actual = harness.run(
                createSource(types, input),
                EdgeCaseRows.createReencoder(random.nextLong()),
                new SortFactory(new PlanNode.Sort(new PlanNode.Values(types, List.of()), order, limit)));

        SortModel.assertSorted(actual, input, order, limit);
    }

    private static void checkGroupedSort(
            OperatorHarness harness,
            List<Type> types,
            List<List<Object>> rows,
            List<SortKey> order,
            int groupedKeyCount) {
        List<List<Object>> actual = harness.run(
                createSource(types, rows),
                EdgeCaseRows.createReencoder(1),
                new SortFactory(new PlanNode.Sort(
                        new PlanNode.Values(types, List.of()), order, Long.MAX_VALUE, groupedKeyCount)));

        Comparator<List<Object>> groupOrder = SortModel.createComparator(order.subList(0, groupedKeyCount));
        Set<List<Object>> groups = new TreeSet<>(groupOrder);
        for (int index = 0; index < actual.size(); index++) {
            boolean startsGroup = index == 0 || groupOrder.compare(actual.get(index - 1), actual.get(index)) != 0;
            assertThat(groups.add(actual.get(index))).isEqualTo(startsGroup);
        }
        SortModel.assertSorted(actual.stream().sorted(groupOrder).toList(), rows, order, Long.MAX_VALUE);
    }

    private static SortFactory createSort(long limit) {
        return new SortFactory(new PlanNode.Sort(new PlanNode.Values(TYPES, List.of()), ORDER, limit));
    }

    private static List<List<Object>> createRows(int rowCount) {
        Random random = new Random(rowCount);
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            rows.add(List.of(random.nextLong(5000), "value " + random.nextInt()));
        }
        return rows;
    }
}
