package dev.zaffre.sql;

import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.ColumnBounds;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Narrows the scans of a plan once its subqueries have run. A join that compares a scanned column with a column of an
 * image drops the rows outside that column's bounds, so the splits that have no others need not be read.
 *
 * @param boundsOfImage gives the known bounds by image id
 * @param candidateCounter gives the rows of the splits that a scan reads
 */
public record SubqueryBounds(
        IntFunction<List<ColumnBounds>> boundsOfImage, ToLongFunction<PlanNode.Scan> candidateCounter) {
    /** A range that skips fewer splits may cost more than it saves. */
    private static final double MAX_RETAINED_FRACTION = 0.9;

    public static boolean mayNarrowScans(QueryPlan plan) {
        // The image of a runtime filter may belong to an enclosing plan.
        return plan.images().stream().anyMatch(ImageSpec.QueryImage.class::isInstance)
                || plan.fragments().stream()
                        .flatMap(fragment -> fragment.listSteps().stream())
                        .anyMatch(step -> step instanceof PlanNode.BroadcastJoin join
                                && join.joinType() == JoinType.RUNTIME_FILTER);
    }

    public QueryPlan narrowScans(QueryPlan plan) {
        if (!mayNarrowScans(plan)) {
            return plan;
        }
        List<Fragment> fragments =
                plan.fragments().stream().map(this::narrowScan).toList();
        return new QueryPlan(
                plan.columns(),
                plan.images(),
                fragments,
                plan.ordered(),
                plan.estimatedRowCount(),
                plan.estimatedRowSize());
    }

    private Fragment narrowScan(Fragment fragment) {
        if (!(fragment.getSource() instanceof PlanNode.Scan scan)) {
            return fragment;
        }
        List<Expression> implied = listImpliedFilters(scan, fragment.listSteps());
        if (implied.isEmpty()) {
            return fragment;
        }
        Expression filter =
                Expressions.combineConjuncts(Relations.concatenate(implied, Expressions.splitConjuncts(scan.filter())));
        PlanNode.Scan narrowed =
                new PlanNode.Scan(scan.tableName(), scan.tableVersion(), scan.columns(), filter, scan.outputs());
        boolean hasEquality =
                implied.stream().anyMatch(test -> test instanceof Call call && call.function() == ScalarFunction.EQUAL);
        if (!hasEquality
                && candidateCounter.applyAsLong(narrowed)
                        > MAX_RETAINED_FRACTION * candidateCounter.applyAsLong(scan)) {
            return fragment;
        }
        return new Fragment(
                fragment.id(),
                PlanChains.replaceSource(fragment.root(), narrowed),
                fragment.placement(),
                fragment.output(),
                fragment.estimatedInputRowCount(),
                fragment.requiredWorkerId());
    }

    /** Follows the scanned columns through the steps that work row by row. */
    private List<Expression> listImpliedFilters(PlanNode.Scan scan, List<PlanNode> steps) {
        List<Expression> filters = new ArrayList<>();
        // Each output of the last step in terms of the scan's columns; absent if it is not a function of them.
        List<Optional<Expression>> values = scan.outputs().stream()
                .map(index -> Optional.<Expression>of(
                        new ColumnReference(index, scan.columns().get(index).type())))
                .toList();
        for (PlanNode step : steps.subList(1, steps.size())) {
            List<Optional<Expression>> inputs = values;
            if (step instanceof PlanNode.Project project) {
                values = project.projections().stream()
                        .map(projection -> traceValue(projection, inputs))
                        .toList();
            } else if (step instanceof PlanNode.BroadcastJoin join && join.joinType() != JoinType.MATCHED_ROWS) {
                listComparisons(join)
                        .flatMap(comparison -> boundComparison(comparison, join, inputs))
                        .forEach(filters::add);
                values = join.probeOutputs().stream()
                        .map(index -> findValue(index, inputs))
                        .toList();
            } else {
                break;
            }
        }
        return filters;
    }

    private static Optional<Expression> findValue(int index, List<Optional<Expression>> values) {
        return index < values.size() ? values.get(index) : Optional.empty();
    }

    /** Returns {@code expression} in terms of the scan's columns, if it has one operand other than literals. */
    private static Optional<Expression> traceValue(Expression expression, List<Optional<Expression>> inputs) {
        if (!(expression instanceof Call call)) {
            return expression instanceof ColumnReference column ? findValue(column.index(), inputs) : Optional.empty();
        }
        List<Expression> operands = call.arguments().stream()
                .filter(argument -> !(argument instanceof Literal))
                .toList();
        return operands.size() != 1
                ? Optional.empty()
                : traceValue(operands.getFirst(), inputs)
                        .map(operand -> new Call(
                                call.function(),
                                call.arguments().stream()
                                        .map(argument -> argument instanceof Literal ? argument : operand)
                                        .toList(),
                                call.type()));
    }

    /** Returns the comparisons that every emitted row passes, each with its operands in both orders. */
    private static Stream<Call> listComparisons(PlanNode.BroadcastJoin join) {
        if (join.joinType() != JoinType.INNER
                && join.joinType() != JoinType.SEMI
                && join.joinType() != JoinType.RUNTIME_FILTER) {
            return Stream.empty();
        }
        List<Type> probeTypes = join.input().getOutputTypes();
        // The keys are the leading columns of every image that the planner creates.
        Stream<Expression> keyEqualities = IntStream.range(0, join.probeKeys().size())
                .mapToObj(key -> new Call(
                        ScalarFunction.EQUAL,
                        List.of(
                                new ColumnReference(
                                        join.probeKeys().get(key),
                                        probeTypes.get(join.probeKeys().get(key))),
                                new ColumnReference(
                                        probeTypes.size() + key,
                                        join.imageTypes().get(key))),
                        Type.BOOLEAN));
        return Stream.concat(keyEqualities, Expressions.splitConjuncts(join.residual()).stream())
                .flatMap(conjunct ->
                        conjunct instanceof Call call && call.function().isComparison()
                                ? Stream.of(
                                        call,
                                        new Call(
                                                call.function().swapOperands(),
                                                call.arguments().reversed(),
                                                call.type()))
                                : Stream.empty());
    }

    /** Returns the filters that follow from {@code comparison}, if it compares a scanned value with one of the image. */
    private Stream<Expression> boundComparison(
            Call comparison, PlanNode.BroadcastJoin join, List<Optional<Expression>> inputs) {
        Expression value = traceValue(comparison.arguments().getFirst(), inputs).orElse(null);
        List<Expression> bounds = findBounds(comparison.arguments().getLast(), join);
        if (value == null || bounds.isEmpty()) {
            return Stream.empty();
        }
        Stream<Expression> filters = switch (comparison.function()) {
            case EQUAL ->
                bounds.getFirst().equals(bounds.getLast())
                        ? Stream.of(Scalars.createPredicate(ScalarFunction.EQUAL, value, bounds.getFirst()))
                        : Stream.of(
                                Scalars.createPredicate(ScalarFunction.GREATER_THAN_OR_EQUAL, value, bounds.getFirst()),
                                Scalars.createPredicate(ScalarFunction.LESS_THAN_OR_EQUAL, value, bounds.getLast()));
            case GREATER_THAN, GREATER_THAN_OR_EQUAL ->
                Stream.of(Scalars.createPredicate(comparison.function(), value, bounds.getFirst()));
            case LESS_THAN, LESS_THAN_OR_EQUAL ->
                Stream.of(Scalars.createPredicate(comparison.function(), value, bounds.getLast()));
            default -> Stream.empty();
        };
        return filters.filter(filter -> Comparisons.findComparedColumn(filter) != null);
    }

    /** Returns the minimum and the maximum of an image column, or of a function of constant ones; otherwise none. */
    private List<Expression> findBounds(Expression operand, PlanNode.BroadcastJoin join) {
        int firstImageIndex = join.input().getOutputTypes().size();
        Map<ColumnReference, Expression> constants = new HashMap<>();
        for (ColumnBounds bounds : boundsOfImage.apply(join.imageId())) {
            Type type = join.imageTypes().get(bounds.columnIndex());
            ColumnReference column = new ColumnReference(firstImageIndex + bounds.columnIndex(), type);
            Literal minimum = Literal.of(type, JavaValues.fromLong(type, bounds.minimum()));
            if (operand.equals(column)) {
                return List.of(minimum, Literal.of(type, JavaValues.fromLong(type, bounds.maximum())));
            }
            // The bounds say nothing about NULL.
            if (bounds.minimum() == bounds.maximum()
                    && Scalars.propagatesNulls(operand, Expressions.findColumns(column))) {
                constants.put(column, minimum);
            }
        }
        return Scalars.substitute(operand, constants) instanceof Literal constant
                ? List.of(constant, constant)
                : List.of();
    }
}
