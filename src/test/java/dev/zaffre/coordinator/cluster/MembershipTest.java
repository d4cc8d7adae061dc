package dev.zaffre.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.coordinator.retry.WorkerHealth;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void aDuplicateIdDoesNotDisplaceAWorkerThatIsCutOffFromAnother() {
        try (Transport coordinator = TestNodes.startTransport("coordinator-0");
                Transport peer = TestNodes.startTransport("worker-0");
                Transport original = TestNodes.startTransport("worker-1");
                Transport duplicate = TestNodes.startTransport("worker-1")) {
            Configuration configuration = TestNodes.createOptions(
                            "coordinator-0", Map.of("cluster.suspicion_timeout", "9s"))
                    .configuration();
            Membership membership = new Membership(coordinator, configuration, new Metrics(), _ -> false, _ -> false);
            assertThat(sendJoin(peer, coordinator)).succeedsWithin(TIMEOUT);
            assertThat(sendJoin(original, coordinator)).succeedsWithin(TIMEOUT);
            List<WorkerSession> workers = membership.listWorkers();

            membership.recordBrokenLink("worker-0", original.getAddress());

            assertThat(membership.listUnresponsiveWorkerIds()).containsExactly("worker-1");
            assertThat(sendJoin(duplicate, coordinator))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("already has the id");
            assertThat(membership.listWorkers()).isEqualTo(workers);
        }
    }

    @Test
    void anAbsenceLastsFromTheLossOfAWorkerUntilItJoinsAgain() {
        try (Transport coordinator = TestNodes.startTransport("coordinator-0");
                Transport worker = TestNodes.startTransport("worker-0");
                Transport restartedWorker = TestNodes.startTransport("worker-0")) {
            Configuration configuration = TestNodes.createOptions(
                            "coordinator-0", Map.of("cluster.suspicion_timeout", "9s"))
                    .configuration();
            Membership membership = new Membership(coordinator, configuration, new Metrics(), _ -> false, _ -> false);
            WorkerHealth health = new WorkerHealth(new SimulatedClock());
            membership.trackHealth(health, _ -> "rack-0");
            CompletableFuture<WorkerSession> loss = new CompletableFuture<>();
            membership.addLossListener(loss::complete);
            assertThat(sendJoin(worker, coordinator)).succeedsWithin(TIMEOUT);
            assertThat(health.hasAbsentWorker()).isFalse();

            membership.listWorkers().forEach(session -> session.getConnection().close("lost"));
            assertThat(loss).succeedsWithin(TIMEOUT);
            assertThat(health.hasAbsentWorker()).isTrue();

            assertThat(sendJoin(restartedWorker, coordinator)).succeedsWithin(TIMEOUT);
            assertThat(health.hasAbsentWorker()).isFalse();
        }
    }

    private static CompletableFuture<Empty> sendJoin(Transport worker, Transport coordinator) {
        return worker.connect(coordinator.getAddress())
                .call(ControlMessages.JOIN, new Join(worker.getAddress(), 1, 1 << 30, false), TIMEOUT);
    }
}
