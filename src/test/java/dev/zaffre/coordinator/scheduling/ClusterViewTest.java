package dev.zaffre.coordinator.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.SystemClock;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.layout.LayoutSpec.Limits;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.SimulatedNetwork;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three workers, of which worker-1 is warming up. */
class ClusterViewTest {
    private final List<Transport> transports = Stream.of("worker-0", "worker-1", "worker-2")
            .map(TestNodes::startTransport)
            .toList();
    private final List<WorkerSession> workers =
            transports.stream().map(ClusterViewTest::createSession).toList();
    private final ClusterView view = new ClusterView(1, workers, SystemClock.INSTANCE);

    @AfterEach
    void closeTransports() {
        transports.forEach(Transport::close);
    }

    @Test
    void aFaultyWorkerRanksBelowOneThatIsWarmingUp() {
        assertThat(view.captureStates(true, Set.of("worker-0"), Set.of()).shares())
                .containsExactly(WorkerStates.UNRESPONSIVE, WorkerStates.AVOIDED, WorkerStates.FULL_SHARE);
    }

    @Test
    void aStragglerRanksWithAWorkerThatIsWarmingUp() {
        assertThat(view.captureStates(true, Set.of(), Set.of("worker-0")).shares())
                .containsExactly(WorkerStates.AVOIDED, WorkerStates.AVOIDED, WorkerStates.FULL_SHARE);
    }

    @Test
    void aFaultyWorkerDoesAllWorkIfTheOthersAreLost() {
        workers.subList(1, 3).forEach(worker -> worker.getConnection().close("lost"));

        assertThat(view.captureStates(true, Set.of("worker-0", "worker-2"), Set.of())
                        .shares())
                .containsExactly(WorkerStates.FULL_SHARE, WorkerStates.LOST, WorkerStates.LOST);
    }

    @Test
    void oneWorkerOfVersion11KeepsTheLayoutsOfThatVersion() {
        assertThat(placeConstantQuery(view).maxStreamCount()).isEqualTo(Limits.DEFAULT_MAX_STREAM_COUNT);

        SimulatedNetwork.setProtocolVersion(workers.getLast().getConnection(), ClusterVersions.SECOND);
        assertThat(placeConstantQuery(new ClusterView(2, workers, SystemClock.INSTANCE))
                        .maxStreamCount())
                .isEqualTo(Limits.VERSION_11);
    }

    private static Limits placeConstantQuery(ClusterView members) {
        Fragment root = new Fragment(
                0,
                new PlanNode.Values(List.of(), List.of()),
                Fragment.Placement.ROOT,
                new Output.Gather(null),
                1,
                null);
        QueryPlan plan = new QueryPlan(List.of(), List.of(), List.of(root), false, 1, 0);
        return new AttemptPlanner(_ -> null, Configuration.DEFAULTS, SystemClock.INSTANCE, () -> 1)
                .placeAttempt(new LayoutRequest(plan, null, Map.of()), members, Set.of(), Set.of(), false, 1)
                .layout()
                .getSpec()
                .limits();
    }

    private static WorkerSession createSession(Transport transport) {
        Join join = new Join(
                transport.getAddress(), 1, 1 << 30, transport.getSelf().nodeId().equals("worker-1"));
        transport.registerSyncHandler(ControlMessages.JOIN, (_, _) -> Empty.INSTANCE);
        Connection connection = transport.connect(transport.getAddress());
        var _ = connection
                .call(ControlMessages.JOIN, join, Duration.ofMinutes(1))
                .join();
        return new WorkerSession(connection, join, SystemClock.INSTANCE, Duration.ofSeconds(3), _ -> false, _ -> false);
    }
}
