package dev.zaffre.coordinator.scheduling;

import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import java.util.List;

/**
 * Where an attempt runs, and how its control messages travel.
 *
 * @param workers the members of {@code view} that have a task in {@code layout}
 * @param dispatchSpec the specification whose column relays the control messages
 * @param batched whether the attempt's small messages wait to share packets with those of others
 */
public record AttemptPlacement(
        ClusterView view, TaskLayout layout, List<WorkerSession> workers, LayoutSpec dispatchSpec, boolean batched) {}
