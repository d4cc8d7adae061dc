package dev.zaffre.sql.optimizer;

import static dev.zaffre.plan.Expressions.splitConjuncts;
import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.isCall;
import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.Scalars.readsOnly;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Derives redundant filters that reduce an input before it is joined. */
record ImpliedFilters(PlanningContext context) {
    /** Returns the comparisons with literals that follow from {@code conjuncts}, as b = 1 does from a = b and a = 1. */
    List<Expression> transferAcrossEqualities(List<Expression> conjuncts) {
        if (!context.isEnabled(OptimizerRule.IMPLIED_FILTERS)) {
            return List.of();
        }
        Map<ColumnReference, List<ColumnReference>> equalColumns = new HashMap<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Call call
                    && call.function() == ScalarFunction.EQUAL
                    && call.arguments().getFirst() instanceof ColumnReference first
                    && call.arguments().getLast() instanceof ColumnReference second
                    && Types.haveSameEncoding(first.type(), second.type())) {
                equalColumns.computeIfAbsent(first, _ -> new ArrayList<>()).add(second);
                equalColumns.computeIfAbsent(second, _ -> new ArrayList<>()).add(first);
            }
        }
        List<Shift> shifts = conjuncts.stream().flatMap(Shift::match).toList();
        Set<Expression> knownFilters = equalColumns.isEmpty() && shifts.isEmpty() ? Set.of() : new HashSet<>(conjuncts);
        List<Expression> implied = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            ColumnReference source = Comparisons.findComparedColumn(conjunct);
            if (source != null) {
                findClosure(source, equalColumns).stream()
                        .filter(target -> isWorthFiltering(source, target))
                        .map(target -> retarget((Call) conjunct, target))
                        .filter(filter -> !knownFilters.contains(filter))
                        .forEach(implied::add);
                shifts.stream()
                        .filter(shift -> shift.source().equals(source) && isWorthFiltering(source, shift.target()))
                        .flatMap(shift -> shift.transferBounds((Call) conjunct))
                        .filter(filter -> !knownFilters.contains(filter))
                        .forEach(implied::add);
            }
        }
        return implied;
    }

    /**
     * Returns what follows from {@code conditions} and from the filters inside {@code input}, such as those of a derived table, for
     * the other side of its join, which offers {@code otherIds}.
     */
    List<Expression> transferFromInput(Relation input, BitSet otherIds, List<Expression> conditions) {
        BitSet inputIds = Relations.findOutputs(input);
        if (inputIds.intersects(otherIds)) {
            return List.of();
        }
        List<Expression> joining = conditions.stream()
                .filter(condition -> Scalars.reads(condition, inputIds) && Scalars.reads(condition, otherIds))
                .toList();
        List<Expression> knownFilters =
                context.columns().list(Relations.intersect(Relations.findIds(joining), inputIds)).stream()
                        .flatMap(column -> listKnownFilters(input, column))
                        .toList();
        return knownFilters.isEmpty()
                ? List.of()
                : transferAcrossEqualities(Relations.concatenate(joining, knownFilters)).stream()
                        .filter(filter -> readsOnly(filter, otherIds))
                        .toList();
    }

    /** Returns comparisons of {@code column} with literals that every row of {@code node} passes. Those behind a barrier stay hidden. */
    private static Stream<Expression> listKnownFilters(Relation node, ColumnReference column) {
        return switch (node) {
            case Scan scan -> selectComparisons(scan.filters(), column);
            case Filter filter ->
                Stream.concat(selectComparisons(filter.conjuncts(), column), listKnownFilters(filter.input(), column));
            case Extend extend ->
                extend.assignments().getOrDefault(column, column) instanceof ColumnReference source
                                && source.type().equals(column.type())
                        ? listKnownFilters(extend.input(), source)
                                .map(filter -> Scalars.substitute(filter, Map.of(source, column)))
                        : Stream.empty();
            case Aggregate aggregate
            when aggregate.keys().contains(column) -> listKnownFilters(aggregate.input(), column);
            case Sort _, Window _ -> listKnownFilters(Relations.listInputs(node).getFirst(), column);
            case Join join
            when join.kind() == JoinKind.INNER ->
                Stream.concat(
                        selectComparisons(join.conditions(), column),
                        listKnownFilters(offersOnRight(join, column) ? join.right() : join.left(), column));
            case Join join
            when !join.kind().preservesRight() && !offersOnRight(join, column) -> listKnownFilters(join.left(), column);
            default -> Stream.empty();
        };
    }

    private static boolean offersOnRight(Join join, ColumnReference column) {
        return join.kind().emitsRightColumns()
                && Relations.findOutputs(join.right()).get(column.index());
    }

    private static Stream<Expression> selectComparisons(List<Expression> conjuncts, ColumnReference column) {
        return conjuncts.stream().filter(conjunct -> column.equals(Comparisons.findComparedColumn(conjunct)));
    }

    /** Returns, for each disjunction whose every branch constrains {@code columnIds}, the OR of those constraints. */
    static List<Expression> restrictDisjunctions(List<Expression> conjuncts, BitSet columnIds) {
        return conjuncts.stream()
                .filter(conjunct -> isCall(conjunct, ScalarFunction.OR))
                .map(disjunction -> or(((Call) disjunction)
                        .arguments().stream()
                                .map(branch -> and(Scalars.listMovableConjuncts(
                                        splitConjuncts(branch), part -> readsOnly(part, columnIds))))
                                .toList()))
                .flatMap(restricted -> Scalars.toConjuncts(restricted).stream())
                .toList();
    }

    private static Expression retarget(Call comparison, ColumnReference target) {
        if (comparison.function() != ScalarFunction.IN) {
            return createPredicate(
                    comparison.function(), target, comparison.arguments().getLast());
        }
        return or(Comparisons.listEqualValues(comparison).stream()
                .map(value -> createPredicate(ScalarFunction.EQUAL, target, value))
                .toList());
    }

    private static List<ColumnReference> findClosure(
            ColumnReference source, Map<ColumnReference, List<ColumnReference>> equalColumns) {
        List<ColumnReference> reached = new ArrayList<>(List.of(source));
        for (int i = 0; i < reached.size(); i++) {
            for (ColumnReference neighbor : equalColumns.getOrDefault(reached.get(i), List.of())) {
                if (!reached.contains(neighbor)) {
                    reached.add(neighbor);
                }
            }
        }
        return reached.subList(1, reached.size());
    }

    /** A filter on the key of a shared image or a lookup table only repeats what the probe does. */
    private boolean isWorthFiltering(ColumnReference source, ColumnReference target) {
        ColumnRegistry.Origin from = context.columns().findOrigin(source);
        ColumnRegistry.Origin to = context.columns().findOrigin(target);
        if (from == null || to == null || from.table().lookupKey() != null) {
            return true;
        }
        return to.table().lookupKey() == null
                && (to.table().rowCount() >= from.table().rowCount()
                        || !context.joinPolicy().isShareable(to.table()));
    }
}
