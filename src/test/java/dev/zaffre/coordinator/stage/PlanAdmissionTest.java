package dev.zaffre.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.coordinator.attempt.AttemptOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanAdmissionTest {
    private static final int WORKER_COUNT = 300;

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
    void theBackoffGrowsWithConsecutiveRejectionsUpToABound() {
        PlanAdmission admission = createAdmission(0);
        AttemptOutcome rejection = new AttemptOutcome.Failed(new ZaffreException(ErrorCode.BUSY, "No memory"), 0);
        List<Long> backoffMillis = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            Permit permit = admission.admitAttempt(0, Permit::whenGranted).resultNow();
            long startNanos = clock.getNanos();
            admission.endAttempt(rejection);
            while (!permit.whenReleased().isDone()) {
                clock.advanceTime(Duration.ofMillis(1));
            }
            backoffMillis.add(clock.getTimeSince(startNanos).toMillis() - WORKER_COUNT);
        }

        assertThat(backoffMillis).containsExactly(20L, 40L, 60L, 80L, 100L, 120L, 140L, 160L, 160L, 160L);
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
                WORKER_COUNT);
    }
}
