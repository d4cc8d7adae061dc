package dev.zaffre.protocol.monitor;

import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.cluster.WorkerSummary;
import dev.zaffre.coordinator.history.SystemTables;
import dev.zaffre.spool.Spool;
import dev.zaffre.spool.SpoolUsage;
import dev.zaffre.table.command.TableChanges;
import java.util.List;
import java.util.stream.Stream;

/** The body of {@code GET /v1/cluster}; {@code user} is the name of the client that asked. */
public record ClusterSummary(
        String coordinatorId,
        boolean ready,
        String user,
        SpoolSummary spool,
        List<WorkerSummary> workers,
        List<String> warnings,
        List<TableChanges.RunningCommand> loads) {
    public record SpoolSummary(
            long memoryBytes, long memoryLimit, long diskBytes, long diskLimit, long committedBytes) {}

    public static ClusterSummary create(
            String coordinatorId,
            boolean isReady,
            User user,
            Spool spool,
            List<WorkerSession> workers,
            SystemTables systemTables) {
        SpoolUsage usage = spool.getUsage();
        return new ClusterSummary(
                coordinatorId,
                isReady,
                user.name(),
                new SpoolSummary(
                        usage.memoryBytes(),
                        spool.getMemoryLimit(),
                        usage.diskBytes(),
                        spool.getDiskLimit(),
                        usage.committedBytes()),
                Stream.concat(
                                workers.stream().map(WorkerSession::createSummary),
                                systemTables.listAbsentWorkerIds().stream()
                                        .map(id -> new WorkerSummary(id, "", WorkerSummary.State.ABSENT, 0, 0, 0, 0)))
                        .toList(),
                systemTables.listWarnings(user),
                systemTables.listLoads(user));
    }
}
