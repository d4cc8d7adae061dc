package dev.zaffre.coordinator.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.SplitSelection;
import dev.zaffre.table.metadata.TestManifests;
import dev.zaffre.table.replica.PartPlacement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** File {@code n} is on the workers {@code n} and {@code n + 1}, modulo their count. */
class ScanPlacementTest {
    private static final int WORKER_COUNT = 300;
    private static final int FILE_COUNT = 6_000;
    private static final int MAX_LISTED_SPLIT_COUNT = 4_096;
    private static final List<String> WORKER_IDS =
            IntStream.range(0, WORKER_COUNT).mapToObj("w%03d"::formatted).toList();
    private static final ManifestIndex TABLE = new ManifestIndex(
            TestManifests.createManifest(
                    FILE_COUNT,
                    id -> List.of(WORKER_IDS.get(id % WORKER_COUNT), WORKER_IDS.get((id + 1) % WORKER_COUNT))),
            null);

    @Test
    void aSelectiveScanStartsOnlyOnTheHoldersOfItsFiles() {
        ScanSpec spec =
                placeScan(ScalarFunction.EQUAL, 5_000).createSpec(createStates(), 1_000, MAX_LISTED_SPLIT_COUNT);

        assertThat(listScanners(spec)).containsExactly(200, 201);
        assertThat(spec.groups())
                .singleElement()
                .satisfies(group -> assertThat(group.bounds()).hasSize(2));
        assertThat(spec.expectedSplits()).isEqualTo(SplitSet.ofRange(10_000, 10_002));
    }

    @Test
    void aWideScanHasOneRangeForEachPartAndSkipsLostWorkers() {
        ScanSpec spec = placeScan(ScalarFunction.GREATER_THAN_OR_EQUAL, 1_500)
                .createSpec(createStates(7), 1_000, MAX_LISTED_SPLIT_COUNT);

        assertThat(listScanners(spec)).hasSize(WORKER_COUNT - 1).doesNotContain(7);
        assertThat(spec.groups()).hasSize(5).allMatch(group -> group.bounds().size() == 2);
        assertThat(spec.expectedSplits()).isEqualTo(SplitSet.ofRange(3_000, 2 * FILE_COUNT));
    }

    @ParameterizedTest
    @EnumSource(names = {"TABLE", "FILES"})
    void manyGapsWithinFilesAreLeftToTheWorkers(SplitSelection.Scope scope) {
        ScanSpec spec = createSpecOfFirstSplits(scope);

        assertThat(spec.groups()).allMatch(group -> group.bounds().size() == 2);
        assertThat(spec.expectedSplits()).isEqualTo(SplitSet.ofRange(0, 2 * FILE_COUNT));
    }

    @Test
    void theRemainingSplitsOfAResumedScanAreNeverWidened() {
        assertThat(createSpecOfFirstSplits(SplitSelection.Scope.NONE).expectedSplits())
                .isEqualTo(SplitSet.of(IntStream.range(0, FILE_COUNT).map(fileIndex -> 2 * fileIndex)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, Integer.MAX_VALUE})
    void onlyAScanThatNeedsAFileWithoutALiveHolderFails(int maxListedSplitCount) {
        WorkerStates states = createStates(7, 8);

        assertThat(listScanners(placeScan(ScalarFunction.IN, 6, 8).createSpec(states, 1_000, maxListedSplitCount)))
                .containsExactly(6, 9);
        assertThatThrownBy(() -> placeScan(ScalarFunction.GREATER_THAN_OR_EQUAL, 0)
                        .createSpec(states, 1_000, maxListedSplitCount))
                .hasMessageStartingWith("No live worker has a copy of t/");
    }

    @Test
    void aBackupUsesOnlyTheReplicasOfTheScannedFiles() {
        ScanPlacement scan = placeScan(ScalarFunction.EQUAL, 10);

        assertThat(scan.findReplicas("w010", new SplitAssignment(createStates(), 10, Set.of(10))))
                .containsExactly(11);
        assertThat(scan.findReplicas("w010", new SplitAssignment(createStates(11), 10, Set.of(10))))
                .isNull();
    }

    private static ScanPlacement placeScan(ScalarFunction function, long... values) {
        return placeSplits(TestManifests.selectSplits(TABLE, TestManifests.createScan(function, values)));
    }

    private static ScanSpec createSpecOfFirstSplits(SplitSelection.Scope scope) {
        return placeSplits(TestManifests.selectFirstSplits(TABLE, scope))
                .createSpec(createStates(), 1_000, MAX_LISTED_SPLIT_COUNT);
    }

    private static ScanPlacement placeSplits(SplitSelection selection) {
        return new ScanPlacement(
                selection,
                part -> PartPlacement.create(
                        part,
                        IntStream.range(0, part.getFileCount())
                                .mapToObj(part::getWorkerIds)
                                .toList()),
                new WorkerNumbering(WORKER_IDS),
                false,
                Map.of());
    }

    private static WorkerStates createStates(int... lostIndexes) {
        byte[] shares = new byte[WORKER_COUNT];
        Arrays.fill(shares, WorkerStates.FULL_SHARE);
        byte[] taskLimits = shares.clone();
        IntStream.of(lostIndexes).forEach(index -> shares[index] = WorkerStates.LOST);
        return new WorkerStates(shares, taskLimits, new byte[0]);
    }

    private static List<Integer> listScanners(ScanSpec spec) {
        return IntStream.range(0, WORKER_COUNT)
                .filter(index -> spec.taskCounts()[index] > 0)
                .boxed()
                .toList();
    }
}
