package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Relations.findIds;
import static dev.zaffre.sql.logical.Relations.findOutputs;
import static dev.zaffre.sql.logical.Relations.intersect;
import static dev.zaffre.sql.logical.Relations.unite;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rewrites the relations that the plan of one query evaluates several times, so that each evaluation gives the same rows. Later
 * passes over the whole plan do the same for floating-point sums, and for the lookups that this class records.
 */
public final class Repeatability {
    private final ColumnRegistry columns;
    private final UniqueKeys uniqueKeys;
    private final Set<ColumnReference> repeatedLookupKeys = new HashSet<>();
    private final List<Sort> samples = new ArrayList<>();

    public Repeatability(ColumnRegistry columns, UniqueKeys uniqueKeys) {
        this.columns = columns;
        this.uniqueKeys = uniqueKeys;
    }

    /** Returns {@code relation} such that the columns that {@code values} read from it hold the same multiset of rows each time. */
    public Relation makeRepeatable(Relation relation, List<? extends Expression> values) {
        Relations.checkSize(relation);
        return rewrite(relation, findIds(values));
    }

    /** Returns any {@code rowCount} rows of {@code input}, for a consumer to which it does not matter which. */
    public Relation createSample(Relation input, long rowCount) {
        samples.add(new Sort(input, List.of(), 0, rowCount));
        return samples.getLast();
    }

    /** Returns whether {@code scan} reads a lookup table on whose rows a repeatable relation depends. */
    public boolean isRepeatedLookup(Scan scan) {
        return repeatedLookupKeys.contains(scan.findLookupKey());
    }

    private Relation rewrite(Relation node, BitSet requiredIds) {
        if (node instanceof Join join && !dependsOnRightSide(join, requiredIds)) {
            return join.withInputs(rewrite(join.left(), requiredIds), join.right());
        }
        if (addsNoRequiredColumn(node, requiredIds)) {
            return Relations.mapInputs(node, input -> rewrite(input, requiredIds));
        }
        if (node instanceof Scan scan && scan.findLookupKey() != null) {
            repeatedLookupKeys.add(scan.findLookupKey());
        }
        BitSet inputIds = unite(requiredIds, findIds(listReadValues(node, requiredIds)));
        return switch (Relations.mapInputs(node, input -> rewrite(input, inputIds))) {
            case Sort sort
            when sort.dropsRows() && !samples.contains(sort) ->
                new Sort(
                        sort.input(),
                        breakTies(Relations.findOrder(node), sort.input(), inputIds),
                        sort.offset(),
                        sort.limit());
            case Window window -> breakTies(window, Relations.findOrder(node), inputIds);
            case RandomColumn random -> replaceRandomColumn(random, inputIds);
            case Relation other -> other;
        };
    }

    private boolean dependsOnRightSide(Join join, BitSet requiredIds) {
        if (join.mark() != null) {
            return requiredIds.get(join.mark().index());
        }
        return join.kind() != JoinKind.LEFT
                || requiredIds.intersects(findOutputs(join.right()))
                || !uniqueKeys.hasAtMostOneMatch(join);
    }

    private static boolean addsNoRequiredColumn(Relation node, BitSet requiredIds) {
        return switch (node) {
            case Window window -> !requiredIds.intersects(findIds(window.calls().keySet()));
            case RandomColumn random -> !requiredIds.get(random.column().index());
            default -> false;
        };
    }

    private static List<? extends Expression> listReadValues(Relation node, BitSet requiredIds) {
        return switch (node) {
            case Extend extend ->
                extend.assignments().entrySet().stream()
                        .filter(assignment ->
                                requiredIds.get(assignment.getKey().index()))
                        .map(Map.Entry::getValue)
                        .toList();
            case RandomColumn random -> random.fields();
            default -> Relations.listExpressions(node);
        };
    }

    /** {@code inputOrder} is the order in which a window without keys has read its rows so far. */
    private Window breakTies(Window window, List<OrderKey> inputOrder, BitSet inputIds) {
        List<OrderKey> sortKeys =
                breakTies(inputOrder.isEmpty() ? window.listSortKeys() : inputOrder, window.input(), inputIds);
        return new Window(
                window.input(),
                window.partitionKeys(),
                window.order(),
                sortKeys.subList(window.partitionKeys().size() + window.order().size(), sortKeys.size()),
                window.calls(),
                window.rankLimit());
    }

    /** Returns {@code order}, followed by the other columns of {@code input} that are among {@code ids}. */
    private List<OrderKey> breakTies(List<OrderKey> order, Relation input, BitSet ids) {
        BitSet orderedIds = findIds(order.stream().map(OrderKey::column).toList());
        return concatenate(order, OrderKey.listAscending(listColumns(input, Relations.subtract(ids, orderedIds))));
    }

    /** Derives the random value of a row from the seed, its {@code inputIds}, and its number among the rows that equal it. */
    private Relation replaceRandomColumn(RandomColumn random, BitSet inputIds) {
        List<ColumnReference> keys = listColumns(random.input(), inputIds);
        ColumnReference copyNumber = columns.create(Type.BIGINT);
        WindowCall rowNumber =
                new WindowCall(WindowCall.Function.ROW_NUMBER, null, WindowFrame.PARTITION, 0, Type.BIGINT);
        Relation numbered = new Window(random.input(), keys, List.of(), List.of(), Map.of(copyNumber, rowNumber), null);
        Expression value = Scalars.call(
                ScalarFunction.UNIFORM_HASH,
                Type.DOUBLE,
                Relations.<Expression>concatenate(List.of(Scalars.toLiteral(random.seed()), copyNumber), keys));
        return new Extend(numbered, Map.of(random.column(), value));
    }

    private List<ColumnReference> listColumns(Relation relation, BitSet ids) {
        return columns.list(intersect(findOutputs(relation), ids)).stream()
                .filter(columns::hasSqlType)
                .toList();
    }
}
