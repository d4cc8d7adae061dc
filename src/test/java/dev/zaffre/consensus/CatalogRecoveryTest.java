package dev.zaffre.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.zaffre.consensus.SimulatedCluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recoveries and diverged histories in simulated time. {@link AppendHistory} checks every read throughout. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
@Tag("slow")
class CatalogRecoveryTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final SimulatedCluster cluster;
    private final AppendHistory history;
    private final Machine first;
    private final Machine second;
    private final List<Machine> workers;

    CatalogRecoveryTest(long seed) {
        cluster = new SimulatedCluster(seed, 2, 3, 0);
        history = new AppendHistory(cluster);
        first = cluster.getMachine("coordinator-0");
        second = cluster.getMachine("coordinator-1");
        workers = cluster.listMachines().subList(2, 5);
        assertAppends(first);
        history.runFor(Duration.ofSeconds(2));
    }

    @Test
    void aQuorumThatReturnsDuringARecoveryConfirmsNothingBeforeItsEnd() {
        workers.forEach(Machine::pause);
        history.runFor(Duration.ofSeconds(5));
        // Voters with full disks respond, but elect no leader until the recovery has read their logs.
        workers.forEach(worker -> worker.isDiskFull = true);
        workers.forEach(Machine::resume);
        CompletableFuture<Boolean> recovery = first.getClient().recoverCluster(Set.of(), true);
        history.runFor(Duration.ofMillis(5_300));

        workers.forEach(worker -> worker.isDiskFull = false);

        CompletableFuture<?> append = history.appendToken(second);
        assertThat(history.runUntil(TIMEOUT, append::isDone)).isTrue();
        assertThat(append).isCompleted();
        assertThat(recovery).isCompletedWithValue(true);
        assertAppends(first);
    }

    @Test
    void aRecoveryHonorsALeaseThatTheVotersExtendedWithoutALeader() {
        second.isDrained = true;
        history.runFor(TIMEOUT);
        assertThat(first.getNode().listVoterIds()).doesNotContain(second.id);
        // Voters with full disks validate leases, but neither commit nor elect a leader.
        cluster.listMachines().forEach(machine -> machine.isDiskFull = true);
        assertThat(history.tryAppend(first, TIMEOUT)).isFalse();
        CompletableFuture<Boolean> recovery = first.getClient().recoverCluster(Set.of(), true);
        history.runFor(Duration.ofMillis(4_500));
        assertThat(second.readVersion()).isPresent();

        cluster.partitionNetwork(List.of(second));
        history.runFor(Duration.ofSeconds(1));
        cluster.listMachines().forEach(machine -> machine.isDiskFull = false);

        assertAppends(first);
        assertThat(recovery).isCompletedWithValue(true);
        assertThat(second.readVersion()).isEmpty();
    }

    @Test
    void aRecoveryWithAMinorityIsRefusedAndItsVotersVoteAgain() {
        first.kill();
        assertAppends(second);
        cluster.listMachines().forEach(Machine::kill);
        first.start();

        assertThat(recoverCluster(first, Set.of(second.id)).exceptionNow())
                .hasMessageContaining("--abandon coordinator-1,worker-0,worker-1,worker-2");

        cluster.listMachines().forEach(Machine::start);
        assertAppends(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInterruptedRecoveryBesideThePreviousReleaseIsNamedAndEndsWithARestartOrARepeat(boolean isRepeated) {
        interruptRecovery(/* isRevocable= */ false);

        assertThat(second.getClient().describeVoters()).contains("a recovery that coordinator-0 has not finished");
        if (isRepeated) {
            assertThat(recoverCluster(second, Set.of())).isCompletedWithValue(true);
        } else {
            first.start();
        }
        assertAppends(second);
    }

    @Test
    void anInterruptedRecoveryEndsWithoutAnOperator() {
        interruptRecovery(/* isRevocable= */ true);

        assertAppends(second);
    }

    @Test
    void fencedVotersOfThePreviousReleaseWaitForASilentRecoveryBecauseItMayContinue() {
        workers.forEach(Machine::pause);
        workers.getFirst().restart(workers.getFirst().disk);
        CompletableFuture<Boolean> recovery = first.getClient().recoverCluster(Set.of(), /* isRevocable= */ false);
        history.runFor(Duration.ofSeconds(6));
        // To the others, this is the crash of interruptRecovery. A commit of theirs would be missing from the logs that
        // it has read.
        first.pause();
        workers.forEach(Machine::resume);
        history.runFor(TIMEOUT);

        assertThat(history.tryAppend(second, TIMEOUT)).isFalse();

        first.resume();
        assertAppends(second);
        assertThat(recovery).isDone();
        assertAppends(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptyDiskThatFirstAdoptsAnEarlierGroupCountsAsNoLog(boolean isRestarted) {
        Machine erased = workers.getFirst();
        Machine stale = workers.getLast();
        first.kill();
        stale.restart(stale.disk);
        history.runFor(TIMEOUT);
        stale.kill();
        assertAppends(second);
        cluster.listMachines().forEach(Machine::kill);
        first.start();
        erased.restart(null);
        history.runFor(TIMEOUT);
        if (isRestarted) {
            erased.restart(erased.disk);
        }
        stale.start();
        history.runFor(TIMEOUT);

        assertThat(recoverCluster(first, Set.of())).isCompletedExceptionally();

        cluster.listMachines().forEach(Machine::start);
        assertAppends(first);
    }

    @Test
    void laggingVotersDoNotJoinTheDiskOfATestedBackup() {
        SimulatedCluster copy = new SimulatedCluster(cluster);
        cluster.restartMachines();
        history.runFor(TIMEOUT);
        // The greater fingerprint wins a tie.
        do {
            copy.restartMachines();
            copy.runFor(TIMEOUT);
        } while (copy.getMachine(first.id).disk.group().computeFingerprint()
                < first.disk.group().computeFingerprint());
        List<Machine> lagging = workers.subList(1, 3);
        lagging.forEach(Machine::kill);
        assertAppends(first);
        cluster.listMachines().forEach(Machine::kill);

        first.restart(copy.getMachine(first.id).disk);
        lagging.forEach(Machine::start);
        history.runFor(TIMEOUT);
        cluster.listMachines().forEach(Machine::start);

        assertAppends(second);
    }

    @Test
    void aCommitThatARecoveryCompletesTakesEffectOnce() {
        workers.forEach(Machine::pause);
        CompletableFuture<?> append = history.appendToken(first);

        assertThat(recoverCluster(first, Set.of("worker-0", "worker-1", "worker-2")))
                .isCompletedWithValue(true);

        history.runFor(TIMEOUT);
        assertThat(append).isCompleted();
    }

    @Test
    void theNodeOfAnEarlierRecoveryJoinsALaterOne() {
        recoverTwice(false);

        first.start();
        cluster.runFor(TIMEOUT);

        assertAppends(first);
        assertAppends(second);
    }

    @Test
    void twoRecoveriesWithCommitsRefuseStatementsUntilOneIsDiscarded() {
        recoverTwice(true);

        first.start();
        cluster.runFor(TIMEOUT);

        assertRefusesStatements(first, "worker-2");
        assertRefusesStatements(second, "[coordinator-0]");
        assertKeepsDivergedValue(first);
        first.restart(null);
        history.runFor(TIMEOUT);
        cluster.listCoordinators().forEach(this::assertServes);
    }

    @ParameterizedTest
    @CsvSource({"worker-2, true", "worker-2, false", "coordinator-0, true", "coordinator-0, false"})
    void aRunningClusterContinuesWithoutTheNodeOfAChangedCopy(String restoredId, boolean hasClusterChanged) {
        SimulatedCluster copy = startCopy();
        if (hasClusterChanged) {
            assertAppends(first);
        }
        Machine restored = cluster.getMachine(restoredId);

        restored.restart(copy.getMachine(restoredId).disk);
        history.runFor(TIMEOUT);

        assertServes(second);
        assertThat(restored.readVersion()).isEmpty();
        assertKeepsDivergedValue(restored);
    }

    @ParameterizedTest
    @CsvSource({"worker-2, true", "worker-2, false", "coordinator-0, true", "coordinator-0, false"})
    void aNodeOfAStartedButUnchangedCopyCatchesUp(String restoredId, boolean hasClusterChanged) {
        SimulatedCluster copy = new SimulatedCluster(cluster);
        copy.restartMachines();
        copy.runFor(TIMEOUT);
        if (hasClusterChanged) {
            assertAppends(first);
        }
        Machine restored = cluster.getMachine(restoredId);

        restored.restart(copy.getMachine(restoredId).disk);
        history.runFor(TIMEOUT);

        assertServes(first);
        assertThat(restored.disk.group()).isEqualTo(second.disk.group());
        assertThat(restored.hasRetainedFiles).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aStoppedClusterRefusesOneDiskOfAChangedCopy(int commitCount) {
        SimulatedCluster copy = startCopy();
        IntStream.range(0, commitCount).forEach(_ -> assertAppends(first));
        history.runFor(Duration.ofSeconds(2));

        assertStartNeedsDiscard(copy);
    }

    @Test
    void aMajorityOfCopiedOldDisksCatchesUpWithAnOriginalOne() {
        restoreOldDisksAfterARestart(DiskOrigin.COPIED, createOriginalOrigin());

        assertServes(first);
    }

    @Test
    void theAdviceForOldDisksKeepsTheNewerCatalog() {
        restoreOldDisksAfterARestart(createOriginalOrigin(), createOriginalOrigin());

        assertThat(first.getClient().describeVoters())
                .contains(
                        "[worker-2] has diverged",
                        "it is newer",
                        "old disks, such as [coordinator-0, coordinator-1, worker-0, worker-1]");
        cluster.listMachines().subList(0, 4).forEach(machine -> machine.restart(null));
        assertAppends(first);
    }

    @Test
    void aClusterThatWasMovedByCopyingRefusesOneDiskOfAChangedCopy() {
        SimulatedCluster copy = startCopy();
        Machine stray = workers.getLast();
        GroupId movedId = stray.disk.group().id();
        cluster.listMachines().forEach(machine -> machine.diskOrigin = DiskOrigin.COPIED);
        // The start of the copy has created the next group, and has marked its files as original.
        stray.diskOrigin = DiskOrigin.ofOriginal(
                new GroupId(movedId.clusterId(), movedId.epoch(), movedId.historyId(), movedId.index() + 1));

        assertStartNeedsDiscard(copy);
    }

    @Test
    void copiedDisksDoNotJoinAnotherCopy() {
        restoreOldDisksAfterARestart(DiskOrigin.COPIED, DiskOrigin.COPIED);

        assertRefusesStatements(first, "[worker-2]");
    }

    @Test
    @ExpectedToFail(
            "Restored file systems are the same disks as those of a cluster that meets one node of a changed copy")
    void aMajorityOfRestoredFileSystemsCatchesUp() {
        restoreOldDisksAfterARestart(createOriginalOrigin(), createOriginalOrigin());

        assertServes(first);
    }

    @Test
    @ExpectedToFail("These are the disks and the processes of a restored backup of the whole cluster, which must serve")
    void anEarlierGroupServesNoOldRowsWhileEveryLaterNodeIsStopped() {
        restoreEarlierGroup();
        cluster.runFor(TIMEOUT);

        assertThat(first.readVersion()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "These are the disks of a cluster in which one voter has an old disk",
            withExceptions = AssertionError.class)
    void mostDisksOfAChangedCopyDoNotReplaceAnUnchangedCatalog() {
        String expected = AppendHistory.readValue(first.readVersion().orElseThrow());
        SimulatedCluster copy = startCopy();

        cluster.listMachines().subList(0, 4).forEach(machine -> machine.disk = copy.getMachine(machine.id).disk);
        cluster.restartMachines();
        cluster.runFor(TIMEOUT);

        assertThat(first.readVersion().map(AppendHistory::readValue).orElse(expected))
                .isEqualTo(expected);
    }

    @Test
    void disksThatMissedAChangeOfTheVotersDoNotJoinACopy() {
        SimulatedCluster copy = startCopy();
        assertAppends(first);
        assertAppends(first);
        history.runFor(Duration.ofSeconds(2));
        SimulatedCluster backup = new SimulatedCluster(cluster);
        first.restart(first.disk);
        history.runFor(TIMEOUT);
        cluster.listMachines().subList(1, 4).forEach(machine -> machine.disk = backup.getMachine(machine.id).disk);
        assertStartNeedsDiscard(copy);
    }

    @Test
    void anEarlierGroupRefusesStatementsBesideALaterVoterUntilItsCatalogsAreDeleted() {
        restoreEarlierGroup();
        cluster.runFor(TIMEOUT);

        workers.getLast().start();
        cluster.runFor(TIMEOUT);

        assertThat(first.readVersion()).isEmpty();
        assertThat(second.readVersion()).isEmpty();
        assertThat(first.getClient().describeVoters()).contains("[worker-2] has diverged");
        cluster.listMachines().subList(0, 4).forEach(machine -> machine.restart(null));
        assertAppends(first);
    }

    @Test
    void anEarlierGroupRefusesStatementsBesideAWorkerThatKnowsOfLaterCommits() {
        Machine witness = workers.getLast();
        witness.isDrained = true;
        witness.restart(null);
        history.runFor(TIMEOUT);
        SimulatedCluster backup = new SimulatedCluster(cluster);
        assertAppends(first);
        second.restart(second.disk);
        history.runFor(TIMEOUT);
        assertThat(witness.disk.group().initialState().version().entries()).isEmpty();

        cluster.listMachines().subList(0, 4).forEach(machine -> machine.disk = backup.getMachine(machine.id).disk);
        cluster.restartMachines();
        cluster.runFor(TIMEOUT);

        assertRefusesStatements(first, "[worker-2]");
    }

    @Test
    void oneAddedVoterOfAChangedCopyDoesNotReplaceTheCatalog() {
        restoreEarlierGroup();
        cluster.runFor(TIMEOUT);
        String expected = AppendHistory.readValue(first.readVersion().orElseThrow());

        workers.getLast().start();
        cluster.runFor(TIMEOUT);
        workers.getLast().restart(null);
        cluster.runFor(TIMEOUT);

        assertThat(first.readVersion().map(AppendHistory::readValue)).contains(expected);
    }

    /** These are also the disks of an earlier group beside a later voter. */
    @Test
    void anAddedVoterOfAChangedCopyStopsStatementsWhileItRuns() {
        Machine added = workers.getLast();
        added.isDrained = true;
        added.kill();
        history.runFor(TIMEOUT);
        SimulatedCluster copy = startCopy();
        cluster.listMachines().subList(0, 4).forEach(machine -> machine.restart(machine.disk));
        history.runFor(TIMEOUT);

        added.restart(copy.getMachine(added.id).disk);
        history.runFor(TIMEOUT);

        assertRefusesStatements(first, "[worker-2]");
        added.kill();
        history.runFor(TIMEOUT);
        assertServes(first);
    }

    @Test
    void anEarlierGroupWithoutCommitsYieldsToMoreLaterVoters() {
        workers.forEach(worker -> worker.isDrained = true);
        history.runFor(TIMEOUT);
        SimulatedCluster backup = new SimulatedCluster(cluster);
        workers.forEach(worker -> worker.isDrained = false);
        history.runFor(TIMEOUT);
        assertAppends(first);
        history.runFor(Duration.ofSeconds(2));
        workers.forEach(Machine::kill);
        cluster.listCoordinators().forEach(machine -> machine.restart(backup.getMachine(machine.id).disk));
        cluster.runFor(TIMEOUT);

        workers.forEach(Machine::start);
        cluster.runFor(TIMEOUT);

        assertAppends(first);
    }

    @Test
    void theLastCommitSurvivesACopyThatLacksOnlyThatCommit() {
        SimulatedCluster copy = new SimulatedCluster(cluster);
        copy.restartMachines();
        copy.runFor(TIMEOUT);
        assertAppends(first);
        history.runFor(Duration.ofSeconds(2));
        workers.getLast().disk = copy.getMachine(workers.getLast().id).disk;

        cluster.restartMachines();

        assertAppends(first);
    }

    /** No node can tell this from the restoration of a backup of the whole cluster, which must work. */
    @Test
    void theDisksOfAllVotersOfAnEarlierGroupRestoreItsVersion() {
        String expected = AppendHistory.readValue(first.readVersion().orElseThrow());

        restoreEarlierGroup();
        cluster.runFor(TIMEOUT);

        assertThat(first.readVersion().map(AppendHistory::readValue)).contains(expected);
    }

    /** The first coordinator dies after its recovery has fenced two other voters. Then the other two return. */
    private void interruptRecovery(boolean isRevocable) {
        workers.forEach(Machine::pause);
        Machine restarted = workers.getFirst();
        restarted.restart(restarted.disk);
        var _ = first.getClient().recoverCluster(Set.of(), isRevocable);
        history.runFor(Duration.ofSeconds(6));
        first.kill();
        workers.forEach(Machine::resume);
        history.runFor(TIMEOUT);
    }

    /** The last worker becomes a voter, stores an append and stops. The others restart with their earlier disks. */
    private void restoreEarlierGroup() {
        Machine later = workers.getLast();
        later.isDrained = true;
        history.runFor(TIMEOUT);
        SimulatedCluster backup = new SimulatedCluster(cluster);
        later.isDrained = false;
        history.runFor(TIMEOUT);
        assertAppends(first);
        history.runFor(Duration.ofSeconds(2));
        later.kill();
        cluster.listMachines().subList(0, 4).forEach(machine -> machine.restart(backup.getMachine(machine.id).disk));
    }

    /** Recovers the first coordinator alone, and then the other nodes without it, which confirm an append. */
    private void recoverTwice(boolean hasFirstCommit) {
        List<Machine> others = cluster.listMachines().subList(1, 5);
        others.forEach(Machine::kill);
        assertThat(recoverCluster(first, Set.copyOf(Lists.transform(others, machine -> machine.id))))
                .isCompletedWithValue(true);
        if (hasFirstCommit) {
            commitDivergedValue(cluster);
        }
        first.kill();
        others.forEach(Machine::start);
        assertThat(recoverCluster(second, Set.of())).isCompletedWithValue(true);
        assertAppends(second);
    }

    private SimulatedCluster startCopy() {
        SimulatedCluster copy = new SimulatedCluster(cluster);
        for (int index = 0; index < 2; index++) {
            copy.restartMachines();
            copy.runFor(TIMEOUT);
        }
        commitDivergedValue(copy);
        return copy;
    }

    private static void commitDivergedValue(SimulatedCluster target) {
        CompletableFuture<?> commit =
                AppendHistory.commitValue(target.listCoordinators().getFirst(), _ -> "diverged");
        target.runFor(Duration.ofSeconds(3));
        assertThat(commit).isCompleted();
    }

    private CompletableFuture<Boolean> recoverCluster(Machine coordinator, Set<String> abandonedIds) {
        CompletableFuture<Boolean> recovery = coordinator.getClient().recoverCluster(abandonedIds, true);
        assertThat(history.runUntil(TIMEOUT, recovery::isDone)).isTrue();
        return recovery;
    }

    private DiskOrigin createOriginalOrigin() {
        return DiskOrigin.ofOriginal(first.disk.group().id());
    }

    /** Restarts all nodes, commits, and restarts them again. All but the last worker then have their earlier disks. */
    private void restoreOldDisksAfterARestart(DiskOrigin oldOrigin, DiskOrigin currentOrigin) {
        SimulatedCluster backup = new SimulatedCluster(cluster);
        cluster.restartMachines();
        assertAppends(first);
        history.runFor(Duration.ofSeconds(2));
        for (Machine machine : cluster.listMachines().subList(0, 4)) {
            machine.disk = backup.getMachine(machine.id).disk;
            machine.diskOrigin = oldOrigin;
        }
        workers.getLast().diskOrigin = currentOrigin;
        cluster.restartMachines();
        history.runFor(TIMEOUT);
    }

    private void assertAppends(Machine coordinator) {
        assertThat(history.tryAppend(coordinator, TIMEOUT))
                .as("the append of %s", coordinator)
                .isTrue();
    }

    /** Restarts all nodes, the last worker with its disk of {@code copy}, and then with an empty one. */
    private void assertStartNeedsDiscard(SimulatedCluster copy) {
        Machine restored = workers.getLast();
        restored.disk = copy.getMachine(restored.id).disk;
        cluster.restartMachines();
        history.runFor(TIMEOUT);
        assertRefusesStatements(first, restored.id);
        assertThat(recoverCluster(first, Set.of()).exceptionNow()).hasMessageContaining("has diverged");
        assertKeepsDivergedValue(restored);

        restored.restart(null);
        history.runFor(TIMEOUT);
        assertServes(first);
    }

    private static void assertRefusesStatements(Machine coordinator, String divergedIds) {
        assertThat(coordinator.readVersion()).isEmpty();
        assertThat(coordinator.getClient().describeVoters()).contains("has diverged", divergedIds);
    }

    private static void assertKeepsDivergedValue(Machine machine) {
        assertThat(AppendHistory.readValue(machine.disk.computeLastVersion())).isEqualTo("diverged");
    }

    private void assertServes(Machine coordinator) {
        assertThat(coordinator.readVersion())
                .as(coordinator.getClient().describeVoters())
                .isPresent();
        assertAppends(coordinator);
    }
}
