package dev.zaffre.plan;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traverses and rewrites expressions. */
public final class Expressions {
    private Expressions() {}

    /** Such a condition raises no error, and is not true for NULL. */
    public static boolean comparesColumnWithLiteral(Expression conjunct) {
        return conjunct instanceof Call call
                && call.function().isComparison()
                && call.arguments().getFirst() instanceof ColumnReference
                && call.arguments().getLast() instanceof Literal;
    }

    /** Returns the operands of a tree of ANDs; none for an absent predicate. */
    public static List<Expression> splitConjuncts(@Nullable Expression predicate) {
        if (predicate instanceof Call call && call.function() == ScalarFunction.AND) {
            return call.arguments().stream()
                    .flatMap(argument -> splitConjuncts(argument).stream())
                    .toList();
        }
        return predicate == null ? List.of() : List.of(predicate);
    }

    /** Returns the AND of {@code conjuncts}; absent if there are none. */
    public static @Nullable Expression combineConjuncts(List<Expression> conjuncts) {
        return switch (conjuncts.size()) {
            case 0 -> null;
            case 1 -> conjuncts.getFirst();
            default -> new Call(ScalarFunction.AND, List.copyOf(conjuncts), Type.BOOLEAN);
        };
    }

    /** Returns the indexes of the input columns that {@code expression} reads. */
    public static BitSet findColumns(Expression expression) {
        BitSet columnIndexes = new BitSet();
        collectColumns(expression, columnIndexes);
        return columnIndexes;
    }

    /** Adds the indexes of the input columns that {@code expression} reads to {@code columnIndexes}. */
    public static void collectColumns(Expression expression, BitSet columnIndexes) {
        if (expression instanceof ColumnReference column) {
            columnIndexes.set(column.index());
        } else if (expression instanceof Call call) {
            Cancellation.throwIfCancelled();
            call.arguments().forEach(argument -> collectColumns(argument, columnIndexes));
        }
    }

    public static Expression replaceColumns(Expression expression, Function<ColumnReference, Expression> replacement) {
        return switch (expression) {
            case ColumnReference column -> replacement.apply(column);
            case Literal _, Expression.Untyped _, Expression.Lambda _ -> expression;
            case Call call -> {
                PlanningBudget.chargeNode(call.arguments().size());
                yield new Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> replaceColumns(argument, replacement))
                                .toList(),
                        call.type());
            }
        };
    }

    public static Expression remapColumns(Expression expression, IntUnaryOperator newIndex) {
        return replaceColumns(
                expression, column -> new ColumnReference(newIndex.applyAsInt(column.index()), column.type()));
    }
}
