package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResourceShareTest {
    private static final long MEMORY_BYTES = 64L << 30;

    @Test
    void pinnedWorkersShareThePinnedCores() {
        ClusterOptions options = createOptions(3, CpuList.parse("0-7,16-23,4"));

        assertThat(ResourceShare.divideMachine(new ResourceShare(32, MEMORY_BYTES), options, Role.WORKER)
                        .cpuCount())
                .isEqualTo(5);
    }

    @Test
    void workersLeaveNoCoreIdle() {
        assertThat(ResourceShare.divideMachine(new ResourceShare(6, MEMORY_BYTES), createOptions(3, null), Role.WORKER)
                        .cpuCount())
                .isEqualTo(2);
    }

    @Test
    void everyNodeGetsACoreAndTheMemoryIsNotOversubscribed() {
        ClusterOptions options = createOptions(100, null);
        ResourceShare machine = new ResourceShare(2, MEMORY_BYTES);

        assertThat(Role.values())
                .allMatch(role ->
                        ResourceShare.divideMachine(machine, options, role).cpuCount() == 1);
        assertThat(Stream.of(Role.values())
                        .mapToLong(role -> options.countNodes(role)
                                * ResourceShare.divideMachine(machine, options, role)
                                        .memoryBytes())
                        .sum())
                .isLessThan(MEMORY_BYTES);
    }

    private static ClusterOptions createOptions(int workerCount, CpuList serverCpus) {
        return new ClusterOptions(
                "data", 1, workerCount, 2, 0, List.of("t:k"), 2, Map.of(), Map.of(), serverCpus, null, "", false, 0);
    }
}
