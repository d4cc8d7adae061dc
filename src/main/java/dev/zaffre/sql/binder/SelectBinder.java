package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.sql.ast.GroupBy;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.NamedWindow;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.Star;
import dev.zaffre.sql.ast.Subexpressions;
import dev.zaffre.sql.binder.FromBinder.Source;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Binds the clauses of one SELECT and the keys of its ORDER BY, in the order of their evaluation. */
final class SelectBinder {
    /** The rows of a query, which are still to be sorted by {@code order}. */
    record Selection(QueryResult result, List<OrderKey> order) {}

    private final BindContext context;
    private final Select select;
    private final List<SortItem> orderBy;
    private final ComputedValues values;
    private final SelectList selectList;
    private final List<SqlExpression> items;
    private final List<SqlExpression> orderKeys;
    private final List<SqlExpression> distinctKeys;
    private final Map<ColumnReference, Untyped> untypedValues = new HashMap<>();
    private BoundRelation rows;

    private SelectBinder(
            BindContext context, Select select, List<SortItem> orderBy, Source source, Scope enclosingScope) {
        context.countQueryBlock();
        this.context = context;
        this.select = select;
        this.orderBy = orderBy;
        rows = source.rows();
        values = new ComputedValues(enclosingScope.createChild(source.names()));
        selectList = new SelectList(select, values);
        items = selectList.listExpressions();
        orderKeys = orderBy.stream()
                .map(item -> selectList.resolveOrderKey(item.expression()))
                .toList();
        distinctKeys =
                select.distinctOn().stream().map(selectList::resolveOrderKey).toList();
        selectList.resolveAliases(select.having(), /* hidesOuterColumns= */ false);
        selectList.resolveAliases(select.qualify(), /* hidesOuterColumns= */ true);
    }

    static Selection bindSelect(BindContext context, Select select, List<SortItem> orderBy, Scope scope) {
        List<String> countedTables = new ArrayList<>();
        for (FunctionCall call : Syntax.listCalls(
                listOutputExpressions(select, orderBy),
                call -> FunctionNames.getName(call).equals("count"))) {
            if (!call.arguments().isEmpty()
                    && call.arguments().getFirst() instanceof Star star
                    && star.table() != null) {
                countedTables.add(star.table().getSimpleName());
            }
        }
        if (select.from().isEmpty()
                && select.items().stream()
                        .anyMatch(item -> item.expression() instanceof Star star && star.table() == null)) {
            throw createInvalidError(select.position(), "SELECT * requires a FROM clause");
        }
        Source source = new FromBinder(context, scope, countedTables).bindClause(select.from());
        return new SelectBinder(context, select, orderBy, source, scope).bindClauses();
    }

    /** Binds the ORDER BY of {@code query}, whose {@code body} is no SELECT. */
    static Selection bindOrder(BindContext context, QueryResult body, Query query, Scope scope) {
        Select selectAll = new Select(
                query.position(), List.of(new SelectItem(new Star(query.position(), null), null)), List.of(), null);
        Source source = new FromBinder(context, scope, List.of()).nameTable(body, null, null);
        return new SelectBinder(context, selectAll, query.orderBy(), source, scope).bindClauses();
    }

    /** Returns the expressions that are evaluated after the grouping. */
    private static List<SqlExpression> listOutputExpressions(Select select, List<SortItem> orderBy) {
        List<SqlExpression> nodes = new ArrayList<>();
        select.items().forEach(item -> nodes.add(item.expression()));
        orderBy.forEach(item -> nodes.add(item.expression()));
        Stream.of(select.having(), select.qualify()).filter(Objects::nonNull).forEach(nodes::add);
        nodes.addAll(select.distinctOn());
        for (NamedWindow named : select.windows()) {
            nodes.addAll(named.window().partitionBy());
            named.window().orderBy().forEach(item -> nodes.add(item.expression()));
        }
        return nodes;
    }

    /** As in PostgreSQL, the select list decides the type of a parameter before WHERE does. */
    private Selection bindClauses() {
        return context.parameters.inferInReverseOrder(
                () -> rows = ExpressionBinder.filterRows(context, values, rows, select.where()), this::bindOutput);
    }

    private Selection bindOutput() {
        List<FunctionCall> aggregates =
                Syntax.listCalls(listOutputExpressions(select, orderBy), FunctionNames::isAggregate);
        if (!aggregates.isEmpty() || select.groupBy() != null || select.having() != null) {
            GroupingSets groupingSets = new GroupingSets(selectList, values);
            GroupBy groupBy = select.groupBy();
            if (groupBy != null && groupBy.elements().isEmpty()) {
                groupingSets.addKeys(listImplicitKeys(!aggregates.isEmpty()));
            } else {
                groupingSets.addClause(select.groupBy());
            }
            rows = SetCalls.expandCalls(context, values, rows, groupingSets.getKeys());
            rows = new AggregateBinder(context, values, groupingSets, rows).bind(aggregates);
            rows = ExpressionBinder.filterRows(context, values, rows, select.having());
        }
        WindowBinder windows = new WindowBinder(context, values, select.windows(), rows);
        windows.addWindows(Stream.of(items.stream(), orderKeys.stream(), Stream.ofNullable(select.qualify()))
                .flatMap(nodes -> nodes)
                .toList());
        SqlExpression condition = select.qualify();
        if (condition != null) {
            windows.filterRows(condition);
        }
        if (!distinctKeys.isEmpty()) {
            windows.selectFirstRows(distinctKeys, orderKeys, orderBy);
        }
        rows = SetCalls.expandCalls(context, values, windows.getRows(), items);
        List<ColumnReference> columns = select.isDistinct() ? projectDistinctRows() : project(items, orderKeys);
        List<OrderKey> order = new ArrayList<>();
        for (SortItem item : orderBy) {
            order.add(new OrderKey(
                    context.requireSupported(columns.get(items.size() + order.size())),
                    item.isDescending(),
                    item.nullsFirst()));
        }
        BoundRelation output = new BoundRelation(rows.relation(), List.copyOf(columns.subList(0, items.size())));
        return new Selection(new QueryResult(output, selectList.listNames(), untypedValues), removeRepeatedKeys(order));
    }

    private static List<OrderKey> removeRepeatedKeys(List<OrderKey> order) {
        Map<ColumnReference, OrderKey> keysByColumn = new LinkedHashMap<>();
        order.forEach(key -> keysByColumn.putIfAbsent(key.column(), key));
        return List.copyOf(keysByColumn.values());
    }

    /** Returns the keys of GROUP BY ALL: the items that read a column, and have no aggregate or window function. */
    private List<SqlExpression> listImplicitKeys(boolean hasAggregate) {
        List<SqlExpression> keys = items.stream()
                .filter(item -> Syntax.contains(item, node -> node instanceof ColumnName || Syntax.isSubquery(node)))
                .filter(item -> !Syntax.contains(
                        item,
                        node -> node instanceof FunctionCall call
                                && (call.window() != null || FunctionNames.isAggregate(call))))
                .toList();
        // Without keys, an aggregate also has a row for an empty input.
        return hasAggregate && !readRows(keys) ? List.of() : keys;
    }

    private boolean readRows(List<SqlExpression> implicitKeys) {
        Boolean isRead = context.implicitKeysReadRows.get(select);
        if (isRead == null) {
            int readCount = values.scope.getReadCount();
            context.bindAndDiscard(() -> new ExpressionBinder(context, values, rows).bindAll(implicitKeys));
            isRead = values.scope.getReadCount() > readCount;
            context.implicitKeysReadRows.put(select, isRead);
        }
        return isRead;
    }

    /** Returns the columns of the items and then of the order keys, which can read only the items. */
    private List<ColumnReference> projectDistinctRows() {
        List<ColumnReference> fields = project(items, List.of());
        fields.forEach(context::requireSupported);
        List<ColumnReference> keys = fields.stream().distinct().toList();
        rows = new BoundRelation(
                ComparisonKeys.createAggregate(rows.removeOrder().relation(), keys, Map.of(), context.columns), keys);
        values.startGrouping();
        for (int index = 0; index < items.size(); index++) {
            values.put(items.get(index), fields.get(index));
        }
        orderKeys.forEach(this::requireSelected);
        return concatenate(fields, project(List.of(), orderKeys));
    }

    private void requireSelected(SqlExpression node) {
        if (values.find(node) != null) {
            return;
        }
        if (node instanceof ColumnName
                || (node instanceof FunctionCall call && (call.window() != null || FunctionNames.isAggregate(call)))) {
            throw createInvalidError(
                    node.position(), "With DISTINCT, an expression of ORDER BY must be in the select list");
        }
        Subexpressions.listChildren(node).forEach(this::requireSelected);
    }

    /** Adds a column for each of {@code outputs} and {@code sortKeys} to the rows, and returns them. */
    private List<ColumnReference> project(List<SqlExpression> outputs, List<SqlExpression> sortKeys) {
        ExpressionBinder binder = new ExpressionBinder(context, values, rows);
        Projection projection = new Projection(context.columns, rows.relation());
        IdentityHashMap<SqlExpression, Expression> valuesByNode = new IdentityHashMap<>();
        List<ColumnReference> columns = new ArrayList<>();
        for (SqlExpression output : outputs) {
            Expression value = valuesByNode.computeIfAbsent(output, binder::bindSelectItem);
            if (value instanceof Untyped untyped) {
                columns.add(projection.assignSeparately(untyped));
                untypedValues.put(columns.getLast(), untyped);
            } else if (context.columns.tracksModifiers() && !(output instanceof ColumnName)) {
                columns.add(projection.assignSeparately(value));
                context.columns.setModifier(
                        columns.getLast(),
                        output instanceof SqlExpression.TypeCast cast
                                ? cast.type().getLeadingModifier()
                                : 0);
            } else {
                columns.add(projection.assign(value));
            }
        }
        for (SqlExpression key : sortKeys) {
            Expression value = valuesByNode.computeIfAbsent(key, binder::bind);
            boolean isConstant =
                    (value instanceof ColumnReference column ? context.columns.findDefinition(column) : value)
                            instanceof Expression.Literal;
            columns.add(projection.assign(ComparisonKeys.toKey(isConstant ? value : Types.requireOrdered(value))));
        }
        rows = rows.withRelation(projection.extend(binder.getInput(0)));
        return columns;
    }
}
