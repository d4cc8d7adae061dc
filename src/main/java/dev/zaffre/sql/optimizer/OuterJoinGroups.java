package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.BitSet;
import java.util.List;

/**
 * Simplifies a right join whose unmatched rows only create the groups of an aggregation. Every right row can do that, so
 * the left side need not be evaluated again to find the unmatched ones.
 */
record OuterJoinGroups(ColumnRegistry columns, Estimator estimator) {
    Relation rewrite(Relation relation) {
        Relation rewritten = Relations.mapInputs(relation, this::rewrite);
        return rewritten instanceof Aggregate aggregate ? simplifyJoin(aggregate) : rewritten;
    }

    private Relation simplifyJoin(Aggregate aggregate) {
        Relation base = aggregate.input();
        while (base instanceof Extend extend) {
            base = extend.input();
        }
        if (!(base instanceof Join join)
                || join.kind() != JoinKind.RIGHT
                || !(join.right() instanceof Scan)
                || estimator.estimateRowCount(join.right()) > estimator.estimateRowCount(join.left())) {
            return aggregate;
        }
        Decomposition parts = Decomposition.of(aggregate.input());
        BitSet leftIds = Relations.subtract(Relations.findOutputs(join.left()), Relations.findOutputs(join.right()));
        if (aggregate.keys().stream().map(parts::inline).anyMatch(key -> Scalars.reads(key, leftIds))
                || Relations.listArguments(aggregate).stream()
                                .map(parts::inline)
                                .filter(argument ->
                                        Scalars.propagatesNulls(argument, leftIds) && !Scalars.canFail(argument))
                                .count()
                        < aggregate.aggregations().size()) {
            return aggregate;
        }

        List<ColumnReference> outputs = columns.list(Relations.findOutputs(join));
        Relation rows = new Union(
                List.of(
                        new Join(JoinKind.INNER, join.left(), join.right(), join.conditions()),
                        Relations.addNullColumns(join.right(), columns.list(leftIds))),
                outputs,
                List.of(outputs, outputs));
        return new Aggregate(Relations.extend(rows, parts.assignments()), aggregate.keys(), aggregate.aggregations());
    }
}
