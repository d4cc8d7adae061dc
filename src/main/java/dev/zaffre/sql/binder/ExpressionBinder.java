package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;

import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.And;
import dev.zaffre.sql.ast.SqlExpression.Between;
import dev.zaffre.sql.ast.SqlExpression.BinaryLiteral;
import dev.zaffre.sql.ast.SqlExpression.BinaryOperation;
import dev.zaffre.sql.ast.SqlExpression.BooleanLiteral;
import dev.zaffre.sql.ast.SqlExpression.CaseExpression;
import dev.zaffre.sql.ast.SqlExpression.CastKind;
import dev.zaffre.sql.ast.SqlExpression.Collate;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.DefaultValue;
import dev.zaffre.sql.ast.SqlExpression.Exists;
import dev.zaffre.sql.ast.SqlExpression.FieldSelection;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.InList;
import dev.zaffre.sql.ast.SqlExpression.IsDistinct;
import dev.zaffre.sql.ast.SqlExpression.IsTest;
import dev.zaffre.sql.ast.SqlExpression.Like;
import dev.zaffre.sql.ast.SqlExpression.LikeKind;
import dev.zaffre.sql.ast.SqlExpression.Not;
import dev.zaffre.sql.ast.SqlExpression.NullLiteral;
import dev.zaffre.sql.ast.SqlExpression.NumberLiteral;
import dev.zaffre.sql.ast.SqlExpression.Or;
import dev.zaffre.sql.ast.SqlExpression.Parameter;
import dev.zaffre.sql.ast.SqlExpression.QuantifiedArray;
import dev.zaffre.sql.ast.SqlExpression.QuantifiedSubquery;
import dev.zaffre.sql.ast.SqlExpression.RowConstructor;
import dev.zaffre.sql.ast.SqlExpression.Star;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.ast.SqlExpression.Subquery;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.SqlExpression.UnaryOperation;
import dev.zaffre.sql.ast.Subexpressions;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.TypeName;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds expressions over the rows of one relation, or of the two sides of an outer join. Subqueries become joins on top of those. */
final class ExpressionBinder {
    private final BindContext context;
    private final FunctionBinder functions;
    private final ComputedValues values;
    private final List<ColumnReference> fields;
    private final SubqueryBinder subqueries;

    /** True for the rows that reach the branch of CASE or COALESCE that is being bound, if it has a subquery. */
    private Expression branchCondition = Scalars.TRUE;

    ExpressionBinder(BindContext context, Scope scope, BoundRelation input) {
        this(context, new ComputedValues(scope), input);
    }

    ExpressionBinder(BindContext context, ComputedValues values, BoundRelation input) {
        this(context, values, input.fields(), List.of(input.relation()));
    }

    ExpressionBinder(BindContext context, ComputedValues values, List<ColumnReference> fields, List<Relation> inputs) {
        this.context = context;
        this.functions = context.functions;
        this.values = values;
        this.fields = fields;
        this.subqueries = new SubqueryBinder(context, inputs);
    }

    /** Filters by the conjuncts without subqueries first, so that subqueries see joined and filtered rows. */
    static BoundRelation filterRows(
            BindContext context, ComputedValues values, BoundRelation input, @Nullable SqlExpression condition) {
        if (condition == null) {
            return input;
        }
        List<SqlExpression> plain = splitConjuncts(condition, values).collect(Collectors.toCollection(ArrayList::new));
        List<SqlExpression> withSubqueries = Relations.extract(plain, Syntax::containsSubquery);
        BoundRelation rows = input;
        for (List<SqlExpression> conjuncts : List.of(plain, withSubqueries)) {
            if (conjuncts.isEmpty()) {
                continue;
            }
            ExpressionBinder binder = new ExpressionBinder(context, values, rows);
            List<Expression> bound = binder.bindConjuncts(conjuncts);
            rows = rows.withRelation(Relations.filter(binder.getInput(0), bound));
        }
        return rows;
    }

    private static Stream<SqlExpression> splitConjuncts(SqlExpression condition, ComputedValues values) {
        return condition instanceof And and && values.find(and) == null
                ? and.operands().stream().flatMap(operand -> splitConjuncts(operand, values))
                : Stream.of(condition);
    }

    static TypeName toTypeName(TypeReference type) {
        return new TypeName(
                type.isArray() ? type.name() + TypeName.ARRAY_SUFFIX : type.name(),
                type.modifiers(),
                type.intervalField());
    }

    /** Returns the input at {@code index}, joined with the subqueries that have been bound so far. */
    Relation getInput(int index) {
        return subqueries.getInput(index);
    }

    List<Expression> bindConjuncts(List<SqlExpression> conjuncts) {
        return Scalars.toConjuncts(
                conjuncts.size() == 1 ? bindCondition(conjuncts.getFirst()) : Scalars.and(bindConditions(conjuncts)));
    }

    Expression bindCondition(SqlExpression node) {
        Expression value = bind(node);
        if (node instanceof Parameter parameter) {
            context.parameters.suggestType(parameter, new SuggestedType(Type.BOOLEAN));
        }
        return locateErrors(node.position(), () -> functions.coerce(value, Type.BOOLEAN));
    }

    private List<Expression> bindConditions(List<SqlExpression> nodes) {
        return nodes.stream().map(this::bindCondition).toList();
    }

    /** Unlike {@link #bind}, it accepts a column without a SQL type, which is refused only if something reads the item. */
    Expression bindSelectItem(SqlExpression node) {
        return node instanceof ColumnName column
                        && values.find(node) == null
                        && values.scope.findKeywordFunction(node) == null
                ? values.scope.readColumn(column)
                : context.parameters.resolveUuids(node, bind(node));
    }

    List<Expression> bindAll(List<? extends SqlExpression> nodes) {
        List<Expression> results = new ArrayList<>(nodes.size());
        for (SqlExpression node : nodes) {
            results.add(bind(node));
        }
        return results;
    }

    /** The result is {@link Untyped} for a string literal, NULL, and a parameter whose type is still unknown. */
    @SuppressWarnings("ReferenceEquality") // The system catalog may ask for the ordinary meaning of the node itself.
    Expression bind(SqlExpression node) {
        PlanningBudget.chargeNode(0);
        Expression computed = values.find(node);
        if (computed != null) {
            return computed;
        }
        SqlExpression target = context.relations.resolveRelationConstant(values.resolveAlias(node));
        Expression value =
                context.systemCatalog.bindExpression(target, other -> other == target ? bindNode(target) : bind(other));
        if (value != null) {
            context.hasReadSystemCatalog = true;
            return value;
        }
        return Scalars.checkSize(bindNode(target));
    }

    private Expression bindNode(SqlExpression node) {
        return switch (Syntax.expandSynonym(node)) {
            case ColumnName column
            when values.scope.findKeywordFunction(column) != null ->
                bind(new FunctionCall(
                        node.position(), Objects.requireNonNull(values.scope.findKeywordFunction(column)), List.of()));
            case ColumnName column -> context.requireSupported(values.scope.readColumn(column));
            case NumberLiteral number -> locateErrors(node.position(), () -> FunctionBinder.bindNumber(number.text()));
            case StringLiteral string -> new Untyped(string.value(), null);
            case NullLiteral _ -> new Untyped(null, null);
            case BooleanLiteral literal -> literal.value() ? Scalars.TRUE : Scalars.FALSE;
            case BinaryLiteral bytes ->
                new Literal(Type.VARBINARY, bytes.hexDigits().toLowerCase(Locale.ROOT));
            case Parameter parameter ->
                context.parameters.isArray(parameter)
                        ? context.parameters.resolveUuids(
                                parameter, new ArrayElements(context, this).bindArray(parameter))
                        : context.parameters.bindValue(parameter);
            case And and -> Scalars.and(bindConditions(and.operands()));
            case Or or -> Scalars.or(bindConditions(or.operands()));
            case Not not -> Scalars.not(bindCondition(not.operand()));
            case UnaryOperation operation -> bindOperator(operation.operator(), node);
            case BinaryOperation operation -> bindOperator(operation.operator(), node);
            case IsTest test -> bindOperator("is " + test.value().name().toLowerCase(Locale.ROOT), node);
            case IsDistinct _ -> Scalars.not(bindOperator("is not distinct from", node));
            case InList _ -> bindOperator("in", node);
            case Between between -> bindBetween(between);
            case Like like
            when like.kind() == LikeKind.SIMILAR_TO ->
                throw createUnsupportedError(node.position(), "SIMILAR TO is not supported");
            case Like like -> bindOperator(like.kind().name().toLowerCase(Locale.ROOT), node);
            case CaseExpression choice -> bindCase(choice);
            case QuantifiedSubquery comparison -> bindQuantifiedSubquery(comparison);
            case Exists exists -> {
                BoundRelation query = subqueries.guardQuery(
                        bindSubquery(exists.query()).rows(), branchCondition, SubqueryGuard::guard);
                yield locateErrors(node.position(), () -> subqueries.bindExists(query.relation()));
            }
            case Subquery subquery -> {
                BoundRelation query = subqueries.guardQuery(
                        bindSubquery(subquery.query()).rows(), branchCondition, SubqueryGuard::guardScalar);
                yield locateErrors(node.position(), () -> subqueries.bindScalar(query));
            }
            case Star _ -> throw createInvalidError(node.position(), "* is allowed only as a select item and in count");
            case DefaultValue _ -> throw createInvalidError(node.position(), "DEFAULT is not allowed in a query");
            case RowConstructor _ ->
                throw createUnsupportedError(node.position(), "Row values are supported only in comparisons and IN");
            case FunctionCall call -> bindCall(call);
            case TypeCast cast
            when !cast.type().isArray() -> {
                Expression result = applyCast(
                        cast,
                        context.parameters.isParsed(cast.operand())
                                        && Binder.resolveType(cast.type()).equals(Type.VARCHAR)
                                ? context.parameters.bindText((Parameter) cast.operand())
                                : bind(cast.operand()));
                if (cast.operand() instanceof Parameter parameter) {
                    context.parameters.suggestType(parameter, TypeSuggestions.deriveCastType(result.type()));
                }
                yield result;
            }
            case QuantifiedArray comparison -> bindQuantifiedArray(comparison);
            case Collate _ -> throw createUnsupportedError(node.position(), "COLLATE is not supported");
            case FieldSelection _ -> throw createUnsupportedError(node.position(), "Nested fields are not supported");
            case SqlExpression.Subscript subscript ->
                bind(new FunctionCall(
                        node.position(),
                        subscript.indexes().size() == 1 ? "array_get" : "array_slice",
                        Relations.concatenate(List.of(subscript.array()), subscript.indexes())));
            case SqlExpression.ArraySubquery subquery -> new ArrayElements(context, this).bindSubquery(subquery);
            case SqlExpression array -> new ArrayElements(context, this).bindArray(array);
        };
    }

    Expression applyCast(TypeCast cast, Expression value) {
        TypeName target = toTypeName(cast.type());
        return locateErrors(cast.position(), () -> {
            if (cast.kind() == CastKind.ASSIGNMENT) {
                Types.requireAssignable(Scalars.resolveText(value), FunctionBinder.resolveType(target));
            }
            return cast.kind() == CastKind.TRY
                    ? functions.bindTryCast(value, target)
                    : functions.bindCast(value, target);
        });
    }

    private Expression bindOperator(String name, SqlExpression node) {
        List<SqlExpression> operands = Subexpressions.listChildren(node);
        if (operands.getFirst() instanceof RowConstructor) {
            return compareRows(name, node);
        }
        List<Expression> bound = bindAll(operands);
        if (name.equals("||")) {
            context.parameters.recordConcatenation(operands, bound);
        }
        List<Expression> resolved = Streams.zip(
                        operands.stream(),
                        bound.stream(),
                        (operand, value) -> context.parameters.resolveDeclaredText(name, operand, value, bound))
                .toList();
        return applyOperator(name, node, operands, resolved);
    }

    private Expression applyOperator(
            String name, SqlExpression node, List<SqlExpression> operandNodes, List<Expression> operands) {
        TypeSuggestions.recordCall(context, name, operandNodes, operands);
        Expression result = locateErrors(node.position(), () -> functions.bindOperator(name, operands));
        if (name.equals("/") && result.type().isInteger()) {
            context.integerDivisionCount++;
        }
        return result;
    }

    private Expression compareRows(String name, SqlExpression node) {
        if (!name.matches("in|is not distinct from|[<=>]+")) {
            throw createUnsupportedError(node.position(), "The operator " + name + " is not supported for row values");
        }
        List<List<Expression>> rows = new ArrayList<>();
        for (SqlExpression operand : Subexpressions.listChildren(node)) {
            if (!(operand instanceof RowConstructor row)) {
                throw createInvalidError(operand.position(), "A row must be compared with a row");
            }
            rows.add(bindAll(row.fields()));
        }
        String operator = name.equals("in") ? "=" : name;
        return locateErrors(
                node.position(),
                () -> Scalars.or(rows.stream()
                        .skip(1)
                        .map(row -> functions.compareRows(operator, rows.getFirst(), row))
                        .toList()));
    }

    /** The lower bound gets its type before the upper one is bound, which matters for {@code day BETWEEN $1 AND $1 + 7}. */
    private Expression bindBetween(Between between) {
        Expression value = bind(between.operand());
        Expression low = bind(between.low());
        if (low instanceof Untyped untyped && !(value instanceof Untyped)) {
            var _ = untyped.resolve(value.type());
        }
        return applyOperator(
                between.isSymmetric() ? "between symmetric" : "between",
                between,
                Subexpressions.listChildren(between),
                List.of(value, low, bind(between.high())));
    }

    private Expression bindQuantifiedArray(QuantifiedArray comparison) {
        if (!ArrayElements.isList(comparison.array())) {
            return new ArrayElements(context, this).bindComparison(comparison);
        }
        Expression value = bind(comparison.operand());
        List<Expression> elements = new ArrayElements(context, this).bind(comparison.array());
        return locateErrors(comparison.position(), () -> {
            if (!elements.isEmpty() && comparison.operator().equals(comparison.isAll() ? "<>" : "=")) {
                Expression isMember = functions.bindOperator("in array", concatenate(List.of(value), elements));
                return comparison.isAll() ? Scalars.not(isMember) : isMember;
            }
            List<Expression> results = elements.stream()
                    .map(element -> functions.coerce(
                            functions.bindOperator(comparison.operator(), value, element), Type.BOOLEAN))
                    .toList();
            return comparison.isAll() ? Scalars.and(results) : Scalars.or(results);
        });
    }

    private Expression bindCase(CaseExpression choice) {
        SqlExpression subjectNode = choice.operand();
        Expression subject = subjectNode == null ? null : bind(subjectNode);
        List<SqlExpression> nodes = new ArrayList<>();
        choice.clauses().forEach(clause -> Collections.addAll(nodes, clause.condition(), clause.result()));
        nodes.add(Objects.requireNonNullElseGet(choice.elseResult(), () -> new NullLiteral(choice.position())));
        List<Expression> operands = bindBranches(true, nodes, index -> {
            SqlExpression node = nodes.get(index);
            if (index % 2 == 1 || index == nodes.size() - 1) {
                return bind(node);
            }
            Expression condition = subjectNode == null || subject == null
                    ? bindCondition(node)
                    : applyOperator("=", node, List.of(subjectNode, node), List.of(subject, bind(node)));
            // A condition does not need the subqueries that distinguish NULL from false.
            return Syntax.containsSubquery(node) ? Scalars.and(Scalars.toConjuncts(condition)) : condition;
        });
        return applyOperator("case", choice, nodes, operands);
    }

    /** Runs {@code binding} for a value that only the rows with {@code condition} evaluate. */
    Expression bindBranch(Expression condition, Supplier<Expression> binding) {
        Expression enclosingCondition = branchCondition;
        branchCondition = createCase(enclosingCondition, condition, Scalars.FALSE);
        try {
            return binding.get();
        } finally {
            branchCondition = enclosingCondition;
        }
    }

    /** Binds the operands of CASE or COALESCE, each under the condition that a row evaluates it. */
    private List<Expression> bindBranches(
            boolean isCase, List<SqlExpression> nodes, IntFunction<Expression> operandBinder) {
        Expression enclosingCondition = branchCondition;
        List<Expression> operands = new ArrayList<>();
        try {
            for (SqlExpression node : nodes) {
                if (Syntax.contains(node, part -> Syntax.isSubquery(part) || values.isAlias(part))) {
                    branchCondition = createCase(
                            enclosingCondition, SubqueryGuard.testReachesNextOperand(isCase, operands), Scalars.FALSE);
                }
                operands.add(operandBinder.apply(operands.size()));
            }
        } finally {
            branchCondition = enclosingCondition;
        }
        return operands;
    }

    private Expression bindCall(FunctionCall call) {
        String name = FunctionNames.getName(call);
        requireScalarFunction(call, name);
        List<SqlExpression> nodes = call.arguments();
        List<Expression> arguments =
                name.equals("coalesce") ? bindBranches(false, nodes, index -> bind(nodes.get(index))) : bindAll(nodes);
        TypeSuggestions.recordCall(context, name, nodes, arguments);
        return locateErrors(call.position(), () -> {
            Expression value = functions.bindFunction(name, arguments);
            return FunctionBinder.isVolatile(name) ? subqueries.drawRandomValue(call.position(), fields) : value;
        });
    }

    /** Where an aggregate or a window function is allowed, it is a computed value by now. */
    private static void requireScalarFunction(FunctionCall call, String name) {
        if (FunctionBinder.isSetFunction(name)) {
            throw createUnsupportedError(
                    call.position(),
                    "The function " + name
                            + " returns rows, so it is supported only in FROM and, without nesting, in the select list");
        }
        FunctionNames.requireKnown(call);
        if (call.window() != null) {
            throw createInvalidError(
                    call.position(),
                    "Window functions are allowed only in the select list, QUALIFY and ORDER BY, outside of aggregates and other window functions");
        }
        if (FunctionNames.isAggregate(call)) {
            throw createInvalidError(
                    call.position(),
                    "The aggregate " + name + " is not allowed in WHERE, ON, GROUP BY, VALUES or another aggregate");
        }
        if (FunctionNames.WINDOW_NAMES.contains(name)) {
            throw createInvalidError(call.position(), "The function " + name + " requires OVER");
        }
        if (FunctionNames.hasAggregateClause(call)) {
            throw createInvalidError(call.position(), "The function " + name + " is not an aggregate");
        }
    }

    /** Returns the arguments of an aggregate or window function; {@code count(*)} has none. */
    List<Expression> bindArguments(FunctionCall call) {
        boolean counts =
                FunctionNames.getName(call).equals("count") && call.arguments().size() == 1;
        if (counts && call.arguments().getFirst() instanceof RowConstructor row) {
            return List.of(functions.encodeRow(bindAll(row.fields())));
        }
        if (!counts || !(call.arguments().getFirst() instanceof Star star)) {
            return bindAll(call.arguments());
        }
        QualifiedName table = star.table();
        if (table == null) {
            return List.of();
        }
        Expression marker = bind(values.scope.expandRowMarker(table));
        return List.of(
                call.isDistinct()
                        ? createCase(marker, functions.encodeRow(bindAll(values.scope.expandStar(star))))
                        : marker);
    }

    private Expression bindQuantifiedSubquery(QuantifiedSubquery comparison) {
        List<Expression> row = comparison.operand() instanceof RowConstructor constructor
                ? bindAll(constructor.fields())
                : List.of(bind(comparison.operand()));
        QueryResult result = bindSubquery(comparison.query());
        return locateErrors(
                comparison.position(),
                () -> compareWithRows(row, comparison.operator(), comparison.isAll(), adaptUntypedFields(result, row)));
    }

    /** Binds ANY or ALL of the rows of {@code query}. */
    Expression compareWithRows(List<Expression> row, String operator, boolean isAll, BoundRelation query) {
        return subqueries.bindQuantified(
                row, operator, isAll, subqueries.guardQuery(query, branchCondition, SubqueryGuard::guard));
    }

    private BoundRelation adaptUntypedFields(QueryResult query, List<Expression> row) {
        if (query.untypedValues().isEmpty() || query.names().size() != row.size()) {
            return query.rows();
        }
        Projection projection = new Projection(context.columns, query.rows().relation());
        List<ColumnReference> columns = Streams.zip(
                        query.listValues().stream(),
                        row.stream(),
                        (field, value) -> projection.assign(functions.adapt(field, value.type())))
                .toList();
        return new BoundRelation(projection.extend(query.rows().relation()), columns);
    }

    private QueryResult bindSubquery(Query query) {
        Integer inputIndex = context.knownProperties.outerInputIndexes.get(query);
        Expression seed =
                inputIndex == null ? null : subqueries.drawRandomValue(query.position(), fields, List.of(inputIndex));
        QueryResult result =
                context.randomSeeds.withOuterRowSeed(seed, () -> new QueryBinder(context).bind(query, values.scope));
        if (context.foundProperties.correlatedRandomQueries.contains(query)) {
            context.foundProperties.outerInputIndexes.put(
                    query,
                    subqueries.findInputIndex(
                            Decorrelator.findFreeIds(result.rows().relation())));
        }
        return result.withRows(context.makeCopiesAgree(result.rows(), query).removeOrder());
    }
}
