package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.history.Fault.Kind;
import dev.zaffre.bench.history.Fault.Target;
import dev.zaffre.cli.cluster.FaultSchedule.PlannedFault;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
    private static final List<Kind> KINDS = List.of(Kind.KILL, Kind.EMPTY_DISK);
    private static final String SPARED_NODE = "worker-2";

    @Test
    void noFaultHitsASparedNode() {
        assertThat(drawFaults(1, 2, KINDS)).flatMap(PlannedFault::nodeIds).containsOnly("worker-0", "worker-1");
    }

    @Test
    void theSeedDeterminesTheFaults() {
        assertThat(drawFaults(1, 2, KINDS)).isEqualTo(drawFaults(1, 2, KINDS)).isNotEqualTo(drawFaults(2, 2, KINDS));
    }

    @Test
    void onlyAnOutageHitsSeveralNodesAndItKeepsTheirDisks() {
        assertThat(drawFaults(1, 2, KINDS))
                .filteredOn(fault -> fault.nodeIds().size() > 1)
                .isNotEmpty()
                .allMatch(fault -> fault.target() == Target.OUTAGE && fault.kind() == Kind.KILL);
    }

    @Test
    void rejectsFaultsThatItCannotInjectOrThatWouldLoseData() {
        assertThatThrownBy(() -> drawFaults(1, 2, List.of(Kind.PARTITION))).hasMessageContaining("PARTITION");
        assertThatThrownBy(() -> drawFaults(1, 1, KINDS)).hasMessageContaining("at least 2 replicas");
    }

    private static List<PlannedFault> drawFaults(long seed, int replicaCount, List<Kind> kinds) {
        List<NodeEntry> workers = IntStream.range(0, 3)
                .mapToObj(index ->
                        new NodeEntry("worker-" + index, Role.WORKER, 0, URI.create(""), null, "", "", "", null))
                .toList();
        ClusterOptions cluster = new ClusterOptions(
                "", 1, 3, replicaCount, 0, List.of(), 1, Map.of(), Map.of(), null, null, "", false, 0);
        Duration duration = Duration.ofSeconds(5);
        FaultSchedule schedule = new FaultSchedule(
                new ClusterState(workers, cluster),
                new FaultSchedule.Options(
                        seed, kinds, List.of(Target.values()), List.of(SPARED_NODE), duration, duration));
        return Stream.generate(schedule::drawFault).limit(30).toList();
    }
}
