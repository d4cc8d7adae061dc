package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.NamedValue;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.plan.ViewDefinition.State;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the bound query of CREATE MATERIALIZED VIEW into a definition, or throws UNSUPPORTED with the reason. */
public final class ViewAnalyzer {
    /** A table with more distinct join keys than this share of its rows looks like a dimension. */
    private static final double MIN_DIMENSION_KEY_RATIO = 0.5;

    /** With more decimal places, ordinary sums would not fit 64 bits. */
    private static final int MAX_NARROWED_SCALE = 8;

    private static final ColumnReference ZONE_POSITION = new ColumnReference(0, Type.VARCHAR);

    private final LogicalQuery query;
    private final Literal sessionZone;
    private final Decomposition result;
    private final Aggregate aggregate;
    private final QueryBlock block;

    /** The position among the columns of the sources, for each column of a scan that the view reads. */
    private final Map<ColumnReference, ColumnReference> sourcePositions = new HashMap<>();

    /** The position among the zone, the group keys and the states, for each column of the aggregation. */
    private final Map<ColumnReference, ColumnReference> groupPositions = new HashMap<>();

    private final Set<String> usedNames = new HashSet<>();
    private final List<NamedValue> keys = new ArrayList<>();
    private final List<Expression> groupKeys = new ArrayList<>();
    private final List<State> states = new ArrayList<>();

    /** {@code sessionZone} is the zone in which {@code query} is bound. The query itself must not name it. */
    public ViewAnalyzer(LogicalQuery query, ZoneId sessionZone) {
        this.query = query;
        this.sessionZone = Scalars.toLiteral(TimeZones.formatName(sessionZone));
        if (query.isVolatile()) {
            throw createRefusal("it reads the time, a random value, the session or a system relation");
        }
        result = Decomposition.of(Relations.removeOrder(query.root()));
        if (!(result.base() instanceof Aggregate grouping)) {
            throw createRefusal(
                    Relations.containsNode(result.base(), Aggregate.class::isInstance)
                            ? "it has " + describeConstruct(result.base()) + " above its aggregation"
                            : "it has no GROUP BY or aggregate function");
        }
        aggregate = grouping;
        block = QueryBlock.flatten(aggregate.input());
        for (QueryBlock.Operand operand : block.operands()) {
            Scan scan = operand.findScan();
            if (scan == null) {
                throw createRefusal("it has "
                        + (operand.kind().emitsRightColumns()
                                ? describeConstruct(
                                        Decomposition.of(operand.rows()).base())
                                : "a subquery"));
            }
            if (scan.table().lookupKey() != null) {
                throw createRefusal("it reads the lookup table '" + scan.table().name()
                        + "', which changes outside the catalog. Group by the lookup key, and join in the queries");
            }
        }
    }

    public static ZaffreException createRefusal(String reason) {
        return createUnsupportedError("The materialized view cannot be maintained: " + reason);
    }

    public static ZaffreException createZoneRefusal() {
        return createRefusal("it depends on the session's time zone. Name a zone with AT TIME ZONE");
    }

    /**
     * Returns the definition. Call it once.
     *
     * @param names those of all columns of the query
     * @param factTableName if absent, the fact table is chosen by the statistics
     */
    public ViewDefinition createDefinition(String queryText, List<String> names, @Nullable String factTableName) {
        for (String name : names) {
            if (!usedNames.add(name)) {
                throw createInvalidError("Column '" + name + "' is specified more than once");
            }
        }
        List<Source> sources = createSources(chooseFactTable(factTableName));
        List<Expression> filters = toSourcePositions(block.conjuncts());
        List<Expression> outputs = query.outputs().stream().map(result::inline).toList();
        Function<ColumnReference, Optional<String>> findName =
                column -> outputs.contains(column) ? Optional.of(names.get(outputs.indexOf(column))) : Optional.empty();
        addKeys(new EqualColumns(filters), findName);
        addStates(findName);
        return new ViewDefinition(
                queryText,
                sources,
                filters,
                List.copyOf(keys),
                List.copyOf(states),
                List.copyOf(groupKeys),
                result.conjuncts().stream().map(this::toGroupPositions).toList(),
                IntStream.range(0, names.size())
                        .mapToObj(index -> new NamedValue(names.get(index), toGroupPositions(outputs.get(index))))
                        .toList(),
                null);
    }

    private static String describeConstruct(Relation node) {
        return switch (node) {
            case Relation.Sort _ -> "ORDER BY in a subquery, LIMIT or OFFSET";
            case Relation.Window _ -> "a window function or an ordered aggregate";
            case Aggregate _ -> "a DISTINCT aggregate or a second aggregation";
            case Relation.Expand _ -> "grouping sets";
            case Relation.Union _ -> "a set operation or grouping sets";
            case Values _, Relation.Generated _ -> "constant rows instead of a table";
            case Join join when join.kind() == JoinKind.FULL -> "a FULL JOIN";
            default -> "a subquery";
        };
    }

    /** The join must distribute over the files of the fact table, so that table occurs once and is never NULL-extended. */
    private QueryBlock.Operand chooseFactTable(@Nullable String requiredName) {
        List<String> tableNames = block.operands().stream()
                .map(operand -> getScan(operand).table().name())
                .toList();
        return block.operands().stream()
                .filter(operand -> operand.kind() == JoinKind.INNER)
                .filter(operand -> {
                    String name = getScan(operand).table().name();
                    return Collections.frequency(tableNames, name) == 1
                            && (requiredName == null || requiredName.equals(name));
                })
                .min(Comparator.comparing((QueryBlock.Operand operand) -> looksLikeDimension(getScan(operand)))
                        .thenComparingLong(operand -> -getScan(operand).table().rowCount()))
                .orElseThrow(() -> createRefusal("it joins its fact table with itself"));
    }

    private boolean looksLikeDimension(Scan scan) {
        List<TableColumn> joinColumns = JoinKey.list(block.conjuncts(), Relations.findOutputs(scan)).stream()
                .filter(key -> !(key.left() instanceof Literal))
                .flatMap(key -> Stream.ofNullable(scan.columns().get(key.right())))
                .toList();
        return !joinColumns.isEmpty()
                && joinColumns.stream()
                        .allMatch(column -> column.distinctCount()
                                > MIN_DIMENSION_KEY_RATIO * scan.table().rowCount());
    }

    private static Scan getScan(QueryBlock.Operand operand) {
        return requireNonNull(operand.findScan());
    }

    private List<Source> createSources(QueryBlock.Operand fact) {
        List<Expression> values = new ArrayList<>(block.conjuncts());
        Relations.listExpressions(aggregate).forEach(column -> values.add(block.inline(column)));
        block.operands().forEach(operand -> values.addAll(operand.conditions()));
        BitSet readIds = Relations.findIds(values);
        List<QueryBlock.Operand> operands = new ArrayList<>(block.operands());
        operands.remove(fact);
        operands.addFirst(fact);
        List<Source> sources = new ArrayList<>();
        for (QueryBlock.Operand operand : operands) {
            Scan scan = getScan(operand);
            List<Column> columns = new ArrayList<>();
            for (ColumnReference column : scan.columns().keySet()) {
                if (readIds.get(column.index())) {
                    sourcePositions.put(column, new ColumnReference(sourcePositions.size(), column.type()));
                    columns.add(scan.describeColumn(column));
                }
            }
            sources.add(new Source(
                    scan.table().name(),
                    List.copyOf(columns),
                    operand.kind() == JoinKind.LEFT,
                    toSourcePositions(operand.conditions())));
        }
        return List.copyOf(sources);
    }

    private List<Expression> toSourcePositions(List<Expression> values) {
        return Scalars.substitute(values, sourcePositions);
    }

    private Expression toSourcePositions(ColumnReference column) {
        return Scalars.substitute(block.inline(column), sourcePositions);
    }

    /** A join key is stored as the column of the fact table, by which the view may be partitioned. */
    private void addKeys(EqualColumns equalColumns, Function<ColumnReference, Optional<String>> findName) {
        for (ColumnReference key : aggregate.keys()) {
            Expression value = Expressions.replaceColumns(toSourcePositions(key), equalColumns::findRoot);
            Expression groupKey = storeKey(value, findName.apply(key));
            if (!groupKeys.contains(groupKey)) {
                groupKeys.add(groupKey);
            }
            groupPositions.put(key, new ColumnReference(1 + groupKeys.indexOf(groupKey), key.type()));
        }
    }

    /**
     * Stores the largest parts of {@code value} that do not depend on the zone, such as the month of a date whose start
     * {@code date_trunc} returns as an instant, and returns {@code value} in terms of them.
     */
    private Expression storeKey(Expression value, Optional<String> name) {
        if (readsZone(value) && value instanceof Call call) {
            List<Expression> arguments = new ArrayList<>();
            for (Expression argument : call.arguments()) {
                if (argument.type().equals(Type.TIMESTAMPTZ)
                        && !readsZone(argument)
                        && !(argument instanceof Literal)) {
                    throw createZoneRefusal();
                }
                arguments.add(argument instanceof Literal ? replaceZone(argument) : storePart(argument, name));
            }
            return new Call(call.function(), List.copyOf(arguments), call.type());
        }
        int index = Lists.transform(keys, NamedValue::value).indexOf(value);
        if (index < 0) {
            index = keys.size();
            Optional<String> unusedName =
                    name.filter(text -> !Lists.transform(keys, NamedValue::name).contains(text));
            keys.add(new NamedValue(unusedName.orElseGet(() -> createName("key")), value));
        }
        return new ColumnReference(1 + index, value.type());
    }

    /** In UTC, a date becomes an instant without this intermediate cast. */
    private Expression storePart(Expression value, Optional<String> name) {
        return Scalars.cast(storeKey(TimeKeys.removeDateCast(value), name), value.type());
    }

    private boolean readsZone(Expression value) {
        return value.equals(sessionZone)
                || (value instanceof Call call && call.arguments().stream().anyMatch(this::readsZone));
    }

    private Expression replaceZone(Expression value) {
        if (value instanceof Call call) {
            return new Call(
                    call.function(),
                    call.arguments().stream().map(this::replaceZone).toList(),
                    call.type());
        }
        return value.equals(sessionZone) ? ZONE_POSITION : value;
    }

    private Expression toGroupPositions(Expression value) {
        return replaceZone(Scalars.substitute(value, groupPositions));
    }

    /** Each sum also gets its count, so that the view answers the average. */
    private void addStates(Function<ColumnReference, Optional<String>> findName) {
        Optional<String> rowCountName = aggregate.aggregations().entrySet().stream()
                .filter(entry -> entry.getValue().argument() == null)
                .findFirst()
                .flatMap(entry -> findName.apply(entry.getKey()));
        addState(rowCountName, AggregateCall.Function.COUNT_ROWS, null, Type.BIGINT);
        aggregate.aggregations().forEach((column, aggregation) -> {
            AggregateCall.Function function = aggregation.function();
            ColumnReference input = aggregation.argument();
            Expression argument = input == null ? null : toSourcePositions(input);
            Optional<String> name =
                    function == AggregateCall.Function.COUNT ? Optional.empty() : findName.apply(column);
            int index = addState(name, function, argument, column.type());
            groupPositions.put(column, new ColumnReference(1 + groupKeys.size() + index, column.type()));
            if (function == AggregateCall.Function.SUM || function == AggregateCall.Function.NUMERIC_SUM) {
                addState(Optional.empty(), AggregateCall.Function.COUNT, argument, Type.BIGINT);
            }
        });
    }

    /** Returns the index of the state. */
    @CanIgnoreReturnValue
    private int addState(
            Optional<String> name, AggregateCall.Function function, @Nullable Expression argument, Type type) {
        for (int index = 0; index < states.size(); index++) {
            if (states.get(index).function() == function
                    && Objects.equals(states.get(index).argument(), argument)) {
                return index;
            }
        }
        String prefix = function == AggregateCall.Function.COUNT
                ? "null_count"
                : function.name().toLowerCase(Locale.ROOT);
        boolean isNarrowed = function == AggregateCall.Function.SUM
                && type.kind() == Type.Kind.DECIMAL
                && type.scale() <= MAX_NARROWED_SCALE;
        states.add(new State(
                name.orElseGet(() -> createName(prefix)),
                function,
                argument,
                type,
                isNarrowed ? createName("overflow") : null));
        return states.size() - 1;
    }

    private String createName(String prefix) {
        int number = 1;
        while (!usedNames.add(prefix + "_" + number)) {
            number++;
        }
        return prefix + "_" + number;
    }
}
