package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives all rows of a key the same row of a lookup table, in each join that {@link LookupVersions} pins. {@link EagerAggregation} has usually
 * left one row for each key. Otherwise a window brings the rows of a key to one task, and copies one of their looked-up rows to the others.
 */
record PinnedLookups(ColumnRegistry columns, UniqueKeys uniqueKeys, LookupVersions versions) {
    Relation rewrite(Relation root) {
        return versions.hasPinnedLookups() ? LookupSnapshots.mapJoins(root, this::rewriteJoin) : root;
    }

    private Relation rewriteJoin(Join join) {
        JoinKey key = JoinKey.findLookupKey(join.right(), join.conditions());
        if (key == null
                || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT)
                || !versions.isPinned((Scan) join.right())
                || isDistinct(join.left(), key.left())) {
            return join;
        }
        Relation rows = shareRows(join, (Scan) join.right(), key);
        List<OrderKey> order = Relations.findOrder(join);
        return order.isEmpty() ? rows : new Sort(rows, order, 0, Relation.UNLIMITED);
    }

    /** Returns whether it is proven that no two rows of {@code node} have the same {@code value}, unless that is NULL. */
    private boolean isDistinct(Relation node, Expression value) {
        Decomposition parts = Decomposition.of(node);
        Expression column = removeWideningCast(parts.inline(value));
        return switch (parts.base()) {
            case Aggregate aggregate -> determinesGroup(column, aggregate);
            case Sort sort -> isDistinct(sort.input(), column);
            case Join join ->
                !join.kind().preservesRight()
                        && isDistinct(join.left(), column)
                        && (!join.kind().emitsRightColumns() || uniqueKeys.hasAtMostOneMatch(join));
            default -> false;
        };
    }

    /** Returns whether {@code value} is a key of {@code aggregate} from which all its other keys are computed. */
    private static boolean determinesGroup(Expression value, Aggregate aggregate) {
        Decomposition input = Decomposition.of(aggregate.input());
        BitSet ids = Relations.findIds(List.of(value));
        return aggregate.keys().isEmpty()
                || (aggregate.keys().contains(value)
                        && aggregate.keys().stream()
                                .allMatch(key -> key.equals(value) || Scalars.readsOnly(input.inline(key), ids)));
    }

    static Expression removeWideningCast(Expression value) {
        return value instanceof Call call
                        && call.function() == ScalarFunction.CAST
                        && call.type().isInteger()
                        && Types.isWidening(call.arguments().getFirst().type(), call.type())
                ? call.arguments().getFirst()
                : value;
    }

    /** Looks each row up without a condition, takes the first result for its key, and then applies the conditions. */
    private Relation shareRows(Join join, Scan table, JoinKey key) {
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        Scan copy = Relations.copyScan(new Scan(table.table(), table.columns(), List.of()), columns, copies);
        Map<ColumnReference, Expression> keyAssignment = new LinkedHashMap<>();
        ColumnReference probeKey = columns.assign(key.left(), keyAssignment);
        Relation rows = new Join(
                JoinKind.LEFT,
                Relations.extend(join.left(), keyAssignment),
                copy,
                List.of(Scalars.createPredicate(ScalarFunction.EQUAL, probeKey, requireNonNull(copy.findLookupKey()))));

        Map<ColumnReference, WindowCall> calls = new LinkedHashMap<>();
        Map<ColumnReference, Expression> sharedValues = new LinkedHashMap<>();
        copies.forEach((column, value) -> {
            ColumnReference shared = columns.create(value);
            calls.put(
                    shared,
                    new WindowCall(WindowCall.Function.NTH_VALUE, value, WindowFrame.PARTITION, 0, value.type()));
            sharedValues.put(column, shared);
        });
        Relation window = new Window(rows, List.of(probeKey), List.of(), List.of(), calls, null);

        List<Expression> conditions = new ArrayList<>();
        conditions.add(Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, key.right()));
        conditions.addAll(concatenate(table.filters(), join.conditions()));
        List<Expression> sharedConditions = Scalars.substitute(conditions, sharedValues);
        if (join.kind() == JoinKind.INNER) {
            return new Extend(Relations.filter(window, sharedConditions), sharedValues);
        }
        sharedValues.replaceAll((_, value) -> Scalars.createCase(Scalars.and(sharedConditions), value));
        return new Extend(window, sharedValues);
    }
}
