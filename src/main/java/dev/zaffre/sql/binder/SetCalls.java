package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.TableFunction;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.Subexpressions;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.RowSet;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Binds the calls of set-returning functions, in FROM or in a select list. Several calls advance together, and end with the longest. */
final class SetCalls {
    private static final int KEY_PREFIX_LENGTH = 12;

    /** {@code rows} with the columns of each call in {@code values}, whose rows {@code index} numbers from 1. */
    private record Expansion(Relation rows, List<List<ColumnReference>> values, ColumnReference index) {}

    private final BindContext context;
    private final ExpressionBinder binder;

    SetCalls(BindContext context, ComputedValues values, BoundRelation input) {
        this.context = context;
        binder = new ExpressionBinder(context, values, input);
    }

    /** Returns the input with a row for each result of the calls in {@code nodes}, and records those as computed values. */
    static BoundRelation expandCalls(
            BindContext context, ComputedValues values, BoundRelation input, List<SqlExpression> nodes) {
        List<FunctionCall> calls = new ArrayList<>();
        nodes.forEach(node -> collectCalls(node, values, calls));
        if (calls.isEmpty()) {
            return input;
        }
        SetCalls setCalls = new SetCalls(context, values, input);
        Expansion expansion = setCalls.expandSets(
                List.of(),
                calls.stream()
                        .map(call -> setCalls.bindSet(call, setCalls.binder.bindAll(call.arguments())))
                        .toList());
        for (int index = 0; index < calls.size(); index++) {
            if (expansion.values().get(index).size() > 1) {
                throw createUnsupportedError(
                        calls.get(index).position(), "A function with several columns is supported only in FROM");
            }
            values.put(calls.get(index), expansion.values().get(index).getFirst());
        }
        return new BoundRelation(expansion.rows(), concatenate(input.fields(), List.of(expansion.index())));
    }

    /** Returns a subquery whose only field has the elements of {@code array}, which is a value of the enclosing query. */
    static BoundRelation unnestArray(BindContext context, Expression array) {
        RowSet elements = context.functions.bindSetFunction("unnest", List.of(array));
        Expansion expansion = expandSets(context, context.createSingleRow().relation(), List.of(), List.of(elements));
        return new BoundRelation(expansion.rows(), expansion.values().getFirst());
    }

    /**
     * Returns the input, which had {@code inputOrder}, with the columns of {@code function} as its only fields. With {@code isAlone},
     * they are in order.
     */
    QueryResult bindTableFunction(TableFunction function, List<OrderKey> inputOrder, boolean isAlone) {
        FunctionCall call = function.call();
        String name = FunctionNames.getName(call);
        List<RowSet> sets;
        if (FunctionBinder.isSetFunction(name)) {
            List<Expression> arguments = binder.bindAll(call.arguments());
            if (isAlone
                    && name.equals(SeriesRows.FUNCTION_NAME)
                    && !function.hasOrdinality()
                    && arguments.stream().allMatch(argument -> Scalars.resolveText(argument) instanceof Literal)) {
                return new QueryResult(
                        locateErrors(
                                call.position(),
                                () -> SeriesRows.create(context, context.functions.bindSeries(arguments))),
                        List.of(getColumnName(function)));
            }
            sets = name.equals("unnest") && arguments.size() > 1
                    ? arguments.stream()
                            .map(array -> bindSet(call, List.of(array)))
                            .toList()
                    : List.of(bindSet(call, arguments));
        } else {
            sets = List.of(RowSet.ofValue(binder.bind(call)));
        }
        Expansion expansion = expandSets(inputOrder, sets);
        List<ColumnReference> fields = new ArrayList<>();
        expansion.values().forEach(fields::addAll);
        List<String> names = new ArrayList<>();
        sets.forEach(set -> names.addAll(
                set.columnNames().isEmpty()
                        ? List.of(sets.size() > 1 ? name : getColumnName(function))
                        : set.columnNames()));
        if (function.hasOrdinality()) {
            fields.add(expansion.index());
            names.add("ordinality");
        }
        List<OrderKey> order = OrderKey.listAscending(List.of(expansion.index()));
        return new QueryResult(
                new BoundRelation(
                        isAlone ? new Sort(expansion.rows(), order, 0, Relation.UNLIMITED) : expansion.rows(), fields),
                names);
    }

    private static String getColumnName(TableFunction function) {
        FromItem.Alias alias = function.alias();
        return alias == null
                ? function.call().name().getSimpleName()
                : alias.name().text();
    }

    private static void collectCalls(SqlExpression node, ComputedValues values, List<FunctionCall> calls) {
        if (!(node instanceof FunctionCall call) || !FunctionBinder.isSetFunction(FunctionNames.getName(call))) {
            Subexpressions.listChildren(node).forEach(child -> collectCalls(child, values, calls));
        } else if (values.find(call) == null) {
            calls.add(call);
        }
    }

    private RowSet bindSet(FunctionCall call, List<Expression> arguments) {
        return locateErrors(
                call.position(), () -> context.functions.bindSetFunction(FunctionNames.getName(call), arguments));
    }

    private Expansion expandSets(List<OrderKey> inputOrder, List<RowSet> sets) {
        return expandSets(context, binder.getInput(0), inputOrder, sets);
    }

    private static Expansion expandSets(
            BindContext context, Relation rows, List<OrderKey> inputOrder, List<RowSet> sets) {
        boolean isSingle = sets.size() == 1;
        List<RowSet> aligned =
                isSingle ? sets : sets.stream().map(RowSet::countRows).toList();
        Expression source = isSingle
                ? sets.getFirst().source()
                : context.functions.bindFunction(
                        "greatest", aligned.stream().map(RowSet::source).toList());
        Projection inputs = new Projection(context.columns, rows);
        ColumnReference sourceColumn = inputs.assign(source);
        ColumnReference index = context.columns.create(Type.BIGINT);
        List<ColumnReference> added =
                source.type().isArray() ? List.of(index, context.columns.create(Type.VARCHAR)) : List.of(index);
        Expression element = source.type().isArray()
                ? Scalars.cast(added.getLast(), source.type().getElementType())
                : index;
        List<RowSet.Row> results = aligned.stream()
                .map(set -> set.computeRow().apply(index, element))
                .toList();
        BitSet argumentIds = Relations.findIds(List.of(source));
        results.forEach(row -> argumentIds.or(Relations.findIds(row.values())));
        List<ColumnReference> rowKeys =
                context.columns.list(Relations.subtract(argumentIds, Relations.findIds(added))).stream()
                        .flatMap(argument -> listShortKeys(argument).stream())
                        .map(inputs::assign)
                        .toList();
        Relation repeated = new Relation.Unnest(inputs.extend(rows), sourceColumn, added, inputOrder, rowKeys);

        Projection outputs = new Projection(context.columns, repeated);
        List<Expression> conditions = new ArrayList<>();
        List<List<ColumnReference>> columns = new ArrayList<>();
        for (int setIndex = 0; setIndex < aligned.size(); setIndex++) {
            RowSet set = aligned.get(setIndex);
            RowSet.Row row = results.get(setIndex);
            Expression exists = isSingle
                    ? row.condition()
                    : Scalars.and(List.of(context.functions.bindOperator("<=", index, set.source()), row.condition()));
            conditions.add(exists);
            columns.add(row.values().stream()
                    .map(value -> outputs.assign(isSingle ? value : Scalars.createCase(exists, value)))
                    .toList());
        }
        return new Expansion(
                outputs.extend(Relations.filter(repeated, Scalars.toConjuncts(Scalars.or(conditions)))),
                columns,
                index);
    }

    /** Returns sort keys for {@code argument} that each element can carry. Copies of a whole array would take quadratic space. */
    private static List<Expression> listShortKeys(ColumnReference argument) {
        if (argument.type().getLayout() != Layout.STRING) {
            return List.of(ComparisonKeys.toKey(argument));
        }
        Expression hash = Scalars.call(ScalarFunction.UNIFORM_HASH, Type.DOUBLE, argument);
        Expression prefix = Scalars.call(
                ScalarFunction.LEFT,
                Type.VARCHAR,
                Scalars.cast(argument, Type.VARCHAR),
                Scalars.toLiteral(KEY_PREFIX_LENGTH));
        return List.of(prefix, hash);
    }
}
