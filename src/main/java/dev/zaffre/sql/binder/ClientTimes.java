package dev.zaffre.sql.binder;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.ClientOffsets;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterContexts;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexNode;

/**
 * Tracks the values that are computed from a {@code timestamp} parameter in the client's zone, also through derived tables,
 * and applies that zone where they are compared with instants.
 */
final class ClientTimes {
    private static final Set<ScalarFunction> SHIFT_FUNCTIONS =
            Set.of(ScalarFunction.ADD_MONTHS, ScalarFunction.ADD_DAYS, ScalarFunction.ADD_MICROSECONDS);

    private final BindContext context;
    /** The nearest constant from which each tracked value is computed. */
    private final IdentityHashMap<Expression, Expression> constantsByTime = new IdentityHashMap<>();

    /** The columns of the series that start at an untyped value and end at an instant, and {@link #parameterSeriesFields}. */
    private final Set<Expression> instantSeriesFields = new HashSet<>();

    /** The columns of the series that start at a {@code timestamptz} parameter in UTC. */
    private final Set<Expression> parameterSeriesFields = new HashSet<>();

    ClientTimes(BindContext context) {
        this.context = context;
    }

    static boolean isDerivedFromPlaceholder(RexNode node) {
        return findPlaceholderLine(node).isPresent();
    }

    private static Optional<Integer> findPlaceholderLine(RexNode node) {
        return ExpressionBinder.findOperation(node) instanceof Operation.Placeholder placeholder
                ? Optional.of(placeholder.lineNumber())
                : findSource(node).flatMap(ClientTimes::findPlaceholderLine);
    }

    static boolean readsEpoch(String name, List<TrackedValue> arguments) {
        return arguments.size() == 2
                && ExpressionBinder.FIELD_FUNCTIONS.contains(name)
                && arguments.getFirst().value() instanceof Literal field
                && "epoch".equalsIgnoreCase(field.text());
    }

    /** Returns the values of {@code arguments}, with each {@code timestamptz} that has the client's fields in UTC. */
    List<Expression> convertInstants(List<TrackedValue> arguments) {
        return arguments.stream()
                .map(argument -> isClientInstant(argument)
                                || (context.usesLocalFields
                                        && argument.origins().contains(TrackedValue.Origin.ZONED_DATE))
                        ? convertToUtc(argument.value())
                        : argument.value())
                .toList();
    }

    /** {@code origins} has the values of {@code node} and of its operands. */
    void recordNode(RexNode node, ValueOrigins origins) {
        Expression value = origins.getValue(node).value();
        if (ExpressionBinder.findOperation(node) instanceof Operation.Placeholder placeholder
                && context.source.isClientTime(placeholder.lineNumber())) {
            constantsByTime.put(value, value);
        } else if (!constantsByTime.isEmpty()) {
            findSource(node)
                    .ifPresent(source ->
                            recordSource(value, origins.getValue(source).value()));
        }
    }

    /** Tracks {@code time}, whose fields are in the client's zone. */
    void recordClientTime(Expression time) {
        constantsByTime.put(time, findConstant(time).orElse(time));
    }

    /** Tracks {@code value} if {@code source}, from which it is computed, is tracked. */
    void recordSource(Expression value, Expression source) {
        findConstant(source)
                .ifPresent(constant -> constantsByTime.put(value, value instanceof Literal ? value : constant));
    }

    /** Tracks the {@code result} of an aggregate or window function if it is selected from a tracked argument. */
    void recordSelection(Expression result, List<TrackedValue> arguments) {
        arguments.stream()
                .filter(argument -> argument.value().type().equals(result.type()))
                .findFirst()
                .filter(this::isClientTime)
                .filter(_ -> arguments.stream().noneMatch(this::isInstantInAllRows))
                .ifPresent(argument -> recordSource(result, argument.value()));
    }

    /** Makes the parameters in {@code sources} local times if {@code result} is used as one, despite an instant in {@code peers}. */
    void recordBesideInstant(Expression result, List<TrackedValue> sources, List<TrackedValue> peers) {
        if (getOffsets().usesLocalZone() && peers.stream().anyMatch(TrackedValue::isInstant)) {
            ParameterContexts.recordSources(
                    result,
                    sources.stream()
                            .filter(source -> !source.hasOrigin())
                            .map(TrackedValue::value)
                            .toList());
        }
    }

    void recordSeries(Expression field, List<TrackedValue> arguments, boolean startsAtParameter) {
        recordBesideInstant(field, arguments.subList(0, 1), arguments);
        if (getOffsets().usesLocalZone()
                && !arguments.getFirst().hasOrigin()
                && arguments.get(1).isInstant()) {
            instantSeriesFields.add(field);
        } else if (getOffsets().usesLocalZone() && startsAtParameter && isInstantInAllRows(arguments.getFirst())) {
            instantSeriesFields.add(field);
            parameterSeriesFields.add(field);
        }
    }

    boolean isParameterSeriesElement(TrackedValue time) {
        return findSeriesField(time.value())
                .filter(parameterSeriesFields::contains)
                .isPresent();
    }

    /** Returns the one of {@link #instantSeriesFields} that {@code time} copies or shifts by an interval. */
    Optional<Expression> findSeriesField(Expression time) {
        if (instantSeriesFields.contains(time)) {
            return Optional.of(time);
        }
        return switch (time) {
            case ColumnReference column ->
                Optional.ofNullable(context.columns.findDefinition(column)).flatMap(this::findSeriesField);
            case Expression.Call call
            when SHIFT_FUNCTIONS.contains(call.function()) ->
                findSeriesField(call.arguments().getFirst());
            default -> Optional.empty();
        };
    }

    /** Records that {@code result} is the value of a scalar subquery that selects {@code field}. */
    void recordScalar(Expression result, TrackedValue field) {
        recordSource(result, field.value());
        if (getOffsets().usesLocalZone() && field.isInstant()) {
            ParameterContexts.recordSources(result, List.of(field.value()));
        }
    }

    /** Tracks the {@code output} of a set operation or of VALUES if all of its {@code sources} are tracked or NULL. */
    void recordUnion(ColumnReference output, List<TrackedValue> sources) {
        if (sources.stream().allMatch(source -> isClientTime(source) || isNullLiteral(source.value()))) {
            sources.stream()
                    .filter(this::isClientTime)
                    .findFirst()
                    .ifPresent(source -> recordSource(output, source.value()));
            if (context.usesLocalFields && isClientInstant(context.trackColumn(output))) {
                context.originsByColumn.put(output, ValueOrigins.ZONED_LOCAL_TIME);
            }
        }
    }

    private boolean isNullLiteral(Expression value) {
        return resolveLiteral(value) instanceof Literal literal && literal.text() == null;
    }

    /** Returns the literal that defines {@code value} if that is such a column, and otherwise {@code value}. */
    Expression resolveLiteral(Expression value) {
        return value instanceof ColumnReference column
                        && context.columns.findDefinition(column) instanceof Literal literal
                ? literal
                : value;
    }

    /** Returns {@code values}, which are the bounds of a series, with the end in the zone of the start. */
    List<Expression> convertBounds(List<Expression> values, List<RexNode> operands, ValueOrigins origins) {
        List<TrackedValue> bounds = origins.listValues(operands);
        RexNode start = operands.getFirst();
        if (getOffsets().usesLocalZone()
                && findPlaceholderLine(start)
                        .flatMap(context.source::findOffset)
                        .isPresent()) {
            // The parameter stands beside an instant, but it alone determines the elements.
            constantsByTime.put(values.getFirst(), values.getFirst());
        }
        TrackedValue first = bounds.getFirst();
        if (context.usesLocalFields && isInstantText(first.value()) && isClientInstant(bounds.getLast())) {
            return convertToLocalTimes(bounds);
        }
        boolean isLocalStart = isClientTime(first)
                || (getOffsets().usesLocalZone() && first.isLocalTime() && !first.isInstant())
                || (context.usesLocalFields && first.hasOrigin() && !isInstantInAllRows(first));
        if (isLocalStart && isInstantInAllRows(bounds.getLast())) {
            return List.of(values.getFirst(), convertFromUtc(values.getLast()));
        }
        return isInstantInAllRows(bounds.getFirst()) ? convertOperands(values, bounds) : values;
    }

    /** Converts the fields of {@code inputs} to the client's zone where their set operation mixes instants and local times. */
    List<BoundRelation> convertSetOperands(List<BoundRelation> inputs) {
        if (!context.usesLocalFields) {
            return inputs;
        }
        List<Integer> mixedIndexes = IntStream.range(
                        0, inputs.getFirst().fields().size())
                .filter(index -> findLocalPeer(Lists.transform(
                                inputs,
                                input -> context.trackColumn(input.fields().get(index))))
                        .isPresent())
                .boxed()
                .toList();
        return inputs.stream()
                .map(input -> convertFieldsFromUtc(input, mixedIndexes))
                .toList();
    }

    private BoundRelation convertFieldsFromUtc(BoundRelation input, List<Integer> indexes) {
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> fields = new ArrayList<>(input.fields());
        for (int index : indexes) {
            TrackedValue field = context.trackColumn(fields.get(index));
            Expression value = Types.isTemporal(field.value().type()) ? field.value() : resolveLiteral(field.value());
            if (!isClientTime(field) && isTime(value) && !ParameterContexts.isUnresolved(value)) {
                Expression time = convertToLocalTimes(List.of(new TrackedValue(value, field.origins())))
                        .getFirst();
                fields.set(index, context.columns.assign(Coercions.coerce(time, Type.TIMESTAMP), assignments));
                if (!fields.get(index).equals(field.value())) {
                    context.originsByColumn.put(fields.get(index), ValueOrigins.ZONED_LOCAL_TIME);
                }
                recordClientTime(fields.get(index));
            }
        }
        return new BoundRelation(Relations.extend(input.relation(), assignments), fields);
    }

    /** Returns a local time among {@code times}, which get a common type, if their instants must be converted to the client's zone. */
    private Optional<TrackedValue> findLocalPeer(List<TrackedValue> times) {
        if (times.stream().anyMatch(this::isClientTime) && times.stream().anyMatch(TrackedValue::isInstant)) {
            return times.stream().filter(this::isClientTime).findFirst();
        }
        if (times.stream().noneMatch(this::isInstantInAllRows)
                || times.stream().anyMatch(TrackedValue::isColumnAtUtc)) {
            return Optional.empty();
        }
        return times.stream()
                .filter(time -> !isInstantInAllRows(time)
                        && isTime(resolveLiteral(time.value()))
                        && !isInstantText(resolveLiteral(time.value())))
                .findFirst();
    }

    /** Returns whether {@code value} is a string that denotes the same instant in every zone. */
    boolean isInstantText(Expression value) {
        return LocalComparison.endsWithOffset(value)
                || (context.usesLocalFields
                        && value instanceof Literal literal
                        && "epoch".equalsIgnoreCase(literal.text()));
    }

    /** Beside an instant, a string literal is a time. */
    private boolean isTime(Expression value) {
        return Types.isTemporal(value.type()) || (Coercions.isUntyped(value) && !isNullLiteral(value));
    }

    /** Converts {@code values}, the sides of a {@code mergedColumn} of USING, to UTC if both are instants. */
    List<Expression> convertSides(List<Expression> values, RexNode mergedColumn, ValueOrigins origins) {
        List<TrackedValue> sides = origins.listValues(ExpressionBinder.getOperands(mergedColumn));
        if (context.usesLocalFields) {
            return convertOperands(values, sides);
        }
        return sides.stream().anyMatch(this::isInstantInAllRows) ? convertInstants(sides) : values;
    }

    /** Returns a time with local fields among {@code operands} if the call {@code name} selects between it and instants. */
    Optional<TrackedValue> findSelectedInstant(String name, List<TrackedValue> operands) {
        if (context.usesLocalFields && name.matches("least|greatest|coalesce|ifnull|nullif|case|lag|lead")) {
            return findLocalPeer(operands);
        }
        if (constantsByTime.isEmpty() || !name.matches("least|greatest|coalesce|case|lag|lead")) {
            return Optional.empty();
        }
        boolean hasKnownZones = operands.stream()
                .filter(operand -> operand.value().type().equals(Type.TIMESTAMP))
                .allMatch(time -> isClientTime(time) || isInstantInAllRows(time));
        return operands.stream().filter(this::isClientInstant).findFirst().filter(_ -> hasKnownZones);
    }

    /** Converts {@code values}, the {@code arguments} of a call {@code name} that is no comparison, to the zone that it needs. */
    List<Expression> convertArguments(String name, List<Expression> values, List<TrackedValue> arguments) {
        if (findSelectedInstant(name, arguments).isEmpty()) {
            return readsEpoch(name, arguments) ? convertInstants(arguments) : values;
        }
        return convertToLocalTimes(arguments);
    }

    /** Returns the values of {@code times}, with each instant in the client's zone. */
    private List<Expression> convertToLocalTimes(List<TrackedValue> times) {
        return times.stream()
                .map(time -> isInstantInAllRows(time) || (context.usesLocalFields && isInstantText(time.value()))
                        ? convertFromUtc(time.value())
                        : time.value())
                .toList();
    }

    /** Converts {@code values}, the leading ones of {@code operands}, for a comparison of the first operand with the others. */
    List<Expression> convertOperands(List<Expression> values, List<TrackedValue> operands) {
        if (constantsByTime.isEmpty() || operands.size() < Math.max(2, values.size())) {
            return values;
        }
        if (operands.stream().anyMatch(this::isClientInstant)
                && operands.stream()
                        .allMatch(operand -> isClientInstant(operand)
                                || isInstantInAllRows(operand)
                                || isInstantText(operand.value()))) {
            return convertInstants(operands.subList(0, values.size()));
        }
        if (operands.stream().anyMatch(TrackedValue::isColumnAtUtc)) {
            return values;
        }
        TrackedValue first = operands.getFirst();
        List<TrackedValue> others = operands.subList(1, operands.size());
        boolean convertsToUtc = isInstantInAllRows(first) || others.stream().allMatch(this::isInstantInAllRows);
        boolean convertsToLocalTime = isClientTime(first) || others.stream().allMatch(this::isClientTime);
        List<Expression> results = new ArrayList<>(values);
        for (int index = 0; index < values.size(); index++) {
            TrackedValue operand = operands.get(index);
            if (isClientTime(operand)) {
                if (convertsToUtc) {
                    results.set(index, convertToUtc(operand.value()));
                }
            } else if (!convertsToUtc && convertsToLocalTime && operand.isInstant()) {
                results.set(index, convertToLocalTime(operand, index == 0 ? others.getFirst() : first));
            }
        }
        return results;
    }

    /** Applies {@link #convertOperands} to each field of {@code rows}, the leading ones of {@code trackedRows}. */
    List<List<Expression>> convertRows(List<List<Expression>> rows, List<List<TrackedValue>> trackedRows) {
        int fieldCount = rows.getFirst().size();
        if (constantsByTime.isEmpty() || trackedRows.stream().anyMatch(row -> row.size() != fieldCount)) {
            return rows;
        }
        List<List<Expression>> fields = IntStream.range(0, fieldCount)
                .mapToObj(field -> convertOperands(
                        Lists.transform(rows, row -> row.get(field)),
                        Lists.transform(trackedRows, row -> row.get(field))))
                .toList();
        return IntStream.range(0, rows.size())
                .mapToObj(row -> fields.stream().map(field -> field.get(row)).toList())
                .toList();
    }

    List<Expression> convertFirstRow(List<Expression> row, List<List<TrackedValue>> trackedRows) {
        return convertRows(List.of(row), trackedRows).getFirst();
    }

    /** Returns the time that {@code node} casts, truncates or shifts, or with which its series starts. */
    private static Optional<RexNode> findSource(RexNode node) {
        List<RexNode> operands = ExpressionBinder.getOperands(node);
        return switch (ExpressionBinder.findOperation(node)) {
            case Operation.Cast cast
            when cast.target().name().matches("timestamp(tz)?") -> Optional.of(operands.getFirst());
            case Operation.Named named when named.name().equals(Operation.SERIES) -> Optional.of(operands.getFirst());
            case Operation.Named named when named.name().equals("date_trunc") -> Optional.of(operands.getLast());
            case Operation.Named named
            when named.name().matches("[+-]") && operands.stream().anyMatch(ExpressionBinder::isInterval) ->
                operands.stream()
                        .filter(operand -> !ExpressionBinder.isInterval(operand))
                        .findAny();
            case null, default -> Optional.empty();
        };
    }

    Expression convertFromUtc(Expression instant) {
        return applyZone(ScalarFunction.TO_LOCAL_TIME, instant);
    }

    Expression convertToUtc(Expression time) {
        return applyZone(ScalarFunction.FROM_LOCAL_TIME, time);
    }

    private Expression applyZone(ScalarFunction conversion, Expression time) {
        return Scalars.call(
                conversion,
                Type.TIMESTAMP,
                Coercions.coerce(time, Type.TIMESTAMP),
                Scalars.toLiteral(getOffsets().zoneId()));
    }

    /** Adds the offset of the client's zone at {@code clientTime} to the rows in which {@code operand} is an instant. */
    private Expression convertToLocalTime(TrackedValue operand, TrackedValue clientTime) {
        if (context.usesLocalFields && isInstantInAllRows(operand)) {
            return convertFromUtc(operand.value());
        }
        if (!(Coercions.coerce(findConstant(clientTime.value()).orElseThrow(), Type.TIMESTAMP)
                        instanceof Literal literal
                && literal.getValue() instanceof LocalDateTime time)) {
            return operand.value();
        }
        LocalComparison comparison = new LocalComparison(
                context,
                time.atZone(ZoneId.of(getOffsets().zoneId()))
                        .withLaterOffsetAtOverlap()
                        .getOffset(),
                /* hasCastParameter= */ true);
        return comparison.rejectAmbiguity(comparison.convertOperand(operand));
    }

    boolean isInstantInAllRows(TrackedValue operand) {
        return operand.isInstant() && !operand.isLocalTime() && !isClientTime(operand);
    }

    /** Returns whether {@code operand} is a {@code timestamptz} whose fields are in the client's zone. */
    private boolean isClientInstant(TrackedValue operand) {
        return operand.isInstant() && isClientTime(operand);
    }

    boolean isClientTime(TrackedValue operand) {
        return Types.isTemporal(operand.value().type())
                && findConstant(operand.value()).isPresent();
    }

    private Optional<Expression> findConstant(Expression value) {
        if (!constantsByTime.containsKey(value) && value instanceof ColumnReference column) {
            return Optional.ofNullable(context.columns.findDefinition(column)).flatMap(this::findConstant);
        }
        return Optional.ofNullable(constantsByTime.get(value));
    }

    private ClientOffsets getOffsets() {
        return context.source.parameters().getOffsets();
    }
}
