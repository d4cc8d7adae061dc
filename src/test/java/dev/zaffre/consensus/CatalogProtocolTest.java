package dev.zaffre.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.consensus.SimulatedCluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Scripted faults in simulated time. {@link AppendHistory} checks every read throughout. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
@Tag("slow")
class CatalogProtocolTest {
    private static final Duration RESUMPTION_LIMIT = Duration.ofSeconds(15);
    private static final Duration COMMIT_LIMIT = Duration.ofMillis(100);

    private final long seed;
    private SimulatedCluster cluster;
    private AppendHistory history;

    CatalogProtocolTest(long seed) {
        this.seed = seed;
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-0", "worker-0", "worker-1", "worker-2"})
    void losingOneNodeInterruptsNoReadAndCommitsResume(String lostId) {
        startCluster(2, 3, 0);

        cluster.getMachine(lostId).kill();
        CompletableFuture<?> append = history.appendToken(getCoordinator(1));

        assertThat(history.runUntil(
                        RESUMPTION_LIMIT, () -> getCoordinator(1).readVersion().isEmpty()))
                .isFalse();
        assertThat(append).isCompleted();
        assertThat(history.tryAppend(getCoordinator(1), COMMIT_LIMIT)).isTrue();
    }

    @Test
    void aPausedCoordinatorHasNoLeaseWhenACommitIsConfirmedWithoutIt() {
        startCluster(2, 3, 0);

        getCoordinator(1).pause();

        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();
        assertThat(getCoordinator(1).readVersion()).isEmpty();
        getCoordinator(1).resume();
        assertGetsLease(getCoordinator(1));
    }

    @Test
    void aCoordinatorReportsThatItAwaitsAQuorumBeforeItsCommitFails() {
        startCluster(2, 3, 0);
        CatalogClient client = getCoordinator(1).getClient();
        cluster.partitionNetwork(List.of(getCoordinator(1)));

        CompletableFuture<?> commit = client.submitCommands(List.of());

        assertThat(history.runUntil(Duration.ofSeconds(5), client::isAwaitingQuorum))
                .isFalse();
        assertThat(history.runUntil(RESUMPTION_LIMIT, client::isAwaitingQuorum)).isTrue();
        assertThat(commit).isNotDone();
    }

    @Test
    void aMinorityOfTheVotersExtendsNoLease() {
        startCluster(2, 3, 0);

        cluster.partitionNetwork(List.of(getCoordinator(1), getWorker(0)));

        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();
        assertThat(getCoordinator(1).readVersion()).isEmpty();
    }

    @Test
    void aCoordinatorThatCannotApplyACommitGivesUpItsLeaseAtOnce() {
        startCluster(2, 3, 0);

        getCoordinator(1).canApplyVersions = false;

        assertThat(history.tryAppend(getCoordinator(0), COMMIT_LIMIT)).isTrue();
        assertThat(getCoordinator(1).readVersion()).isEmpty();
        getCoordinator(1).canApplyVersions = true;
        assertGetsLease(getCoordinator(1));
    }

    @Test
    void twoOfFourVotersCommitNothingButASoleCoordinatorKeepsReading() {
        startCluster(1, 3, 0);

        getWorker(0).kill();
        getWorker(1).kill();

        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isFalse();
        assertThat(getCoordinator(0).readVersion()).isPresent();
    }

    @Test
    void aRestartedVoterCatchesUpFromTwoOfFour() {
        startCluster(1, 3, 0);

        getWorker(1).kill();
        getCoordinator(0).restart(null);

        assertGetsLease(getCoordinator(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedVotersWaitForTheOnlyOneThatHasACommit(boolean areDisksEmpty) {
        startCluster(1, 3, 0);
        StoredGroup coordinatorDisk = areDisksEmpty ? null : getCoordinator(0).disk;
        StoredGroup workerDisk = areDisksEmpty ? null : getWorker(1).disk;
        getWorker(2).kill();
        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();

        getWorker(0).pause();
        getCoordinator(0).restart(coordinatorDisk);
        getWorker(1).restart(workerDisk);
        getWorker(2).start();

        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isFalse();
        assertThat(getCoordinator(0).readVersion()).isEmpty();
        getWorker(0).resume();
        assertGetsLease(getCoordinator(0));
    }

    @Test
    void anAcknowledgmentFromBeforeARestartCompletesNoQuorum() {
        startCluster(1, 4, 0);
        Machine leader = getCoordinator(0);
        List<Machine> others = List.of(getWorker(1), getWorker(2), getWorker(3));
        others.forEach(worker -> cluster.blockLink(leader, worker));
        CompletableFuture<?> append = history.appendToken(leader);
        history.runFor(Duration.ofMillis(10));

        cluster.partitionNetwork(List.of(leader));
        getWorker(0).restart(new StoredGroup(getWorker(0).disk.group(), null));
        history.runFor(COMMIT_LIMIT);
        Stream.of(0, 2, 3).map(this::getWorker).forEach(Machine::pause);
        cluster.healNetwork();

        history.runFor(RESUMPTION_LIMIT);
        assertThat(append).isCompletedExceptionally();
    }

    @Test
    void recoveryIsNotSuggestedWhileAllVotersRespond() {
        startCluster(2, 3, 0);

        assertThat(getCoordinator(1).getClient().describeVoters())
                .contains("Retry")
                .doesNotContain("cluster recover");
    }

    @Test
    void aFullRestartWithoutAVoterNeedsARecoveryThatTheVoterJoinsLater() {
        startCluster(2, 3, 0);
        cluster.listMachines().forEach(machine -> machine.restart(machine.disk));
        getWorker(2).kill();
        history.runFor(RESUMPTION_LIMIT);
        assertThat(getCoordinator(1).readVersion()).isEmpty();
        assertThat(getCoordinator(1).getClient().describeVoters()).contains("[worker-2] do not", "cluster recover");

        CompletableFuture<Boolean> recovery = getCoordinator(1).getClient().recoverCluster(Set.of(), true);

        assertGetsLease(getCoordinator(0));
        assertThat(recovery).isCompletedWithValue(true);
        getWorker(2).start();
        history.runFor(RESUMPTION_LIMIT);
        assertThat(getCoordinator(0).getNode().listVoterIds()).hasSize(5);
        assertThat(history.tryAppend(getCoordinator(0), COMMIT_LIMIT)).isTrue();
    }

    @Test
    void aRecoveryLeavesAClusterWithAQuorumAlone() {
        startCluster(2, 3, 0);
        VoterGroup group = getCoordinator(0).getNode().findGroup();

        CompletableFuture<Boolean> recovery = getCoordinator(0).getClient().recoverCluster(Set.of(), true);

        history.runFor(RESUMPTION_LIMIT);
        assertThat(recovery).isCompletedWithValue(false);
        assertThat(getCoordinator(0).getNode().findGroup()).isEqualTo(group);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rack-0", "rack-1", "rack-2"})
    void theVotersOfALostRackAndADrainedVoterAreReplaced(String lostRack) {
        startCluster(1, 12, 3);
        CatalogNode node = getCoordinator(0).getNode();

        cluster.listMachines().stream()
                .filter(machine -> machine.rack.equals(lostRack))
                .forEach(Machine::kill);
        history.runFor(RESUMPTION_LIMIT);
        String drainedId = node.listVoterIds().getLast();
        cluster.getMachine(drainedId).isDrained = true;
        history.runFor(RESUMPTION_LIMIT);

        assertThat(node.listVoterIds())
                .hasSize(5)
                .doesNotContain(drainedId)
                .allMatch(id -> cluster.getMachine(id).isRunning());
        assertThat(history.tryAppend(getCoordinator(0), COMMIT_LIMIT)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void votersThatCannotWriteAreReplacedAndMayVoteAfterTheirDisksRecover(boolean isFoundByCommit) {
        startCluster(1, 6, 0);
        CatalogNode node = getCoordinator(0).getNode();
        List<Machine> voters =
                node.listVoterIds().stream().map(cluster::getMachine).toList();
        List<Machine> fullMachines = voters.subList(1, 3);
        List<String> fullIds = node.listVoterIds().subList(1, 3);

        fullMachines.forEach(machine -> machine.isDiskFull = true);
        if (isFoundByCommit) {
            assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();
        } else {
            fullMachines.forEach(machine -> machine.getNode().setUnusableDiskCondition(() -> machine.isDiskFull));
        }
        history.runFor(RESUMPTION_LIMIT);

        assertThat(node.listVoterIds()).hasSize(5).doesNotContainAnyElementsOf(fullIds);

        fullMachines.forEach(machine -> machine.isDiskFull = false);
        voters.subList(3, 5).forEach(Machine::kill);
        history.runFor(RESUMPTION_LIMIT.multipliedBy(2));

        assertThat(node.listVoterIds()).containsAll(fullIds);
        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();
    }

    @Test
    void aCoordinatorThatCannotReachTheLeaderKeepsItsLeaseThroughAFollower() {
        startCluster(2, 3, 0);

        cluster.blockLink(getCoordinator(0), getCoordinator(1));
        cluster.blockLink(getCoordinator(1), getCoordinator(0));

        assertThat(history.runUntil(
                        Duration.ofMinutes(1),
                        () -> getCoordinator(1).readVersion().isEmpty()))
                .isFalse();
        assertThat(history.tryAppend(getCoordinator(1), RESUMPTION_LIMIT)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 900, 2_000})
    void votersWithSlowDisksElectALeaderThatStays(int writeMillis) {
        startCluster(2, 3, 0);
        Stream.of(0, 1, 2).forEach(index -> getWorker(index).writeDuration = Duration.ofMillis(writeMillis));

        getCoordinator(0).kill();

        history.runFor(Duration.ofMillis(30L * writeMillis));
        assertThat(history.runUntil(
                        Duration.ofMinutes(1),
                        () -> getCoordinator(1).readVersion().isEmpty()))
                .isFalse();
        assertThat(history.tryAppend(getCoordinator(1), RESUMPTION_LIMIT)).isTrue();
    }

    @Test
    void statementsContinueAfterALeadersLossIfWritesTakeSeconds() {
        startCluster(2, 3, 0);
        cluster.listMachines().subList(2, 5).forEach(worker -> worker.writeDuration = Duration.ofSeconds(2));

        getCoordinator(0).kill();

        assertThat(history.runUntil(
                        RESUMPTION_LIMIT, () -> getCoordinator(1).readVersion().isEmpty()))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1_000, 2_000})
    void statementsContinueAfterALeadersLossDuringACommitIfWritesTakeSeconds(int writeMillis) {
        startCluster(2, 3, 0);
        cluster.listMachines().forEach(machine -> machine.writeDuration = Duration.ofMillis(writeMillis));
        var _ = history.appendToken(getCoordinator(0));
        history.runFor(Duration.ofMillis(writeMillis / 2));

        getCoordinator(0).kill();

        assertThat(history.runUntil(
                        RESUMPTION_LIMIT, () -> getCoordinator(1).readVersion().isEmpty()))
                .isFalse();
    }

    @Test
    @ExpectedToFail("A voter answers no lease request while it writes")
    void statementsContinueAfterALeadersLossDuringACommitIfWritesTakeFourSeconds() {
        statementsContinueAfterALeadersLossDuringACommitIfWritesTakeSeconds(4_000);
    }

    @Test
    void statementsContinueAfterALeadersLossJustAfterACommitIfWritesTakeSeconds() {
        startCluster(2, 3, 0);
        var _ = history.appendToken(getCoordinator(0)).thenRun(() -> {
            cluster.listMachines().forEach(machine -> machine.writeDuration = Duration.ofSeconds(2));
            getCoordinator(0).kill();
        });

        assertThat(history.runUntil(
                        RESUMPTION_LIMIT, () -> getCoordinator(1).readVersion().isEmpty()))
                .isFalse();
    }

    @Test
    void changesWaitOnlyOnceForACoordinatorThatCannotReceive() {
        startCluster(2, 3, 0);
        cluster.listMachines().forEach(machine -> cluster.blockLink(machine, getCoordinator(1)));
        var _ = history.appendToken(getCoordinator(0));
        history.runFor(Duration.ofSeconds(30));

        assertThat(history.tryAppend(getCoordinator(0), Duration.ofSeconds(3))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void bothCommitsOfAChangeAreConfirmedInTimeWhileACoordinatorCannotReceive(int isolatedIndex) {
        startCluster(2, 3, 0);
        Machine isolated = getCoordinator(isolatedIndex);
        Machine writer = getCoordinator(1 - isolatedIndex);
        cluster.listMachines().stream()
                .filter(machine -> !machine.equals(isolated))
                .forEach(machine -> cluster.blockLink(machine, isolated));

        CompletableFuture<?> change = history.appendToken(writer).thenCompose(_ -> history.appendToken(writer));

        assertThat(history.runUntil(
                        Lease.DURATION.plusSeconds(2),
                        () -> writer.readVersion().isEmpty()))
                .isFalse();
        assertThat(change).isCompleted();
        assertThat(writer.getClient().isMaintenanceCoordinator()).isTrue();
        cluster.healNetwork();
        assertGetsLease(isolated);
    }

    @Test
    void votersRelayConfirmationsWhileOnlyTheLinkBetweenCoordinatorsIsCut() {
        startCluster(2, 3, 0);
        cluster.blockLink(getCoordinator(0), getCoordinator(1));
        cluster.blockLink(getCoordinator(1), getCoordinator(0));
        history.runFor(Duration.ofSeconds(30));

        assertThat(cluster.listCoordinators()).allMatch(writer -> history.tryAppend(writer, Duration.ofSeconds(3)));
    }

    @Test
    void aReleasedLeaseIsReplacedInsteadOfRenewed() {
        startCluster(2, 3, 0);
        Machine holder = getCoordinator(0);
        Lease released = holder.getNode().getCommittedState().leases().get(holder.id);
        getCoordinator(1).kill();
        cluster.partitionNetwork(List.of(holder));
        history.runFor(RESUMPTION_LIMIT);

        cluster.healNetwork();

        assertGetsLease(holder);
        assertThat(holder.getNode().getCommittedState().leases().get(holder.id)).isNotEqualTo(released);
    }

    @Test
    void statementsContinueDuringConcurrentCommitsOnSlowDisks() {
        var _ = startContinuousCommits(Duration.ofMillis(700));

        assertThat(history.runUntil(
                        Duration.ofMinutes(1),
                        () -> cluster.listCoordinators().stream()
                                .anyMatch(
                                        coordinator -> coordinator.readVersion().isEmpty())))
                .isFalse();
    }

    @Test
    void concurrentCommitsShareWrites() {
        Duration writeDuration = Duration.ofMillis(300);
        var _ = startContinuousCommits(writeDuration);

        history.runFor(writeDuration.multipliedBy(200));

        assertThat(getCoordinator(0).getNode().getCommittedState().version().generation())
                .isGreaterThan(80);
    }

    @Test
    void concurrentCommitsOfFourCoordinatorsSucceedIfWritesTakeASecond() {
        CompletableFuture<?> commits = startContinuousCommits(Duration.ofSeconds(1));

        assertThat(history.runUntil(Duration.ofHours(1), commits::isDone)).isTrue();
        assertThat(commits).isCompleted();
    }

    private CompletableFuture<?> startContinuousCommits(Duration writeDuration) {
        startCluster(4, 1, 0);
        cluster.listMachines().forEach(machine -> machine.writeDuration = writeDuration);
        return commitOnEveryCoordinator();
    }

    private CompletableFuture<?> commitOnEveryCoordinator() {
        return CompletableFuture.allOf(cluster.listCoordinators().stream()
                .map(coordinator -> commitConsecutively(coordinator, 100))
                .toArray(CompletableFuture<?>[]::new));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void coordinatorsThatCommitContinuouslyDoNotStarveEachOther(int coordinatorCount) {
        startCluster(coordinatorCount, 3, 0);
        cluster.listMachines().forEach(machine -> machine.writeDuration = Duration.ofMillis(100));

        CompletableFuture<?> allCommits = commitOnEveryCoordinator();

        assertThat(cluster.runUntil(Duration.ofMinutes(3), allCommits::isDone)).isTrue();
        assertThat(allCommits).isCompleted();
    }

    @Test
    void theLossOfACoordinatorDuringItsConflictsDoesNotBlockCommits() {
        startCluster(2, 3, 0);
        cluster.listMachines().forEach(machine -> machine.writeDuration = Duration.ofMillis(100));
        CompletableFuture<?> commits = commitConsecutively(getCoordinator(0), 100);

        for (int millis = 200; millis <= 1_600; millis += 200) {
            var _ = commitConsecutively(getCoordinator(1), 100);
            cluster.runFor(Duration.ofMillis(millis));
            getCoordinator(1).kill();
            cluster.runFor(Duration.ofSeconds(3));
            getCoordinator(1).start();
            cluster.runFor(Duration.ofSeconds(2));
        }

        assertThat(cluster.runUntil(Duration.ofMinutes(1), commits::isDone)).isTrue();
        assertThat(commits).isCompleted();
    }

    private static CompletableFuture<?> commitConsecutively(Machine coordinator, int commitCount) {
        CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);
        for (int index = 0; index < commitCount; index++) {
            lastCommit = lastCommit
                    .thenCompose(_ -> AppendHistory.commitEntries(coordinator, Map.of(coordinator.id, "x")))
                    .thenAccept(
                            outcome -> assertThat(outcome.committedChangeIds()).hasSize(1));
        }
        return lastCommit;
    }

    @Test
    void aCommitSendsOnlyWhatItChanges() {
        startCluster(2, 3, 0);
        Map<String, String> tables =
                IntStream.range(0, 5_000).boxed().collect(Collectors.toMap(index -> "table/" + index, _ -> "old"));
        var _ = AppendHistory.commitEntries(getCoordinator(0), tables);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.setMessageListener(envelope -> assertThat(envelope.toString()).hasSizeLessThan(3_000));

        for (int index = 0; index < 200; index++) {
            var _ = AppendHistory.commitEntries(getCoordinator(index % 2), Map.of("table/" + index, "new"));
            tables.put("table/" + index, "new");
            cluster.runFor(COMMIT_LIMIT);
        }

        cluster.listCoordinators()
                .forEach(coordinator -> assertThat(
                                coordinator.readVersion().orElseThrow().entries())
                        .containsAllEntriesOf(tables));
    }

    @Test
    void aCoordinatorThatMissedManyCommitsReceivesAllEntries() {
        startCluster(2, 3, 0);
        getCoordinator(1).isDrained = true;
        history.runFor(RESUMPTION_LIMIT);
        getCoordinator(1).kill();
        for (int index = 0; index < 200; index++) {
            assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();
        }

        getCoordinator(1).start();

        assertGetsLease(getCoordinator(1));
    }

    @Test
    void aConfirmedCommitIsStoredInTwoRacks() {
        startCluster(1, 4, 2);
        List<Machine> lostMachines = List.of(getCoordinator(0), getWorker(0), getWorker(2));
        cluster.partitionNetwork(lostMachines);

        CompletableFuture<?> append = history.appendToken(getCoordinator(0));

        assertThat(history.runUntil(Duration.ofSeconds(1), append::isDone)).isFalse();
        cluster.healNetwork();
        assertThat(history.runUntil(RESUMPTION_LIMIT, append::isDone)).isTrue();
        lostMachines.forEach(machine -> machine.restart(null));
        assertGetsLease(getCoordinator(0));
    }

    @Test
    void aLostRackDoesNotBlockCommits() {
        startCluster(1, 4, 2);

        Stream.of(1, 3).map(this::getWorker).forEach(Machine::kill);

        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();
        history.runFor(Duration.ofSeconds(1));
        assertThat(history.tryAppend(getCoordinator(0), COMMIT_LIMIT)).isTrue();
    }

    @Test
    void aSoleCoordinatorRenewsItsLeaseAfterAPauseInWhichItsIdCouldBeTaken() {
        startCluster(1, 3, 0);

        getCoordinator(0).pause();
        history.runFor(RESUMPTION_LIMIT);
        getCoordinator(0).resume();

        assertThat(getCoordinator(0).readVersion()).isEmpty();
        assertGetsLease(getCoordinator(0));
    }

    private void startCluster(int coordinatorCount, int workerCount, int rackCount) {
        cluster = new SimulatedCluster(seed, coordinatorCount, workerCount, rackCount);
        history = new AppendHistory(cluster);
        assertThat(history.tryAppend(getCoordinator(0), RESUMPTION_LIMIT)).isTrue();
        history.runFor(Duration.ofSeconds(2));
    }

    private void assertGetsLease(Machine coordinator) {
        assertThat(history.runUntil(
                        RESUMPTION_LIMIT, () -> coordinator.readVersion().isPresent()))
                .isTrue();
    }

    private Machine getCoordinator(int index) {
        return cluster.getMachine("coordinator-" + index);
    }

    private Machine getWorker(int index) {
        return cluster.getMachine("worker-" + index);
    }
}
