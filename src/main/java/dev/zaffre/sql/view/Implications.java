package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.ConstantFolder;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Proves that a predicate is true wherever some conjuncts are. All expressions are in the form of {@link EqualColumns#normalize}. */
final class Implications {
    private static final int BATCH_SIZE = 4096;

    /** A comparison of {@code value} with a constant from one side. */
    private record Bound(Expression value, boolean isLower, boolean isInclusive, Literal limit) {}

    private Implications() {}

    static boolean isImplied(Expression conclusion, List<Expression> premises) {
        Cancellation.throwIfCancelled();
        if (premises.contains(conclusion)) {
            return true;
        }
        if (Scalars.isCall(conclusion, ScalarFunction.AND)) {
            return ((Call) conclusion).arguments().stream().allMatch(operand -> isImplied(operand, premises));
        }
        return (Scalars.isCall(conclusion, ScalarFunction.OR)
                        && ((Call) conclusion).arguments().stream().anyMatch(operand -> isImplied(operand, premises)))
                || premises.stream().anyMatch(premise -> followsFrom(conclusion, premise));
    }

    private static boolean followsFrom(Expression conclusion, Expression premise) {
        if (Scalars.isCall(premise, ScalarFunction.OR)) {
            return ((Call) premise)
                    .arguments().stream()
                            .allMatch(operand -> isImplied(conclusion, Expressions.splitConjuncts(operand)));
        }
        if (Scalars.isCall(conclusion, ScalarFunction.IS_NOT_NULL)
                && ((Call) conclusion).arguments().getFirst() instanceof ColumnReference column) {
            return Scalars.rejectsNulls(premise, Expressions.findColumns(column));
        }
        ColumnReference column = Comparisons.findComparedColumn(premise);
        List<Literal> values = Comparisons.listEqualValues(premise);
        if (column != null && !values.isEmpty() && !Types.isApproximate(column.type())) {
            return Expressions.findColumns(conclusion).equals(Expressions.findColumns(column))
                    && isTrueForAll(conclusion, column.type(), values);
        }
        Bound known = findBound(premise);
        Bound required = findBound(conclusion);
        return known != null
                && required != null
                && known.value().equals(required.value())
                && known.isLower() == required.isLower()
                && isAtLeastAsTight(known, required);
    }

    /** Evaluates {@code predicate} of one column for {@code values} but NULL, in batches, because it may have a long list too. */
    private static boolean isTrueForAll(Expression predicate, Type type, List<Literal> values) {
        Expression test = Expressions.remapColumns(predicate, _ -> 0);
        try {
            return Lists.partition(
                            values.stream()
                                    .filter(value -> !Scalars.isNull(value))
                                    .toList(),
                            BATCH_SIZE)
                    .stream()
                    .allMatch(batch ->
                            ConstantFolder.findMatches(test, type, batch).cardinality() == batch.size());
        } catch (ZaffreException _) {
            // An error for one value proves nothing. This throws if the cause was a cancellation or the budget.
            PlanningBudget.chargeBytes(0);
            return false;
        }
    }

    private static @Nullable Bound findBound(Expression predicate) {
        if (!(predicate instanceof Call call) || !(call.arguments().getLast() instanceof Literal limit)) {
            return null;
        }
        Expression value = call.arguments().getFirst();
        return switch (call.function()) {
            case GREATER_THAN -> new Bound(value, /* isLower= */ true, /* isInclusive= */ false, limit);
            case GREATER_THAN_OR_EQUAL -> new Bound(value, /* isLower= */ true, /* isInclusive= */ true, limit);
            case LESS_THAN -> new Bound(value, /* isLower= */ false, /* isInclusive= */ false, limit);
            case LESS_THAN_OR_EQUAL -> new Bound(value, /* isLower= */ false, /* isInclusive= */ true, limit);
            default -> null;
        };
    }

    private static boolean isAtLeastAsTight(Bound known, Bound required) {
        Type type = known.value().type();
        if (type.getLayout() == Layout.LONG
                && known.limit().type().equals(type)
                && required.limit().type().equals(type)) {
            int comparison = getInclusiveLimit(known).compareTo(getInclusiveLimit(required));
            return known.isLower() ? comparison >= 0 : comparison <= 0;
        }
        ScalarFunction operator = known.isInclusive() && !required.isInclusive()
                ? ScalarFunction.GREATER_THAN
                : ScalarFunction.GREATER_THAN_OR_EQUAL;
        return createPredicate(known.isLower() ? operator : operator.swapOperands(), known.limit(), required.limit())
                .equals(Scalars.TRUE);
    }

    /** The values of the LONG layout are discrete, so {@code date < '2025-02-01'} is {@code date <= '2025-01-31'}. */
    private static BigInteger getInclusiveLimit(Bound bound) {
        long limit = JavaValues.toLong(
                bound.limit().type(), requireNonNull(bound.limit().getValue()));
        return BigInteger.valueOf(limit).add(BigInteger.valueOf(bound.isInclusive() ? 0 : bound.isLower() ? 1 : -1));
    }
}
