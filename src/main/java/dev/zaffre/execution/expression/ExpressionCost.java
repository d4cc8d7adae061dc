package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Layout;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;

/** Finds the expressions whose evaluation over a full batch may exceed a time slice or the bytes of a batch. */
public final class ExpressionCost {
    /** This many calls on fixed-width values are within both bounds. */
    private static final int MAX_CALL_COUNT = 32;

    /** An evaluator with its scratch vector, and the bookkeeping of its buffers. */
    private static final int HEAP_BYTES_PER_EVALUATOR = 400;

    private static final int HEAP_BYTES_PER_LIST_MEMBER = 48;

    /** An entry of about 20 characters has two strings and a node. */
    private static final long HEAP_BYTES_PER_MAP_CHARACTER = 7;

    private ExpressionCost() {}

    /** Returns the Java heap that the evaluators of {@code expressions} retain, without their arrays of rows. */
    static long estimateHeapBytes(List<Expression> expressions) {
        long byteCount = 0;
        for (Expression expression : expressions) {
            byteCount += expression instanceof ColumnReference ? 0 : HEAP_BYTES_PER_EVALUATOR;
            if (expression instanceof Expression.Lambda lambda) {
                // A step has a builder, and each of its uses an evaluator.
                byteCount += 3 * estimateHeapBytes(lambda.steps());
            } else if (expression instanceof Call call) {
                List<Expression> arguments = call.arguments();
                byteCount += call.function() == ScalarFunction.IN
                        ? estimateHeapBytes(arguments.subList(0, 1))
                                + (long) HEAP_BYTES_PER_LIST_MEMBER * arguments.size()
                        : estimateHeapBytes(arguments);
                if (call.function() == ScalarFunction.MAP_VALUE && arguments.get(1) instanceof Literal entries) {
                    byteCount += HEAP_BYTES_PER_MAP_CHARACTER
                            * String.valueOf(entries.text()).length();
                }
            }
        }
        return byteCount;
    }

    public static boolean isUnbounded(List<Expression> expressions) {
        return sumCosts(expressions) > MAX_CALL_COUNT;
    }

    private static long sumCosts(List<Expression> expressions) {
        long cost = 0;
        for (Expression expression : expressions) {
            if (expression instanceof Expression.Lambda lambda) {
                cost += sumCosts(lambda.steps());
            } else if (expression instanceof Call call) {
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
