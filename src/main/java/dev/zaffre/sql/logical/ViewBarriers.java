package dev.zaffre.sql.logical;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Union;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps the rows that a view excludes from the conditions of a reader who may not read its tables. An error would quote such a row, or
 * prove that it exists. Only a <i>leakproof</i> condition, which fails for no input, is evaluated before the view's own.
 */
public final class ViewBarriers {
    /** {@link Scalars#canFail} also accepts functions that fail only for extreme values, which a reader can supply with CASE. */
    private static final Set<ScalarFunction> LEAKPROOF_FUNCTIONS = Set.copyOf(Relations.concatenate(
            EnumSet.range(ScalarFunction.AND, ScalarFunction.LEAST),
            List.of(
                    ScalarFunction.LIKE,
                    ScalarFunction.STARTS_WITH,
                    ScalarFunction.ENDS_WITH,
                    ScalarFunction.EXTRACT)));

    private ViewBarriers() {}

    /** Returns the rows of {@code view} behind a barrier. A lookup table needs its reader's keys, and applies its filters in order. */
    public static Relation addBarrier(Relation view, ColumnRegistry columns) {
        if (Relations.containsNode(view, Join.class::isInstance)) {
            markScans(view, columns);
        }
        if (Relations.containsNode(view, ViewBarriers::hidesRows)) {
            columns.markNestedBarrier();
        }
        Decomposition parts = Decomposition.of(view);
        return parts.base() instanceof Scan scan && (parts.conjuncts().isEmpty() || scan.findLookupKey() != null)
                ? view
                : new Barrier(view, /* hidesRows= */ true);
    }

    /** Removes each barrier of a view outside which nothing can leak, because it would only prevent rewrites. */
    public static Relation removeNeedlessBarriers(Relation root) {
        return Relations.containsNode(root, ViewBarriers::hidesRows)
                ? removeBarriers(root, root, createLeakproofTest(root, _ -> false))
                : root;
    }

    /**
     * Returns whether the keys of the rows below {@code barrier} may filter another input of a join, once the conditions are placed. Such
     * a reduction applies only some conditions of a view, and whether the other input then fails would reveal an excluded key.
     */
    public static boolean allowsReductions(Barrier barrier) {
        Decomposition parts = Decomposition.of(barrier.input());
        return !barrier.hidesRows()
                || (parts.base() instanceof Scan scan
                        && parts.conjuncts().isEmpty()
                        && scan.filters().stream().noneMatch(Scalars::canFail));
    }

    /**
     * Removes the leakproof ones from {@code conjuncts}, and returns them for the input of {@code barrier}. A computed column's
     * definition may make one leakproof, as the comparison of a truncated date is a range of that date.
     */
    public static List<Expression> extractLeakproofConjuncts(List<Expression> conjuncts, Barrier barrier) {
        Predicate<Expression> isLeakproof = createLeakproofTest(barrier.input(), ViewBarriers::hidesRows);
        Decomposition view = Decomposition.of(barrier.input());
        Predicate<Expression> isMovable =
                conjunct -> view.inlineConjuncts(List.of(conjunct)).stream().allMatch(isLeakproof);
        return view.inlineConjuncts(Relations.extract(conjuncts, isMovable));
    }

    /** Returns whether {@code value} fails for no row, whatever constants a reader chooses. */
    public static boolean isLeakproof(Expression value) {
        return isLeakproof(value, new BitSet());
    }

    public static boolean hidesRows(Relation node) {
        return node instanceof Barrier barrier && barrier.hidesRows();
    }

    private static void markScans(Relation node, ColumnRegistry columns) {
        if (node instanceof Scan scan) {
            columns.markHiddenRows(scan);
        }
        Relations.listInputs(node).forEach(input -> markScans(input, columns));
    }

    /** The test takes the definitions of the columns of {@code relation} into account, except those below an {@code isOpaque} node. */
    private static Predicate<Expression> createLeakproofTest(Relation relation, Predicate<Relation> isOpaque) {
        BitSet leakingIds = new BitSet();
        boolean hasLookups =
                Relations.containsNode(relation, node -> node instanceof Scan scan && scan.findLookupKey() != null);
        Predicate<Expression> isLeakproof =
                value -> isLeakproof(value, leakingIds) && !(hasLookups && mayCompareKeyAsDouble(value));
        collectLeakingColumns(relation, isOpaque, isLeakproof, leakingIds);
        return isLeakproof;
    }

    /** The optimizer adds a check that can fail to such a comparison; see {@link JoinKey#removeRightCast}. */
    private static boolean mayCompareKeyAsDouble(Expression value) {
        return value instanceof Call call
                && ((call.function() == ScalarFunction.CAST
                                && call.type().equals(Type.DOUBLE)
                                && call.arguments().getFirst().type().equals(Type.BIGINT))
                        || call.arguments().stream().anyMatch(ViewBarriers::mayCompareKeyAsDouble));
    }

    private static Relation removeBarriers(Relation node, Relation root, Predicate<Expression> isLeakproof) {
        return node instanceof Barrier barrier && barrier.hidesRows() && !canLeak(root, barrier, isLeakproof)
                ? removeBarriers(barrier.input(), root, isLeakproof)
                : Relations.mapInputs(node, input -> removeBarriers(input, root, isLeakproof));
    }

    /** Returns whether a condition outside {@code barrier} can fail, or anything in a relation that is joined with it. */
    @SuppressWarnings("ReferenceEquality") // Comparing whole subtrees would take quadratic time.
    private static boolean canLeak(Relation node, Barrier barrier, Predicate<Expression> isLeakproof) {
        if (node == barrier) {
            return false;
        }
        if ((node instanceof Filter || node instanceof Join)
                && !Relations.listExpressions(node).stream().allMatch(isLeakproof)) {
            return true;
        }
        return Relations.listInputs(node).stream()
                .anyMatch(input -> (node instanceof Join && !Relations.containsNode(input, inner -> inner == barrier))
                        ? Relations.containsNode(input, inner -> canFail(inner, isLeakproof))
                        : canLeak(input, barrier, isLeakproof));
    }

    private static boolean canFail(Relation node, Predicate<Expression> isLeakproof) {
        return !Relations.listExpressions(node).stream().allMatch(isLeakproof)
                || (node instanceof Aggregate aggregate
                        && aggregate.aggregations().values().stream().anyMatch(ViewBarriers::canOverflow));
    }

    public static boolean canOverflow(Aggregation aggregation) {
        return switch (aggregation.function()) {
            case COUNT_ROWS, COUNT, MIN, MAX, ANY_VALUE -> false;
            default -> requireNonNull(aggregation.argument()).type().getLayout() != Layout.LONG;
        };
    }

    private static void collectLeakingColumns(
            Relation node, Predicate<Relation> isOpaque, Predicate<Expression> isLeakproof, BitSet ids) {
        if (isOpaque.test(node)) {
            return;
        }
        Relations.listInputs(node).forEach(input -> collectLeakingColumns(input, isOpaque, isLeakproof, ids));
        if (node instanceof Extend extend) {
            extend.assignments().forEach((column, value) -> {
                if (!isLeakproof.test(value)) {
                    ids.set(column.index());
                }
            });
        } else if (node instanceof Union union) {
            for (List<ColumnReference> sources : union.inputColumns()) {
                for (int index = 0; index < sources.size(); index++) {
                    if (ids.get(sources.get(index).index())) {
                        ids.set(union.columns().get(index).index());
                    }
                }
            }
        }
    }

    private static boolean isLeakproof(Expression value, BitSet leakingIds) {
        return hasOnlyLeakproofCalls(value)
                && !Scalars.canFail(value)
                && !Scalars.readsCharacters(value)
                && !Scalars.reads(value, leakingIds);
    }

    /** {@link Scalars#canFail} decides exactly for the arithmetic and the casts of exact numbers. */
    private static boolean hasOnlyLeakproofCalls(Expression value) {
        return (!(value instanceof Call call)
                        || LEAKPROOF_FUNCTIONS.contains(call.function())
                        || call.arguments().stream()
                                .allMatch(argument -> argument.type().isExactNumeric()))
                && Scalars.listOperands(value).stream().allMatch(ViewBarriers::hasOnlyLeakproofCalls);
    }
}
