package dev.zaffre.coordinator.execution;

import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import java.util.List;
import java.util.random.RandomGenerator;

/** Gives each {@code random()} over the splits of a scan a seed from {@code generator}, so that every attempt draws the same values. */
record RandomSeeds(RandomGenerator generator) {
    QueryPlan addSeeds(QueryPlan plan) {
        List<Fragment> fragments = plan.fragments().stream()
                .map(fragment -> fragment.withRoot(addSeeds(plan, fragment, fragment.root())))
                .toList();
        return plan.withParts(
                plan.images().stream()
                        .map(image -> image.mapPlan(this::addSeeds))
                        .toList(),
                fragments);
    }

    private PlanNode addSeeds(QueryPlan plan, Fragment fragment, PlanNode step) {
        PlanNode previous = step.input();
        if (previous == null) {
            return step;
        }
        PlanNode input = addSeeds(plan, fragment, previous);
        return step instanceof PlanNode.RandomColumn
                        && ResultSequences.keepsSplitOrder(fragment.withRoot(input), /* isLimited= */ false)
                        && input.listSteps().stream().noneMatch(earlier -> dependsOnSubqueryOrder(plan, earlier))
                ? new PlanNode.RandomColumn(input, generator.nextLong() | 1)
                : PlanChains.replaceInput(step, input);
    }

    private static boolean dependsOnSubqueryOrder(QueryPlan plan, PlanNode step) {
        return step instanceof PlanNode.BroadcastJoin join
                && !join.buildOutputs().isEmpty()
                && plan.images().stream()
                        .noneMatch(image -> image instanceof ImageSpec.TableImage && image.id() == join.imageId());
    }
}
