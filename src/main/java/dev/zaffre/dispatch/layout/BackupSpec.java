package dev.zaffre.dispatch.layout;

import java.util.List;
import java.util.Set;

/**
 * How a backup attempt differs from the primary attempt, whose {@link LayoutSpec} it shares.
 *
 * @param replacedWorkers the workers that the backup does not depend on
 * @param replicaScans the scans that read the splits of {@code replacedWorkers}
 * @param shift by how many indexes every relay, reducer and single task moves; with 0, only those of replaced workers move
 * @param bypassesRelays always true; a node of cluster version 11 computes another layout without it
 * @param receivedInputs the inputs of the primary root task whose streams the coordinator has retained completely
 */
public record BackupSpec(
        String primaryAttemptId,
        Set<Integer> replacedWorkers,
        List<ReplicaScan> replicaScans,
        int shift,
        boolean bypassesRelays,
        Set<Integer> receivedInputs) {
    /** Tasks on {@code workerIndex} that read its part of the splits of {@code replacedIndex}. */
    public record ReplicaScan(int fragmentId, int replacedIndex, int workerIndex, int taskCount) {}
}
