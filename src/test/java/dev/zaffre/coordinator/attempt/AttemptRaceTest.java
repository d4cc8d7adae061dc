package dev.zaffre.coordinator.attempt;

import static dev.zaffre.coordinator.attempt.SimulatedCluster.MILLISECOND;
import static dev.zaffre.coordinator.attempt.SimulatedCluster.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.layout.WorkerGrid;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Runs races on a {@link SimulatedCluster}, so a seed determines every event and its time. */
class AttemptRaceTest {
    private static final List<ErrorCode> WORKER_FAULTS = List.of(
            ErrorCode.WORKER_LOST,
            ErrorCode.BUSY,
            ErrorCode.DISK_FULL,
            ErrorCode.LOOKUP_FAILED,
            ErrorCode.DATA_CORRUPT);

    @Property(tries = 500, seed = "1", shrinking = ShrinkingMode.OFF)
    void noRoleOfOneStalledWorkerBlocksTheResult(@ForAll long seed) {
        Random random = new Random(seed);
        int workerCount = 3 + random.nextInt(40);
        SimulatedCluster cluster = new SimulatedCluster(random, workerCount);
        cluster.stallWorker(random.nextInt(workerCount), random.nextLong(8 * MILLISECOND), NEVER);

        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        assertThat(cluster.getNanos()).isLessThan(1_000 * MILLISECOND);
        cluster.assertEveryRowOnce();
    }

    @Property(tries = 300, seed = "2", shrinking = ShrinkingMode.OFF)
    void oneFailedWorkerIsReplacedAtOnce(@ForAll long seed) {
        Random random = new Random(seed);
        int workerCount = 3 + random.nextInt(40);
        SimulatedCluster cluster = new SimulatedCluster(random, workerCount);
        cluster.failWorker(random.nextInt(workerCount), random.nextLong(8 * MILLISECOND), chooseFault(random));

        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        assertThat(cluster.getNanos()).isLessThan(60 * MILLISECOND);
        assertThat(cluster.countBackups()).isLessThanOrEqualTo(1);
        cluster.assertEveryRowOnce();
    }

    @Property(tries = 500, seed = "3", shrinking = ShrinkingMode.OFF)
    void anyFaultsEndInTheExactResultOrInAFailure(@ForAll long seed) {
        Random random = new Random(seed);
        int workerCount = 3 + random.nextInt(40);
        SimulatedCluster cluster = new SimulatedCluster(random, workerCount);
        for (int count = random.nextInt(6); count > 0; count--) {
            long startNanos = random.nextLong(MILLISECOND << random.nextInt(9));
            cluster.stallWorker(
                    random.nextInt(workerCount), startNanos, startNanos + random.nextLong(2_000 * MILLISECOND));
        }
        int failureCount = random.nextInt(5);
        for (int count = failureCount; count > 0; count--) {
            cluster.failWorker(
                    random.nextInt(workerCount),
                    random.nextLong(MILLISECOND << random.nextInt(9)),
                    chooseFault(random));
        }

        AttemptOutcome outcome = cluster.runRace(new HedgePolicy(5, () -> 0));

        assertThat(cluster.countBackups()).isLessThanOrEqualTo(AttemptRace.MAX_BACKUP_COUNT);
        if (failureCount == 0 || !(outcome instanceof AttemptOutcome.Failed)) {
            assertThat(outcome).isInstanceOf(AttemptOutcome.Completed.class);
            cluster.assertEveryRowOnce();
        }
    }

    @Example
    void aWorkerThatWaitsForASlowStoreGetsNoBackup() {
        SimulatedCluster cluster = new SimulatedCluster(new Random(5), 8);
        cluster.delayLookups(4, 500 * MILLISECOND);

        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        assertThat(cluster.countBackups()).isZero();
    }

    @Example
    void theOnlyOneOfManyWorkersThatWaitsForLookupsIsReplacedEarly() {
        SimulatedCluster cluster = SimulatedCluster.createWithGather(new Random(5), 100);
        cluster.delayLookups(4, 500 * MILLISECOND);

        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        assertThat(cluster.getNanos()).isLessThan(200 * MILLISECOND);
        cluster.assertEveryRowOnce();
    }

    @Example
    void theOnlyWorkerThatGetsNoAnswerFromTheStoreIsReplaced() {
        SimulatedCluster cluster = new SimulatedCluster(new Random(5), 8);
        cluster.delayLookups(4, NEVER);

        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        cluster.assertEveryRowOnce();
    }

    @Example
    void theAttemptAfterAnExpiredBackupAvoidsTheFaultyWorker() {
        for (ErrorCode code : List.of(ErrorCode.DISK_FULL, ErrorCode.LOOKUP_FAILED)) {
            SimulatedCluster cluster = new SimulatedCluster(new Random(5), 8);
            cluster.failWorker(0, 0, code);
            cluster.stallWorker(4, 0, NEVER);
            cluster.stallWorker(5, 0, NEVER);
            cluster.stallWorker(6, 0, NEVER);
            cluster.discardOutputs(2, 17_000 * MILLISECOND);

            AttemptOutcome.Failed outcome = (AttemptOutcome.Failed) cluster.runRace(new HedgePolicy(5, () -> 0));

            assertThat(outcome.failure().getCode()).isEqualTo(ErrorCode.WORKER_LOST);
            assertThat(cluster.retries.listFaultyWorkers()).containsExactly("worker-0");
        }
    }

    @Example
    void theFailureOfARunningBackupDoesNotHideThePrimarysFaultyWorker() {
        SimulatedCluster cluster = new SimulatedCluster(new Random(5), 8);
        // A backup replays the outputs of this run.
        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        AttemptRace race =
                new AttemptRace(cluster, cluster.retries, new HedgePolicy(5, () -> 0).recordAttempt(0, 8), () -> 0);
        race.forceBackup(0);
        ZaffreException brokenLink = new ZaffreException(ErrorCode.WORKER_LOST, "no response");

        race.handleEvent(new AttemptEvent.Failed(
                AttemptRace.PRIMARY, 0, new ZaffreException(ErrorCode.LOOKUP_FAILED, "timeout")));
        race.handleEvent(new AttemptEvent.Failed(1, 2, brokenLink));

        assertThat(cluster.retries.listFaultyWorkers()).containsExactly("worker-0");
    }

    @Example
    void hedgesStayWithinTheBudgetAndNeedALateWorker() {
        Random random = new Random(4);
        HedgePolicy policy = new HedgePolicy(5, () -> 0);
        int[] backupCounts = new int[2];
        for (int query = 0; query < 1_000; query++) {
            SimulatedCluster cluster = new SimulatedCluster(random, 8);
            cluster.stallWorker(random.nextInt(8), 0, query % 2 * 5_000 * MILLISECOND);
            assertThat(cluster.runRace(policy)).isInstanceOf(AttemptOutcome.Completed.class);
            backupCounts[query % 2] += cluster.countBackups();
        }

        assertThat(backupCounts[0]).isLessThan(5);
        assertThat(backupCounts[0] + backupCounts[1]).isBetween(280, 2 * (100 + 1_000 * 5 / 100));
    }

    @Example
    void aWideQueryIsHedgedAlthoughMostOfItsAttemptsHaveAStraggler() {
        Random random = new Random(6);
        HedgePolicy policy = new HedgePolicy(5, () -> 0);
        long[] latencies = new long[300];
        int backupCount = 0;
        for (int query = 0; query < latencies.length; query++) {
            SimulatedCluster cluster = SimulatedCluster.createWithGather(random, 300);
            for (int worker = 0; worker < 300; worker++) {
                double medianMillis = random.nextInt(100) == 0 ? 50 : 8;
                double deviation = medianMillis > 8 ? 1 : 0.5;
                cluster.stallWorker(
                        worker, 0, (long) (medianMillis * MILLISECOND * Math.exp(deviation * random.nextGaussian())));
            }
            assertThat(cluster.runRace(policy)).isInstanceOf(AttemptOutcome.Completed.class);
            cluster.assertEveryRowOnce();
            latencies[query] = cluster.getNanos() / MILLISECOND;
            backupCount += cluster.countBackups();
        }
        Arrays.sort(latencies);

        // The slowest worker of a query has a p99 of about 700 ms.
        assertThat(latencies[latencies.length * 99 / 100]).isLessThan(250);
        assertThat(backupCount).isLessThan(latencies.length);
    }

    @Property(tries = 20, seed = "7", shrinking = ShrinkingMode.OFF)
    void aBackupForOneStragglerInvolvesOnlyItsRowAndItsReplicas(@ForAll long seed) {
        Random random = new Random(seed);
        SimulatedCluster cluster = SimulatedCluster.createWithGather(random, 300);
        int straggler = random.nextInt(300);
        cluster.stallWorker(straggler, 0, SimulatedCluster.NEVER);

        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        cluster.assertEveryRowOnce();
        WorkerGrid.Range row = new WorkerGrid(300, 32).findRange(1, straggler);
        assertThat(cluster.getWorkers(1).stream().boxed())
                .allMatch(worker -> row.contains(worker) || Math.floorMod(worker - straggler, 300) <= 2);
    }

    @Example
    void theScansOfAWideQueryAreHedgedEarlyAlthoughItsTailIsUsuallyLong() {
        HedgePolicy policy = new HedgePolicy(5, () -> 0);
        policy.recordAttempt(0, 300).recordTail(2_000 * MILLISECOND);
        SimulatedCluster cluster = SimulatedCluster.createWithGather(new Random(8), 300);
        cluster.useBuckets();
        cluster.setScanTimes(worker -> (worker % 30 == 7 ? 2_000 : 20) * MILLISECOND);

        assertThat(cluster.runRace(policy)).isInstanceOf(AttemptOutcome.Completed.class);
        cluster.assertEveryRowOnce();
        assertThat(cluster.getNanos()).isLessThan(300 * MILLISECOND);
    }

    @Example
    void exceedingALimitIsFinalOnlyWithoutABackup() {
        assertThat(exceedLimit(/* hasBackup= */ false)).isEqualTo(ErrorCode.MEMORY_LIMIT_EXCEEDED);
        assertThat(exceedLimit(/* hasBackup= */ true)).isEqualTo(ErrorCode.BUSY);
    }

    private static ErrorCode exceedLimit(boolean hasBackup) {
        SimulatedCluster cluster = new SimulatedCluster(new Random(5), 8);
        // A backup replays the outputs of this run.
        assertThat(cluster.runRace(new HedgePolicy(5, () -> 0))).isInstanceOf(AttemptOutcome.Completed.class);
        AttemptRace race = new AttemptRace(
                cluster,
                SimulatedCluster.createRetryBudget(),
                new HedgePolicy(5, () -> 0).recordAttempt(0, 8),
                () -> 0);
        if (hasBackup) {
            race.forceBackup(0);
        }
        race.handleEvent(new AttemptEvent.Failed(
                AttemptRace.PRIMARY, 1, new ZaffreException(ErrorCode.MEMORY_LIMIT_EXCEEDED, "Simulated")));
        return ((AttemptOutcome.Failed) race.getOutcome()).failure().getCode();
    }

    private static ErrorCode chooseFault(Random random) {
        return WORKER_FAULTS.get(random.nextInt(WORKER_FAULTS.size()));
    }
}
