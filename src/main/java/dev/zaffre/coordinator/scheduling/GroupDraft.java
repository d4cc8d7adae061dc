package dev.zaffre.coordinator.scheduling;

import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.TaskGroup;
import dev.zaffre.dispatch.TaskGroup.Destination;
import dev.zaffre.dispatch.TaskGroup.Input;
import dev.zaffre.dispatch.TaskGroup.Route;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.Split;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A task group that is placed, and whose streams are being connected. */
final class GroupDraft {
    /** Absent for the root, which runs on the coordinator. */
    final @Nullable WorkerSession worker;

    final int taskCount;
    Input input = Input.NONE;
    Route route = Route.RESULT;

    private final PlanNode root;
    private final int firstTaskId;
    private final List<Split> splits;

    GroupDraft(@Nullable WorkerSession worker, PlanNode root, int firstTaskId, int taskCount, List<Split> splits) {
        this.worker = worker;
        this.root = root;
        this.firstTaskId = firstTaskId;
        this.taskCount = taskCount;
        this.splits = splits;
    }

    static int countTasks(List<GroupDraft> groups) {
        return groups.stream().mapToInt(group -> group.taskCount).sum();
    }

    Destination toDestination() {
        return new Destination(worker == null ? null : worker.getAddress(), firstTaskId, taskCount);
    }

    TaskGroup toGroup() {
        return new TaskGroup(root, firstTaskId, taskCount, splits, input, route);
    }
}
