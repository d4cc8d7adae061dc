package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.common.primitives.Longs;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.QueryBody.SetOperation;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.Parameter;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a query: its WITH clause, its kind of body, and its LIMIT and OFFSET. */
record QueryBinder(BindContext context) {
    QueryResult bind(QueryBody body, Scope scope) {
        RandomSeeds seeds = context.randomSeeds;
        Expression seed =
                context.knownProperties.correlatedRandomQueries.contains(body) ? seeds.getOuterRowSeed() : null;
        int drawCount = seeds.getDrawCount();
        int readCount = scope.countVisibleReads();
        QueryResult result = seeds.withOuterRowSeed(seed, () -> switch (body) {
            case Query query -> bindClauses(query, scope);
            case Select select ->
                SelectBinder.bindSelect(context, select, List.of(), scope).result();
            case QueryBody.Values values -> new SetOperations(context).bindValues(values, scope);
            case SetOperation operation -> new SetOperations(context).bindOperation(operation, scope);
        });
        if (seeds.getDrawCount() > drawCount && scope.countVisibleReads() > readCount) {
            context.foundProperties.correlatedRandomQueries.add(body);
        }
        return result;
    }

    /** Binds one reference. Each derives its random values from the outer row of the definition, however deeply it is nested. */
    QueryResult bindWithQuery(WithDefinition definition) {
        if (definition.isBeingBound) {
            return RecursionBinder.takeSelfReference(definition);
        }
        definition.isReferenced = true;
        context.hasWithQuery = true;
        return context.largeWithQueries.bindReference(context, definition, () -> bindCopy(definition));
    }

    private QueryResult bindCopy(WithDefinition definition) {
        Query.WithQuery syntax = definition.syntax;
        definition.isBeingBound = true;
        QueryResult result;
        try {
            result = context.randomSeeds
                    .withOuterRowSeed(
                            definition.outerRowSeed, () -> new RecursionBinder(context, definition).bindQuery())
                    .renameColumns(syntax.columnNames());
        } finally {
            definition.isBeingBound = false;
        }
        BoundRelation rows = context.makeCopiesAgree(
                context.withSnapshots.replaceReference(context, result.rows(), syntax), syntax.query());
        return result.withRows(
                needsBarrier(syntax, rows)
                        ? rows.withRelation(
                                new DeferredErrors(context.columns, /* isStored= */ false).addBarrier(rows.relation()))
                        : rows);
    }

    /**
     * PostgreSQL also materializes a repeated query, which matters if a column can fail for the rows that the query excludes, unless an
     * aggregation already stops such a condition. A
     * barrier would hide a lookup table from the keys that the reference supplies, and a correlation from the {@link Decorrelator}.
     */
    private boolean needsBarrier(Query.WithQuery syntax, BoundRelation rows) {
        boolean isMaterialized = syntax.isMaterialized()
                || (context.knownProperties.repeatedQueries.contains(syntax.query())
                        && !(Decomposition.of(rows.relation()).base() instanceof Aggregate)
                        && rows.fields().stream()
                                .flatMap(field -> Stream.ofNullable(context.columns.findDefinition(field)))
                                .anyMatch(Scalars::mayNeedFilter));
        return isMaterialized
                && !SubqueryBinder.hasLookupWithoutKey(rows.relation())
                && Decorrelator.findFreeIds(rows.relation()).isEmpty();
    }

    private QueryResult bindClauses(Query query, Scope enclosingScope) {
        if (query.withTies()) {
            throw createUnsupportedError(query.position(), "WITH TIES is not supported");
        }
        Scope scope = enclosingScope;
        SequencedMap<String, WithDefinition> definitions = new LinkedHashMap<>();
        for (Query.WithQuery withQuery : query.with()) {
            context.countQueryBlock();
            WithDefinition definition = new WithDefinition(withQuery, scope, context.randomSeeds.getOuterRowSeed());
            if (definitions.put(withQuery.name().text(), definition) != null) {
                throw createInvalidError(
                        withQuery.name().position(), "Duplicate WITH query name '" + withQuery.name() + "'");
            }
            scope = scope.createChild(definition);
        }
        for (WithDefinition definition : definitions.values()) {
            definition.scope = query.isRecursive() ? scope : definition.scope;
        }
        for (WithDefinition definition : definitions.values()) {
            if (context.parameters.mayInferMoreTypes() && context.typedWithQueries.add(definition.syntax)) {
                // As in PostgreSQL, the definition decides the type of a parameter before the body does.
                context.bindAndDiscard(() -> bindWithQuery(definition));
            }
        }
        QueryResult result = bindOrderAndLimit(query, scope);
        definitions.sequencedValues().reversed().forEach(this::checkIfUnreferenced);
        return result;
    }

    /** An unreferenced WITH query must be valid too. */
    private void checkIfUnreferenced(WithDefinition definition) {
        if (!definition.isReferenced) {
            context.bindAndDiscard(() -> bindWithQuery(definition));
        }
    }

    private QueryResult bindOrderAndLimit(Query query, Scope scope) {
        SelectBinder.Selection selection;
        if (query.body() instanceof Select select) {
            selection = SelectBinder.bindSelect(context, select, query.orderBy(), scope);
        } else if (query.orderBy().isEmpty()) {
            selection = new SelectBinder.Selection(bind(query.body(), scope), List.of());
        } else {
            selection = SelectBinder.bindOrder(context, bind(query.body(), scope), query, scope);
        }
        QueryResult result = selection.result();
        long limit = bindRowCount(query.limit(), Relation.UNLIMITED, scope);
        long offset = bindRowCount(query.offset(), 0, scope);
        List<OrderKey> order = selection.order();
        if (order.isEmpty() && offset == 0 && limit == Relation.UNLIMITED) {
            return result;
        }
        BoundRelation rows = result.rows();
        Sort inner = findSourceSort(rows.relation());
        if (order.isEmpty() && inner != null && !inner.dropsRows()) {
            // A LIMIT on an ordered derived table is a top-N.
            order = inner.order();
        } else if (order.isEmpty() && !Decorrelator.findFreeIds(rows.relation()).isEmpty()) {
            // A correlated query does not stream, so its first rows must be chosen.
            NaturalOrder natural = NaturalOrder.find(context.columns, rows.relation());
            rows = rows.withRelation(natural.relation());
            order = natural.keys();
        }
        return result.withRows(rows.withRelation(new Sort(rows.removeOrder().relation(), order, offset, limit)));
    }

    private static @Nullable Sort findSourceSort(Relation relation) {
        return switch (relation) {
            case Sort sort -> sort;
            case Filter _, Extend _, Relation.Barrier _ ->
                findSourceSort(Relations.listInputs(relation).getFirst());
            default -> null;
        };
    }

    private long bindRowCount(@Nullable SqlExpression node, long defaultCount, Scope scope) {
        if (node == null) {
            return defaultCount;
        }
        Expression value =
                new ExpressionBinder(context, scope.createChild(Namespace.EMPTY), context.createSingleRow()).bind(node);
        if (node instanceof Parameter parameter) {
            context.parameters.suggestType(parameter, new SuggestedType(Type.BIGINT));
        }
        if (!((value instanceof Untyped untyped ? untyped.resolve(Type.BIGINT) : value) instanceof Literal literal)) {
            throw createInvalidError(node.position(), "LIMIT and OFFSET require a BIGINT constant");
        }
        String text = literal.text();
        if (text == null) {
            return defaultCount;
        }
        Long count = Longs.tryParse(text.strip());
        if (count == null || count < 0) {
            throw node.position()
                    .createError(
                            node instanceof Parameter ? ErrorCode.INVALID_VALUE : ErrorCode.INVALID_SQL,
                            "LIMIT and OFFSET require a BIGINT constant of 0 or more, but the row count is the "
                                    + literal.type() + " '" + text + "'");
        }
        return count;
    }
}
