package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.FALSE;
import static dev.zaffre.sql.logical.Scalars.TRUE;
import static dev.zaffre.sql.logical.Scalars.not;
import static dev.zaffre.sql.logical.Scalars.readsOnly;

import dev.zaffre.columnar.Layout;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.RankLimit;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.ViewBarriers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Moves each conjunct to the lowest node that can evaluate it, and simplifies the joins that it passes. */
final class PredicatePushdown {
    private static final Set<ScalarFunction> UPPER_BOUNDS =
            Set.of(ScalarFunction.EQUAL, ScalarFunction.LESS_THAN, ScalarFunction.LESS_THAN_OR_EQUAL);

    private final ColumnRegistry columns;
    private final ImpliedFilters impliedFilters;

    PredicatePushdown(PlanningContext context) {
        this.columns = context.columns();
        this.impliedFilters = new ImpliedFilters(context);
    }

    /** Returns the rows of {@code relation} that pass {@code conjuncts}. */
    Relation push(Relation relation, List<Expression> conjuncts) {
        if (conjuncts.contains(FALSE)) {
            return Relations.createEmpty(relation, columns);
        }
        return switch (relation) {
            case Scan scan ->
                new Scan(scan.table(), scan.columns(), orderByCost(concatenate(scan.filters(), conjuncts)));
            case Filter _, Extend _ -> pushThroughProjections(relation, conjuncts);
            case Sort sort when sort.limit() == 0 -> Relations.createEmpty(sort, columns);
            case Sort sort when !sort.dropsRows() -> Relations.mapInputs(sort, input -> push(input, conjuncts));
            case Aggregate aggregate
            when !aggregate.keys().isEmpty() -> pushOnKeys(aggregate, aggregate.keys(), conjuncts);
            case Window window -> pushOnKeys(limitRanks(window, conjuncts), window.partitionKeys(), conjuncts);
            case RandomColumn random -> {
                List<Expression> remaining = new ArrayList<>(conjuncts);
                BitSet inputIds = Relations.findOutputs(random.input());
                List<Expression> onInput = Relations.extract(remaining, conjunct -> readsOnly(conjunct, inputIds));
                yield Relations.filter(Relations.mapInputs(random, input -> push(input, onInput)), remaining);
            }
            case Barrier barrier
            when barrier.hidesRows() -> {
                List<Expression> remaining = new ArrayList<>(conjuncts);
                List<Expression> leakproof = ViewBarriers.extractLeakproofConjuncts(remaining, barrier);
                yield Relations.filter(Relations.mapInputs(barrier, input -> push(input, leakproof)), remaining);
            }
            case Barrier barrier ->
                pushOnKeys(barrier, columns.listInfallible(Relations.findOutputs(barrier)), conjuncts);
            case Relation.Unnest unnest ->
                pushOnKeys(unnest, columns.list(Relations.findOutputs(unnest.input())), conjuncts);
            case Union union -> pushIntoUnion(union, conjuncts);
            case Join join -> pushIntoJoin(join, conjuncts);
            default -> stop(relation, conjuncts);
        };
    }

    /** Pushes below a chain of filters and projections at once, because each step would rewrite the conjuncts of all later ones again. */
    private Relation pushThroughProjections(Relation relation, List<Expression> conjuncts) {
        Deque<Relation> chain = new ArrayDeque<>();
        Relation base = relation;
        for (;
                base instanceof Filter || base instanceof Extend;
                base = Relations.listInputs(base).getFirst()) {
            chain.push(base);
        }
        List<Expression> onBase = Decomposition.listConjuncts(Relations.filter(relation, conjuncts));
        if (onBase.contains(FALSE)) {
            return Relations.createEmpty(relation, columns);
        }
        Relation rows = push(base, onBase);
        for (Relation step : chain) {
            rows = step instanceof Extend extend ? new Extend(rows, extend.assignments()) : rows;
        }
        return rows;
    }

    private Relation stop(Relation relation, List<Expression> conjuncts) {
        return Relations.filter(Relations.mapInputs(relation, input -> push(input, List.of())), conjuncts);
    }

    /** Returns {@code window} with the bound that one of {@code conjuncts} puts on a rank, if it only ranks. */
    private static Window limitRanks(Window window, List<Expression> conjuncts) {
        if (!window.calls().values().stream().allMatch(call -> call.function().isRanking())) {
            return window;
        }
        for (Expression conjunct : conjuncts) {
            ColumnReference column = Comparisons.findComparedColumn(conjunct);
            WindowCall ranking = column == null ? null : window.calls().get(column);
            if (ranking != null
                    && conjunct instanceof Call comparison
                    && UPPER_BOUNDS.contains(comparison.function())
                    && ((Literal) comparison.arguments().getLast()).getValue() instanceof Long maxRank) {
                RankLimit limit =
                        new RankLimit(Math.max(1, maxRank), ranking.function() == WindowCall.Function.DENSE_RANK);
                return new Window(
                        window.input(),
                        window.partitionKeys(),
                        window.order(),
                        window.tieBreakers(),
                        window.calls(),
                        limit);
            }
        }
        return window;
    }

    /** Pushes into a relation that processes the rows of each value of {@code keys} separately. */
    private Relation pushOnKeys(Relation relation, List<ColumnReference> keys, List<Expression> conjuncts) {
        BitSet keyIds = Relations.findIds(keys);
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> onKeys = Scalars.listMovableConjuncts(conjuncts, conjunct -> readsOnly(conjunct, keyIds));
        remaining.removeAll(new HashSet<>(onKeys));
        return Relations.filter(Relations.mapInputs(relation, input -> push(input, onKeys)), remaining);
    }

    private Relation pushIntoUnion(Union union, List<Expression> conjuncts) {
        List<Relation> inputs = new ArrayList<>();
        for (int i = 0; i < union.inputs().size(); i++) {
            Map<ColumnReference, Expression> sources = new HashMap<>();
            for (int j = 0; j < union.columns().size(); j++) {
                sources.put(union.columns().get(j), union.inputColumns().get(i).get(j));
            }
            inputs.add(push(union.inputs().get(i), Scalars.substituteConjuncts(conjuncts, sources)));
        }
        return new Union(inputs, union.columns(), union.inputColumns());
    }

    private Relation pushIntoJoin(Join join, List<Expression> conjuncts) {
        ColumnReference mark = join.mark();
        if (mark != null
                && (conjuncts.contains(mark) || (join.kind() == JoinKind.MARK && conjuncts.contains(not(mark))))) {
            boolean isSemi = conjuncts.contains(mark);
            Relation filtering =
                    new Join(isSemi ? JoinKind.SEMI : JoinKind.ANTI, join.left(), join.right(), join.conditions());
            return push(new Extend(filtering, Map.of(mark, isSemi ? TRUE : FALSE)), conjuncts);
        }
        Join narrowed = narrowOuterJoin(join, conjuncts);
        return switch (narrowed.kind()) {
            case INNER -> pushIntoInnerJoin(narrowed, conjuncts);
            case RIGHT, FULL -> stop(narrowed, conjuncts);
            default -> pushIntoLeftSide(narrowed, conjuncts);
        };
    }

    /** Narrows the outer joins in an input of an inner join, whose {@code conditions} stay above them. */
    private static Relation narrowOuterJoins(Relation input, List<Expression> conditions) {
        return switch (input) {
            case Filter _ -> Relations.mapInputs(input, source -> narrowOuterJoins(source, conditions));
            case Extend extend ->
                new Extend(
                        narrowOuterJoins(extend.input(), Scalars.substitute(conditions, extend.assignments())),
                        extend.assignments());
            case Join join -> {
                Join narrowed = narrowOuterJoin(join, conditions);
                yield narrowed.withInputs(
                        narrowed.kind().preservesRight()
                                ? narrowed.left()
                                : narrowOuterJoins(narrowed.left(), conditions),
                        narrowed.kind() == JoinKind.INNER
                                ? narrowOuterJoins(narrowed.right(), conditions)
                                : narrowed.right());
            }
            default -> input;
        };
    }

    /** Drops the NULL-extended rows of an outer join that {@code conjuncts} would reject. */
    private static Join narrowOuterJoin(Join join, List<Expression> conjuncts) {
        if (join.kind() != JoinKind.LEFT && join.kind() != JoinKind.FULL) {
            return join;
        }
        boolean keepsLeft = !rejectsNulls(conjuncts, join.right());
        boolean keepsRight = join.kind() == JoinKind.FULL && !rejectsNulls(conjuncts, join.left());
        if (keepsRight) {
            return keepsLeft ? join : join.swapSides(JoinKind.LEFT);
        }
        return new Join(keepsLeft ? JoinKind.LEFT : JoinKind.INNER, join.left(), join.right(), join.conditions());
    }

    private static boolean rejectsNulls(List<Expression> conjuncts, Relation side) {
        BitSet ids = Relations.findOutputs(side);
        return conjuncts.stream().anyMatch(conjunct -> Scalars.rejectsNulls(conjunct, ids));
    }

    private Relation pushIntoInnerJoin(Join join, List<Expression> conjuncts) {
        if (join.conditions().contains(FALSE)) {
            return Relations.createEmpty(join, columns);
        }
        BitSet leftIds = Relations.findOutputs(join.left());
        BitSet rightIds = Relations.findOutputs(join.right());
        List<Expression> conditions = concatenate(join.conditions(), conjuncts);
        conditions.addAll(impliedFilters.transferAcrossEqualities(conditions));
        conditions.addAll(concatenate(
                impliedFilters.transferFromInput(join.left(), rightIds, conditions),
                impliedFilters.transferFromInput(join.right(), leftIds, conditions)));
        List<Expression> onLeft = Relations.extract(conditions, conjunct -> readsOnly(conjunct, leftIds));
        List<Expression> onRight = Relations.extract(conditions, conjunct -> readsOnly(conjunct, rightIds));
        onLeft.addAll(ImpliedFilters.restrictDisjunctions(conditions, leftIds));
        onRight.addAll(ImpliedFilters.restrictDisjunctions(conditions, rightIds));
        Join placed = new Join(
                JoinKind.INNER,
                push(narrowOuterJoins(join.left(), conditions), onLeft),
                push(narrowOuterJoins(join.right(), conditions), onRight),
                conditions);
        Relation behindBarrier = new LookupViewJoin(columns).rewrite(placed);
        return behindBarrier == null ? placed : push(behindBarrier, List.of());
    }

    /** Pushes into a join that emits each left row, or not, depending on its matches. */
    private Relation pushIntoLeftSide(Join join, List<Expression> conjuncts) {
        BitSet leftIds = Relations.findOutputs(join.left());
        BitSet rightIds = Relations.findOutputs(join.right());
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> onLeft = Relations.extract(remaining, conjunct -> readsOnly(conjunct, leftIds));
        List<Expression> conditions = new ArrayList<>(join.conditions());
        List<Expression> onRight = new ArrayList<>();
        if (join.kind() != JoinKind.NULL_AWARE_MARK) {
            onRight.addAll(Relations.extract(conditions, condition -> readsOnly(condition, rightIds)));
            impliedFilters.transferAcrossEqualities(concatenate(conditions, onLeft)).stream()
                    .filter(implied -> readsOnly(implied, rightIds))
                    .forEach(onRight::add);
            onRight.addAll(impliedFilters.transferFromInput(join.left(), rightIds, conditions));
        }
        if (join.kind() == JoinKind.SEMI) {
            onLeft.addAll(
                    impliedFilters.transferFromInput(Relations.filter(join.right(), onRight), leftIds, conditions));
        }
        return Relations.filter(
                new Join(join.kind(), push(join.left(), onLeft), push(join.right(), onRight), conditions, join.mark()),
                remaining);
    }

    /** Puts cheap conjuncts first. Those that can fail stay last and in order, so that their guards precede them. */
    private static List<Expression> orderByCost(List<Expression> conjuncts) {
        return conjuncts.stream()
                .distinct()
                .sorted(Comparator.comparingInt(PredicatePushdown::rankCost))
                .toList();
    }

    private static int rankCost(Expression conjunct) {
        ColumnReference column = Comparisons.findComparedColumn(conjunct);
        if (column != null) {
            return column.type().getLayout() == Layout.STRING ? 1 : 0;
        }
        return Scalars.canFail(conjunct) || Scalars.readsCharacters(conjunct) ? 3 : 2;
    }
}
