package dev.zaffre.plan;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Layout;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What every attempt of a plan is certain to repeat of one step's output.
 *
 * @param hasSameRows whether the multiset of rows is the same, apart from {@code volatileColumns}
 * @param volatileColumns the columns that depend on a lookup table or on {@code random()}. With {@code hasSameRows}, each row has
 *     its own evaluation of them, so the rows of two attempts can be combined
 */
public record Determinism(boolean hasSameRows, Order order, Set<Integer> volatileColumns) {
    /** What fixes the position of a row. */
    public enum Order {
        /** The position depends on timing. */
        NONE,
        /** The rows of each split have one order. */
        SPLIT,
        /** Only adjacent rows that differ in nothing but volatile columns may be exchanged. */
        SORTED_WITH_TIES,
        /** The rows of a task have one order. */
        TOTAL
    }

    public static Determinism analyzeStep(QueryPlan plan, PlanNode step) {
        List<PlanNode> steps = step.listSteps();
        Determinism output = switch (steps.getFirst()) {
            case PlanNode.Scan _ -> new Determinism(true, Order.SPLIT, Set.of());
            case PlanNode.Values _ -> new Determinism(true, Order.TOTAL, Set.of());
            case PlanNode.RemoteSource source -> analyzeExchange(plan, source);
            default -> new Determinism(false, Order.NONE, Set.of());
        };
        for (PlanNode next : steps.subList(1, steps.size())) {
            output = output.applyStep(plan, next);
        }
        return output;
    }

    /** Returns whether each image of {@code plan} has the same rows whenever it is built. {@link #analyzeStep} assumes that. */
    public static boolean hasDeterministicImages(QueryPlan plan) {
        for (ImageSpec image : plan.images()) {
            if (image instanceof ImageSpec.QueryImage subquery) {
                Determinism rows =
                        analyzeStep(subquery.plan(), subquery.plan().getRoot().root());
                if (!rows.hasSameRows || !rows.volatileColumns.isEmpty() || !hasDeterministicImages(subquery.plan())) {
                    return false;
                }
            }
        }
        return true;
    }

    private static Determinism analyzeExchange(QueryPlan plan, PlanNode.RemoteSource source) {
        boolean hasSameRows = true;
        Order order = Order.NONE;
        Set<Integer> volatileColumns = new HashSet<>();
        for (int fragmentId : source.fragmentIds()) {
            Fragment producer = plan.fragments().get(fragmentId);
            Determinism input = analyzeStep(plan, producer.root());
            hasSameRows &= input.hasSameRows;
            volatileColumns.addAll(input.volatileColumns);
            if (source.fragmentIds().size() == 1 && input.isSorted() && keepsTaskOrder(producer)) {
                order = input.order;
            }
        }
        return new Determinism(hasSameRows, order, volatileColumns);
    }

    /** Returns whether the one consumer of {@code producer} receives all rows in the order that its tasks have sorted them in. */
    public static boolean keepsTaskOrder(Fragment producer) {
        return producer.output() instanceof Output.Merge
                || producer.output() instanceof Output.Concatenate
                || (producer.output() instanceof Output.Gather && producer.placement() == Fragment.Placement.SINGLE);
    }

    private Determinism applyStep(QueryPlan plan, PlanNode step) {
        return switch (step) {
            case PlanNode.Project project ->
                new Determinism(
                        hasSameRows && !isVolatile(project.filter()),
                        order,
                        findColumns(
                                project,
                                index -> isVolatile(project.projections().get(index))));
            case PlanNode.RandomColumn random ->
                new Determinism(
                        hasSameRows,
                        order,
                        Sets.union(
                                        volatileColumns,
                                        Set.of(random.input().getOutputTypes().size()))
                                .immutableCopy());
            case PlanNode.LookupJoin join ->
                new Determinism(
                        hasSameRows && join.joinType() == JoinType.LEFT,
                        order,
                        findColumns(
                                join,
                                index ->
                                        index >= join.probeOutputs().size() || isVolatile(join.probeOutputs(), index)));
            case PlanNode.BroadcastJoin join ->
                new Determinism(
                        hasSameRows
                                && Collections.disjoint(volatileColumns, join.probeKeys())
                                && !isVolatile(join.residual())
                                && (Collections.disjoint(volatileColumns, join.probeOutputs())
                                        || !mayRepeatProbeRows(plan, join)),
                        keepsOrder(plan, join) ? order : Order.NONE,
                        findColumns(join, index -> isVolatile(join.probeOutputs(), index)));
            case PlanNode.Sort sort -> applySort(sort);
            case PlanNode.Limit _ -> new Determinism(hasSameRows && isSorted(), order, volatileColumns);
            case PlanNode.Aggregate aggregate ->
                reorderRows(aggregate.calls().stream().allMatch(Determinism::ignoresRowOrder));
            case PlanNode.RecursionStart start -> reorderRows(start.payloadColumnCount() == 0);
            case PlanNode.Expand _,
                    PlanNode.Unnest _,
                    PlanNode.RecursionEnd _,
                    PlanNode.ImageRows _,
                    PlanNode.BuildRuntimeFilter _,
                    PlanNode.PartitionedJoin _ -> reorderRows(/* isDeterministic= */ true);
            default -> reorderRows(/* isDeterministic= */ false);
        };
    }

    private Determinism applySort(PlanNode.Sort sort) {
        Set<Integer> keys = sort.order().stream().map(SortKey::columnIndex).collect(Collectors.toSet());
        if (sort.groupedKeyCount() > 0 || !keys.equals(findColumns(sort, index -> !volatileColumns.contains(index)))) {
            return new Determinism(hasSameRows && sort.limit() == Long.MAX_VALUE, Order.NONE, volatileColumns);
        }
        return new Determinism(
                hasSameRows, volatileColumns.isEmpty() ? Order.TOTAL : Order.SORTED_WITH_TIES, volatileColumns);
    }

    private Determinism reorderRows(boolean isDeterministic) {
        return new Determinism(hasSameRows && isDeterministic && volatileColumns.isEmpty(), Order.NONE, Set.of());
    }

    /** The copies of a probe row share its volatile values, which another attempt would replace in only the later ones. */
    private static boolean mayRepeatProbeRows(QueryPlan plan, PlanNode.BroadcastJoin join) {
        return switch (join.joinType()) {
            case LEFT_ANY, SEMI, ANTI, MARK, NULL_AWARE_MARK, RUNTIME_FILTER -> false;
            case INNER, LEFT, MATCHED_ROWS ->
                plan.images().stream()
                        .filter(image -> image.id() == join.imageId())
                        .noneMatch(image -> switch (image) {
                            case ImageSpec.QueryImage subquery -> subquery.hasUniqueKeys();
                            case ImageSpec.TableImage table -> table.requiresUniqueKeys();
                        });
        };
    }

    /** The matches of a probe row are in the order of the image, which for a subquery depends on timing. They would also split ties. */
    private boolean keepsOrder(QueryPlan plan, PlanNode.BroadcastJoin join) {
        if (join.buildOutputs().isEmpty()) {
            return join.joinType() != JoinType.MATCHED_ROWS;
        }
        return plan.images().stream()
                .filter(image -> image.id() == join.imageId())
                .anyMatch(image -> image instanceof ImageSpec.QueryImage subquery
                        ? subquery.hasUniqueKeys()
                        : order != Order.SORTED_WITH_TIES);
    }

    /** Extremes order -0.0 below 0.0. A plan reads ANY_VALUE only for groups with one distinct value. */
    private static boolean ignoresRowOrder(AggregateCall call) {
        return switch (call.function()) {
            case MIN, MAX, ANY_VALUE -> true;
            case POWER_SUMS -> false;
            default -> call.type().getLayout() != Layout.DOUBLE;
        };
    }

    private boolean isSorted() {
        return order == Order.TOTAL || order == Order.SORTED_WITH_TIES;
    }

    private boolean isVolatile(@Nullable Expression expression) {
        return expression != null
                && !volatileColumns.isEmpty()
                && Expressions.findColumns(expression).stream().anyMatch(volatileColumns::contains);
    }

    private boolean isVolatile(List<Integer> probeOutputs, int outputIndex) {
        return outputIndex < probeOutputs.size() && volatileColumns.contains(probeOutputs.get(outputIndex));
    }

    private static Set<Integer> findColumns(PlanNode step, IntPredicate predicate) {
        return IntStream.range(0, step.getOutputTypes().size())
                .filter(predicate)
                .boxed()
                .collect(Collectors.toSet());
    }
}
