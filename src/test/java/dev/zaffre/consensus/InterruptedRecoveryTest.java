package dev.zaffre.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.consensus.SimulatedCluster.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery's coordinator stops around its decision, 7 s after the command. {@link AppendHistory} checks every read throughout. */
class InterruptedRecoveryTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theVotersFinishOrAbortItAndLoseNoCommit(boolean isKilled) {
        Set<Boolean> outcomes = new HashSet<>();
        for (int delayMillis : List.of(6_900, 6_999, 7_000, 7_001, 7_002, 7_003, 7_005, 7_010, 7_100, 7_500)) {
            outcomes.add(interruptRecovery(delayMillis, isKilled));
        }

        assertThat(outcomes).containsExactlyInAnyOrder(false, true);
    }

    /** Returns whether the recovery has taken effect. */
    private static boolean interruptRecovery(int delayMillis, boolean isKilled) {
        SimulatedCluster cluster = new SimulatedCluster(delayMillis, 2, 3, 0);
        AppendHistory history = new AppendHistory(cluster);
        Machine first = cluster.getMachine("coordinator-0");
        Machine second = cluster.getMachine("coordinator-1");
        List<Machine> workers = cluster.listMachines().subList(2, 5);
        assertThat(history.tryAppend(first, TIMEOUT)).isTrue();
        history.runFor(Duration.ofSeconds(2));
        long epoch = second.disk.group().id().epoch();
        workers.forEach(Machine::pause);
        workers.getFirst().restart(workers.getFirst().disk);
        var _ = first.getClient().recoverCluster(Set.of(), /* isRevocable= */ true);
        history.runFor(Duration.ofMillis(delayMillis));

        (isKilled ? (Runnable) first::kill : (Runnable) first::pause).run();
        workers.forEach(Machine::resume);

        assertThat(history.tryAppend(second, TIMEOUT))
                .as("after %d ms", delayMillis)
                .isTrue();
        (isKilled ? (Runnable) first::start : (Runnable) first::resume).run();
        assertThat(history.tryAppend(first, TIMEOUT))
                .as("after %d ms", delayMillis)
                .isTrue();
        assertThat(history.tryAppend(second, TIMEOUT))
                .as("after %d ms", delayMillis)
                .isTrue();
        return second.disk.group().id().epoch() > epoch;
    }
}
