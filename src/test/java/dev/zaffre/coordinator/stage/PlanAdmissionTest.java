package dev.zaffre.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.Workload;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanAdmissionTest {
    private final SimulatedClock clock = new SimulatedClock();
    private final AdmissionController controller =
            new AdmissionController(new Configuration(Map.of("coordinator.running_small_queries", "1")), null, clock);

    @Test
    void aDelayedRetryPrecedesTheNewerQueriesOfItsApplication() {
        long startNanos = clock.getNanos();
        clock.advanceTime(Duration.ofSeconds(4));
        List<CompletableFuture<Permit>> newerPermits = IntStream.rangeClosed(1, 10)
                .mapToObj(connection -> createAdmission(connection).admitAttempt(clock.getNanos(), Permit::whenGranted))
                .toList();

        CompletableFuture<Permit> retry = createAdmission(0).admitAttempt(startNanos, Permit::whenGranted);
        newerPermits.getFirst().resultNow().close();

        assertThat(retry).isDone();
        assertThat(newerPermits.getLast()).isNotDone();
    }

    @Test
    void aLimitWhoseTrialsFailBecomesBatchWork() {
        PlanAdmission admission = createAdmission(0);
        admission.raiseScannedRowCount(1_000_000);
        assertThat(admission.getWorkload().interactive()).isTrue();
        admission.raiseScannedRowCount(1_000_000_000);
        assertThat(admission.getWorkload().interactive()).isFalse();
    }

    private PlanAdmission createAdmission(int connection) {
        QueryOwner owner = new QueryOwner("ann", ResourceGroup.DEFAULT, 0, connection, 0);
        return new PlanAdmission(
                controller,
                owner,
                Workload.SYSTEM,
                controller.getQueues(Workload.SYSTEM),
                /* scannedRowCount= */ 0,
                /* workerCount= */ 300);
    }
}
