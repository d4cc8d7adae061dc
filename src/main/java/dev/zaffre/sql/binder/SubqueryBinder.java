package dev.zaffre.sql.binder;

import static dev.zaffre.plan.Expressions.findColumns;
import static dev.zaffre.sql.logical.Scalars.NULL_BOOLEAN;
import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.not;
import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.ast.Position;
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
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replaces subqueries with joins on top of the relations that they are evaluated for. */
final class SubqueryBinder {
    private static final int KEY_SAMPLE_SIZE = 20_000;

    private final BindContext context;
    private final ColumnRegistry columns;
    /** One relation, or the two sides of an outer join whose condition is being bound. */
    private final List<Relation> inputs;

    SubqueryBinder(BindContext context, List<Relation> inputs) {
        this.context = context;
        this.columns = context.columns;
        this.inputs = new ArrayList<>(inputs);
    }

    void setInput(int index, Relation input) {
        inputs.set(index, input);
    }

    Relation getInput(int index) {
        return inputs.get(index);
    }

    /** Returns {@code query} as {@code rewriter} guards it against the outer rows for which {@code condition} is not true. */
    BoundRelation guardQuery(
            BoundRelation query, Expression condition, BiFunction<SubqueryGuard, Relation, Relation> rewriter) {
        if (condition.equals(Scalars.TRUE) || inputs.size() > 1) {
            return query;
        }
        SubqueryGuard guard = new SubqueryGuard(columns, inputs.getFirst(), condition);
        Relation guarded = rewriter.apply(guard, query.relation());
        inputs.set(0, guard.extendOuter(guarded));
        return new BoundRelation(guarded, query.fields());
    }

    /** Returns a random value for each row, or in the condition of an outer join for each pair of rows. */
    Expression drawRandomValue(Position position, List<ColumnReference> fields) {
        // A lookup table has at most one match.
        boolean hasPairs = inputs.size() > 1
                && !(Decomposition.of(inputs.getLast()).base() instanceof Scan scan
                        && scan.table().lookupKey() != null);
        return drawRandomValue(position, fields, hasPairs ? List.of(0, 1) : List.of(0));
    }

    /** Returns a random value for each combination of an outer row and rows of the inputs at {@code inputIndexes}. */
    Expression drawRandomValue(Position position, List<ColumnReference> fields, List<Integer> inputIndexes) {
        List<Expression> values = new ArrayList<>();
        for (int index : inputIndexes) {
            long seed = context.randomSeeds.drawSeed(position) + index;
            ColumnReference column = context.randomSeeds.columnsBySeed.get(seed);
            if (column == null || !Relations.findOutputs(inputs.get(index)).get(column.index())) {
                column = columns.create(Type.DOUBLE);
                context.randomSeeds.columnsBySeed.put(seed, column);
                inputs.set(index, new RandomColumn(inputs.get(index), column, seed, fields));
            }
            values.add(column);
        }
        Expression outerRowSeed = context.randomSeeds.getOuterRowSeed();
        if (outerRowSeed != null) {
            values.add(outerRowSeed);
        }
        return values.size() == 1 ? values.getFirst() : Scalars.call(ScalarFunction.UNIFORM_HASH, Type.DOUBLE, values);
    }

    Expression bindExists(Relation query) {
        Relations.checkSize(query);
        Decomposition parts = Decomposition.of(query);
        if (parts.conjuncts().isEmpty()
                && parts.base() instanceof Sort sort
                && sort.offset() == 0
                && sort.limit() > 0) {
            return bindExists(sort.input());
        }
        ColumnReference mark = columns.create(Type.BOOLEAN);
        attach(query, decorrelator -> decorrelator.join(JoinKind.MARK, removeDistinct(query), mark));
        return mark;
    }

    /** Binds {@code row operator SOME (query)}, or ALL, which is the negation of SOME with the opposite comparison. */
    Expression bindQuantified(List<Expression> row, String operator, boolean isAll, BoundRelation query) {
        query.fields().forEach(context::requireSupported);
        Expression comparison = context.functions.compareRows(operator, row, query.fields());
        Expression some = bindSome(isAll ? not(comparison) : comparison, query.relation());
        return isAll ? not(some) : some;
    }

    private Expression bindSome(Expression comparison, Relation query) {
        JoinKey key = JoinKey.match(comparison, Relations.findOutputs(query));
        Decomposition parts = Decomposition.of(removeDistinct(query));
        Scan lookup = parts.base() instanceof Scan scan && scan.table().lookupKey() != null ? scan : null;
        if (key != null && lookup == null && Decorrelator.findFreeIds(query).isEmpty()) {
            return context.planning.joinPolicy().avoidsBroadcasts()
                    ? bindPartitionableMark(comparison, key, query)
                    : bindNullAwareMark(key, query);
        }
        if (key != null
                && lookup == null
                && key.left() instanceof Literal
                && Scalars.canFail(parts.inline(key.right()))) {
            // A comparison with a constant would filter all rows of the subquery, and not only the correlated ones.
            ColumnReference value = columns.create(key.left());
            int index = findInputIndex(Decorrelator.findFreeIds(query));
            inputs.set(index, new Extend(inputs.get(index), Map.of(value, key.left())));
            return bindSome(createPredicate(ScalarFunction.EQUAL, value, key.right()), query);
        }
        boolean comparesLookupKey = key != null
                && lookup != null
                && new JoinKey(key.left(), parts.inline(key.right()), key.nullSafe())
                        .removeRightCast()
                        .right()
                        .equals(lookup.findLookupKey());
        Relation rows = comparesLookupKey ? query : context.repeatability.makeRepeatable(query, List.of(comparison));
        Expression isTrue = bindExists(new Filter(rows, Scalars.toConjuncts(comparison)));
        Expression isUnknown = comparesLookupKey && key != null && lookup != null
                ? Scalars.createCase(
                        createPredicate(ScalarFunction.IS_NULL, key.left()),
                        testHasRows(lookup, parts.conjuncts(), key.left()),
                        Scalars.FALSE)
                : testIsUnknownForAnyRow(comparison, rows);
        return or(List.of(isTrue, and(List.of(isUnknown, NULL_BOOLEAN))));
    }

    /**
     * Returns whether any row of {@code lookup} passes {@code filters}, which decides a comparison of NULL with its keys. The
     * table cannot be scanned, so the result is an error unless a value of {@code probeKey} or, without filters,
     * the existence probe finds such a row.
     */
    private Expression testHasRows(Scan lookup, List<Expression> filters, Expression probeKey) {
        if (filters.isEmpty() && lookup.table().hasExactRowCount()) {
            return Literal.of(Type.BOOLEAN, lookup.table().rowCount() > 0);
        }
        Expression error = Scalars.raise(
                Type.BOOLEAN,
                ErrorCode.UNSUPPORTED,
                "Comparing NULL with the " + (filters.isEmpty() ? "" : "filtered ") + "keys of the lookup table '"
                        + lookup.table().name() + "' requires a scan. Exclude NULL or use EXISTS");
        // Column ids identify a lookup, and the search must not inherit the version rule of the comparison's own join.
        Map<ColumnReference, ColumnReference> copies = new HashMap<>();
        Scan searched = Relations.copyScan(lookup, columns, copies);
        Relation passingRows = Relations.filter(searched, Scalars.substitute(filters, copies));
        if (filters.stream().anyMatch(Scalars::canFail)
                || !Decorrelator.findFreeIds(passingRows).isEmpty()) {
            return error;
        }
        BiFunction<Relation, Expression, Relation> selectMatches = (rows, key) -> new Join(
                JoinKind.SEMI,
                rows,
                passingRows,
                List.of(context.functions.bindOperator("=", key, requireNonNull(searched.findLookupKey()))));
        Expression key = replaceCastsWithTryCasts(probeKey);
        Expression hasMatch = inputs.stream()
                .flatMap(input -> findStoredScans(input, key))
                .findFirst()
                .filter(_ -> !Scalars.canFail(key))
                .map(source -> testTableHasMatch(source, key, selectMatches))
                .orElseGet(() -> testInputHasMatch(key, selectMatches));
        return Scalars.createCase(
                filters.isEmpty() ? or(List.of(hasMatch, testProbeHasRow(lookup))) : hasMatch, Scalars.TRUE, error);
    }

    /** Reads the existence probe of {@code lookup}; see {@link TableSchema#PROBE_SUFFIX}. */
    private Expression testProbeHasRow(Scan lookup) {
        TableSchema.TableColumn keyColumn = requireNonNull(lookup.columns().get(lookup.findLookupKey()));
        TableSchema probe = new TableSchema(
                lookup.table().name() + TableSchema.PROBE_SUFFIX,
                lookup.table().version(),
                List.of(keyColumn),
                1,
                keyColumn.name());
        ColumnReference key = columns.create(probe, keyColumn);
        return testAnyRow(
                new Scan(probe, Map.of(key, keyColumn), List.of()),
                context.functions.bindOperator("=", key, new Untyped("0", null)));
    }

    private static Expression replaceCastsWithTryCasts(Expression value) {
        if (value instanceof Expression.Lambda(List<Expression> steps)) {
            return new Expression.Lambda(
                    steps.stream().map(SubqueryBinder::replaceCastsWithTryCasts).toList());
        }
        return value instanceof Expression.Call call && Scalars.canFail(call)
                ? Scalars.call(
                        call.function() == ScalarFunction.CAST ? ScalarFunction.TRY_CAST : call.function(),
                        call.type(),
                        call.arguments().stream()
                                .map(SubqueryBinder::replaceCastsWithTryCasts)
                                .toList())
                : value;
    }

    /** Evaluates the input that has {@code key} again, until its first match. FALSE if that input depends on its context. */
    private Expression testInputHasMatch(Expression key, BiFunction<Relation, Expression, Relation> selectMatches) {
        BitSet keyIds = findColumns(key);
        Relation source = Decorrelator.findSource(inputs.get(findInputIndex(keyIds)), keyIds);
        Relation matches = selectMatches.apply(Relations.removeOrder(source), key);
        if (!Decorrelator.findFreeIds(matches).isEmpty()
                || hasLookupWithoutKey(source)
                || Relations.containsNode(
                        matches,
                        node -> Relations.listExpressions(node).stream().anyMatch(Scalars::mayNeedFilter))) {
            return Scalars.FALSE;
        }
        // The aggregation hides the columns that the copy shares with the input.
        ColumnReference marker = columns.create(Type.BOOLEAN);
        Relation firstMatch = new Extend(context.repeatability.createSample(matches, 1), Map.of(marker, Scalars.TRUE));
        ColumnReference matchCount = columns.create(Type.BIGINT);
        return testAnyRow(
                new Aggregate(
                        firstMatch,
                        List.of(),
                        Map.of(matchCount, new Aggregation(AggregateCall.Function.COUNT, marker))),
                createPredicate(ScalarFunction.GREATER_THAN, matchCount, Scalars.toLiteral(0)));
    }

    /** Returns whether {@code relation} reads a lookup table for whose key it has no equality. */
    static boolean hasLookupWithoutKey(Relation relation) {
        return Relations.containsNode(
                relation,
                node -> node instanceof Scan scan
                        && scan.findLookupKey() != null
                        && !Relations.containsNode(
                                relation, consumer -> hasEquality(consumer, requireNonNull(scan.findLookupKey()))));
    }

    private static boolean hasEquality(Relation node, ColumnReference column) {
        return Relations.listExpressions(node).stream()
                .anyMatch(condition -> condition instanceof Expression.Call call
                        && (call.function() == ScalarFunction.EQUAL || call.function() == ScalarFunction.IN)
                        && call.arguments().contains(column));
    }

    /** Values beyond a sample are looked up only if an outer row has a NULL, and until the first match. */
    private Expression testTableHasMatch(
            Scan source, Expression probeKey, BiFunction<Relation, Expression, Relation> selectMatches) {
        Expression hasMatch = bindExists(deriveFromCopy(
                source,
                probeKey,
                (scan, key) -> selectMatches.apply(context.repeatability.createSample(scan, KEY_SAMPLE_SIZE), key)));
        if (source.table().rowCount() > KEY_SAMPLE_SIZE) {
            Relation firstNullRow = OuterNullKeys.findFirstRow(
                    context, inputs.get(findInputIndex(findColumns(probeKey))), source, probeKey);
            Relation otherMatches = deriveFromCopy(
                    source,
                    probeKey,
                    (scan, key) -> selectMatches.apply(new Join(JoinKind.SEMI, scan, firstNullRow, List.of()), key));
            hasMatch = or(List.of(hasMatch, bindExists(otherMatches)));
        }
        return hasMatch;
    }

    /** Applies {@code derivation} to a copy of {@code source} with new columns, and to {@code value} in those columns. */
    private Relation deriveFromCopy(Scan source, Expression value, BiFunction<Scan, Expression, Relation> derivation) {
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        Scan copy = Relations.copyScan(source, columns, copies);
        return derivation.apply(copy, Scalars.substitute(value, copies));
    }

    /** Returns the scans of stored tables below {@code relation} that have the columns of {@code value}. */
    private static Stream<Scan> findStoredScans(Relation relation, Expression value) {
        if (relation instanceof Scan scan) {
            return Stream.of(scan)
                    .filter(_ ->
                            scan.table().lookupKey() == null && Scalars.readsOnly(value, Relations.findOutputs(scan)));
        }
        return Relations.listInputs(relation).stream().flatMap(input -> findStoredScans(input, value));
    }

    /**
     * An equality of rows can be NULL only if one of them has a NULL field. Joining on that property compares only such pairs,
     * instead of all.
     */
    private Expression testIsUnknownForAnyRow(Expression comparison, Relation query) {
        Expression isUnknown = createPredicate(ScalarFunction.IS_NULL, comparison);
        List<Expression> equalities = Expressions.splitConjuncts(comparison);
        List<JoinKey> keys = JoinKey.list(equalities, Relations.findOutputs(query));
        if (keys.size() < equalities.size() || !Decorrelator.findFreeIds(query).isEmpty()) {
            return testAnyRow(query, isUnknown);
        }
        Expression leftHasNull = or(keys.stream()
                .map(key -> createPredicate(ScalarFunction.IS_NULL, key.left()))
                .toList());
        Expression rightHasNull = or(keys.stream()
                .map(key -> createPredicate(ScalarFunction.IS_NULL, key.right()))
                .toList());
        return or(List.of(
                testAnyRow(query, createPredicate(ScalarFunction.EQUAL, leftHasNull, not(rightHasNull)), isUnknown),
                testAnyRow(
                        query,
                        rightHasNull,
                        createPredicate(ScalarFunction.EQUAL, leftHasNull, rightHasNull),
                        isUnknown)));
    }

    private Expression testAnyRow(Relation query, Expression... conditions) {
        return bindExists(new Filter(query, Scalars.toConjuncts(and(List.of(conditions)))));
    }

    /** Equals {@link #bindNullAwareMark}, but the tests for NULL and for any row are subqueries of their own. */
    private Expression bindPartitionableMark(Expression comparison, JoinKey key, Relation query) {
        Relation rows = context.repeatability.makeRepeatable(query, List.of(comparison));
        Expression isTrue = testAnyRow(rows, comparison);
        Expression isUnknown = or(List.of(
                and(List.of(createPredicate(ScalarFunction.IS_NULL, key.left()), bindExists(rows))),
                testAnyRow(rows, createPredicate(ScalarFunction.IS_NULL, key.right()))));
        return or(List.of(isTrue, and(List.of(isUnknown, NULL_BOOLEAN))));
    }

    private Expression bindNullAwareMark(JoinKey key, Relation query) {
        List<Expression> sides = List.of(key.left(), key.right());
        List<Expression> values =
                Types.haveSameEncoding(key.left().type(), key.right().type()) ? sides : context.functions.unify(sides);
        Map<ColumnReference, Expression> leftAssignments = new LinkedHashMap<>();
        Map<ColumnReference, Expression> rightAssignments = new LinkedHashMap<>();
        ColumnReference left = columns.create(values.getFirst());
        leftAssignments.put(left, values.getFirst());
        Expression condition =
                createPredicate(ScalarFunction.EQUAL, left, columns.assign(values.getLast(), rightAssignments));
        ColumnReference mark = columns.create(Type.BOOLEAN);
        int index = findInputIndex(findColumns(key.left()));
        inputs.set(
                index,
                new Join(
                        JoinKind.NULL_AWARE_MARK,
                        new Extend(inputs.get(index), leftAssignments),
                        Relations.extend(query, rightAssignments),
                        List.of(condition),
                        mark));
        return mark;
    }

    Expression bindScalar(BoundRelation query) {
        if (query.fields().size() != 1) {
            throw createInvalidError("A scalar subquery must return one column, not "
                    + query.fields().size());
        }
        ColumnReference field = context.requireSupported(query.fields().getFirst());
        int index = findInputIndex(Decorrelator.findFreeIds(query.relation()));
        ScalarSubquery joined = ScalarSubquery.join(context, inputs.get(index), query.relation(), field);
        inputs.set(index, joined.relation());

        return joined.value();
    }

    private void attach(Relation query, Function<Decorrelator, Relation> joiner) {
        int index = findInputIndex(Decorrelator.findFreeIds(query));
        inputs.set(index, joiner.apply(new Decorrelator(context, inputs.get(index))));
    }

    /** Returns the index of the input that has {@code outerIds}. */
    int findInputIndex(BitSet outerIds) {
        int[] indexes = IntStream.range(0, inputs.size())
                .filter(index -> Relations.findOutputs(inputs.get(index)).intersects(outerIds))
                .toArray();
        if (indexes.length > 1) {
            throw createUnsupportedError(
                    "A subquery in the condition of an outer join must not read both sides of the join");
        }
        return indexes.length == 0 ? 0 : indexes[0];
    }

    /** Removes DISTINCT from a query of which only the existence of rows matters. */
    private static Relation removeDistinct(Relation query) {
        return switch (query) {
            case Aggregate distinct
            when distinct.aggregations().isEmpty() && !distinct.keys().isEmpty() -> removeDistinct(distinct.input());
            case Filter _, Extend _ -> Relations.mapInputs(query, SubqueryBinder::removeDistinct);
            default -> query;
        };
    }
}
