package dev.zaffre.coordinator.scheduling;

import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.TaskGroup;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The tasks of one attempt, and the nodes that run them. */
public record TaskLayout(Map<WorkerSession, List<TaskGroup>> groupsByWorker, TaskGroup root) {
    public boolean hasOnlyHealthyWorkers() {
        return groupsByWorker.keySet().stream().allMatch(WorkerSession::isHealthy);
    }

    /** Returns whether a step may finish before its input does, so that the result need not account for every split. */
    public boolean mayEndEarly() {
        return Stream.concat(Stream.of(root), groupsByWorker.values().stream().flatMap(List::stream))
                .flatMap(group -> group.root().listSteps().stream())
                .anyMatch(step -> switch (step) {
                    case PlanNode.Limit _, PlanNode.BuildImage _ -> true;
                    case PlanNode.Sort sort -> sort.limit() == 0;
                    default -> false;
                });
    }
}
