package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.QueryBody.SetOperation;
import dev.zaffre.sql.ast.QueryBody.SetOperator;
import dev.zaffre.sql.binder.Names.Matching;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.PlanningVersion;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Recursion;
import dev.zaffre.sql.logical.Relation.RecursiveReference;
import dev.zaffre.sql.logical.Relation.Unnest;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the query of a WITH definition, which under WITH RECURSIVE may refer to itself. */
record RecursionBinder(BindContext context, WithDefinition definition) {
    /** The recursive term is bound again while it widens the types of the columns. */
    private static final int MAX_BINDING_COUNT = 4;

    /**
     * The rows of a recursion.
     *
     * @param columns a comparison key for each of {@code fields}, and then those fields that are not their own keys
     * @param keyValues the definitions of the keys that are no fields
     */
    private record RowLayout(
            List<ColumnReference> fields, List<ColumnReference> columns, Map<ColumnReference, Expression> keyValues) {}

    static QueryResult takeSelfReference(WithDefinition definition) {
        QueryResult reference = definition.selfReference;
        if (reference == null) {
            throw createInvalidError(
                    definition.syntax.name().position(),
                    "The recursive query '" + definition.syntax.name()
                            + "' must have the form 'query UNION [ALL] recursive term',"
                            + " without ORDER BY or LIMIT, and only that term may refer to it, once");
        }
        definition.selfReference = null;
        return reference;
    }

    QueryResult bindQuery() {
        Query query = definition.syntax.query();
        QueryResult recursion =
                definition.scope.findWithQuery(definition.syntax.name().text(), Matching.EXACT) == definition
                                && query.body() instanceof SetOperation union
                                && union.operator() == SetOperator.UNION
                                && query.equals(new Query(
                                        query.position(), List.of(), false, union, List.of(), null, null, false))
                        ? bindRecursion(union)
                        : null;
        return recursion != null ? recursion : new QueryBinder(context).bind(query, definition.scope);
    }

    /** Returns nothing unless the last operand of {@code union} refers to the definition. */
    private @Nullable QueryResult bindRecursion(SetOperation union) {
        List<QueryBody> anchors = union.operands().subList(0, union.operands().size() - 1);
        QueryResult anchor = bindOperand(
                        anchors.size() == 1
                                ? anchors.getFirst()
                                : new SetOperation(union.position(), union.operator(), union.isAll(), anchors))
                .renameColumns(definition.syntax.columnNames());
        List<Type> types =
                anchor.rows().fields().stream().map(ColumnReference::type).toList();
        for (int bindingCount = 0; bindingCount < MAX_BINDING_COUNT; bindingCount++) {
            List<ColumnReference> columns =
                    types.stream().map(context.columns::create).toList();
            RowLayout layout = createLayout(columns, !union.isAll());
            definition.selfReference = new QueryResult(
                    new BoundRelation(new RecursiveReference(layout.columns()), columns), anchor.names());
            QueryResult step = bindOperand(union.operands().getLast());
            if (definition.selfReference != null) {
                definition.selfReference = null;
                return null;
            }
            List<Type> previousTypes = types;
            types = locateErrors(union.position(), () -> widenTypes(previousTypes, anchor, step));
            if (types.equals(previousTypes)) {
                return new QueryResult(
                        new BoundRelation(
                                locateErrors(
                                        union.position(), () -> createRecursion(anchor, step, layout, !union.isAll())),
                                columns),
                        anchor.names());
            }
        }
        throw createInvalidError(
                union.position(), "The recursive term keeps widening the column types " + types + "; cast its columns");
    }

    private QueryResult bindOperand(QueryBody operand) {
        QueryResult result = new QueryBinder(context).bind(operand, definition.scope);
        result.rows().fields().forEach(context::requireSupported);
        return result;
    }

    /** A DECIMAL that grows would do so in each iteration, so it becomes NUMERIC. */
    private List<Type> widenTypes(List<Type> types, QueryResult anchor, QueryResult step) {
        if (step.names().size() != types.size()) {
            throw createInvalidError(
                    "The recursive term has " + step.names().size() + " columns, expected " + types.size());
        }
        return IntStream.range(0, types.size())
                .mapToObj(index -> {
                    Type common = context.functions.findCommonType(List.of(
                            anchor.listValues().get(index), step.listValues().get(index)));
                    return common.kind() == Type.Kind.DECIMAL && !common.equals(types.get(index))
                            ? Type.NUMERIC
                            : common;
                })
                .toList();
    }

    private RowLayout createLayout(List<ColumnReference> fields, boolean isDistinct) {
        Map<ColumnReference, Expression> keyValues = new LinkedHashMap<>();
        List<ColumnReference> keys = fields.stream()
                .map(field -> isDistinct ? context.columns.assign(ComparisonKeys.toKey(field), keyValues) : field)
                .toList();
        List<ColumnReference> payload =
                fields.stream().filter(field -> !keys.contains(field)).toList();
        return new RowLayout(fields, Relations.concatenate(keys, payload), keyValues);
    }

    private Recursion createRecursion(QueryResult anchor, QueryResult step, RowLayout layout, boolean isDistinct) {
        List<ColumnReference> columns = layout.columns();
        int payloadColumnCount = columns.size() - layout.fields().size();
        if (payloadColumnCount > 0 && !PlanningVersion.supportsVersion(ClusterVersions.THIRD)) {
            throw createUnsupportedError(
                    "A recursive UNION of INTERVAL columns needs 'cluster finalize'; until then, use UNION ALL");
        }
        BoundRelation anchorRows = convertRows(anchor, layout);
        BoundRelation stepRows = convertRows(step, layout);
        Relation orderedStep = context.optimizer.orderJoins(stepRows.relation());
        // A condition that is always false leaves only an empty relation.
        Relation chain = Decomposition.of(orderedStep).base() instanceof Values values
                        && values.rows().isEmpty()
                ? new Join(JoinKind.INNER, new RecursiveReference(columns), orderedStep, List.of())
                : orderedStep;
        return new Recursion(
                optimize(anchorRows.relation()),
                anchorRows.fields(),
                createProbeChain(chain),
                stepRows.fields(),
                columns,
                isDistinct,
                payloadColumnCount);
    }

    private BoundRelation convertRows(QueryResult result, RowLayout layout) {
        Relation rows = result.rows().removeOrder().relation();
        if (!Decorrelator.findFreeIds(rows).isEmpty()) {
            throw createUnsupportedError("A recursive query cannot read the columns of an enclosing query");
        }
        if (WithSnapshots.countLookupScans(rows) > 0) {
            throw createUnsupportedError("A recursive query cannot read a lookup table; join that to its result");
        }
        Projection projection = new Projection(context.columns, rows);
        Map<ColumnReference, ColumnReference> sources = new HashMap<>();
        Streams.forEachPair(
                result.listValues().stream(),
                layout.fields().stream(),
                (value, field) -> sources.put(field, projection.assign(context.functions.coerce(value, field.type()))));
        List<ColumnReference> convertedFields = layout.fields().stream()
                .map(field -> requireNonNull(sources.get(field)))
                .toList();
        // The recursion may be evaluated several times, and the rewrites that make such copies agree do not enter it.
        Relation repeatableRows = new ReproducibleSums(context.columns)
                .replaceSums(context.repeatability.makeRepeatable(projection.extend(rows), convertedFields));
        Map<ColumnReference, Expression> keyValues = new LinkedHashMap<>();
        List<ColumnReference> columns = layout.columns().stream()
                .map(column -> context.columns.assign(
                        Scalars.substitute(layout.keyValues().getOrDefault(column, column), sources), keyValues))
                .toList();
        return new BoundRelation(Relations.extend(repeatableRows, keyValues), columns);
    }

    /** Returns {@code node} as steps that each take the rows of the reference one at a time. */
    private Relation createProbeChain(Relation node) {
        return switch (node) {
            case RecursiveReference _ -> node;
            case Filter _, Extend _, Unnest _ -> Relations.mapInputs(node, this::createProbeChain);
            case Join join
            when !Relations.hasRecursiveReference(join.left())
                    && Relations.hasRecursiveReference(join.right())
                    && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.RIGHT) ->
                createProbeChain(join.swapSides(join.kind() == JoinKind.INNER ? JoinKind.INNER : JoinKind.LEFT));
            case Join join
            when !Relations.hasRecursiveReference(join.right()) && !join.kind().preservesRight() ->
                join.withInputs(createProbeChain(join.left()), optimize(join.right()));

            default ->
                throw createUnsupportedError("A recursive term may only filter, compute, unnest and join the rows of '"
                        + definition.syntax.name()
                        + "'. It cannot group, rank, limit or randomize them,"
                        + " or have them in a subquery or on the nullable side of a join");
        };
    }

    private Relation optimize(Relation rows) {
        return context.optimizer.applyRewrites(rows);
    }
}
