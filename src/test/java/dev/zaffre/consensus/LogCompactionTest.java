package dev.zaffre.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.consensus.SimulatedCluster.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogCompactionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 2, 0);
    private final Machine coordinator = cluster.getMachine("coordinator-0");

    @Test
    void aLargeCatalogIsStoredMoreRarelyAndSurvivesARestartWithALongLog() {
        assertThat(countSnapshots(0, 300)).isGreaterThan(5);
        registerEntries(
                IntStream.range(0, 20_000).boxed().collect(Collectors.toMap(index -> "large/" + index, _ -> "v")));
        var _ = countSnapshots(300, 340);

        assertThat(countSnapshots(340, 640)).isLessThanOrEqualTo(2);

        cluster.restartMachines();
        assertThat(cluster.runUntil(TIMEOUT, () -> coordinator.readVersion().isPresent()))
                .isTrue();
        assertThat(coordinator.readVersion().orElseThrow().entries()).hasSize(20_640);
    }

    @Test
    void aLaggingVoterInstallsASnapshot() {
        Machine lagging = cluster.getMachine("worker-1");
        cluster.partitionNetwork(List.of(lagging));
        var _ = countSnapshots(0, 300);
        cluster.dropBlockedMessages();
        cluster.healNetwork();

        assertThat(cluster.runUntil(TIMEOUT, () -> lagging.disk.log().snapshot().index() > 0))
                .isTrue();

        cluster.runFor(Duration.ofSeconds(2));
        assertThat(lagging.disk.computeLastVersion().entries()).hasSize(300);
    }

    /** Registers one entry for each index, and counts the different snapshots that the coordinator's disk has meanwhile. */
    private int countSnapshots(int startIndex, int endIndex) {
        Set<Long> snapshotIndexes = new HashSet<>();
        for (int index = startIndex; index < endIndex; index++) {
            registerEntries(Map.of("small/" + index, "v"));
            snapshotIndexes.add(coordinator.disk.log().snapshot().index());
        }
        return snapshotIndexes.size();
    }

    private void registerEntries(Map<String, String> valuesByKey) {
        CompletableFuture<?> outcome =
                coordinator.getClient().submitCommands(List.of(new CatalogCommand.Register(valuesByKey)));
        assertThat(cluster.runUntil(TIMEOUT, outcome::isDone)).isTrue();
        assertThat(outcome).isCompleted();
    }
}
