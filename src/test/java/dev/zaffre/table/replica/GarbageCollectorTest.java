package dev.zaffre.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.replica.GarbageCollector.ChangeOwners;
import dev.zaffre.table.replica.GarbageCollector.Horizon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GarbageCollectorTest {
    private static final long NO_OPEN_CHANGE = Long.MAX_VALUE;

    private final List<Long> deletedIds = new ArrayList<>();
    private StorageDirectory directory;
    private GarbageCollector<Long> collector;

    @BeforeEach
    void joinHistory(@TempDir Path nodeDirectory) throws IOException {
        directory = new StorageDirectory(nodeDirectory);
        collector = GarbageCollector.ofDataFiles(directory);
        runRound(new Horizon(1, 1, NO_OPEN_CHANGE, null));
    }

    @Test
    void aFileWaitsForTheChangesThatMayHaveStoredItButNotForLaterOnes() throws IOException {
        runRound(new Horizon(1, 5, 5, null), 10L);
        runRound(new Horizon(1, 6, 5, null), 10L, 11L);
        assertThat(deletedIds).isEmpty();

        runRound(new Horizon(1, 7, 6, null), 10L, 11L);

        assertThat(deletedIds).containsExactly(10L);
    }

    @Test
    void aFileThatIsStoredAgainOutlivesAnEarlierResponse() throws IOException {
        runRound(new Horizon(1, 5, 5, null), 10L);

        collector.beginRound();
        collector.protectFile(10L);
        collector.deleteGarbage(
                List.of(new Horizon(1, 6, NO_OPEN_CHANGE, null)), Set.of(10L), Set.of(), deletedIds::add);
        runRound(new Horizon(1, 7, 7, null), 10L);

        assertThat(deletedIds).isEmpty();
    }

    @Test
    void aFileThatANewHistoryDoesNotKnowIsRetainedUntilThatHistoryRemovesIt() throws IOException {
        runRound(new Horizon(2, 5, NO_OPEN_CHANGE, null), 10L, 11L);
        collector = GarbageCollector.ofDataFiles(directory);

        runRound(new Horizon(2, 6, NO_OPEN_CHANGE, null), 10L);
        runRound(new Horizon(2, 7, NO_OPEN_CHANGE, null), 10L, 11L);

        assertThat(deletedIds).containsExactly(11L);
    }

    @Test
    void onlyItsOwnerCanExemptATransaction() throws IOException {
        Horizon owner = createHorizon("owner", 9, NO_OPEN_CHANGE);
        Horizon other = createHorizon("other", 9, 5);

        runRound(other, 10L);
        runRound(List.of(owner, new Horizon(1, 9, 5, null)), 10L);
        assertThat(deletedIds).isEmpty();

        runRound(List.of(owner, other), 10L);
        assertThat(deletedIds).containsExactly(10L);
    }

    @Test
    void aRunningStatementKeepsAFileThatALaggingCoordinatorFoundUnneeded() throws IOException {
        runRound(createHorizon("other", 8, 5), 10L);
        runRound(List.of(createHorizon("owner", 9, 9), createHorizon("other", 9, 5)), 10L);
        assertThat(deletedIds).isEmpty();

        runRound(List.of(createHorizon("owner", 10, 10), createHorizon("other", 10, 5)), 10L);
        assertThat(deletedIds).containsExactly(10L);
    }

    @Test
    void aDamagedRecordOfTheHistoryRetainsNoFurtherFile() throws IOException {
        runRound(new Horizon(2, 5, NO_OPEN_CHANGE, null), 10L);
        Files.writeString(directory.resolve("data.history"), "damaged");

        runRound(new Horizon(2, 6, NO_OPEN_CHANGE, null), 10L, 11L);

        assertThat(deletedIds).containsExactly(11L);
    }

    /** The coordinator "owner" has had a transaction since the generation 5. */
    private static Horizon createHorizon(String reporterId, long generation, long transactionGeneration) {
        return new Horizon(1, generation, 5, new ChangeOwners(reporterId, Map.of("owner", transactionGeneration)));
    }

    private void runRound(Horizon horizon, Long... unreferencedIds) throws IOException {
        runRound(List.of(horizon), unreferencedIds);
    }

    private void runRound(List<Horizon> horizons, Long... unreferencedIds) throws IOException {
        collector.beginRound();
        collector.deleteGarbage(horizons, Set.of(unreferencedIds), Set.of(), deletedIds::add);
    }
}
