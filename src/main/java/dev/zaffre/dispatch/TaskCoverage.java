package dev.zaffre.dispatch;

import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.LimitOperator;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** Computes what the end marker of one task accounts for. Only that task calls it. */
final class TaskCoverage {
    private final TaskGroup group;
    private final List<LimitOperator> limits = new ArrayList<>();

    /** The index of the first step that emits nothing before its input ends, or the step count. */
    private final int blockingStepIndex;

    private final List<PlanNode> steps;

    TaskCoverage(TaskGroup group) {
        this.group = group;
        steps = group.root().listSteps();
        blockingStepIndex =
                (int) steps.stream().takeWhile(step -> !isBlocking(step)).count();
    }

    /** Tracks the limits that can stop the source. The last of {@code factories} is that of the last step. */
    void trackLimits(List<OperatorFactory> factories) {
        for (int stepIndex = 0; stepIndex < blockingStepIndex; stepIndex++) {
            if (steps.get(stepIndex) instanceof PlanNode.Limit) {
                int index = stepIndex + factories.size() - steps.size();
                OperatorFactory factory = factories.get(index);
                factories.set(index, context -> {
                    limits.add((LimitOperator) factory.createOperator(context));
                    return limits.getLast();
                });
            }
        }
    }

    /** Returns {@code sourceCoverage}, marked as limited if a step needed no more of a source that had not ended. */
    SplitCoverage computeCoverage(boolean hasSourceEnded, SplitCoverage sourceCoverage) {
        boolean isLimited = !hasSourceEnded
                && (limits.stream().anyMatch(LimitOperator::isSatisfied)
                        || steps.stream().anyMatch(TaskCoverage::mayIgnoreInput));
        return isLimited ? sourceCoverage.add(SplitCoverage.ofLimit(group.fragmentId())) : sourceCoverage;
    }

    private static boolean isBlocking(PlanNode step) {
        return step instanceof PlanNode.Sort || (step instanceof PlanNode.Aggregate aggregate && !aggregate.partial());
    }

    /** A build reads nothing if its worker already has the image. */
    private static boolean mayIgnoreInput(PlanNode step) {
        return switch (step) {
            case PlanNode.BuildImage _ -> true;
            case PlanNode.Sort sort -> sort.limit() == 0;
            case PlanNode.Limit limit -> limit.limit() == 0;
            default -> false;
        };
    }
}
