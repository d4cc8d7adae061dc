package dev.zaffre.storage.statistics;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.RowIds;
import dev.zaffre.plan.ScalarFunction;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The comparisons of a scan's filter that statistics can refute, with their literals parsed once. Immutable. */
public final class BoundsFilter {
    private static final Condition UNDECIDABLE = (_, _) -> {};

    private interface Condition {
        void pruneCandidates(Function<Column, ZoneMap> getZoneMap, BitSet candidates);
    }

    private final Condition root;

    public BoundsFilter(PlanNode.Scan scan) {
        root = compileCondition(scan.filter(), scan.columns());
    }

    /** Returns false if no statistics can exclude a split. */
    public boolean canPrune() {
        return !root.equals(UNDECIDABLE);
    }

    public void pruneCandidates(Function<Column, ZoneMap> getZoneMap, BitSet candidates) {
        root.pruneCandidates(getZoneMap, candidates);
    }

    private static Condition compileCondition(@Nullable Expression condition, List<Column> columns) {
        if (!(condition instanceof Call call) || call.arguments().isEmpty()) {
            return UNDECIDABLE;
        }
        ScalarFunction function = call.function();
        List<Expression> arguments = call.arguments();
        if (function == ScalarFunction.AND || function == ScalarFunction.OR) {
            List<Condition> operands = arguments.stream()
                    .map(argument -> compileCondition(argument, columns))
                    .toList();
            return function == ScalarFunction.AND ? createConjunction(operands) : createDisjunction(operands);
        }
        return arguments.size() == 2 && arguments.getFirst() instanceof Literal && function != ScalarFunction.IN
                ? compileComparison(function.swapOperands(), arguments.reversed(), columns)
                : compileComparison(function, arguments, columns);
    }

    private static Condition createConjunction(List<Condition> operands) {
        if (operands.stream().allMatch(UNDECIDABLE::equals)) {
            return UNDECIDABLE;
        }
        return (getZoneMap, candidates) -> {
            for (int index = 0; index < operands.size() && !candidates.isEmpty(); index++) {
                operands.get(index).pruneCandidates(getZoneMap, candidates);
            }
        };
    }

    private static Condition createDisjunction(List<Condition> operands) {
        if (operands.contains(UNDECIDABLE)) {
            return UNDECIDABLE;
        }
        return (getZoneMap, candidates) -> {
            BitSet union = new BitSet();
            for (Condition operand : operands) {
                BitSet alternative = (BitSet) candidates.clone();
                operand.pruneCandidates(getZoneMap, alternative);
                union.or(alternative);
            }
            candidates.and(union);
        };
    }

    /** Decides only a call whose first argument is a column and whose others are literals. */
    private static Condition compileComparison(
            ScalarFunction function, List<Expression> arguments, List<Column> columns) {
        List<Expression> operands = arguments.subList(1, arguments.size());
        if (!(arguments.getFirst() instanceof ColumnReference reference)
                || !operands.stream().allMatch(Literal.class::isInstance)) {
            return UNDECIDABLE;
        }
        BiConsumer<ZoneMap, BitSet> comparison = switch (function) {
            case IS_NULL -> ZoneMap::retainNulls;
            case IS_NOT_NULL -> ZoneMap::retainValues;
            case EQUAL, IN -> {
                List<Object> values = sortValues(operands);
                yield (zones, candidates) -> zones.retainAnyValue(values, candidates);
            }
            case LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL, NOT_EQUAL -> {
                List<Object> values = sortValues(operands);
                yield (zones, candidates) ->
                        values.forEach(value -> zones.retainComparison(function, value, candidates));
            }
            default -> null;
        };
        Column column = columns.get(reference.index());
        // A manifest has no statistics of the row ids, and an absent column would count as NULL.
        return comparison == null || RowIds.COLUMNS.contains(column)
                ? UNDECIDABLE
                : (getZoneMap, candidates) -> comparison.accept(getZoneMap.apply(column), candidates);
    }

    /** Returns the ascending values of the literals that are not NULL. */
    private static List<Object> sortValues(List<Expression> literals) {
        return literals.stream()
                .map(literal -> ((Literal) literal).getValue())
                .filter(Objects::nonNull)
                .sorted(ValueOrder::compare)
                .toList();
    }
}
