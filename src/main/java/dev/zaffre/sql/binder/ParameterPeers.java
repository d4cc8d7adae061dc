package dev.zaffre.sql.binder;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterContexts;
import dev.zaffre.sql.parser.ParameterType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;

/**
 * Types the parameters in expressions over {@code fields} whose conversions do not show PostgreSQL's type: those beside an
 * extracted field, which is {@code numeric} there, and those that are compared with another parameter.
 */
record ParameterPeers(BindContext context, ValueOrigins origins, List<ColumnReference> fields) {
    /** Infers {@code numeric} if {@code value} is an untyped parameter. */
    static void recordNumeric(Expression value) {
        ParameterContexts.recordCoercion(value, Type.decimal(1, 0));
    }

    /** Records the {@code values} of IN, so that {@code $2} has a type in {@code $1 IN (1, $2)}. */
    static void recordList(List<Expression> values) {
        if (ParameterContexts.isUnresolved(values.getFirst())) {
            values.stream()
                    .filter(value -> !Coercions.isUntyped(value))
                    .findFirst()
                    .ifPresent(typed -> values.stream()
                            .skip(1)
                            .forEach(member -> ParameterContexts.recordCoercion(member, typed.type())));
        }
    }

    /** Applies {@link #widenUntyped} to the {@code values} of IN. PostgreSQL compares a member that is no constant separately. */
    static List<Expression> widenList(List<Expression> values, boolean isArray) {
        Expression first = values.getFirst();
        List<Expression> constants = values.stream()
                .skip(1)
                .filter(Expression.Literal.class::isInstance)
                .toList();
        boolean comparesText = !ParameterContexts.isUnresolved(first)
                && !constants.isEmpty()
                && constants.stream().allMatch(Coercions::isUntyped);
        if (!isArray
                && Coercions.isUntyped(first)
                && values.stream()
                        .filter(member -> !(member instanceof Expression.Literal))
                        .map(Expression::type)
                        .anyMatch(type -> comparesText || (!Types.isNumeric(type) && !type.equals(Type.TIMESTAMP)))) {
            return values;
        }
        return widenUntyped(
                values,
                values.stream()
                        .filter(peer -> isArray
                                || (Coercions.isUntyped(first) && Types.isNumeric(peer.type()))
                                || peer instanceof Expression.Literal
                                || peer.equals(first))
                        .toList());
    }

    /** Gives the untyped {@code values} the common type of {@code peers} if the first one's would drop a fraction or a time of day. */
    static List<Expression> widenUntyped(List<Expression> values, List<Expression> peers) {
        List<Type> types = peers.stream()
                .filter(peer -> !Coercions.isUntyped(peer))
                .map(Expression::type)
                .distinct()
                .toList();
        if (types.size() < 2
                || !(types.getFirst().isInteger() || types.getFirst().equals(Type.DATE))) {
            return values;
        }
        Type commonType = types.stream()
                .reduce(
                        types.getFirst(),
                        (first, second) -> Objects.requireNonNullElse(Types.findCommonType(first, second), first));
        return values.stream().map(value -> Coercions.adapt(value, commonType)).toList();
    }

    /** Records the call {@code name}, whose {@code operands} are bound to {@code values}. */
    void recordOperands(String name, List<RexNode> operands, List<Expression> values) {
        if (name.equals("case")) {
            recordNodes(Lists.transform(ParameterTypes.listResultIndexes(operands.size()), operands::get));
        } else if (name.matches("lag|lead") && operands.size() == 3) {
            recordNodes(List.of(operands.getFirst(), operands.getLast()));
        } else if ((ParameterTypes.unifiesOperands(name) || name.equals("ifnull") || name.equals(Operation.SERIES))
                && hasExtractedField(operands)) {
            values.forEach(ParameterPeers::recordNumeric);
        } else if (name.equals(Operation.SERIES)
                && values.stream().anyMatch(bound -> bound.type().equals(Type.DATE))
                && !context.source.parameters().getOffsets().usesLocalZone()) {
            // PostgreSQL infers timestamptz. Outside UTC, the parameter must keep local fields, like the date.
            values.forEach(ParameterContexts::recordInstant);
        } else if (name.equals("date")) {
            recordTimeArguments(operands);
        }
    }

    /**
     * Infers {@code timestamptz}, which PostgreSQL prefers unless one of the {@code arguments} of a function is a {@code timestamp}.
     * Outside UTC, a parameter must keep its local fields.
     */
    void recordTimeArguments(List<RexNode> arguments) {
        List<TrackedValue> times = origins.listValues(arguments);
        if (!context.source.parameters().getOffsets().usesLocalZone()
                && times.stream()
                        .allMatch(time -> !time.value().type().equals(Type.TIMESTAMP)
                                || time.origins().contains(TrackedValue.Origin.ZONED_DATE))) {
            times.forEach(time -> ParameterContexts.recordZonePreference(time.value()));
        }
    }

    /** Records that the bound {@code nodes} get a common type. */
    void recordNodes(List<RexNode> nodes) {
        if (ParameterContexts.isRecording() && hasExtractedField(nodes)) {
            origins.listValues(nodes).forEach(peer -> recordNumeric(peer.value()));
        }
    }

    void recordRows(List<RexNode> rows) {
        List<List<RexNode>> nodesByRow = Lists.transform(rows, ExpressionBinder::getOperands);
        IntStream.range(0, nodesByRow.stream().mapToInt(List::size).min().orElse(0))
                .forEach(index -> recordNodes(Lists.transform(nodesByRow, nodes -> nodes.get(index))));
    }

    void recordSubquery(List<Expression> row, List<ColumnReference> subqueryFields) {
        Streams.forEachPair(row.stream(), subqueryFields.stream(), (value, field) -> {
            if (context.extractedFields.contains(field)) {
                recordNumeric(value);
            }
        });
    }

    /** Gives an untyped bound of a parameter's BETWEEN the type of the other bound. It would be compared as text. */
    List<Expression> adaptBounds(List<RexNode> operands, List<Expression> values) {
        if (!Coercions.isUntyped(values.getFirst()) || !origins.containsParameter(operands.getFirst())) {
            return values;
        }
        Expression low = values.get(1);
        Expression high = values.get(2);
        return List.of(values.getFirst(), Coercions.adapt(low, high.type()), Coercions.adapt(high, low.type()));
    }

    /** Makes the type of the {@code result} of {@code date_part($1, time)} independent of the field, if it was described. */
    Expression widenField(String name, RexCall call, Expression result) {
        return ExpressionBinder.FIELD_FUNCTIONS.contains(name)
                        && result.type().isInteger()
                        && context.source.parameters().getOffsets().hasDescribedColumns()
                        && origins.containsParameter(call.getOperands().getFirst())
                ? Arithmetic.castToDecimal(result)
                : result;
    }

    void suggestTypes(List<RexNode> operands, IntFunction<Optional<ParameterType>> typeOfOperand) {
        for (int index = 0; index < operands.size(); index++) {
            if (ExpressionBinder.findOperation(operands.get(index)) instanceof Operation.Placeholder placeholder) {
                int operandIndex = index;
                context.source.suggestParameterType(placeholder.lineNumber(), () -> typeOfOperand.apply(operandIndex));
            }
        }
    }

    boolean hasExtractedField(List<RexNode> nodes) {
        return nodes.stream().anyMatch(node -> context.extractedFields.contains(node, fields));
    }
}
