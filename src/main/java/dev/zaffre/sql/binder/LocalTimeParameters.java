package dev.zaffre.sql.binder;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterContexts;
import dev.zaffre.sql.parser.ParameterContexts.Comparand;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexNode;

/**
 * Finds the parameters of a described statement whose values, possibly through COALESCE, CASE or derived tables, are
 * cast to or compared with a time without a zone, and those that stand beside an instant.
 */
final class LocalTimeParameters {
    static final Set<String> FORWARDING_NAMES = Set.of(
            "coalesce",
            "ifnull",
            "nullif",
            "least",
            "greatest",
            "case",
            "date_trunc",
            "date_add",
            "+",
            "-",
            Operation.OUTER_COLUMN);

    /** The functions that read the fields of a {@code timestamptz} in the zone of PostgreSQL's session. */
    private static final Set<String> LOCAL_FIELD_NAMES = Set.of("to_char", "date_trunc", "extract", "date_part");

    private final ClientTimes clientTimes;
    private final ColumnRegistry columns;
    private final ValueOrigins origins;
    private final boolean usesLocalZone;

    LocalTimeParameters(BindContext context, ValueOrigins origins) {
        this.clientTimes = context.clientTimes;
        this.columns = context.columns;
        this.usesLocalZone = context.source.parameters().getOffsets().usesLocalZone();
        this.origins = origins;
    }

    /** Records that {@code node}, whose operands have been recorded, is bound to {@code value}. */
    void recordNode(RexNode node, Expression value) {
        if (!ParameterContexts.isRecording()) {
            return;
        }
        List<RexNode> operands = ExpressionBinder.getOperands(node);
        switch (ExpressionBinder.findOperation(node)) {
            case Operation.Cast _
            when Types.isTemporal(value.type()) -> {
                if (origins.getValue(node).isInstant()) {
                    recordInstants(origins.listValues(operands), List.of(origins.getValue(node)));
                } else {
                    findValues(operands).forEach(this::recordLocalValue);
                }
            }
            case Operation.Cast _ -> addSources(value, operands);
            case Operation.MergedColumn _ -> {
                List<TrackedValue> sides = origins.listValues(operands);
                if (usesLocalZone
                        && sides.stream().allMatch(TrackedValue::hasOrigin)
                        && sides.stream().anyMatch(TrackedValue::isInstant)) {
                    recordComparison(sides);
                }
            }
            case Operation.Named named -> {
                if (usesLocalZone
                        && LOCAL_FIELD_NAMES.contains(named.name())
                        && !ClientTimes.readsEpoch(named.name(), origins.listValues(operands))) {
                    findValues(operands)
                            .forEach(time ->
                                    clientTimes.findSeriesField(time).ifPresent(ParameterContexts::recordFieldAccess));
                }
                if (FORWARDING_NAMES.contains(named.name())) {
                    addSources(value, operands);
                    if (value.type().equals(Type.VARCHAR)) {
                        // The call may have folded to a parameter, which an enclosing cast must not give a type.
                        ParameterContexts.recordCast(value, Type.VARCHAR);
                    }
                } else if (ExpressionBinder.comparesOperands(named.name(), operands)) {
                    recordComparands(operands);
                    operands.stream()
                            .filter(ExpressionBinder::isDifference)
                            .forEach(difference -> recordComparands(ExpressionBinder.getOperands(difference)));
                }
            }
            case null, default -> {}
        }
    }

    /** Records the instants that parameters meet when the first of {@code operands} is compared with the others. */
    private void recordComparands(List<RexNode> operands) {
        if (operands.stream().allMatch(operand -> ExpressionBinder.hasName(operand, "row"))) {
            List<List<RexNode>> rows = Lists.transform(operands, ExpressionBinder::getOperands);
            IntStream.range(0, rows.getFirst().size())
                    .forEach(index -> recordComparands(Lists.transform(rows, row -> row.get(index))));
        } else if (origins.listValues(operands).size() == operands.size()) {
            List<RexNode> others = operands.subList(1, operands.size());
            others.forEach(other -> recordOperand(other, classifyComparand(operands.getFirst())));
            if (others.stream().map(this::classifyComparand).distinct().count() == 1) {
                recordOperand(operands.getFirst(), classifyComparand(others.getFirst()));
            }
        }
    }

    /** {@link ClientTimes} converts an {@code operand} that a single parameter determines, after its arithmetic. */
    private void recordOperand(RexNode operand, Comparand comparand) {
        if (comparand != Comparand.INSTANT || !ClientTimes.isDerivedFromPlaceholder(operand)) {
            recordComparand(operand, comparand);
        }
    }

    private Comparand classifyComparand(RexNode node) {
        TrackedValue time = origins.getValue(node);
        if (!time.isInstant() || time.isColumnAtUtc()) {
            return Comparand.OTHER;
        }
        return time.isLocalTime() ? Comparand.LOCAL_TIME_OR_CLOCK : Comparand.INSTANT;
    }

    /** Records {@code comparand} for each parameter that supplies the value of {@code node}. */
    private void recordComparand(RexNode node, Comparand comparand) {
        List<RexNode> operands = ExpressionBinder.getOperands(node);
        switch (ExpressionBinder.findOperation(node)) {
            case Operation.Placeholder _ ->
                findValues(List.of(node)).forEach(value -> ParameterContexts.recordComparand(value, comparand));
            case Operation.Cast cast
            when cast.target().name().equals("timestamp") -> recordComparand(operands.getFirst(), comparand);
            case Operation.Named named
            when comparand == Comparand.INSTANT && named.name().matches("coalesce|ifnull|least|greatest|case|[+-]") ->
                operands.forEach(operand -> recordComparand(operand, comparand));
            // LocalComparison converts the clock in all rows, so the parameter must supply the value in all rows.
            case Operation.Named named
            when named.name().matches("coalesce|ifnull|[+-]") -> recordComparand(operands.getFirst(), comparand);
            case null, default -> {}
        }
    }

    private void addSources(Expression value, List<RexNode> operands) {
        ParameterContexts.recordSources(value, findValues(operands).toList());
    }

    /** Records that the first of {@code operands} is compared with each other one. Call it before they are converted. */
    void recordComparison(List<TrackedValue> operands) {
        List<TrackedValue> firstTyped =
                operands.stream().filter(TrackedValue::hasOrigin).limit(1).toList();
        recordInstants(operands, firstTyped);
        if (operands.stream().anyMatch(operand -> operand.isLocalTime() && (usesLocalZone || !operand.isInstant()))) {
            boolean meetsInstant =
                    firstTyped.getFirst().isInstant() && !firstTyped.getFirst().isLocalTime();
            (meetsInstant ? firstTyped : operands).forEach(operand -> recordLocalValue(operand.value()));
            if (!meetsInstant && operands.stream().anyMatch(TrackedValue::isInstant)) {
                ParameterContexts.recordBesideClock(operands.getFirst().value());
            }
        }
    }

    /** Records a comparison of each field of the first of {@code rows} with that field of the others. */
    void recordRowComparison(List<List<TrackedValue>> rows) {
        int fieldCount = rows.stream().mapToInt(List::size).min().orElse(0);
        IntStream.range(0, fieldCount).forEach(index -> recordComparison(Lists.transform(rows, row -> row.get(index))));
    }

    /** Records that the times among {@code operands} get a common type. Call it before they are converted. */
    void recordUnification(List<TrackedValue> operands) {
        recordInstants(operands, operands);
    }

    /** The untyped {@code operands} are instants if one of {@code peers} is. */
    private void recordInstants(List<TrackedValue> operands, List<TrackedValue> peers) {
        List<TrackedValue> instants =
                peers.stream().filter(TrackedValue::isInstant).toList();
        boolean isLocalTime = instants.stream().allMatch(TrackedValue::isLocalTime);
        for (TrackedValue operand : operands) {
            if (!instants.isEmpty() && !operand.hasOrigin()) {
                ParameterContexts.recordInstant(operand.value(), isLocalTime, this::listDefinitions);
            }
        }
    }

    private void recordLocalValue(Expression value) {
        ParameterContexts.recordLocalTime(value, this::listDefinitions);
    }

    private List<Expression> listDefinitions(Expression value) {
        // A column of VALUES or UNION is defined as a COALESCE.
        return value instanceof Call call && call.function() == ScalarFunction.COALESCE
                ? call.arguments()
                : findDefinition(value).stream().toList();
    }

    private Optional<Expression> findDefinition(Expression value) {
        return Optional.ofNullable(value instanceof ColumnReference column ? columns.findDefinition(column) : null);
    }

    private Stream<Expression> findValues(List<RexNode> nodes) {
        return origins.listValues(nodes).stream().map(TrackedValue::value);
    }
}
