package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.ViewBarriers;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves a join behind the barrier of a view whose lookup table needs the reader's keys. The reader's side gets a barrier of its own, so
 * that what fails there does not depend on the rows of the view.
 */
record LookupViewJoin(ColumnRegistry columns) {
    private static final List<ScalarFunction> KEY_TESTS =
            List.of(ScalarFunction.EQUAL, ScalarFunction.IN, ScalarFunction.OR);

    /** Returns the rows of the inner {@code join}, whose inputs have their own conditions; absent unless one of them is such a view. */
    @Nullable
    Relation rewrite(Join join) {
        if (!columns.hasHiddenRows()) {
            return null;
        }
        Relation rewritten = joinBehindBarrier(join.left(), join.right(), join.conditions());
        return rewritten == null ? joinBehindBarrier(join.right(), join.left(), join.conditions()) : rewritten;
    }

    private @Nullable Relation joinBehindBarrier(Relation reader, Relation other, List<Expression> conditions) {
        Decomposition view = Decomposition.of(other);
        if (!ViewBarriers.hidesRows(view.base())) {
            return null;
        }
        Relation viewRows = ((Barrier) view.base()).input();
        if (!lacksKeys(viewRows) || lacksKeys(reader)) {
            return null;
        }
        List<Expression> remaining = concatenate(view.conjuncts(), view.inlineConjuncts(conditions));
        BitSet readerIds = Relations.findOutputs(reader);
        BitSet viewIds = Relations.findOutputs(viewRows);
        Map<ColumnReference, Expression> keys = new LinkedHashMap<>();
        remaining.replaceAll(condition -> {
            JoinKey key = JoinKey.match(condition, viewIds);
            return key == null || !Scalars.reads(key.left(), readerIds)
                    ? condition
                    : key.swapSides().createCondition(columns.assign(key.left(), keys));
        });
        Relation readerRows = new Barrier(Relations.extend(reader, keys), /* hidesRows= */ true);
        Relation joined = new Barrier(new Join(JoinKind.INNER, readerRows, viewRows, List.of()), /* hidesRows= */ true);
        return Relations.extend(Relations.filter(joined, remaining), view.assignments());
    }

    /** Returns whether {@code rows} scan a lookup table whose key none of their conditions equates with anything. */
    private static boolean lacksKeys(Relation rows) {
        return Relations.containsNode(rows, node -> {
            ColumnReference key = node instanceof Scan scan ? scan.findLookupKey() : null;
            return key != null && !Relations.containsNode(rows, other -> equatesKey(other, key));
        });
    }

    private static boolean equatesKey(Relation node, ColumnReference key) {
        return !(node instanceof Relation.Extend)
                && Relations.listExpressions(node).stream()
                        .filter(condition -> KEY_TESTS.stream().anyMatch(test -> Scalars.isCall(condition, test)))
                        .anyMatch(condition ->
                                Relations.findIds(List.of(condition)).get(key.index()));
    }
}
