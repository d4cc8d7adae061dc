package dev.zaffre.coordinator.retry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetryBudgetTest {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(11);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    private final SimulatedClock clock = new SimulatedClock();
    private final WorkerHealth health = new WorkerHealth(clock);
    private final RetryBudget budget = new RetryBudget(health, LOOKUP_TIMEOUT);
    private int attemptCount;

    @Test
    void anErrorOfTheQueryItselfIsNotRetried() {
        assertThatThrownBy(() -> failAttempt(ErrorCode.ARITHMETIC_ERROR, "worker-0", 1))
                .hasMessage("ARITHMETIC_ERROR");
        assertThatThrownBy(() -> budget.recordFailure(new FinalFailure(ErrorCode.WORKER_LOST, "final"), null, 0))
                .hasMessage("final");
    }

    @ParameterizedTest
    @CsvSource({
        "WORKER_LOST, 0, 11, 16",
        "WORKER_LOST, 6, 8, 48",
        "WORKER_LOST, 600, 8, 4800",
        "DISK_FULL, 0, 4, 0",
        "DISK_FULL, 7, 4, 28",
        "DISK_FULL, 600, 8, 4800",
        "DATA_CORRUPT, 1, 17, 17",
        "DATA_CORRUPT, 10, 3, 30",
        "DATA_UNAVAILABLE, 0, 11, 16",
        "LOOKUP_FAILED, 0, 5, 11",
        "LOOKUP_FAILED, 11, 2, 22",
        "LOOKUP_FAILED, 60, 8, 480"
    })
    void failuresThatRecurEndTheQueryAfterBoundedAttempts(
            ErrorCode code, int runSeconds, int expectedAttemptCount, int expectedSeconds) {
        assertThatThrownBy(() -> repeatFailure(code, "worker-0", runSeconds)).hasMessage(code.name());

        assertThat(attemptCount).isEqualTo(expectedAttemptCount);
        assertThat(clock.getTimeSince(0).toSeconds()).isEqualTo(expectedSeconds);
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKER_LOST", "DISK_FULL", "DATA_CORRUPT", "DATA_UNAVAILABLE", "LOOKUP_FAILED", "BUSY"})
    void aFirstFailureIsRetriedAtOnce(ErrorCode code) {
        assertThat(failAttempt(code, "worker-0", 0).checkDue()).isTrue();
    }

    @Test
    void progressRefillsTheBudgetAndKeepsTheFaultyWorkers() {
        for (int count = 0; count < 100; count++) {
            assertThat(failAttempt(ErrorCode.WORKER_LOST, "worker-1", 3).checkDue())
                    .isTrue();
            assertThat(failAttempt(ErrorCode.DISK_FULL, "worker-0", 3).checkDue())
                    .isTrue();
            budget.recordProgress();
        }

        assertThat(budget.listFaultyWorkers()).containsExactly("worker-0");
    }

    @Test
    void aRefusedLookupIsRetriedOnceAndDoesNotWaitForTheLookupTimeout() {
        ZaffreException refusal = new ZaffreException(ErrorCode.LOOKUP_FAILED, "A lookup failed: x");
        assertThat(budget.recordFailure(refusal, "worker-0", 0).checkDue()).isTrue();

        assertThatThrownBy(() -> budget.recordFailure(refusal, "worker-1", 0).checkDue())
                .isSameAs(refusal);
    }

    @Test
    void theTimeInAQueueCountsTowardTheLookupTimeout() {
        clock.advanceTime(Duration.ofSeconds(20));

        assertThatThrownBy(() -> repeatFailure(ErrorCode.LOOKUP_FAILED, "worker-0", 1))
                .hasMessage("LOOKUP_FAILED");

        assertThat(clock.getTimeSince(0)).hasSeconds(22);
    }

    @Test
    void aBackupCountsAsTheOneRetryOfALookup() {
        ZaffreException failure = createFailure(ErrorCode.LOOKUP_FAILED);
        clock.advanceTime(LOOKUP_TIMEOUT);
        assertThat(budget.allowsBackup(failure, "worker-0")).isTrue();
        budget.recordBackup(failure, "worker-0", 0);

        assertThat(budget.allowsBackup(failure, "worker-1")).isFalse();
        assertThatThrownBy(() -> budget.recordFailure(failure, "worker-1", 0).checkDue())
                .isSameAs(failure);
    }

    @Test
    void concurrentSubqueriesCountOneFaultOnce() {
        clock.advanceTime(LOOKUP_TIMEOUT);
        for (int count = 0; count < 20; count++) {
            assertThat(budget.recordFailure(createFailure(ErrorCode.LOOKUP_FAILED), "worker-0", 0)
                            .checkDue())
                    .isTrue();
        }
    }

    @Test
    void aQueryAvoidsTheRecentFaultsOfOtherQueriesOnceItHasTheSameError() {
        RetryBudget other = new RetryBudget(health, LOOKUP_TIMEOUT);
        other.recordFailure(createFailure(ErrorCode.DISK_FULL), "expired", 0);
        clock.advanceTime(Duration.ofSeconds(20));
        other.recordFailure(createFailure(ErrorCode.DISK_FULL), "full", 0);
        other.recordFailure(createFailure(ErrorCode.DATA_CORRUPT), "damaged", 0);
        assertThat(budget.listFaultyWorkers()).isEmpty();

        failAttempt(ErrorCode.DISK_FULL, "worker-0", 20);

        assertThat(budget.listFaultyWorkers()).containsExactly("worker-0", "full");
    }

    @ParameterizedTest
    @CsvSource({"DISK_FULL, 0", "DISK_FULL, 4", "LOOKUP_FAILED, 0", "LOOKUP_FAILED, 11"})
    void aQueryOnAFaultyWorkerWaitsForAnAbsentReplicaWithinThirtySeconds(ErrorCode code, int runSeconds) {
        health.recordState("replica", false);

        assertThatThrownBy(() -> repeatFailure(code, "worker-0", runSeconds)).hasMessage(code.name());

        assertThat(clock.getTimeSince(0)).isBetween(Duration.ofSeconds(16), Duration.ofSeconds(30));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theReturnOfAReplicaPermitsAnotherAttempt(boolean returnsDuringAttempt) {
        failAttempt(ErrorCode.LOOKUP_FAILED, "worker-0", 11);
        clock.advanceTime(Duration.ofSeconds(15));
        health.recordState("replica", false);
        clock.schedule(Duration.ofSeconds(returnsDuringAttempt ? 3 : 15), () -> health.recordState("replica", true));

        waitUntilDue(failAttempt(ErrorCode.LOOKUP_FAILED, "worker-0", 8));

        assertThat(health.hasAbsentWorker()).isFalse();
        assertThatThrownBy(
                        () -> failAttempt(ErrorCode.LOOKUP_FAILED, "replica", 8).checkDue())
                .hasMessage("LOOKUP_FAILED");
    }

    @Test
    void aWorkerThatKeepsReturningAddsBoundedAttempts() {
        for (int second = 1; second < 1000; second++) {
            clock.schedule(Duration.ofSeconds(second), () -> health.recordJoin("replica", ""));
        }

        assertThatThrownBy(() -> repeatFailure(ErrorCode.DISK_FULL, "worker-0", 2))
                .hasMessage("DISK_FULL");

        assertThat(attemptCount).isEqualTo(12);
    }

    @Test
    void aMissingFileFailsTheQueryAfterTheOutageTimeoutDespiteFurtherLosses() {
        clock.schedule(Duration.ofSeconds(15), () -> health.recordState("worker-2", false));

        assertThatThrownBy(() -> repeatFailure(ErrorCode.DATA_UNAVAILABLE, null, 0))
                .isInstanceOf(FinalFailure.class);

        assertThat(clock.getTimeSince(0).toSeconds()).isEqualTo(16);
    }

    @ParameterizedTest
    @CsvSource({"false, 30", "true, 38"})
    void theWaitsForSeveralFaultsShareOneLimitThatLeavesANewFaultTenSeconds(boolean isWorkerLost, int expectedSeconds) {
        while (clock.getTimeSince(0).toSeconds() < 28) {
            waitUntilDue(failAttempt(ErrorCode.DATA_UNAVAILABLE, null, 0));
            if (clock.getTimeSince(0).toSeconds() == 14) {
                budget.recordPlacement();
            }
        }
        health.recordState("worker-0", !isWorkerLost);

        assertThatThrownBy(() -> repeatFailure(ErrorCode.WORKER_LOST, "worker-0", 0))
                .hasMessage("WORKER_LOST");
        assertThat(clock.getTimeSince(0).toSeconds()).isEqualTo(expectedSeconds);
    }

    @Test
    void aPlacedAttemptEndsAnOutage() {
        for (int second = 0; second < 60; second++) {
            waitUntilDue(failAttempt(ErrorCode.DATA_UNAVAILABLE, null, 1));
            if (second % 12 == 11) {
                budget.recordPlacement();
                assertThat(budget.isBlocked()).isFalse();
            }
        }
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "worker-0")
    void aQueryThatHasOutlastedTheLossOfAllWorkersWaitsAgainAtTheNextLoss(@Nullable String lostWorkerId) {
        clock.schedule(Duration.ofSeconds(15), () -> health.recordJoin("worker-0", ""));
        while (clock.getTimeSince(0).toSeconds() < 15) {
            waitUntilDue(failAttempt(ErrorCode.WORKER_LOST, null, 0));
        }
        budget.recordPlacement();
        clock.advanceTime(Duration.ofSeconds(9));
        health.recordState("worker-0", false);
        long lossNanos = clock.getNanos();

        assertThatThrownBy(() -> repeatFailure(ErrorCode.WORKER_LOST, lostWorkerId, 0))
                .hasMessage("WORKER_LOST");

        assertThat(clock.getTimeSince(lossNanos)).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(17));
    }

    @Test
    void aQueryThatHasAwaitedAnImageSinceAnOutageWaitsAgainAtTheNextLoss() {
        clock.schedule(Duration.ofSeconds(15), () -> health.recordJoin("worker-0", ""));
        while (clock.getTimeSince(0).toSeconds() < 15) {
            waitUntilDue(failAttempt(ErrorCode.WORKER_LOST, null, 0));
        }
        clock.schedule(Duration.ofSeconds(9), () -> health.recordState("worker-0", false));

        waitUntilDue(failAttempt(ErrorCode.WORKER_LOST, null, 9));

        assertThatThrownBy(() -> repeatFailure(ErrorCode.WORKER_LOST, null, 0)).hasMessage("WORKER_LOST");
        assertThat(clock.getTimeSince(0).minusSeconds(24)).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(17));
    }

    @Test
    void workersThatKeepReturningEndABoundedNumberOfOutages() {
        assertThatThrownBy(() -> {
                    while (attemptCount < 1000) {
                        waitUntilDue(failAttempt(ErrorCode.WORKER_LOST, null, 0));
                        clock.advanceTime(Duration.ofSeconds(1));
                        health.recordJoin("worker-0", "");
                        budget.recordPlacement();
                    }
                })
                .hasMessage("WORKER_LOST");

        assertThat(clock.getTimeSince(0)).isBetween(RetryBudget.OUTAGE_TIMEOUT, Duration.ofSeconds(30));
    }

    @Test
    void slowBuildsThatFindNoCopyEndTheQuery() {
        assertThatThrownBy(() -> repeatFailure(ErrorCode.DATA_UNAVAILABLE, null, 10))
                .hasMessage("DATA_UNAVAILABLE");

        assertThat(attemptCount).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"false, DATA_CORRUPT, 0", "true, DATA_UNAVAILABLE, 16"})
    void theLastDamagedCopyFailsTheQueryUnlessAReplicaIsAbsent(
            boolean isAbsent, String expectedError, int expectedSeconds) {
        health.recordState("replica", !isAbsent);
        failAttempt(ErrorCode.DATA_CORRUPT, "worker-0", 0);

        assertThatThrownBy(() -> repeatFailure(ErrorCode.DATA_UNAVAILABLE, null, 0))
                .hasMessage(expectedError);

        assertThat(clock.getTimeSince(0).toSeconds()).isEqualTo(expectedSeconds);
    }

    @Test
    void eachReschedulingNeedsALongerAttempt() {
        assertThat(budget.allowsRescheduling(Duration.ZERO)).isTrue();
        for (int count = 0; count < 3; count++) {
            budget.recordRescheduling();
        }

        assertThat(budget.allowsRescheduling(Duration.ofSeconds(2))).isFalse();
        assertThat(budget.allowsRescheduling(Duration.ofSeconds(4))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerThatNamesTheQueryBeforeItsLossFailsIt(boolean isSuspectedFirst) {
        budget.recordHeapReport("worker-0");
        assertThat(budget.allowsBackup(createFailure(ErrorCode.WORKER_LOST), "worker-0"))
                .isFalse();

        assertThatThrownBy(() -> {
                    if (isSuspectedFirst) {
                        health.recordState("worker-0", false);
                        budget.recordRescheduling();
                    } else {
                        failAttempt(ErrorCode.WORKER_LOST, "worker-0", 1);
                    }
                })
                .isInstanceOf(FinalFailure.class)
                .hasMessageContaining("exhausting its heap");
    }

    @ParameterizedTest
    @CsvSource({"worker-0, 10", "worker-1, 1"})
    void aReportBlamesNoLaterLossAndNoneOfAnotherWorker(String lostWorkerId, int runSeconds) {
        budget.recordHeapReport("worker-0");

        assertThat(failAttempt(ErrorCode.WORKER_LOST, lostWorkerId, runSeconds).checkDue())
                .isTrue();
    }

    @Test
    void twoCrashReportsOfItsOwnAttemptsFailAQuery() {
        budget.recordAttempt("first");
        budget.recordAttempt("second");
        health.recordCrash("worker-0", "first");
        health.recordCrash("worker-0", "first");
        health.recordCrash("worker-1", "another query's");
        budget.recordPlacement();
        Retry retry = failAttempt(ErrorCode.WORKER_LOST, "worker-0", 1);
        assertThat(retry.checkDue()).isTrue();

        health.recordCrash("worker-0", "second");

        assertThatThrownBy(retry::checkDue).isInstanceOf(FinalFailure.class);
        assertThatThrownBy(budget::recordPlacement).hasMessageContaining("crashed in tasks of this query");
    }

    @ParameterizedTest
    @CsvSource({"'', 1, 14", "rack, 1, 0", "'', 0, 0"})
    void onlySeparateLossesInThreeFailureDomainsMakeAQueryWaitForCrashReports(
            String rack, int runSeconds, int expectedWaitSeconds) {
        Retry retry = Retry.AT_ONCE;
        for (String workerId : List.of("worker-0", "worker-1", "worker-2")) {
            health.recordJoin(workerId, rack);
            health.recordState(workerId, false);
            retry = failAttempt(ErrorCode.WORKER_LOST, workerId, runSeconds);
        }
        long startNanos = clock.getNanos();

        waitUntilDue(retry);

        assertThat(clock.getTimeSince(startNanos).toSeconds()).isEqualTo(expectedWaitSeconds);
    }

    @Test
    @ExpectedToFail("Only an attempt shows whether the next replica has the fault too")
    void aSlowQueryFailsWithinThirtySecondsOfItsFirstFailure() {
        assertThatThrownBy(() -> repeatFailure(ErrorCode.DISK_FULL, "worker-0", 25))
                .hasMessage("DISK_FULL");

        assertThat(clock.getTimeSince(0).toSeconds() - 25).isLessThanOrEqualTo(30);
    }

    /** The loss is detected at once or after a lease, and the query may leave its queue meanwhile. */
    @ParameterizedTest
    @CsvSource({"0, 60", "10, 60", "0, 24"})
    void aQueuedQueryWithASubqueryFailsWithinThirtySecondsOfAnOutage(int detectionSeconds, int startSeconds) {
        ZaffreException failure = createFailure(ErrorCode.DATA_UNAVAILABLE);
        health.recordState("worker-0", false);
        clock.advanceTime(Duration.ofSeconds(detectionSeconds));

        assertThatThrownBy(() -> {
                    for (int second = detectionSeconds; second < 60; second += 2) {
                        if (second < startSeconds) {
                            budget.recordPossibleBlockage(failure);
                        } else {
                            budget.recordBlockage(failure);
                        }
                        clock.advanceTime(Duration.ofSeconds(2));
                    }
                })
                .hasMessage("DATA_UNAVAILABLE");

        assertThat(clock.getTimeSince(0).toSeconds()).isEqualTo(28);
    }

    @Test
    void theBuildsOfOneImageShareTheirLossesAndCrashReports() {
        Supplier<RetryBudget> builds = () -> RetryBudget.createForSharedBuild(health, LOOKUP_TIMEOUT, "product");
        for (int index = 0; index < 3; index++) {
            RetryBudget build = builds.get();
            assertThat(build.allowsBuild()).isTrue();
            build.recordAttempt("attempt-" + index);
            clock.advanceTime(Duration.ofSeconds(1));
            health.recordState("worker-" + index, false);
            var _ = build.recordFailure(createFailure(ErrorCode.WORKER_LOST), "worker-" + index, 0);
        }
        assertThat(builds.get().allowsBuild()).isFalse();
        clock.advanceTime(RetryBudget.OUTAGE_TIMEOUT);
        assertThat(builds.get().allowsBuild()).isTrue();

        health.recordCrash("worker-0", "attempt-0");
        health.recordCrash("worker-1", "attempt-1");

        assertThatThrownBy(builds.get()::allowsBuild).hasMessageContaining("have crashed");
        assertThat(RetryBudget.createForSharedBuild(health, LOOKUP_TIMEOUT, "store")
                        .allowsBuild())
                .isTrue();
    }

    @Test
    void whileTheStoreIsDownOneQueryASecondProbesIt() {
        List<Retry> retries = IntStream.range(0, 20)
                .mapToObj(index -> new RetryBudget(health, LOOKUP_TIMEOUT)
                        .recordFailure(createFailure(ErrorCode.LOOKUP_FAILED), "worker-" + index % 3, 0))
                .toList();
        assertThat(budget.allowsBackup(createFailure(ErrorCode.LOOKUP_FAILED), "worker-0"))
                .isFalse();
        assertThat(retries.stream().filter(Retry::checkDue).count()).isEqualTo(1);
        clock.advanceTime(Duration.ofSeconds(1));
        assertThat(retries.stream().filter(Retry::checkDue).count()).isEqualTo(1);

        health.recordLookupSuccess();

        assertThat(retries).allMatch(Retry::checkDue);
    }

    @Test
    void aWaitingQueryFailsOnlyWhileTheAttemptsOfOthersConfirmAnOutageOfTheStore() {
        clock.advanceTime(LOOKUP_TIMEOUT);
        for (int second = 0; second <= 5; second++) {
            budget.checkStore();
            health.recordFault("worker-" + second % 2, FailureRule.LOOKUP_TIMEOUT);
            clock.advanceTime(Duration.ofSeconds(1));
        }

        assertThatThrownBy(budget::checkStore).hasFieldOrPropertyWithValue("code", ErrorCode.LOOKUP_FAILED);
        new RetryBudget(health, LOOKUP_TIMEOUT).checkStore();
        clock.advanceTime(Duration.ofSeconds(3));
        budget.checkStore();

        health.recordLookupSuccess();
        clock.advanceTime(Duration.ofSeconds(1));
        List.of("worker-0", "worker-1").forEach(id -> health.recordFault(id, FailureRule.LOOKUP_TIMEOUT));
        budget.checkStore();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 9, 14})
    void anOutageOfTheStoreThatFollowsAnotherFailsNoQueryInItsFirstTenSeconds(int ageSeconds) {
        assertThat(measureSecondOutage(ageSeconds, health::recordLookupSuccess)).isBetween(10.0, 28.5 - ageSeconds);
    }

    @Test
    @ExpectedToFail("No node can tell two outages from one unless a query completes between them")
    void anUnnoticedRecoveryOfTheStoreStartsANewOutage() {
        assertThat(measureSecondOutage(5, () -> {})).isGreaterThanOrEqualTo(10);
    }

    @Test
    void aRecoveryOfTheStoreEndsEveryBackoff() {
        List.of("worker-0", "worker-1", "worker-0").forEach(id -> failAttempt(ErrorCode.LOOKUP_FAILED, id, 0));
        Retry retry = failAttempt(ErrorCode.LOOKUP_FAILED, "worker-1", 0);
        clock.advanceTime(Duration.ofSeconds(1));
        assertThat(retry.checkDue()).isFalse();

        health.recordLookupSuccess();

        assertThat(retry.checkDue()).isTrue();
    }

    /** Returns when a query fails whose workers miss a recovery of 1.5 s, in seconds from its end. It is {@code ageSeconds} old at its start. */
    private double measureSecondOutage(int ageSeconds, Runnable completeOtherQuery) {
        List.of("worker-0", "worker-1").forEach(id -> health.recordFault(id, FailureRule.LOOKUP_TIMEOUT));
        clock.advanceTime(Duration.ofSeconds(ageSeconds));
        completeOtherQuery.run();
        clock.advanceTime(Duration.ofMillis(1500));
        long outageNanos = clock.getNanos();
        assertThatThrownBy(() -> repeatFailure(ErrorCode.LOOKUP_FAILED, "worker-0", 0))
                .hasMessage("LOOKUP_FAILED");
        return (double) clock.getTimeSince(outageNanos).toMillis() / 1000;
    }

    @Test
    void aRackIsFailingOnceTwoOfItsWorkersAreAbsent() {
        IntStream.range(0, 9).forEach(index -> health.recordJoin("worker-" + index, "rack-" + index % 3));
        health.recordState("worker-0", false);
        health.recordState("worker-1", false);
        assertThat(health.listWorkersOfFailingRacks()).isEmpty();

        health.recordState("worker-3", false);
        assertThat(health.listWorkersOfFailingRacks()).containsExactlyInAnyOrder("worker-0", "worker-3", "worker-6");

        clock.advanceTime(Duration.ofSeconds(31));
        assertThat(health.listWorkersOfFailingRacks()).isEmpty();
    }

    private void repeatFailure(ErrorCode code, @Nullable String workerId, int runSeconds) {
        while (attemptCount < 1000) {
            waitUntilDue(failAttempt(code, workerId, runSeconds));
        }
    }

    private void waitUntilDue(Retry retry) {
        while (!retry.checkDue()) {
            clock.advanceTime(POLL_INTERVAL);
        }
    }

    private Retry failAttempt(ErrorCode code, @Nullable String workerId, int runSeconds) {
        attemptCount++;
        long startNanos = clock.getNanos();
        clock.advanceTime(Duration.ofSeconds(runSeconds));
        return budget.recordFailure(createFailure(code), workerId, startNanos);
    }

    private static ZaffreException createFailure(ErrorCode code) {
        return new ZaffreException(code, code.name());
    }
}
