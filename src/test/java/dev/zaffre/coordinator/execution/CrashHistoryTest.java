package dev.zaffre.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.FinalFailure;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class CrashHistoryTest {
    private static final Duration RUN_TIME = Duration.ofSeconds(2);

    private final CrashHistory history = new CrashHistory();
    private final Set<String> absentIds = new HashSet<>();

    @Test
    void aStageFailsIfAWorkerAlsoEndsDuringItsIsolatedAttempt() {
        assertThat(endWorker("worker-0", RUN_TIME)).isZero();
        assertThat(endWorker("worker-1", RUN_TIME)).isGreaterThan(RUN_TIME);
        absentIds.clear();

        assertThatThrownBy(() -> endWorker("worker-0", RUN_TIME))
                .isInstanceOf(FinalFailure.class)
                .hasMessageContaining("[worker-0, worker-1]");
    }

    @Test
    void aSuspectThatOutlastsItsTurnSurvivesAnotherLoss() {
        endWorker("worker-0", RUN_TIME);
        Duration isolationTime = endWorker("worker-1", RUN_TIME);

        assertThat(endWorker("worker-2", isolationTime.plusSeconds(1))).isGreaterThan(isolationTime);
    }

    @Test
    void lossesOfOneWorkerAtATimeAreLimitedOnlyWithoutProgress() {
        for (int lossCount = 0; lossCount < 21; lossCount++) {
            if (lossCount % 7 == 0) {
                history.clear();
            }
            assertThat(endWorker("worker-" + lossCount % 3, RUN_TIME)).isZero();
            absentIds.clear();
        }

        assertThatThrownBy(() -> endWorker("worker-0", RUN_TIME)).isInstanceOf(FinalFailure.class);
    }

    @Test
    void aCancelledSuspectDoesNotLetTheNextOneStartEarly() {
        CrashIsolation isolation = new CrashIsolation();
        CompletableFuture<Void> firstTurnEnd = new CompletableFuture<>();
        isolation.awaitTurn(new QueryScope(QueryOwner.SYSTEM), firstTurnEnd);
        QueryScope cancelled = new QueryScope(QueryOwner.SYSTEM);
        cancelled.cancel();
        assertThatThrownBy(() -> isolation.awaitTurn(cancelled, CompletableFuture.completedFuture(null)))
                .hasMessageContaining("cancelled");

        CompletableFuture<Void> thirdTurn = CompletableFuture.runAsync(
                () -> isolation.awaitTurn(new QueryScope(QueryOwner.SYSTEM), new CompletableFuture<Void>()),
                Thread::startVirtualThread);

        assertThat(thirdTurn).failsWithin(Duration.ofMillis(200)).withThrowableOfType(TimeoutException.class);
        firstTurnEnd.complete(null);
        assertThat(thirdTurn).succeedsWithin(Duration.ofMinutes(1));
    }

    /** Returns the isolation time of the next attempt. */
    private Duration endWorker(String workerId, Duration runTime) {
        try (Transport transport = TestNodes.startTransport(workerId)) {
            WorkerSession worker = RetryPolicyTest.createSession(transport);
            worker.getConnection().close("killed");
            absentIds.add(workerId);
            history.recordLoss(List.of(worker), runTime);
            return history.checkNextAttempt(absentIds::contains);
        }
    }
}
