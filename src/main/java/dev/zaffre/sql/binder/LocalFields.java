package dev.zaffre.sql.binder;

import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import java.util.List;
import org.apache.calcite.rex.RexNode;

/**
 * Reads the fields of instants in the client's zone, instead of UTC, in a statement whose series has a truncated instant or a
 * {@code timestamptz} parameter with local fields as a bound. That applies to the whole statement, because it joins the elements
 * with the days or hours of other instants.
 */
record LocalFields(BindContext context, ValueOrigins origins) {
    /** Converts the instants among {@code values}, the operands of {@code call}, if it reads their fields. */
    List<Expression> convertOperands(RexNode call, List<Expression> values) {
        if (!context.usesLocalFields || !readsFields(call)) {
            return values;
        }
        return origins.listValues(ExpressionBinder.getOperands(call)).stream()
                .map(operand ->
                        hasUtcFields(operand) ? context.clientTimes.convertFromUtc(operand.value()) : operand.value())
                .toList();
    }

    /** Binds a {@code call} of {@code date_trunc} with {@code values}. The hours of the client's zone may start within those of UTC. */
    Expression truncateTime(RexNode call, List<Expression> values) {
        Expression result = Operators.bind("date_trunc", values);
        if (!context.usesLocalFields
                || readsFields(call)
                || !context.clientTimes.isInstantInAllRows(
                        origins.getValue(ExpressionBinder.getOperands(call).getLast()))) {
            return result;
        }
        Expression localClock = readClock();
        Expression localHour =
                context.clientTimes.convertToUtc(Operators.bind("date_trunc", List.of(values.getFirst(), localClock)));
        Expression utcHour = Operators.bind("date_trunc", List.of(values.getFirst(), localHour));
        if (localHour.equals(utcHour)) {
            return result;
        }
        Interval offset = Interval.subtract(localHour, utcHour);
        return offset.addTo(Operators.bind(
                "date_trunc", List.of(values.getFirst(), offset.negate().addTo(values.getLast()))));
    }

    /** Returns the value of {@code localtimestamp}. */
    Expression readClock() {
        return context.usesLocalFields ? context.clientTimes.convertFromUtc(context.readClock()) : context.readClock();
    }

    /** {@link #origins} has the values of {@code node} and of its operands. */
    void recordNode(RexNode node) {
        TrackedValue time = origins.getValue(node);
        if (!context.usesLocalFields) {
            context.needsLocalFields |= ExpressionBinder.hasName(node, Operation.SERIES)
                    && context.source.parameters().getOffsets().usesLocalZone()
                    && containsLocalBound(node)
                    && !containsLocalText(ExpressionBinder.getOperands(node).getFirst());
            context.needsLocalFields |= context.source.parameters().getOffsets().usesLocalZone()
                    && origins.listValues(ExpressionBinder.getOperands(node)).stream()
                            .anyMatch(context.clientTimes::isParameterSeriesElement)
                    && readsFields(node);
        } else if (Types.isTemporal(time.value().type())
                && (time.isLocalTime() || !time.isInstant())
                && hasLocalFields(node)) {
            context.clientTimes.recordClientTime(time.value());
        }
    }

    private boolean hasLocalFields(RexNode node) {
        List<TrackedValue> operands = origins.listValues(ExpressionBinder.getOperands(node));
        if (readsFields(node)) {
            return operands.stream().anyMatch(time -> hasUtcFields(time) || context.clientTimes.isClientTime(time));
        }
        if (ExpressionBinder.findOperation(node) instanceof Operation.Cast) {
            // The text of an instant has local fields and no offset.
            return hasLocalFields(ExpressionBinder.getOperands(node).getFirst());
        }
        return ExpressionBinder.findOperation(node) instanceof Operation.Named named
                && switch (named.name()) {
                    case "current_date", "localtimestamp" -> true;
                    case "+", "-" -> operands.stream().anyMatch(context.clientTimes::isClientTime);
                    case "least", "greatest", "coalesce", "nullif", "case" ->
                        operands.stream()
                                .filter(time -> Types.isTemporal(time.value().type()))
                                .allMatch(context.clientTimes::isClientTime);
                    case Operation.SERIES -> true;
                    default -> false;
                };
    }

    private boolean containsLocalBound(RexNode node) {
        if (ExpressionBinder.findOperation(node) instanceof Operation.Placeholder placeholder) {
            return context.source.findOffset(placeholder.lineNumber()).isPresent();
        }
        List<RexNode> operands = ExpressionBinder.getOperands(node);
        return (ExpressionBinder.hasName(node, "date_trunc")
                        && readsFields(node)
                        && hasUtcFields(origins.getValue(operands.getLast())))
                || operands.stream().anyMatch(this::containsLocalBound);
    }

    /** Returns whether the result of {@code call} for an instant depends on the zone of the session in PostgreSQL. */
    private boolean readsFields(RexNode call) {
        List<RexNode> operands = ExpressionBinder.getOperands(call);
        return switch (ExpressionBinder.findOperation(call)) {
            case Operation.Cast cast ->
                cast.target().name().matches("date|timestamp|datetime")
                        || Casts.TEXT_TYPE_NAMES.contains(cast.target().name());
            case Operation.Named named
            when named.name().equals("||") || named.name().startsWith("concat") -> true;
            case Operation.Named named
            when named.name().equals("date_trunc") ->
                operands.size() == 2
                        && (origins.containsParameter(operands.getFirst())
                                || ValueOrigins.isDateUnit(
                                        origins.getValue(operands.getFirst()).value()));
            case Operation.Named named ->
                named.name().matches("date|to_char|extract|date_part|year|quarter|month|week|day|hour|minute")
                        && !ClientTimes.readsEpoch(named.name(), origins.listValues(operands));
            case null, default -> false;
        };
    }

    /** Such text is read in UTC, so a conversion from UTC would shift the fields of a series that starts at {@code node}. */
    boolean containsLocalText(RexNode node) {
        return castsLocalTextToInstant(node)
                || ExpressionBinder.getOperands(node).stream().anyMatch(this::containsLocalText);
    }

    /** Returns whether {@code call} casts a string constant without an offset to an instant whose fields are in UTC. */
    private boolean castsLocalTextToInstant(RexNode call) {
        if (!(ExpressionBinder.findOperation(call) instanceof Operation.Cast cast
                && cast.target().name().equals("timestamptz")
                && !cast.target().toleratesErrors())) {
            return false;
        }
        RexNode operand = ExpressionBinder.getOperands(call).getFirst();
        Expression text =
                context.clientTimes.resolveLiteral(origins.getValue(operand).value());
        return !origins.hasLocalFields(operand)
                && text instanceof Expression.Literal literal
                && literal.getValue() instanceof String value
                && value.strip().matches("\\d+-\\d+-\\d+([ T][\\d:.]+)?");
    }

    private boolean hasUtcFields(TrackedValue time) {
        return context.clientTimes.isInstantInAllRows(time) && !time.isColumnAtUtc();
    }
}
