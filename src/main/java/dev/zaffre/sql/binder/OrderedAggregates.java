package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.TypeName;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.optimizer.Estimator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of one aggregation that read each group in an order. Windows over the groups mark the rows that decide the
 * result, and an ordinary aggregate collects those, so a group may be larger than the memory.
 */
final class OrderedAggregates {
    private static final Set<String> PERCENTILES = Set.of(
            "median", "percentile_cont", "percentile_disc", "quantile_cont", "quantile_disc", "approx_percentile");
    private static final Set<String> EXTREMES = Set.of("min_by", "max_by");

    static final Set<String> CONCATENATIONS = Set.of("string_agg", "listagg");
    static final Set<String> NAMES =
            Set.copyOf(Sets.union(Sets.union(PERCENTILES, EXTREMES), Sets.union(CONCATENATIONS, Set.of("mode"))));

    /** With fewer, counting the rows of each value takes longer than sorting them. */
    private static final int MIN_ROWS_PER_VALUE = 4;

    private final ColumnRegistry columns;
    private final FunctionBinder functions;
    private final List<ColumnReference> groupKeys;

    /** The order of the input, in which a concatenation without its own reads the rows. */
    private final List<OrderKey> inputOrder;

    /** The columns by which every concatenation without DISTINCT orders the rows that its keys leave tied. */
    private final List<ColumnReference> tieBreakers;

    private final Accumulators accumulators;
    private final Set<ColumnReference> inputs = new LinkedHashSet<>();

    /** The columns by which the windows partition and sort intervals. */
    private final Map<ColumnReference, Expression> comparisonKeys = new LinkedHashMap<>();

    private final List<ColumnReference> partitionKeys;

    /** The windows over the equal values of a group, whose results {@link #groupWindows} read. */
    private final WindowBuilder valueWindows;

    private final WindowBuilder groupWindows;
    private final Map<ColumnReference, Expression> selectedValues = new LinkedHashMap<>();

    /** The conditions under which {@link #selectValue} reads a row. */
    private final Set<Expression> selections = new LinkedHashSet<>();

    private final boolean hasOnlyExtremes;

    /** Whether the windows can read distinct values instead of rows. */
    private final boolean canMergeEqualRows;

    /** Whether every aggregate is a concatenation with DISTINCT, as far as they are bound. */
    private boolean ignoresDuplicates;
    /** The number of input rows that a row of the windows stands for. */
    private final ColumnReference frequency;

    /** {@code names} are those of all aggregates of the aggregation. */
    OrderedAggregates(
            BindContext context,
            List<ColumnReference> groupKeys,
            List<OrderKey> inputOrder,
            List<ColumnReference> tieBreakers,
            Accumulators accumulators,
            List<String> names,
            boolean hasDistinct) {
        hasOnlyExtremes = EXTREMES.containsAll(names);
        ignoresDuplicates = CONCATENATIONS.containsAll(names);
        Set<String> orderedNames = Sets.intersection(NAMES, Set.copyOf(names));
        canMergeEqualRows = !hasDistinct && PERCENTILES.containsAll(orderedNames);
        columns = context.columns;
        functions = context.functions;
        frequency = columns.create(Type.BIGINT);
        this.groupKeys = groupKeys;
        partitionKeys = groupKeys.stream().map(this::addKey).toList();
        this.inputOrder = inputOrder;
        this.tieBreakers = tieBreakers;
        this.accumulators = accumulators;
        valueWindows = new WindowBuilder(columns, _ -> false);
        groupWindows = new WindowBuilder(columns, _ -> false);
    }

    /** {@code filter} returns a column with an operand for the rows that pass the FILTER clause, and NULL for the others. */
    Expression bind(
            String name,
            List<SortItem> directions,
            List<Expression> operands,
            boolean isDistinct,
            Function<Expression, ColumnReference> filter) {
        if (CONCATENATIONS.contains(name)) {
            return bindConcatenation(
                    name, directions, operands, isDistinct && !operands.isEmpty() ? operands.getFirst() : null, filter);
        }
        Function<Expression, ColumnReference> addInput = value -> addInput(filter.apply(value));
        ignoresDuplicates = false;
        if (isDistinct) {
            throw createUnsupportedError(name + "(DISTINCT) is not supported");
        }
        boolean isStandardPercentile = name.startsWith("percentile_");
        if (directions.size() != (isStandardPercentile ? 1 : 0) && !name.equals("mode")) {
            throw createInvalidError(
                    "The function " + name + " does not take " + directions.size() + " keys in WITHIN GROUP");
        }
        int operandCount = name.equals("median") || name.equals("mode") ? 1 : 2;
        Arguments.requireCount(name, operands, operandCount, operandCount);
        List<Expression> valueFirst = isStandardPercentile ? operands.reversed() : operands;
        ColumnReference value = addInput.apply(valueFirst.getFirst());
        Types.requireOrdered(EXTREMES.contains(name) ? operands.getLast() : value);
        OrderKey order = new OrderKey(value, directions.stream().anyMatch(SortItem::isDescending), false);
        return switch (name) {
            case "mode" -> bindMode(order);
            case "min_by", "max_by" ->
                selectFirst(
                        new OrderKey(addKey(addInput.apply(operands.getLast())), name.equals("max_by"), false), order);
            case "median" ->
                bindPercentile(
                        order,
                        Literal.of(Type.DOUBLE, 0.5),
                        Types.isNumeric(value.type()) || value.type().equals(Type.INTERVAL));
            default ->
                bindPercentile(order, functions.coerce(valueFirst.getLast(), Type.DOUBLE), name.endsWith("_cont"));
        };
    }

    /** Returns the columns that these and the other aggregates read from the input of {@link #aggregate}. */
    List<ColumnReference> listInputs() {
        return Stream.concat(accumulators.listArguments().stream(), inputs.stream())
                .filter(column -> !selectedValues.containsKey(column))
                .distinct()
                .toList();
    }

    /** Returns the groups of {@code rows} with the results of all accumulators. */
    Relation aggregate(Relation rows, Estimator estimator) {
        if (inputs.isEmpty()) {
            return accumulators.aggregate(rows, groupKeys);
        }
        List<ColumnReference> valueKeys =
                concatenate(groupKeys, inputs).stream().distinct().toList();
        if (canMergeEqualRows
                && MIN_ROWS_PER_VALUE * estimator.estimateRowCount(new Aggregate(rows, valueKeys, Map.of()))
                        <= estimator.estimateRowCount(rows)) {
            return accumulators.aggregateAround(
                    rows, valueKeys, frequency, this::addWindows, selectedValues.keySet(), groupKeys);
        }
        Relation windowRows = ignoresDuplicates ? new Aggregate(rows, valueKeys, Map.of()) : rows;
        return accumulators.aggregate(addWindows(new Extend(windowRows, Map.of(frequency, toLiteral(1)))), groupKeys);
    }

    private ColumnReference addInput(ColumnReference column) {
        inputs.add(column);
        return column;
    }

    private ColumnReference addKey(ColumnReference column) {
        return columns.assign(ComparisonKeys.toKey(column), comparisonKeys);
    }

    private Relation addWindows(Relation rows) {
        Relation numbered = groupWindows.build(valueWindows.build(Relations.extend(rows, comparisonKeys)));
        // The filter lets the planner drop most rows before the sort.
        boolean readsOneRow = hasOnlyExtremes && selections.size() == 1;
        return Relations.extend(readsOneRow ? new Filter(numbered, List.copyOf(selections)) : numbered, selectedValues);
    }

    private Expression bindPercentile(OrderKey order, Expression fraction, boolean interpolates) {
        if (!(fraction instanceof Literal literal)
                || (literal.getValue() instanceof Double number && !(number >= 0 && number <= 1))) {
            throw createInvalidError("The fraction of a percentile must be a constant from 0 to 1");
        }
        WindowBuilder.Keys keys = new WindowBuilder.Keys(partitionKeys, List.of(order));
        ColumnReference weight = groupWindows.addArgument(
                createCase(createPredicate(ScalarFunction.IS_NOT_NULL, order.column()), frequency));
        Function<WindowFrame, Expression> sumWeights = frame ->
                groupWindows.addCall(keys, new WindowCall(WindowCall.Function.SUM, weight, frame, 0, Type.BIGINT));
        Expression count = sumWeights.apply(WindowFrame.PARTITION);
        Expression endIndex =
                sumWeights.apply(new WindowFrame(WindowFrame.Bound.UNBOUNDED, WindowFrame.Bound.ofRowOffset(0)));
        UnaryOperator<Expression> containsIndex = index -> and(List.of(
                functions.bindOperator("<=", List.of(functions.bindOperator("-", endIndex, weight), index)),
                functions.bindOperator("<", List.of(index, endIndex))));
        if (!interpolates) {
            Expression position = functions.bindFunction(
                    "greatest",
                    List.of(
                            functions.bindFunction("ceil", List.of(functions.bindOperator("*", fraction, count))),
                            toLiteral(1)));
            return createCase(
                    createPredicate(ScalarFunction.IS_NOT_NULL, fraction),
                    selectValue(order.column(), containsIndex.apply(decrement(position))));
        }
        Expression value = order.column().type().equals(Type.INTERVAL)
                ? order.column()
                : functions.coerce(order.column(), Type.DOUBLE);
        Expression exactIndex = functions.bindOperator("*", fraction, decrement(count));
        Expression lowerIndex = functions.bindFunction("floor", List.of(exactIndex));
        Expression lower = selectValue(value, containsIndex.apply(lowerIndex));
        Expression upper = selectValue(value, containsIndex.apply(functions.bindFunction("ceil", List.of(exactIndex))));
        Expression upperShare =
                selectValue(functions.bindOperator("-", exactIndex, lowerIndex), containsIndex.apply(lowerIndex));
        return createCase(
                createPredicate(ScalarFunction.EQUAL, lower, upper),
                lower,
                functions.bindOperator(
                        "+",
                        lower,
                        functions.bindOperator("*", upperShare, functions.bindOperator("-", upper, lower))));
    }

    private Expression bindMode(OrderKey order) {
        ColumnReference count =
                valueWindows.addCall(partitionByValue(addKey(order.column()), List.of()), countValues(order.column()));
        return selectFirst(new OrderKey(count, true, false), order);
    }

    /** Returns the first {@code value} among the rows with the first {@code key} that is not NULL. */
    private Expression selectFirst(OrderKey key, OrderKey value) {
        Expression rowNumber = groupWindows.addRowNumber(new WindowBuilder.Keys(partitionKeys, List.of(key, value)));
        return selectValue(
                createCase(createPredicate(ScalarFunction.IS_NOT_NULL, key.column()), value.column()),
                createPredicate(ScalarFunction.EQUAL, rowNumber, toLiteral(1)));
    }

    /** As {@link #bind}. Of the rows with an equal {@code distinctKey}, only one is concatenated. */
    Expression bindConcatenation(
            String name,
            List<SortItem> directions,
            List<Expression> operands,
            @Nullable Expression distinctKey,
            Function<Expression, ColumnReference> filter) {
        Function<Expression, ColumnReference> addInput = operand -> addInput(filter.apply(operand));
        boolean isDistinct = distinctKey != null;
        ignoresDuplicates &= isDistinct;
        List<Expression> arguments = operands.subList(0, operands.size() - directions.size());
        Arguments.requireCount(name, arguments, 2, 2);
        String separator = Arguments.requireText(arguments.getLast(), "The separator of " + name);
        ColumnReference value = addInput.apply(arguments.getFirst());
        List<OrderKey> order = directions.isEmpty() && !isDistinct
                ? inputOrder
                : groupWindows.addOrder(
                        operands.stream()
                                .skip(arguments.size())
                                .map(addInput)
                                .map(this::addKey)
                                .toList(),
                        directions);
        Expression part = call(
                ScalarFunction.CONCAT,
                Type.VARCHAR,
                toLiteral(separator),
                functions.bindCast(value, new TypeName("text")));
        if (distinctKey != null) {
            ColumnReference key = distinctKey.equals(arguments.getFirst()) ? value : addInput.apply(distinctKey);
            List<OrderKey> valueOrder =
                    key.equals(value) ? order : concatenate(order, OrderKey.listAscending(List.of(value)));
            part = createCase(
                    createPredicate(
                            ScalarFunction.EQUAL,
                            valueWindows.addRowNumber(partitionByValue(key, valueOrder)),
                            toLiteral(1)),
                    part);
        }
        Map<ColumnReference, OrderKey> keysByColumn = new LinkedHashMap<>();
        concatenate(order, OrderKey.listAscending(isDistinct ? List.of(value) : tieBreakers))
                .forEach(key -> keysByColumn.putIfAbsent(key.column(), key));
        keysByColumn.keySet().stream()
                .filter(column -> !comparisonKeys.containsKey(column))
                .forEach(inputs::add);
        Expression parts = groupWindows.addCall(
                new WindowBuilder.Keys(partitionKeys, List.copyOf(keysByColumn.values())),
                new WindowCall(
                        WindowCall.Function.CONCATENATE,
                        groupWindows.addArgument(part),
                        WindowFrame.PARTITION,
                        0,
                        Type.VARCHAR));
        return call(
                ScalarFunction.SUBSTRING,
                Type.VARCHAR,
                collectValue(parts),
                toLiteral(separator.codePoints().count() + 1));
    }

    private WindowBuilder.Keys partitionByValue(ColumnReference value, List<OrderKey> order) {
        return new WindowBuilder.Keys(concatenate(partitionKeys, List.of(value)), order);
    }

    private static WindowCall countValues(ColumnReference value) {
        return new WindowCall(WindowCall.Function.COUNT, value, WindowFrame.PARTITION, 0, Type.BIGINT);
    }

    /** Returns the {@code value} of the group's only row for which {@code condition} is true. */
    private Expression selectValue(Expression value, Expression condition) {
        selections.add(condition);
        return collectValue(createCase(condition, value));
    }

    /** Returns the aggregate of a {@code value} that is NULL in all rows of a group but at most one. */
    private Expression collectValue(Expression value) {
        ColumnReference column = columns.create(value.type());
        selectedValues.put(column, value);
        return accumulators.add(AggregateCall.Function.MIN, column, false, value.type());
    }

    private Expression decrement(Expression number) {
        return functions.bindOperator("-", number, toLiteral(1));
    }
}
