package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The input of an aggregation as a chain of joins, then {@code conjuncts}, then {@code assignments}. No expression reads an
 * assignment, and no scan among the {@code operands} has a filter.
 */
record QueryBlock(List<Operand> operands, List<Expression> conjuncts, Map<ColumnReference, Expression> assignments) {
    /** The right side of a join with all earlier operands. The conditions of an inner join are among the conjuncts of the block. */
    record Operand(
            JoinKind kind,
            Relation rows,
            List<Expression> conditions,
            @Nullable ColumnReference mark) {
        static Operand createInner(Relation rows) {
            return new Operand(JoinKind.INNER, rows, List.of(), null);
        }

        static Operand createOuter(Relation rows, List<Expression> conditions) {
            return new Operand(JoinKind.LEFT, rows, conditions, null);
        }

        /** Returns the scan of the stored or lookup table that an inner or left join adds; absent for any other operand. */
        @Nullable
        Scan findScan() {
            return kind.emitsRightColumns() && rows instanceof Scan scan ? scan : null;
        }
    }

    static QueryBlock flatten(Relation relation) {
        QueryBlock block = new QueryBlock(new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>());
        block.add(relation);
        return block;
    }

    /** Returns the rows of the join of {@code operands}, of which the first is inner, that pass {@code conjuncts}. */
    static Relation join(List<Operand> operands, List<Expression> conjuncts) {
        Relation rows = operands.getFirst().rows();
        for (Operand operand : operands.subList(1, operands.size())) {
            rows = new Join(operand.kind(), rows, operand.rows(), operand.conditions(), operand.mark());
        }
        return Relations.filter(rows, conjuncts);
    }

    Expression inline(Expression value) {
        return Scalars.substitute(value, assignments);
    }

    /** Returns {@code scan} with the conjuncts that read no other table. */
    Scan addFilters(Scan scan) {
        BitSet ids = Relations.findOutputs(scan);
        return new Scan(
                scan.table(),
                scan.columns(),
                conjuncts.stream()
                        .filter(conjunct -> Scalars.readsOnly(conjunct, ids))
                        .toList());
    }

    private void add(Relation relation) {
        Decomposition parts = Decomposition.of(relation);
        if (parts.base() instanceof Scan scan) {
            operands.add(Operand.createInner(removeFilters(scan)));
            conjuncts.addAll(scan.filters());
        } else if (parts.base() instanceof Join join
                && !join.kind().preservesRight()
                && Relations.containsNode(join, Scan.class::isInstance)) {
            addJoin(join);
        } else {
            operands.add(Operand.createInner(relation));
            return;
        }
        conjuncts.addAll(Scalars.substituteConjuncts(parts.conjuncts(), assignments));
        parts.assignments().forEach((column, value) -> assignments.put(column, inline(value)));
    }

    private void addJoin(Join join) {
        add(join.left());
        if (join.kind() == JoinKind.INNER) {
            add(join.right());
            conjuncts.addAll(Scalars.substituteConjuncts(join.conditions(), assignments));
            return;
        }
        List<Expression> conditions = Scalars.substituteConjuncts(join.conditions(), assignments);
        operands.add(
                join.kind() == JoinKind.LEFT && join.right() instanceof Scan scan
                        ? Operand.createOuter(removeFilters(scan), concatenate(scan.filters(), conditions))
                        : new Operand(join.kind(), join.right(), conditions, join.mark()));
    }

    private static Scan removeFilters(Scan scan) {
        return new Scan(scan.table(), scan.columns(), List.of());
    }
}
