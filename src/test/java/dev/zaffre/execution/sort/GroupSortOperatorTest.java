package dev.zaffre.execution.sort;

import static dev.zaffre.testing.OperatorHarness.createSource;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sun.management.ThreadMXBean;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.spill.SpillHarness;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.testing.OperatorHarness;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GroupSortOperatorTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR, Type.BIGINT);
    private static final OperatorFactory SORT = context -> new GroupSortOperator(
            new PlanNode.GroupSort(new PlanNode.Values(TYPES, List.of()), 0, SortKey.listAscending(List.of(1, 2))),
            context);

    @ParameterizedTest
    @CsvSource({"0, 1, 5", "1, 1, 5", "300, 7, 1", "9000, 1, 100", "30000, 5, 4096", "30000, 2000, 4096"})
    void sortsEachGroupInMemory(int rowCount, int groupCount, int batchSize) {
        List<List<Object>> rows = createRows(rowCount, groupCount);
        try (OperatorHarness harness = new OperatorHarness(batchSize)) {
            assertSortedInGroups(harness.run(createSource(TYPES, rows), SORT), rows);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 600})
    void sortsEachGroupWhenSpilling(int groupCount, @TempDir Path directory) {
        List<List<Object>> rows = createRows(150_000, groupCount);
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(4096, directory)) {
            assertSortedInGroups(harness.run(createSource(TYPES, rows), SORT), rows);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, Integer.MAX_VALUE})
    void outputIsCompleteAfterAnyNumberOfReleaseSteps(int maxReleaseCount) {
        List<List<Object>> rows = createRows(100_000, 4);
        try (OperatorHarness harness = new OperatorHarness(1024)) {
            SpillHarness.StalledRun run =
                    SpillHarness.runWithStall(harness, maxReleaseCount, createSource(TYPES, rows), SORT);

            assertSortedInGroups(run.rows(), rows);
            if (maxReleaseCount == Integer.MAX_VALUE) {
                assertThat(run.bytesAfterRelease()).isLessThan(run.bytesBeforeRelease());
            }
        }
    }

    /** A buffer for each column of each group would take 200 MB of the heap. */
    @Test
    void groupsOfWideRowsShareBuffers() {
        List<Type> types = Stream.concat(TYPES.stream(), Collections.nCopies(1_000, Type.BIGINT).stream())
                .toList();
        List<List<Object>> rows = createRows(600, 4_000).stream()
                .map(row -> Stream.concat(row.stream(), Collections.nCopies(1_000, row.get(2)).stream())
                        .toList())
                .toList();
        PlanNode.GroupSort sort =
                new PlanNode.GroupSort(new PlanNode.Values(types, List.of()), 0, SortKey.listAscending(List.of(1, 2)));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (OperatorHarness harness = new OperatorHarness(600)) {
            long startByteCount = threads.getCurrentThreadAllocatedBytes();
            List<List<Object>> sorted =
                    harness.run(createSource(types, rows), context -> new GroupSortOperator(sort, context));

            assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount)
                    .isLessThan(300L << 20);
            assertSortedInGroups(sorted, rows);
        }
    }

    /** The groups may be in any order. */
    private static void assertSortedInGroups(List<List<Object>> actual, List<List<Object>> input) {
        List<Object> groupOrder = actual.stream().map(List::getFirst).distinct().toList();
        Map<Object, Integer> ranksByGroup = Maps.toMap(groupOrder, groupOrder::indexOf);
        List<List<Object>> expected = input.stream()
                .sorted(Comparator.comparing((List<Object> row) -> ranksByGroup.getOrDefault(row.getFirst(), -1))
                        .thenComparing(row -> (String) row.get(1))
                        .thenComparing(row -> (Long) row.get(2)))
                .toList();
        assertThat(actual.equals(expected)).isTrue();
    }

    private static List<List<Object>> createRows(int rowCount, int groupCount) {
        Random random = new Random(rowCount + groupCount);
        return LongStream.range(0, rowCount)
                .mapToObj(_ -> List.<Object>of(
                        2 + 3L * random.nextInt(groupCount), "label " + random.nextInt(300), random.nextLong()))
                .toList();
    }
}
