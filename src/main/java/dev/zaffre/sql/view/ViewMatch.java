package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.SharedOperands;
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt to answer an aggregation from a view. The view's rows replace its sources, and the other joins stay above them. */
final class ViewMatch {
    /** The outcome of an attempt. */
    sealed interface Result {}

    /** {@code reason} completes a sentence about the view. */
    record Rejection(String reason) implements Result {}

    /**
     * {@code rows} has the columns of the aggregation.
     *
     * @param joinCount the joins above {@code states}
     * @param uncoveredRows absent if the states count every row that the query reads
     */
    record Rewrite(
            Relation rows,
            Scan states,
            int joinCount,
            @Nullable Scan uncoveredRows) implements Result {}

    static final Rejection ROUNDED_SUMS =
            new Rejection("has rounded floating-point sums, which the query could compare with others");

    private final Aggregate aggregate;
    private final QueryBlock block;
    private final SourceMapping mapping;
    private final ColumnRegistry columns;
    private final UniqueKeys uniqueKeys;

    /** The columns that are equal in all rows that the view counts. */
    private final EqualColumns equalColumns;

    /** What the view's rows satisfy, if they have a match in each outer join that is inner in the query. */
    private final List<Expression> viewConjuncts;

    /** The table of each of those joins. */
    private final List<Scan> narrowedScans = new ArrayList<>();

    /** The conjuncts that hold for all rows of the rewritten join, in terms of the base tables. */
    private final List<Expression> appliedConjuncts;

    /** The conjuncts of the query that are applied below the union, in terms of the base tables. */
    private final List<Expression> baseConjuncts = new ArrayList<>();

    private final List<Expression> stateFilters = new ArrayList<>();
    private final List<Expression> upperConjuncts = new ArrayList<>();
    private final List<QueryBlock.Operand> upperOperands = new ArrayList<>();

    private final Map<ColumnReference, Expression> groupValues = new LinkedHashMap<>();
    private final Map<ColumnReference, Expression> partials = new HashMap<>();

    /** Whether a conjunct on the view's sources needs a second join of a dimension. */
    private boolean movesLocalConjunct;

    /** Whether a conjunct that can fail filters the states, although the query may evaluate it only after its further joins. */
    private boolean advancesFallibleConjunct;

    ViewMatch(
            Aggregate aggregate,
            QueryBlock block,
            SourceMapping mapping,
            ColumnRegistry columns,
            UniqueKeys uniqueKeys) {
        this.aggregate = aggregate;
        this.block = block;
        this.mapping = mapping;
        this.columns = columns;
        this.uniqueKeys = uniqueKeys;
        viewConjuncts =
                new ArrayList<>(mapping.instantiateAll(mapping.getDefinition().filters()));
        appliedConjuncts = new ArrayList<>(viewConjuncts);
        equalColumns = new EqualColumns(viewConjuncts);
    }

    static boolean hasExactSum(Aggregate aggregate) {
        return aggregate.aggregations().values().stream()
                .anyMatch(aggregation -> aggregation.function() == AggregateCall.Function.EXACT_SUM);
    }

    /** Returns the rows of {@code aggregate}, whose first table is the fact table of {@code views}, from the first one that has them. */
    static Relation answerFromFirstView(
            Aggregate aggregate, List<MaterializedView> views, ColumnRegistry columns, UniqueKeys uniqueKeys) {
        return SharedOperands.runMatching(
                views.stream().flatMap(view -> view.definition().streamRowExpressions()), () -> {
                    for (MaterializedView view : hasExactSum(aggregate) ? List.<MaterializedView>of() : views) {
                        QueryBlock block = QueryBlock.flatten(aggregate.input());
                        for (SourceMapping mapping : SourceMapping.listMappings(
                                view, block, block.operands().getFirst(), columns)) {
                            if (new ViewMatch(aggregate, block, mapping, columns, uniqueKeys).match()
                                    instanceof Rewrite rewrite) {
                                return rewrite.rows();
                            }
                        }
                    }
                    return aggregate;
                });
    }

    /** Call it once. */
    Result match() {
        Rejection rejection = compareRows();
        if (rejection != null) {
            return rejection;
        }
        StoredStates states =
                new StoredStates(mapping.getDefinition(), mapping.view().boundKeyEstimates(), columns);
        List<ColumnReference> stored = states.listValues();
        KeyRewriter keys = new KeyRewriter(mapping, equalColumns, stored, columns, uniqueKeys);
        if (!rewriteKeys(keys) || !rewriteJoins(keys) || !rewriteConjuncts(keys, Relations.findIds(stored))) {
            return new Rejection("does not group by " + describeColumns(keys.getMissingColumn()));
        }
        for (Scan scan : narrowedScans) {
            if (!removeUnmatchedRows(scan, keys)) {
                return new Rejection("also counts the rows without a match in "
                        + scan.table().name());
            }
        }
        if (advancesFallibleConjunct
                || (movesLocalConjunct
                        && block.conjuncts().stream()
                                .anyMatch(
                                        conjunct -> Scalars.canFail(conjunct) || Scalars.readsCharacters(conjunct)))) {
            return new Rejection("would evaluate a condition that can fail before the conditions that guard it");
        }
        Scan uncovered = findUncoveredRows();
        boolean groupsUncoveredRows =
                uncovered != null && mapping.getDefinition().states().stream().anyMatch(UncoveredRows::isEncoded);
        if (groupsUncoveredRows && hasExactSum(aggregate)) {
            return ROUNDED_SUMS;
        }
        boolean mayHaveOverflows = states.mayHaveOverflows(uniqueKeys.catalog());
        states.widenSums(state -> mayHaveOverflows
                || (uncovered != null && !UncoveredRows.fitsStoredType(state, mapping.getDefinition())));
        AggregateRewriter aggregates = new AggregateRewriter(
                mapping,
                equalColumns,
                keys,
                states.listValues(),
                nullCount -> groupsUncoveredRows || states.mayHaveNulls(nullCount, stateFilters, uniqueKeys.catalog()));
        for (Map.Entry<ColumnReference, Aggregation> entry :
                aggregate.aggregations().entrySet()) {
            ColumnReference input = entry.getValue().argument();
            Expression argument = input == null ? null : block.inline(input);
            Expression partial = aggregates.createPartial(
                    entry.getValue().function(), argument, entry.getKey().type());
            if (partial == null) {
                return new Rejection(
                        "has no " + describeAggregate(entry.getValue().function(), requireNonNull(argument)));
            }
            partials.put(entry.getKey(), partial);
        }
        return createRewrite(states, uncovered, keys);
    }

    /** Checks that the view counts each row of the query's join as often as the query does. */
    private @Nullable Rejection compareRows() {
        List<Source> sources = mapping.getDefinition().sources();
        for (int index = 1; index < sources.size(); index++) {
            if (sources.get(index).isOuter() && !matchOuterJoin(index)) {
                return new Rejection(
                        "has an outer join with " + sources.get(index).tableName()
                                + (mapping.operands().get(index).isPresent()
                                        ? " on other conditions"
                                        : " that the query lacks, and that may repeat rows"));
            }
        }
        EqualColumns queryColumns = new EqualColumns(block.conjuncts());
        List<Expression> premises = queryColumns.normalizeAll(block.conjuncts());
        for (Expression conjunct : viewConjuncts) {
            if (!Implications.isImplied(queryColumns.normalize(conjunct), premises)) {
                return new Rejection("has a condition on " + describeColumns(conjunct) + " that the query lacks");
            }
        }
        return null;
    }

    private boolean matchOuterJoin(int sourceIndex) {
        List<Expression> conditions = mapping.instantiateAll(
                mapping.getDefinition().sources().get(sourceIndex).conditions());
        QueryBlock.Operand operand = mapping.operands().get(sourceIndex).orElse(null);
        Scan scan = mapping.getScan(sourceIndex);
        if (operand == null) {
            return uniqueKeys.hasAtMostOneMatch(new Join(JoinKind.LEFT, mapping.getScan(0), scan, conditions));
        }
        if (operand.kind() == JoinKind.LEFT) {
            return Set.copyOf(equalColumns.normalizeAll(conditions))
                    .equals(Set.copyOf(equalColumns.normalizeAll(operand.conditions())));
        }
        viewConjuncts.addAll(conditions);
        narrowedScans.add(scan);
        return true;
    }

    private boolean rewriteKeys(KeyRewriter keys) {
        for (ColumnReference key : aggregate.keys()) {
            Expression value = keys.rewrite(block.inline(key));
            if (value == null) {
                return false;
            }
            groupValues.put(key, value);
        }
        return true;
    }

    private boolean rewriteJoins(KeyRewriter keys) {
        for (QueryBlock.Operand operand : block.operands()) {
            if (!mapping.contains(operand)) {
                List<Expression> conditions = keys.rewriteAll(operand.conditions());
                if (conditions == null) {
                    return false;
                }
                upperOperands.add(new QueryBlock.Operand(operand.kind(), operand.rows(), conditions, operand.mark()));
            }
        }
        return true;
    }

    /** Sorts the conjuncts into those that the view has applied, those on its keys, and those above further joins. */
    private boolean rewriteConjuncts(KeyRewriter keys, BitSet storedIds) {
        BitSet coveredIds = mapping.findCoveredIds();
        List<Expression> premises = equalColumns.normalizeAll(viewConjuncts);
        for (Expression conjunct : block.conjuncts()) {
            boolean isLocal = Scalars.readsOnly(conjunct, coveredIds);
            if (isLocal && Implications.isImplied(equalColumns.normalize(conjunct), premises)) {
                baseConjuncts.add(conjunct);
                continue;
            }
            Expression rewritten = keys.rewrite(conjunct);
            if (rewritten == null) {
                return false;
            }
            appliedConjuncts.add(conjunct);
            if (isLocal && Scalars.readsOnly(rewritten, storedIds)) {
                baseConjuncts.add(conjunct);
                stateFilters.addAll(Scalars.toConjuncts(rewritten));
                advancesFallibleConjunct |=
                        !upperOperands.isEmpty() && Scalars.canFail(conjunct) && readsSeveralSources(conjunct);
            } else {
                movesLocalConjunct |= isLocal;
                upperConjuncts.add(rewritten);
            }
        }
        return true;
    }

    /** The query evaluates a conjunct of one source in the scan of that table. */
    private boolean readsSeveralSources(Expression conjunct) {
        return mapping.operands().stream()
                .flatMap(Optional::stream)
                .noneMatch(operand -> Scalars.readsOnly(conjunct, Relations.findOutputs(operand.rows())));
    }

    /** Makes an outer join of the view inner, by a conjunct that is not true for the unmatched rows of {@code scan}. */
    private boolean removeUnmatchedRows(Scan scan, KeyRewriter keys) {
        BitSet ids = Relations.findOutputs(scan);
        if (appliedConjuncts.stream().anyMatch(conjunct -> Scalars.rejectsNulls(conjunct, ids))) {
            return true;
        }
        Optional<Expression> joinColumn = JoinKey.list(viewConjuncts, ids).stream()
                .filter(key -> !key.nullSafe() && key.right() instanceof ColumnReference)
                .flatMap(key -> Stream.ofNullable(keys.rewrite(key.right())))
                .findFirst();
        joinColumn.ifPresent(column -> upperConjuncts.add(createPredicate(ScalarFunction.IS_NOT_NULL, column)));
        return joinColumn.isPresent();
    }

    private Result createRewrite(StoredStates stored, @Nullable Scan uncovered, KeyRewriter keys) {
        List<Expression> conditions = new ArrayList<>(upperConjuncts);
        upperOperands.forEach(operand -> conditions.addAll(operand.conditions()));
        BitSet valueIds = Relations.findIds(concatenate(groupValues.values(), partials.values()));
        List<QueryBlock.Operand> rejoins = keys.listRejoins(Relations.unite(valueIds, Relations.findIds(conditions)));
        rejoins.forEach(operand -> conditions.addAll(operand.conditions()));
        List<QueryBlock.Operand> operands = concatenate(rejoins, upperOperands);
        int joinCount = operands.size();
        Scan states = stored.createScan(stateFilters);
        Relation groups = stored.createRows(stateFilters);
        if (uncovered != null) {
            if (states.table().rowCount() == 0
                    || !uniqueKeys.catalog().hasCandidateRows(states.toPlanNode(List.of()))) {
                return new Rejection("covers none of the rows that the query reads");
            }
            BitSet readIds = Relations.unite(valueIds, Relations.findIds(conditions));
            BitSet deferredIds = Relations.subtract(readIds, findEagerIds(conditions, joinCount));
            UncoveredRows rows = new UncoveredRows(mapping, stored.listValues(), readIds, deferredIds, columns);
            groups = rows.unite(groups, joinBaseTables(uncovered.table()));
            groupValues.replaceAll((_, value) -> rows.raiseDeferredErrors(value));
            partials.replaceAll((_, value) -> rows.raiseDeferredErrors(value));
            upperConjuncts.replaceAll(rows::raiseDeferredErrors);
            operands.replaceAll(operand -> new QueryBlock.Operand(
                    operand.kind(),
                    operand.rows(),
                    operand.conditions().stream().map(rows::raiseDeferredErrors).toList(),
                    operand.mark()));
        }
        operands.addFirst(QueryBlock.Operand.createInner(groups));
        return new Rewrite(mergeGroups(QueryBlock.join(operands, upperConjuncts)), states, joinCount, uncovered);
    }

    /** Returns the columns that the query evaluates for every row: the operands of equalities, and without a join also whole values. */
    private BitSet findEagerIds(List<Expression> conditions, int joinCount) {
        List<Expression> expressions = conditions.stream()
                .filter(condition -> Scalars.isCall(condition, ScalarFunction.EQUAL))
                .flatMap(equality -> ((Expression.Call) equality).arguments().stream())
                .collect(Collectors.toCollection(ArrayList::new));
        if (joinCount == 0) {
            expressions.addAll(groupValues.values());
            expressions.addAll(partials.values());
        }
        expressions.removeIf(expression -> !(expression instanceof ColumnReference));
        return Relations.findIds(expressions);
    }

    /** Returns the scan of the uncovered rows with the filters of the query; absent if it certainly has no rows. */
    private @Nullable Scan findUncoveredRows() {
        TableSchema uncovered = mapping.view().uncoveredRows();
        if (uncovered == null) {
            return null;
        }
        Scan fact = mapping.getScan(0);
        Scan scan = block.addFilters(new Scan(uncovered, fact.columns(), List.of()));
        return uniqueKeys.catalog().hasCandidateRows(scan.toPlanNode(List.of())) ? scan : null;
    }

    /** Returns the view's join, with {@code factRows} for the fact table and the conjuncts of the query. */
    private Relation joinBaseTables(TableSchema factRows) {
        // The query may imply a conjunct of the view only through a table that is joined later.
        List<Expression> premises = EqualColumns.NONE.normalizeAll(baseConjuncts);
        List<Expression> missing = viewConjuncts.stream()
                .filter(conjunct -> !Implications.isImplied(EqualColumns.NONE.normalize(conjunct), premises))
                .toList();
        BitSet readIds = Relations.findIds(missing);
        List<Source> sources = mapping.getDefinition().sources();
        List<QueryBlock.Operand> operands = new ArrayList<>();
        for (int index = sources.size() - 1; index > 0; index--) {
            Scan scan = mapping.getScan(index);
            QueryBlock.Operand operand = mapping.operands().get(index).orElse(null);
            if (operand != null && operand.kind() == JoinKind.INNER) {
                operands.addFirst(operand);
            } else if (operand != null || Relations.findOutputs(scan).intersects(readIds)) {
                // Unlike the query's conditions, those of the view read only earlier sources.
                List<Expression> conditions =
                        mapping.instantiateAll(sources.get(index).conditions());
                readIds.or(Relations.findIds(conditions));
                operands.addFirst(QueryBlock.Operand.createOuter(scan, conditions));
            }
        }
        operands.addFirst(QueryBlock.Operand.createInner(
                new Scan(factRows, mapping.getScan(0).columns(), List.of())));
        return QueryBlock.join(operands, concatenate(baseConjuncts, missing));
    }

    private Relation mergeGroups(Relation rows) {
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        Map<ColumnReference, Expression> aliases = new LinkedHashMap<>();
        Set<ColumnReference> keys = new LinkedHashSet<>();
        groupValues.forEach((key, value) -> {
            ColumnReference column = columns.assign(value, assignments);
            keys.add(column);
            if (!column.equals(key)) {
                aliases.put(key, column);
            }
        });
        Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>();
        aggregate
                .aggregations()
                .forEach((result, aggregation) -> merges.put(
                        result,
                        new Aggregation(
                                aggregation.function().getMergeFunction(),
                                columns.assign(requireNonNull(partials.get(result)), assignments))));
        return Relations.extend(new Aggregate(Relations.extend(rows, assignments), List.copyOf(keys), merges), aliases);
    }

    private String describeAggregate(AggregateCall.Function function, Expression argument) {
        return function.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                + (argument instanceof ColumnReference ? " of " : " of the query's expression of ")
                + describeColumns(argument);
    }

    private String describeColumns(Expression value) {
        return columns.list(Expressions.findColumns(value)).stream()
                .map(column -> Optional.ofNullable(columns.findOrigin(column))
                        .map(origin ->
                                origin.table().name() + "." + origin.column().name())
                        .orElse("a value of another table"))
                .collect(Collectors.joining(", "));
    }
}
