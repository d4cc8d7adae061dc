package dev.zaffre.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.SortKey;
import dev.zaffre.testing.EdgeCaseRows;
import dev.zaffre.testing.OperatorHarness;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

final class RangePartitionerTest {
    @Property(tries = 300, seed = "4", shrinking = ShrinkingMode.OFF)
    void partitionIsTheNumberOfBoundsBeforeTheRow(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = EdgeCaseRows.generateTypes(random, 5);
        List<SortKey> order = SortModel.generateOrder(random, types.size());
        Comparator<List<Object>> comparator = SortModel.createComparator(order);
        List<List<Object>> rows = EdgeCaseRows.generateRows(random, types, 200);
        List<List<Object>> bounds = random.ints(random.nextInt(20), 0, rows.size())
                .mapToObj(rows::get)
                .sorted(comparator)
                .toList();
        List<List<Literal>> literals = bounds.stream()
                .map(bound -> order.stream()
                        .map(key -> Literal.of(types.get(key.columnIndex()), bound.get(key.columnIndex())))
                        .toList())
                .toList();
        int[] partitions = new int[rows.size()];

        try (OperatorHarness harness = new OperatorHarness(4096)) {
            new RangePartitioner(types, order, literals, harness.getFragment().memory())
                    .assignPartitions(harness.createBatch(types, rows), partitions);
        }

        assertThat(partitions)
                .containsExactly(rows.stream()
                        .mapToInt(row -> (int) bounds.stream()
                                .filter(bound -> comparator.compare(bound, row) < 0)
                                .count())
                        .toArray());
    }
}
