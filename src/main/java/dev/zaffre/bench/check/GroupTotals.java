package dev.zaffre.bench.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** The aggregates of the sales of one group, whose grouping columns are encoded in {@code key}. */
final class GroupTotals {
    final int key;
    long saleCount;
    long revenue;

    /** The one sum that a query may have besides its revenue. */
    long otherSum;

    private GroupTotals(int key) {
        this.key = key;
    }

    /** Aggregates each batch of row indexes by itself, and merges the results. Rows with a negative key are left out. */
    static Map<Integer, GroupTotals> aggregateRows(
            Stream<long[]> batches,
            LongToIntFunction groupKey,
            LongUnaryOperator amount,
            LongUnaryOperator otherAddend) {
        Map<Integer, GroupTotals> groups = new ConcurrentHashMap<>();
        batches.forEach(rows -> {
            Int2ObjectMap<GroupTotals> batchGroups = new Int2ObjectOpenHashMap<>();
            for (long row : rows) {
                int key = groupKey.applyAsInt(row);
                if (key >= 0) {
                    batchGroups
                            .computeIfAbsent(key, (int newKey) -> new GroupTotals(newKey))
                            .addSales(1, amount.applyAsLong(row), otherAddend.applyAsLong(row));
                }
            }
            for (GroupTotals group : batchGroups.values()) {
                groups.merge(
                        group.key, group, (total, part) -> total.addSales(part.saleCount, part.revenue, part.otherSum));
            }
        });
        return groups;
    }

    /** Returns the groups of the rows of both maps. It changes only {@code addedGroups}. */
    static Stream<GroupTotals> mergeGroups(Map<Integer, GroupTotals> groups, Map<Integer, GroupTotals> addedGroups) {
        addedGroups.forEach((key, added) -> {
            GroupTotals group = groups.get(key);
            if (group != null) {
                var _ = added.addSales(group.saleCount, group.revenue, group.otherSum);
            }
        });
        return Stream.concat(
                groups.values().stream().filter(group -> !addedGroups.containsKey(group.key)),
                addedGroups.values().stream());
    }

    private GroupTotals addSales(long count, long amount, long otherAddend) {
        saleCount += count;
        revenue += amount;
        otherSum += otherAddend;
        return this;
    }
}
