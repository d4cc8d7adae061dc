package dev.zaffre.sql.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Collects window functions that do not read each other's results, and creates the relations that evaluate them. */
final class WindowBuilder {
    /** Fewer partition keys come first, because their exchange serves more; so does the sort of a longer order. */
    private static final Comparator<Keys> EVALUATION_ORDER = Comparator.comparingInt(
                    (Keys keys) -> keys.partition.isEmpty() ? Integer.MAX_VALUE : keys.partition.size())
            .thenComparingInt(keys -> -keys.order.size());

    /** PARTITION BY and ORDER BY. */
    record Keys(List<ColumnReference> partition, List<OrderKey> order) {
        Keys {
            partition = partition.stream()
                    .distinct()
                    .sorted(Comparator.comparingInt(ColumnReference::index))
                    .toList();
        }

        /** Returns the keys of {@code inputOrder} on other columns. A window without keys does not sort, and needs none. */
        private List<OrderKey> selectTieBreakers(List<OrderKey> inputOrder) {
            BitSet sortedIds = Relations.findIds(partition);
            order.forEach(key -> sortedIds.set(key.column().index()));
            return sortedIds.isEmpty()
                    ? List.of()
                    : inputOrder.stream()
                            .filter(key -> !sortedIds.get(key.column().index()))
                            .toList();
        }
    }

    private final ColumnRegistry columns;
    private final Predicate<ColumnReference> isOuterColumn;
    private final Map<ColumnReference, Expression> arguments = new LinkedHashMap<>();
    private final Map<Keys, BiMap<WindowCall, ColumnReference>> results = new LinkedHashMap<>();

    /** A window reads a copy of each column that {@code isOuterColumn}, so that it is never correlated itself. */
    WindowBuilder(ColumnRegistry columns, Predicate<ColumnReference> isOuterColumn) {
        this.columns = columns;
        this.isOuterColumn = isOuterColumn;
    }

    /** Returns the column in which the windows read {@code value}, which may itself read earlier arguments. */
    ColumnReference addArgument(Expression value) {
        if (!(value instanceof ColumnReference column)) {
            return columns.assign(Scalars.substitute(FunctionBinder.resolveText(value), arguments), arguments);
        }
        if (arguments.containsKey(column) || !isOuterColumn.test(column)) {
            return column;
        }
        ColumnReference copy = columns.create(value);
        arguments.put(copy, value);
        return copy;
    }

    Keys addKeys(List<? extends Expression> partition, List<? extends Expression> order, List<SortItem> directions) {
        return new Keys(
                partition.stream()
                        .map(key -> addArgument(ComparisonKeys.toKey(key)))
                        .toList(),
                addOrder(order, directions));
    }

    List<OrderKey> addOrder(List<? extends Expression> keys, List<SortItem> directions) {
        return Streams.zip(
                        keys.stream(),
                        directions.stream(),
                        (key, direction) -> new OrderKey(
                                addArgument(ComparisonKeys.toKey(Types.requireOrdered(key))),
                                direction.isDescending(),
                                direction.nullsFirst()))
                .toList();
    }

    /** Returns the column that will hold the result; equal calls share one. */
    ColumnReference addCall(Keys keys, WindowCall call) {
        return results.computeIfAbsent(keys, _ -> HashBiMap.create())
                .computeIfAbsent(call, _ -> columns.create(call.type()));
    }

    /** Adds a function without an argument. */
    ColumnReference addCount(Keys keys, WindowCall.Function function, WindowFrame frame) {
        return addCall(keys, new WindowCall(function, null, frame, 0, Type.BIGINT));
    }

    ColumnReference addRowNumber(Keys keys) {
        return addCount(keys, WindowCall.Function.ROW_NUMBER, WindowFrame.PARTITION);
    }

    /** Returns {@code input} with the results. Its order breaks the ties of each window's keys. */
    Relation build(Relation input) {
        return build(input, Relations.findOrder(input));
    }

    /** Returns {@code input} with the results. {@code sourceOrder}, which it may have lost, breaks the ties of each window's keys. */
    Relation build(Relation input, List<OrderKey> sourceOrder) {
        boolean keepsOrder = results.keySet().stream().allMatch(new Keys(List.of(), List.of())::equals);
        Relation relation = Relations.extend(keepsOrder ? input : Relations.removeOrder(input), arguments);
        List<OrderKey> inputOrder = sourceOrder.stream()
                .filter(key -> !isOuterColumn.test(key.column()))
                .toList();

        for (Keys keys : results.keySet().stream().sorted(EVALUATION_ORDER).toList()) {
            relation = new Window(
                    relation,
                    keys.partition,
                    keys.order,
                    keys.selectTieBreakers(inputOrder),
                    requireNonNull(results.get(keys)).inverse(),
                    null);
        }
        return relation;
    }
}
