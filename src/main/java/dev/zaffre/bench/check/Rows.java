package dev.zaffre.bench.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Relational operators over small results. */
final class Rows {
    private Rows() {}

    /** An integer becomes a long, so that the values of a column are comparable. */
    static Row createRow(@Nullable Object... values) {
        List<@Nullable Object> row = new ArrayList<>();
        for (Object value : values) {
            row.add(value instanceof Integer number ? (Object) number.longValue() : value);
        }
        return new Row(row);
    }

    static <T> Collection<List<T>> groupItems(Collection<T> items, Function<T, @Nullable Object> key) {
        Map<@Nullable Object, List<T>> groups = new HashMap<>();
        items.forEach(item ->
                groups.computeIfAbsent(key.apply(item), _ -> new ArrayList<>()).add(item));
        return groups.values();
    }

    /** Returns one row for each distinct key: its values, followed by the aggregates of its items. */
    static <T> List<Row> aggregateItems(Collection<T> items, Function<T, Row> key, Function<List<T>, Row> aggregates) {
        return groupItems(items, key::apply).stream()
                .map(group -> {
                    List<@Nullable Object> row =
                            new ArrayList<>(key.apply(group.getFirst()).values());
                    row.addAll(aggregates.apply(group).values());
                    return new Row(row);
                })
                .toList();
    }

    /** Sorts by column numbers from 1, with NULL last. A negative number means descending. */
    static List<Row> sortRows(List<Row> rows, int... columns) {
        Comparator<Row> order = (_, _) -> 0;
        for (int column : columns) {
            Comparator<Row> ascending =
                    (left, right) -> compareValues(left.getValue(Math.abs(column)), right.getValue(Math.abs(column)));
            order = order.thenComparing(column < 0 ? ascending.reversed() : ascending);
        }
        return rows.stream().sorted(order).toList();
    }

    static List<Row> selectTopRows(List<Row> rows, int limit, int... columns) {
        return sortRows(rows, columns).subList(0, Math.min(limit, rows.size()));
    }

    static <T> long sumItems(List<T> items, ToLongFunction<T> addend) {
        return items.stream().mapToLong(addend).sum();
    }

    static <T> long countDistinct(List<T> items, Function<T, @Nullable Object> value) {
        return items.stream().map(value).filter(Objects::nonNull).distinct().count();
    }

    static <T> List<T> filterItems(List<T> items, Predicate<T> condition) {
        return items.stream().filter(condition).toList();
    }

    /** Returns {@code percentile_cont} of amounts in cents, in whole units. */
    static double interpolatePercentile(LongStream cents, double fraction) {
        long[] sorted = cents.sorted().toArray();
        double position = fraction * (sorted.length - 1);
        long lower = sorted[(int) position];
        return (lower + (sorted[(int) Math.ceil(position)] - lower) * (position % 1)) / 100;
    }

    private static int compareValues(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        return left instanceof Long number ? number.compareTo((Long) right) : ((String) left).compareTo((String) right);
    }
}
