package dev.zaffre.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.consensus.SimulatedCluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A writer commits a version that cannot reach another lease holder, and is then cut off. {@link AppendHistory} checks every read. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
@Tag("slow")
class CutOffWriterTest {
    private static final Duration RESUMPTION_LIMIT = Duration.ofSeconds(15);
    private static final Duration COMMIT_LIMIT = Duration.ofMillis(100);

    private final SimulatedCluster cluster;
    private final AppendHistory history;
    private final Machine writer;
    private final Machine holder;

    CutOffWriterTest(long seed) {
        cluster = new SimulatedCluster(seed, 2, 3, 0);
        history = new AppendHistory(cluster);
        writer = cluster.getMachine("coordinator-0");
        holder = cluster.getMachine("coordinator-1");
        assertThat(history.tryAppend(writer, RESUMPTION_LIMIT)).isTrue();
        history.runFor(Duration.ofSeconds(2));
    }

    @Test
    void votersWithANoticeOfALaterVersionExtendNoLease() {
        CompletableFuture<?> append = commitWithoutReachingTheOtherCoordinator();
        // The voters get the notice, but the version that they relay is lost.
        cluster.listMachines().forEach(machine -> cluster.blockLink(machine, holder));
        history.runFor(Duration.ofMillis(400));
        cluster.dropBlockedMessages();
        cluster.healNetwork();

        isolateWriterAndDelayTheElection();

        history.runFor(RESUMPTION_LIMIT);
        assertThat(append).isCompleted();
    }

    @Test
    void aWriterWhoseNoticeIsLostConfirmsNothing() {
        CompletableFuture<?> append = commitWithoutReachingTheOtherCoordinator();

        isolateWriterAndDelayTheElection();

        history.runFor(RESUMPTION_LIMIT);
        assertThat(append).isCompletedExceptionally();
    }

    @Test
    @ExpectedToFail(
            "Voters cannot tell this writer from one that died before its commit, after which statements must continue")
    void aWriterThatIsCutOffAtItsCommitConfirmsIt() {
        CompletableFuture<?> append = commitWithoutReachingTheOtherCoordinator();

        isolateWriterAndDelayTheElection();

        history.runFor(RESUMPTION_LIMIT);
        assertThat(append).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 7})
    void aWriterThatIsCutOffAtItsCommitConfirmsItOnceItReachesTheVoters(int partitionSeconds) {
        CompletableFuture<?> append = commitWithoutReachingTheOtherCoordinator();
        isolateWriterAndDelayTheElection();
        history.runFor(Duration.ofSeconds(partitionSeconds));

        cluster.dropBlockedMessages();
        cluster.healNetwork();
        cluster.blockLink(writer, holder);

        history.runFor(RESUMPTION_LIMIT.minusSeconds(partitionSeconds));
        assertThat(append).isCompleted();
    }

    @Test
    void theOtherCoordinatorCommitsWhileTheChangeOfACutOffWriterIsInDoubt() {
        var _ = commitWithoutReachingTheOtherCoordinator();

        cluster.partitionNetwork(List.of(writer));

        assertThat(history.tryAppend(holder, RESUMPTION_LIMIT)).isTrue();
    }

    private CompletableFuture<?> commitWithoutReachingTheOtherCoordinator() {
        LogState initialState = writer.getNode().getCommittedState();
        cluster.blockLink(writer, holder);
        CompletableFuture<?> append = history.appendToken(writer);
        assertThat(history.runUntil(
                        COMMIT_LIMIT,
                        () -> !writer.getNode().getCommittedState().equals(initialState)))
                .isTrue();
        return append;
    }

    private void isolateWriterAndDelayTheElection() {
        cluster.partitionNetwork(List.of(writer));
        cluster.listMachines().subList(1, 5).forEach(machine -> machine.writeDuration = Duration.ofSeconds(3));
    }
}
