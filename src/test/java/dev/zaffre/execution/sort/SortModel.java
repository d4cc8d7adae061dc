package dev.zaffre.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.plan.SortKey;
import dev.zaffre.testing.EdgeCaseRows;
import dev.zaffre.testing.RandomRows;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Sorts rows of Java objects. */
final class SortModel {
    private SortModel() {}

    static List<SortKey> generateOrder(Random random, int columnCount) {
        return random.ints(1 + random.nextInt(4), 0, columnCount)
                .mapToObj(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                .toList();
    }

    static Comparator<List<Object>> createComparator(List<SortKey> order) {
        Comparator<List<Object>> comparator = (_, _) -> 0;
        for (SortKey key : order) {
            Comparator<Object> ascending = EdgeCaseRows::compareValues;
            Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
            comparator = comparator.thenComparing(
                    row -> row.get(key.columnIndex()),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        return comparator;
    }

    /** Asserts that {@code actual} is the first {@code limit} of {@code input}, with ties in any order. */
    static void assertSorted(List<List<Object>> actual, List<List<Object>> input, List<SortKey> order, long limit) {
        Comparator<List<Object>> comparator = createComparator(order);
        List<List<Object>> expected =
                input.stream().sorted(comparator).limit(limit).toList();
        assertThat(actual.size()).isEqualTo(expected.size());
        for (int index = 0; index < expected.size(); index++) {
            assertThat(comparator.compare(actual.get(index), expected.get(index)))
                    .as("row %d is %s, expected %s", index, actual.get(index), expected.get(index))
                    .isZero();
        }
        Map<List<Object>, Integer> counts = new HashMap<>();
        RandomRows.toComparable(input).forEach(row -> counts.merge(row, 1, Integer::sum));
        assertThat(RandomRows.toComparable(actual).stream().filter(row -> counts.merge(row, -1, Integer::sum) < 0))
                .as("rows that are not in the input")
                .isEmpty();
    }
}
