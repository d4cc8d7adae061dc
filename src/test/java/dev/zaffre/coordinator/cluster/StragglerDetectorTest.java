package dev.zaffre.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.ScanTimes;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StragglerDetectorTest {
    private final Transport transport = TestNodes.startTransport("worker");
    private final List<WorkerSession> workers = Stream.generate(() -> new WorkerSession(
                    transport.connect(transport.getAddress()),
                    new Join(transport.getAddress(), 1, 1 << 30),
                    _ -> false))
            .limit(5)
            .toList();
    private final StragglerDetector detector = new StragglerDetector(() -> workers);

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    @Test
    void aWorkerThatIsManyTimesSlowerIsAvoidedButNotTheOneThatReplacesIt() {
        reportTimes(20, 2, 0, 1, 2);
        reportTimes(1_500, 30, 3, 4);

        assertThat(workers).extracting(WorkerSession::isHealthy).containsExactly(true, true, true, false, true);
    }

    @Test
    void theSlowestWorkerOfAnOverloadedClusterIsNotAvoided() {
        reportTimes(20, 2, 0, 1, 2, 3);
        reportTimes(5_000, 6, 4);

        assertThat(workers).allMatch(WorkerSession::isHealthy);
    }

    @Test
    void aSlowWorkerWithoutABacklogIsNotAvoided() {
        reportTimes(20, 2, 0, 1, 2, 3);
        reportTimes(200, 30, 4);

        assertThat(workers).allMatch(WorkerSession::isHealthy);
    }

    private void reportTimes(long latencyMillis, long runMillis, int... workerIndexes) {
        ScanTimes times = new ScanTimes(0, latencyMillis * 1_000_000, runMillis * 1_000_000);
        for (int index : workerIndexes) {
            workers.get(index).recordHeartbeat(new Heartbeat(false, false, 0, 0, times), Duration.ZERO);
            detector.checkWorker(workers.get(index), System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
        }
    }
}
