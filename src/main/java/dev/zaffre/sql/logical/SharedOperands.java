package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Lambda;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Turns an expression that mostly consists of copies of its own parts into {@link ScalarFunction#APPLY}, which has each part once. Copies
 * come from inlined columns and from operators such as BETWEEN, and multiply with each level. Other expressions stay as they are, because no
 * rewrite looks into a lambda.
 */
public final class SharedOperands {
    private static final int MIN_COPIED_CALL_COUNT = 256;
    private static final int MIN_EXPANSION_RATIO = 3;

    /** The evaluator recurses through all steps. */
    private static final int MAX_TOTAL_DEPTH = 1_000;

    private static final int MAX_STEP_DEPTH = 64;
    private static final ScopedValue<Boolean> IS_ENABLED = ScopedValue.newInstance();

    /** The distinct calls, each after its arguments. A column with a negative index is the call at the complement of that index. */
    private final List<Call> nodes = new ArrayList<>();

    private final Map<Call, ColumnReference> referencesByNode = new HashMap<>();
    private final IdentityHashMap<Call, Expression> referencesByCall = new IdentityHashMap<>();

    private SharedOperands() {}

    /** Returns the result of {@code planning}. Only inside it, and if {@code isEnabled}, does an expression become APPLY. */
    public static <T> T runPlanning(boolean isEnabled, Supplier<T> planning) {
        return ScopedValue.where(IS_ENABLED, isEnabled).call(planning::get);
    }

    static boolean isEnabled() {
        return IS_ENABLED.orElse(false);
    }

    /** It keeps conjunctions and comparisons, which may become join keys or prune a scan. A deeper one than {@code maxDepth} is cut into steps. */
    static Expression rewrite(Expression expression, int maxDepth) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        boolean isConjunction = call.function() == ScalarFunction.AND;
        if (!isConjunction && !call.function().isComparison()) {
            return share(call, maxDepth);
        }
        List<Expression> operands = call.arguments().stream()
                .map(operand -> isConjunction ? rewrite(operand, maxDepth - 1) : share(operand, maxDepth - 1))
                .toList();
        return new Call(call.function(), operands, call.type());
    }

    private static Expression share(Expression expression, int maxDepth) {
        Size size = new Size();
        size.addExpression(expression, 0);
        if (size.callCount <= MIN_COPIED_CALL_COUNT) {
            return expression;
        }
        SharedOperands graph = new SharedOperands();
        var _ = graph.addExpression(expression);
        boolean isMostlyCopies =
                size.callCount > MIN_COPIED_CALL_COUNT + (long) MIN_EXPANSION_RATIO * graph.nodes.size();
        return isMostlyCopies || size.depth > maxDepth ? graph.createApplication() : expression;
    }

    /** Counts the calls of an expression as a tree. It stops at a number that no expression has without copies. */
    private static final class Size {
        private static final long MAX_CALL_COUNT = 1 << 20;

        private long callCount;
        private int depth;

        void addExpression(Expression expression, int level) {
            if (expression instanceof Lambda lambda) {
                depth = Math.max(depth, level);
                lambda.steps().forEach(step -> addExpression(step, 0));
            } else if (expression instanceof Call call && callCount < MAX_CALL_COUNT) {
                callCount++;
                depth = Math.max(depth, level);
                call.arguments().forEach(argument -> addExpression(argument, level + 1));
            }
        }
    }

    /** Returns the reference to the node of a call, and any other expression itself. */
    private Expression addExpression(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        Expression reference = referencesByCall.get(call);
        if (reference == null) {
            List<Expression> arguments = new ArrayList<>();
            call.arguments().forEach(argument -> arguments.add(addExpression(argument)));
            if (arguments.getLast() instanceof Lambda lambda) {
                arguments.removeLast();
                lambda.steps().forEach(step -> arguments.add(addStep(step, arguments)));
                reference = arguments.getLast();
            } else {
                reference = addNode(new Call(call.function(), arguments, call.type()));
            }
            referencesByCall.put(call, reference);
        }
        return reference;
    }

    private Expression addStep(Expression step, List<Expression> values) {
        return switch (step) {
            case ColumnReference column -> values.get(column.index());
            case Call call ->
                addNode(new Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> addStep(argument, values))
                                .toList(),
                        call.type()));
            default -> step;
        };
    }

    private ColumnReference addNode(Call node) {
        return referencesByNode.computeIfAbsent(node, _ -> {
            nodes.add(node);
            return new ColumnReference(~(nodes.size() - 1), node.type());
        });
    }

    /** The last node is the result. */
    private Expression createApplication() {
        List<Expression> arguments = new ArrayList<>();
        Map<ColumnReference, Expression> values = new HashMap<>();
        int[] useCounts = new int[nodes.size()];
        for (Call node : nodes) {
            for (Expression argument : node.arguments()) {
                if (argument instanceof ColumnReference column && column.index() < 0) {
                    useCounts[~column.index()]++;
                } else if (argument instanceof ColumnReference column
                        && values.putIfAbsent(column, new ColumnReference(arguments.size(), column.type())) == null) {
                    arguments.add(column);
                }
            }
        }
        List<Expression> steps = new ArrayList<>();
        int[] stepDepths = new int[nodes.size()];
        int[] totalDepths = new int[nodes.size()];
        for (int index = 0; index < nodes.size(); index++) {
            Call node = nodes.get(index);
            Expression value = Expressions.replaceColumns(node, column -> requireNonNull(values.get(column)));
            stepDepths[index] = computeDepth(node, stepDepths);
            totalDepths[index] = computeDepth(node, totalDepths);
            if (totalDepths[index] > MAX_TOTAL_DEPTH) {
                throw createInvalidError("An expression has more than " + MAX_TOTAL_DEPTH
                        + " levels with those of the columns that it reads");
            }
            if (index == nodes.size() - 1 || stepDepths[index] >= MAX_STEP_DEPTH || useCounts[index] > 1) {
                steps.add(value);
                value = new ColumnReference(arguments.size() + steps.size() - 1, node.type());
                stepDepths[index] = 0;
            }
            values.put(new ColumnReference(~index, node.type()), value);
        }
        arguments.add(new Lambda(List.copyOf(steps)));
        return new Call(
                ScalarFunction.APPLY, List.copyOf(arguments), nodes.getLast().type());
    }

    private static int computeDepth(Call node, int[] depths) {
        int depth = 0;
        for (Expression argument : node.arguments()) {
            if (argument instanceof ColumnReference column && column.index() < 0) {
                depth = Math.max(depth, depths[~column.index()]);
            }
        }
        return depth + 1;
    }
}
