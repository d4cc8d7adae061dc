package dev.zaffre.sql.view;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The columns that some conjuncts make interchangeable. It gives one form to the expressions that are equal where those hold. */
final class EqualColumns {
    static final EqualColumns NONE = new EqualColumns(List.of());

    private static final Set<ScalarFunction> COMMUTATIVE_FUNCTIONS = EnumSet.of(
            ScalarFunction.AND,
            ScalarFunction.OR,
            ScalarFunction.IS_NOT_DISTINCT_FROM,
            ScalarFunction.GREATEST,
            ScalarFunction.LEAST,
            ScalarFunction.ADD,
            ScalarFunction.MULTIPLY);

    /** Any total order serves; it needs only to be the same for a query and a view. */
    private static final Comparator<Expression> OPERAND_ORDER =
            Comparator.<Expression, Boolean>comparing(Literal.class::isInstance).thenComparingInt(Expression::hashCode);

    private final Map<ColumnReference, ColumnReference> parents = new HashMap<>();

    EqualColumns(List<Expression> conjuncts) {
        for (Expression conjunct : conjuncts) {
            // Equal values of different types, and -0 and 0, are not interchangeable in every function.
            if (conjunct instanceof Call call
                    && call.function() == ScalarFunction.EQUAL
                    && call.arguments().getFirst() instanceof ColumnReference first
                    && call.arguments().getLast() instanceof ColumnReference second
                    && first.type().equals(second.type())
                    && !Types.isApproximate(first.type())) {
                ColumnReference firstRoot = findRoot(first);
                ColumnReference secondRoot = findRoot(second);
                if (firstRoot.index() < secondRoot.index()) {
                    parents.put(secondRoot, firstRoot);
                } else if (secondRoot.index() < firstRoot.index()) {
                    parents.put(firstRoot, secondRoot);
                }
            }
        }
    }

    /** Returns the column with the smallest index that equals {@code column}. */
    ColumnReference findRoot(ColumnReference column) {
        ColumnReference parent = parents.get(column);
        return parent == null ? column : findRoot(parent);
    }

    /** Returns the canonical form of {@code value}, which is only for comparisons: it may evaluate a guard too late. */
    Expression normalize(Expression value) {
        if (!(value instanceof Call call)) {
            return value instanceof ColumnReference column ? findRoot(column) : value;
        }
        Cancellation.throwIfCancelled();
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.replaceAll(this::normalize);
        ScalarFunction function = call.function();
        if (COMMUTATIVE_FUNCTIONS.contains(function) && !call.type().equals(Type.INTERVAL)) {
            arguments.sort(OPERAND_ORDER);
        } else if (function == ScalarFunction.IN) {
            arguments.subList(1, arguments.size()).sort(OPERAND_ORDER);
        } else if (function.isComparison() && OPERAND_ORDER.compare(arguments.getFirst(), arguments.getLast()) > 0) {
            Collections.reverse(arguments);
            function = function.swapOperands();
        }
        return new Call(function, arguments, call.type());
    }

    List<Expression> normalizeAll(List<Expression> values) {
        return values.stream().map(this::normalize).toList();
    }
}
