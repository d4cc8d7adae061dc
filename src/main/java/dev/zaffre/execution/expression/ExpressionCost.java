package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Layout;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;

/** Finds the expressions whose evaluation over a full batch may exceed a time slice or the bytes of a batch. */
public final class ExpressionCost {
    /** This many calls on fixed-width values are within both bounds. */
    private static final int MAX_CALL_COUNT = 32;

    private ExpressionCost() {}

    public static boolean isUnbounded(List<Expression> expressions) {
        return sumCosts(expressions) > MAX_CALL_COUNT;
    }

    private static long sumCosts(List<Expression> expressions) {
        long cost = 0;
        for (Expression expression : expressions) {
            if (expression instanceof Call call) {
                boolean handlesStrings =
                        isString(call) || call.arguments().stream().anyMatch(ExpressionCost::isString);
                cost += 1
                        + (handlesStrings || call.function() == ScalarFunction.TRY_CAST ? MAX_CALL_COUNT : 0)
                        + sumCosts(call.arguments());
            }
        }
        return cost;
    }

    private static boolean isString(Expression expression) {
        return expression.type().getLayout() == Layout.STRING;
    }
}
