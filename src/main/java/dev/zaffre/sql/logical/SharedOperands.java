package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.SqlErrors.createSizeError;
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
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns an expression that mostly consists of copies of its own parts into {@link ScalarFunction#APPLY}, which has each part once. Copies
 * come from inlined columns and from operators such as BETWEEN, and multiply with each level. Other expressions stay as they are, because no
 * rewrite looks into a lambda.
 */
public final class SharedOperands {
    private static final int MIN_COPIED_CALL_COUNT = 256;
    private static final int MIN_EXPANSION_RATIO = 3;

    /** A long simple CASE or a list of rows also has many copies, but they do not multiply, and pruning needs to see them. */
    private static final int MIN_COPY_DEPTH = 4;

    /** The evaluator recurses through all steps. */
    private static final int MAX_TOTAL_DEPTH = 1_000;

    private static final int MAX_STEP_DEPTH = 64;
    private static final ScopedValue<Boolean> IS_ENABLED = ScopedValue.newInstance();
    private static final ScopedValue<Boolean> PREFERS_TREES = ScopedValue.newInstance();

    /** The distinct calls, each after its arguments. A column with a negative index is the call at the complement of that index. */
    private final List<Call> nodes = new ArrayList<>();

    private final Map<Call, ColumnReference> referencesByNode = new HashMap<>();
    private final IdentityHashMap<Call, Expression> referencesByCall = new IdentityHashMap<>();

    private SharedOperands() {}

    /** Returns the result of {@code planning}. Only inside it does an expression become APPLY. */
    public static <T> T runPlanning(Supplier<T> planning) {
        return ScopedValue.where(IS_ENABLED, true).call(planning::get);
    }

    static boolean isEnabled() {
        return IS_ENABLED.orElse(false);
    }

    /** Returns the result of {@code matching}, in which a substitution gives a tree if that fits, so that it can equal one of {@code trees}. */
    public static <T> T runMatching(Stream<Expression> trees, Supplier<T> matching) {
        boolean mayBeShared = trees.anyMatch(tree -> Size.measure(tree).callCount > MIN_COPIED_CALL_COUNT);
        return ScopedValue.where(PREFERS_TREES, mayBeShared).call(matching::get);
    }

    static boolean prefersTrees() {
        return PREFERS_TREES.orElse(false);
    }

    /** Returns {@code expression} without APPLY, or unchanged if it would then have more than {@code maxCallCount} calls. */
    static Expression inlineLambdas(Expression expression, int maxCallCount) {
        if (!Size.measure(expression).hasLambda) {
            return expression;
        }
        SharedOperands graph = new SharedOperands();
        Expression root = graph.addExpression(expression);
        long[] callCounts = new long[graph.nodes.size()];
        for (int index = 0; index < callCounts.length; index++) {
            callCounts[index] = 1
                    + streamOperandIndexes(graph.nodes.get(index))
                            .mapToLong(operand -> callCounts[operand])
                            .sum();
            if (callCounts[index] > maxCallCount) {
                return expression;
            }
        }
        List<Expression> trees = new ArrayList<>();
        UnaryOperator<Expression> findTree = value ->
                value instanceof ColumnReference column && column.index() < 0 ? trees.get(~column.index()) : value;
        for (Call node : graph.nodes) {
            trees.add(Scalars.call(
                    node.function(),
                    node.type(),
                    node.arguments().stream().map(findTree).toList()));
        }
        return findTree.apply(root);
    }

    /**
     * It keeps conjunctions and comparisons, which may become join keys or prune a scan. A deeper one than {@code maxDepth} is cut into steps.
     *
     * @param isTooLarge whether to share also the copies that do not multiply
     */
    static Expression rewrite(Expression expression, int maxDepth, boolean isTooLarge) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        boolean isConjunction = call.function() == ScalarFunction.AND;
        if (!isConjunction && !call.function().isComparison()) {
            return share(call, maxDepth, isTooLarge);
        }
        List<Expression> operands = call.arguments().stream()
                .map(operand -> isConjunction
                        ? rewrite(operand, maxDepth - 1, isTooLarge)
                        : share(operand, maxDepth - 1, isTooLarge))
                .toList();
        return new Call(call.function(), operands, call.type());
    }

    private static Expression share(Expression expression, int maxDepth, boolean isTooLarge) {
        Size size = Size.measure(expression);
        if (size.callCount <= MIN_COPIED_CALL_COUNT) {
            return expression;
        }
        SharedOperands graph = new SharedOperands();
        var _ = graph.addExpression(expression);
        boolean isMostlyCopies =
                size.callCount > MIN_COPIED_CALL_COUNT + (long) MIN_EXPANSION_RATIO * graph.nodes.size();
        return (isMostlyCopies && (isTooLarge || graph.computeCopyDepth() >= MIN_COPY_DEPTH)) || size.depth > maxDepth
                ? graph.createApplication()
                : expression;
    }

    /** Returns the largest number of reused nodes on a path from the result to a column. */
    private int computeCopyDepth() {
        int[] useCounts = countUses();
        int[] depths = new int[nodes.size()];
        for (int index = 0; index < depths.length; index++) {
            depths[index] = computeDepth(nodes.get(index), depths) - (useCounts[index] > 1 ? 0 : 1);
        }
        return depths[depths.length - 1];
    }

    private int[] countUses() {
        int[] useCounts = new int[nodes.size()];
        nodes.forEach(node -> streamOperandIndexes(node).forEach(index -> useCounts[index]++));
        return useCounts;
    }

    private static IntStream streamOperandIndexes(Call node) {
        return node.arguments().stream()
                .mapToInt(argument -> argument instanceof ColumnReference column ? ~column.index() : -1)
                .filter(index -> index >= 0);
    }

    /** Counts the calls of an expression as a tree. It stops at a number that no expression has without copies. */
    private static final class Size {
        private static final long MAX_CALL_COUNT = 1 << 20;

        private long callCount;
        private int depth;
        private boolean hasLambda;

        static Size measure(Expression expression) {
            Size size = new Size();
            size.addExpression(expression, 0);
            return size;
        }

        void addExpression(Expression expression, int level) {
            if (expression instanceof Lambda lambda) {
                hasLambda = true;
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
        int[] useCounts = countUses();
        for (Call node : nodes) {
            for (Expression argument : node.arguments()) {
                if (argument instanceof ColumnReference column
                        && column.index() >= 0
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
                throw createSizeError("An expression has more than " + MAX_TOTAL_DEPTH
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
        return 1 + streamOperandIndexes(node).map(index -> depths[index]).max().orElse(0);
    }
}
