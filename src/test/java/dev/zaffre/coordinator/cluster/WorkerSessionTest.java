package dev.zaffre.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.SystemClock;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.LinkProbe;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerSessionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final List<String> failedDiskWorkerIds = new CopyOnWriteArrayList<>();
    private final List<Transport> transports =
            Stream.of("a", "b", "c").map(TestNodes::startTransport).toList();
    private final List<WorkerSession> workers = transports.stream()
            .map(transport -> new WorkerSession(
                    transport.connect(transport.getAddress()),
                    new Join(transport.getAddress(), 1, 1 << 30, false),
                    SystemClock.INSTANCE,
                    Duration.ofSeconds(3),
                    _ -> false,
                    failedDiskWorkerIds::contains))
            .toList();

    @AfterEach
    void closeTransports() {
        transports.forEach(Transport::close);
    }

    @Test
    void aWorkerWithAFailedDiskIsAvoidedButNotLost() {
        failedDiskWorkerIds.add("a");

        assertThat(Membership.preferHealthy(workers)).containsExactly(workers.get(1), workers.get(2));
        assertThat(workers.getFirst().isResponsive()).isTrue();
    }

    @Test
    void theSlowStartOfALateWorkerFollowsItsWarmUp() {
        SimulatedClock clock = new SimulatedClock();
        Transport transport = transports.getFirst();
        Join join = new Join(transport.getAddress(), 1, 1 << 30, true);
        WorkerSession worker = new WorkerSession(
                transport.connect(transport.getAddress()), join, clock, Duration.ofSeconds(3), _ -> false, _ -> false);
        long typicalJoinNanos = clock.getNanos() - Duration.ofHours(1).toNanos();

        clock.advanceTime(Duration.ofSeconds(90));
        worker.recordHeartbeat(Heartbeat.IDLE, Duration.ZERO);
        clock.advanceTime(Duration.ofSeconds(15));
        worker.recordHeartbeat(Heartbeat.IDLE, Duration.ZERO);

        assertThat(worker.getShare(typicalJoinNanos, clock.getNanos())).isEqualTo(0.25);
    }

    @Test
    void aWorkerThatIsCutOffIsAvoidedInsteadOfItsPeers() {
        workers.get(0).recordBrokenLink(workers.get(1));
        assertThat(Membership.preferHealthy(workers)).hasSize(2).contains(workers.get(2));

        workers.get(0).recordBrokenLink(workers.get(2));
        assertThat(Membership.preferHealthy(workers)).containsExactly(workers.get(1), workers.get(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theFirstBrokenLinkIdentifiesTheWorkerThatIsCutOff(int cutOffIndex) {
        WorkerSession cutOffWorker = workers.get(cutOffIndex);
        transports.forEach(transport -> transport.registerHandler(
                LinkProbe.PROBE_LINK,
                (_, address, _) -> address.equals(cutOffWorker.getAddress()) || transport.equals(transports.getFirst())
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(Response.of(new LinkProbe.Result(true)))));

        var _ = workers.get(0).diagnoseBrokenLink(workers.get(1), workers).join();

        assertThat(Membership.preferHealthy(workers)).hasSize(2).doesNotContain(cutOffWorker);
    }

    @Test
    void aLinkIsBrokenUntilAProbeSucceeds() {
        List<Integer> healthyCounts = new CopyOnWriteArrayList<>();
        transports.getFirst().registerSyncHandler(LinkProbe.PROBE_LINK, (_, _) -> {
            healthyCounts.add(Membership.preferHealthy(workers).size());
            return new LinkProbe.Result(healthyCounts.size() > 1);
        });

        workers.get(0).recordBrokenLink(workers.get(1));

        Polling.waitUntil("all workers are healthy", () -> workers.stream().allMatch(WorkerSession::isHealthy));
        assertThat(healthyCounts).containsExactly(2, 2);
    }

    @Test
    void aLinkToALostWorkerIsNotHeldAgainstTheReporter() {
        workers.get(2).recordBrokenLink(workers.get(0));
        workers.get(0).getConnection().close("killed");
        assertThat(workers.get(2).isHealthy()).isTrue();
    }

    @Test
    void lateMessagesRaiseTheSuspicionTimeoutButAPauseDoesNot() {
        WorkerSession overloaded = workers.get(0);
        recordSilences(overloaded, 900, 0, 2_000);
        assertThat(overloaded.isLost()).isFalse();

        WorkerSession paused = workers.get(1);
        recordSilences(paused, 5_000, 0);
        assertThat(paused.isLost()).isFalse();
        recordSilences(paused, 1_100);
        assertThat(paused.isLost()).isTrue();
    }

    @Test
    void omittedHeartbeatsAreNotSilence() {
        WorkerSession worker = workers.getFirst();
        worker.recordHeartbeat(Heartbeat.IDLE, Duration.ofMillis(800));

        recordSilences(worker, 1_000, 0, 1_000, 0, 1_700);
        assertThat(worker.isLost()).isFalse();
        recordSilences(worker, 1_900);
        assertThat(worker.isLost()).isTrue();
    }

    private static void recordSilences(WorkerSession worker, long... silenceMillis) {
        for (long millis : silenceMillis) {
            worker.checkSilence(
                    Duration.ofMillis(millis),
                    TIMEOUT,
                    new SharedOutages(Duration.ofMillis(200), System.nanoTime() - TimeUnit.HOURS.toNanos(1)));
        }
    }
}
