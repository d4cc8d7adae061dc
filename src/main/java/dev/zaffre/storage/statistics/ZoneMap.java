package dev.zaffre.storage.statistics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of one column in every split, as ranks, so that pruning compares ints whatever the column's type. The
 * distinct bounds have the odd ranks, and a value between two of them has the even rank between theirs.
 */
public final class ZoneMap {
    private static final int BELOW_ALL = -1;
    private static final int ABOVE_ALL = Integer.MAX_VALUE;
    /** The heap of the largest bound that is an object. */
    private static final long OBJECT_HEAP_BYTES = 72;

    private final List<Object> bounds;
    private final boolean isPacked;
    private final int[] minimums;
    private final int[] maximums;
    private final BitSet splitsWithNulls = new BitSet();

    public ZoneMap(Type columnType, List<ChunkStatistics> splits) {
        Type boundType = ChunkStatistics.getBoundType(columnType);
        List<Object> distinctBounds = new ArrayList<>();
        Map<@Nullable String, Integer> ranksByText = new HashMap<>();
        for (Map.Entry<String, Object> bound : sortBounds(boundType, splits)) {
            if (distinctBounds.isEmpty() || ValueOrder.compare(distinctBounds.getLast(), bound.getValue()) != 0) {
                distinctBounds.add(bound.getValue());
            }
            ranksByText.put(bound.getKey(), 2 * distinctBounds.size() - 1);
        }
        // An earlier release stored decimals that exceed the precision of their type.
        isPacked = boundType.getLayout() == Layout.LONG && boundType.kind() != Type.Kind.DECIMAL;
        bounds = isPacked ? packBounds(boundType, distinctBounds) : List.copyOf(distinctBounds);
        minimums = new int[splits.size()];
        maximums = new int[splits.size()];
        for (int id = 0; id < splits.size(); id++) {
            ChunkStatistics split = splits.get(id);
            minimums[id] = split.mayHaveValues() ? ranksByText.getOrDefault(split.minimum(), BELOW_ALL) : ABOVE_ALL;
            maximums[id] = split.mayHaveValues() ? ranksByText.getOrDefault(split.maximum(), ABOVE_ALL) : BELOW_ALL;
            splitsWithNulls.set(id, split.mayHaveNulls());
        }
    }

    public long estimateHeapBytes() {
        return 4 * OBJECT_HEAP_BYTES
                + (isPacked ? Long.BYTES : OBJECT_HEAP_BYTES) * bounds.size()
                + 2L * Integer.BYTES * minimums.length;
    }

    void retainNulls(BitSet candidates) {
        candidates.and(splitsWithNulls);
    }

    void retainValues(BitSet candidates) {
        retainRanks(0, ABOVE_ALL, candidates);
    }

    /** Keeps the splits that may have one of the ascending {@code values}. */
    void retainAnyValue(List<Object> values, BitSet candidates) {
        if (values.isEmpty()) {
            candidates.clear();
            return;
        }
        retainRanks(findRank(values.getFirst()), findRank(values.getLast()), candidates);
        for (int id = candidates.nextSetBit(0); id >= 0 && values.size() > 1; id = candidates.nextSetBit(id + 1)) {
            if (minimums[id] != BELOW_ALL && maximums[id] != ABOVE_ALL) {
                int index = Collections.binarySearch(values, bounds.get(minimums[id] / 2), ValueOrder::compare);
                candidates.set(
                        id, index >= 0 || ValueOrder.compare(values.get(~index), bounds.get(maximums[id] / 2)) <= 0);
            }
        }
    }

    /** Keeps the splits that may have a row for which {@code column function value}, an inequality, is true. */
    void retainComparison(ScalarFunction function, Object value, BitSet candidates) {
        int rank = findRank(value);
        switch (function) {
            case LESS_THAN -> retainRanks(0, rank - 1, candidates);
            case LESS_THAN_OR_EQUAL -> retainRanks(0, rank, candidates);
            case GREATER_THAN -> retainRanks(rank + 1, ABOVE_ALL, candidates);
            case GREATER_THAN_OR_EQUAL -> retainRanks(rank, ABOVE_ALL, candidates);
            case NOT_EQUAL -> {
                for (int id = candidates.nextSetBit(0); id >= 0; id = candidates.nextSetBit(id + 1)) {
                    candidates.set(id, minimums[id] != rank || maximums[id] != rank);
                }
            }
            default -> throw new IllegalArgumentException("function " + function + " is not an inequality");
        }
    }

    private int findRank(Object value) {
        int index = Collections.binarySearch(bounds, value, ValueOrder::compare);
        return index >= 0 ? 2 * index + 1 : 2 * ~index;
    }

    private static List<Object> packBounds(Type type, List<Object> values) {
        long[] words = values.stream()
                .mapToLong(value -> JavaValues.toLong(type, value))
                .toArray();
        return Lists.transform(Longs.asList(words), word -> JavaValues.fromLong(type, word));
    }

    /** Keeps the splits that may have a value with a rank from {@code first}, which is not negative, to {@code last}. */
    private void retainRanks(int first, int last, BitSet candidates) {
        long[] words = candidates.toLongArray();
        for (int word = 0; word < words.length; word++) {
            if (words[word] != 0) {
                words[word] = findOverlaps(word * Long.SIZE, first, last);
            }
        }
        candidates.and(BitSet.valueOf(words));
    }

    /** Returns a bit for each of the 64 splits from {@code firstId} on. */
    private long findOverlaps(int firstId, int first, int last) {
        long bits = 0;
        for (int id = Math.min(minimums.length, firstId + Long.SIZE) - 1; id >= firstId; id--) {
            bits = bits << 1 | ~(((long) maximums[id] - first) | ((long) last - minimums[id])) >>> 63;
        }
        return bits;
    }

    /** Returns each distinct text with its value, in the order of the values. */
    private static List<Map.Entry<String, Object>> sortBounds(Type boundType, List<ChunkStatistics> splits) {
        return splits.stream()
                .flatMap(split -> Stream.of(split.minimum(), split.maximum()))
                .filter(Objects::nonNull)
                .distinct()
                .map(text -> Map.entry(text, requireNonNull(new Literal(boundType, text).getValue())))
                .sorted(Map.Entry.comparingByValue(ValueOrder::compare))
                .toList();
    }
}
