package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.reads;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins an outer relation with a subquery that reads its columns. Correlated predicates move up into the join condition
 * where they can; what remains correlated is evaluated once for each distinct outer value, by {@link DomainJoin}.
 */
final class Decorrelator {
    /** A relation, and the correlated conjuncts that have been removed from it. */
    private record Separated(Relation relation, List<Expression> conjuncts) {}

    private final ColumnRegistry columns;
    private final Repeatability repeatability;
    private final BitSet outerIds;
    private Relation outer;

    Decorrelator(BindContext context, Relation outer) {
        this.columns = context.columns;
        this.repeatability = context.repeatability;
        this.outer = outer;
        this.outerIds = Relations.findOutputs(outer);
    }

    /** Returns the ids of the columns that {@code relation} reads from enclosing queries. */
    static BitSet findFreeIds(Relation relation) {
        BitSet freeIds = Relations.findIds(Relations.listExpressions(relation));
        List<Relation> inputs = Relations.listInputs(relation);
        inputs.forEach(input -> freeIds.andNot(Relations.findOutputs(input)));
        inputs.forEach(input -> freeIds.or(findFreeIds(input)));
        return freeIds;
    }

    boolean isCorrelated(Relation query) {
        return findFreeIds(query).intersects(outerIds);
    }

    /** Joins each outer row with the rows that {@code query} has for it, without the columns computed at its top. */
    Join join(JoinKind kind, Relation query, @Nullable ColumnReference mark) {
        Decomposition parts = Decomposition.of(query);
        return joinRows(kind, Relations.filter(parts.base(), parts.conjuncts()), mark);
    }

    /** As {@link #join}, with all columns of {@code query}. */
    Join joinRows(JoinKind kind, Relation query, @Nullable ColumnReference mark) {
        Separated separated = pullUp(query);
        if (!isCorrelated(separated.relation())) {
            return createJoin(kind, separated.relation(), separated.conjuncts(), mark);
        }
        DomainJoin bound = bindToDomain(separated.relation());
        return createJoin(kind, bound.relation(), concatenate(bound.matchOuterRows(), separated.conjuncts()), mark);
    }

    /**
     * A join computes its keys for all rows of {@code query}. So in an existence test, a key that follows other {@code conditions} is
     * NULL instead of failing, and another join that never matches raises the error if an outer row passes those conditions.
     */
    private Join createJoin(
            JoinKind kind, Relation query, List<Expression> conditions, @Nullable ColumnReference mark) {
        BitSet innerIds = Relations.findOutputs(query);
        // A lookup join computes no key from the rows of its table.
        boolean defersErrors = mark != null
                && !(Decomposition.of(query).base() instanceof Relation.Scan scan && scan.findLookupKey() != null);
        List<Expression> safeConditions = new ArrayList<>();
        for (Expression condition : conditions) {
            JoinKey key = defersErrors && !safeConditions.isEmpty() ? JoinKey.match(condition, innerIds) : null;
            if (key == null || key.nullSafe() || !Scalars.canFail(key.right())) {
                safeConditions.add(condition);
                continue;
            }
            Expression error = Scalars.call(ScalarFunction.CATCH_ERROR, Type.VARCHAR, key.right());
            query = repeatability.makeRepeatable(query, conditions);
            Expression rethrow = Scalars.createCase(
                    Scalars.and(safeConditions), createPredicate(ScalarFunction.RETHROW_ERROR, error));
            ColumnReference hasFailed = columns.create(Type.BOOLEAN);
            outer = new Join(
                    JoinKind.MARK,
                    outer,
                    new Filter(query, List.of(createPredicate(ScalarFunction.IS_NOT_NULL, error))),
                    concatenate(safeConditions, List.of(rethrow)),
                    hasFailed);
            // Reading the mark keeps that join before this one, which may remove the outer row.
            safeConditions.add(createPredicate(
                    ScalarFunction.EQUAL,
                    Scalars.createCase(Scalars.not(hasFailed), key.left()),
                    Scalars.createCase(createPredicate(ScalarFunction.IS_NULL, error), key.right())));
        }
        return new Join(kind, outer, query, safeConditions, mark);
    }

    /** Adds the results of {@code aggregate}, which has no keys, to each outer row. */
    Relation joinGlobalAggregate(Aggregate aggregate) {
        if (!isCorrelated(aggregate)) {
            return new Join(JoinKind.INNER, outer, aggregate, List.of());
        }
        Separated grouped = groupByCorrelation(aggregate);
        if (grouped == null) {
            return joinGroups(bindToDomain(aggregate.input()), aggregate.aggregations());
        }
        return DomainJoin.joinGroups(columns, outer, (Aggregate) grouped.relation(), grouped.conjuncts());
    }

    /** Adds {@code aggregations} of the rows of {@code bound} to each outer row. */
    Relation joinGroups(DomainJoin bound, Map<ColumnReference, Aggregation> aggregations) {
        return DomainJoin.joinGroups(
                columns,
                outer,
                new Aggregate(bound.relation(), bound.listColumns(), aggregations),
                bound.matchOuterRows());
    }

    /** Evaluates {@code query} for each distinct combination of the outer values that it reads. */
    DomainJoin bindToDomain(Relation query) {

        Relations.checkSize(query);

        BitSet readIds = Relations.intersect(findFreeIds(query), outerIds);
        outer = repeatability.makeRepeatable(outer, columns.list(readIds));
        return DomainJoin.create(columns, findSource(outer, readIds), columns.list(readIds), query);
    }

    /** Skips the nodes at the top of {@code relation}, such as other subqueries, that leave the values of {@code ids} alone. */
    static Relation findSource(Relation relation, BitSet ids) {
        boolean keepsRows = relation instanceof Extend
                || (relation instanceof Join join && (join.kind() == JoinKind.LEFT || join.mark() != null));
        if (!keepsRows) {
            return relation;
        }
        Relation input = Relations.listInputs(relation).getFirst();
        return Relations.subtract(ids, Relations.findOutputs(input)).isEmpty() ? findSource(input, ids) : relation;
    }

    private Separated pullUp(Relation relation) {
        return switch (relation) {
            case Filter filter -> {
                Separated input = pullUp(filter.input());
                List<Expression> remaining = new ArrayList<>(filter.conjuncts());
                List<Expression> correlated = extractCorrelated(remaining);
                yield new Separated(
                        Relations.filter(input.relation(), remaining), concatenate(input.conjuncts(), correlated));
            }
            case Extend _, RandomColumn _ -> {
                Separated input = pullUp(Relations.listInputs(relation).getFirst());
                yield new Separated(Relations.mapInputs(relation, _ -> input.relation()), input.conjuncts());
            }
            case Join join when join.kind() != JoinKind.FULL -> pullUpFromJoin(join);
            case Aggregate aggregate
            when !aggregate.keys().isEmpty() ->
                Objects.requireNonNullElse(groupByCorrelation(aggregate), new Separated(relation, List.of()));
            default -> new Separated(relation, List.of());
        };
    }

    private Separated pullUpFromJoin(Join join) {
        Separated left = pullUp(join.left());
        if (join.kind() != JoinKind.INNER) {
            return new Separated(join.withInputs(left.relation(), join.right()), left.conjuncts());
        }
        Separated right = pullUp(join.right());
        List<Expression> conditions = new ArrayList<>(join.conditions());
        List<Expression> correlated = extractCorrelated(conditions);
        return new Separated(
                new Join(JoinKind.INNER, left.relation(), right.relation(), conditions),
                concatenate(concatenate(left.conjuncts(), right.conjuncts()), correlated));
    }

    /** Turns the inner sides of correlated equalities into group keys; absent if there is any other correlation. */
    private @Nullable Separated groupByCorrelation(Aggregate aggregate) {
        Separated input = pullUp(aggregate.input());
        BitSet innerIds = Relations.findOutputs(input.relation());
        Set<ColumnReference> keys = new LinkedHashSet<>(aggregate.keys());
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<Expression> conditions = new ArrayList<>();
        for (Expression conjunct : input.conjuncts()) {
            JoinKey key = JoinKey.match(conjunct, innerIds);
            if (key == null) {
                return null;
            }
            ColumnReference groupKey = columns.assign(key.right(), assignments);
            keys.add(groupKey);
            conditions.add(key.createCondition(groupKey));
        }
        Aggregate grouped = new Aggregate(
                Relations.extend(input.relation(), assignments), List.copyOf(keys), aggregate.aggregations());
        return isCorrelated(grouped) ? null : new Separated(grouped, conditions);
    }

    private List<Expression> extractCorrelated(List<Expression> conjuncts) {
        return Relations.extract(conjuncts, conjunct -> reads(conjunct, outerIds));
    }
}
