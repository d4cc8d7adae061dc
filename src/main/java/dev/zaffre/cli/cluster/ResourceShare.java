package dev.zaffre.cli.cluster;

/** The cores and the memory that one node of a local cluster may use. */
record ResourceShare(int cpuCount, long memoryBytes) {
    /**
     * Divides a machine among the nodes. Workers split all cores but one for each coordinator, rounded up so that
     * none is idle. Coordinators and simulators work in bursts, so they get more threads than that leaves.
     */
    static ResourceShare divideMachine(ResourceShare machine, ClusterOptions options, Role role) {
        CpuList pinnedCpus = options.getCpus(role);
        int cpuCount = pinnedCpus == null ? machine.cpuCount : pinnedCpus.cpuCount();
        int roleCpuCount = switch (role) {
            case COORDINATOR -> cpuCount / 2;
            case WORKER -> cpuCount - options.coordinatorCount();
            case LOOKUP_SIMULATOR -> pinnedCpus == null ? cpuCount / 8 : cpuCount;
        };
        int memoryPercent = switch (role) {
            case COORDINATOR -> 20;
            case WORKER -> 65;
            case LOOKUP_SIMULATOR -> 10;
        };
        int nodeCount = options.countNodes(role);
        int nodeCpuCount = role == Role.WORKER ? Math.ceilDiv(roleCpuCount, nodeCount) : roleCpuCount / nodeCount;
        return new ResourceShare(Math.max(1, nodeCpuCount), machine.memoryBytes / 100 * memoryPercent / nodeCount);
    }
}
