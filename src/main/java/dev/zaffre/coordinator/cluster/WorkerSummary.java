package dev.zaffre.coordinator.cluster;

/** A worker as its last heartbeat showed it. The memory is that of queries. */
public record WorkerSummary(
        String id, String address, State state, int threadCount, long taskCount, long memoryBytes, long memoryLimit) {
    /** Only an ACTIVE worker gets work that another could do. */
    public enum State {
        ACTIVE,
        /** Unresponsive, unreachable for other workers, or with a failed disk. */
        SUSPECT,
        DRAINED,
        /** Finishing its tasks after SIGTERM. */
        STOPPING,
        /** Running the synthetic queries of {@code node.warm_up}. */
        WARMING_UP,
        /** Known to the catalog, but not connected. */
        ABSENT
    }
}
