package dev.zaffre.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.zaffre.table.metadata.AssignedFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopySetsTest {
    /** The union bound over the combinations of workers that hold every copy of some file. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 25})
    void losingTenOfAThousandWorkersRarelyLosesAFile(int rackCount) {
        CopySets ring = new CopySets(assignRacks(IntStream.range(0, 1_000)
                .mapToObj(index -> index * rackCount / 1_000)
                .toList()));
        int replicaCount = CopySets.getDefaultReplicaCount(1_000);
        List<List<String>> files = placeFiles(ring, 20_000, replicaCount);

        long combinationCount = files.stream().map(Set::copyOf).distinct().count();
        double probability = combinationCount
                * (double) LongMath.binomial(10, replicaCount)
                / (double) LongMath.binomial(1_000, replicaCount);

        assertThat(probability).isLessThan(0.003);
        assertThat(files.stream()
                        .flatMap(List::stream)
                        .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                        .values())
                .hasSize(1_000)
                .allMatch(copyCount -> copyCount >= 40 && copyCount <= 80);
    }

    @ParameterizedTest
    @CsvSource({"2, 4", "3, 8"})
    void theFilesOfAWorkerHaveReplicasOnSeveralPeers(int replicaCount, int peerCount) {
        CopySets ring = new CopySets(assignRacks(Collections.nCopies(100, 0)));

        assertThat(placeFiles(ring, 400, replicaCount).stream()
                        .filter(ids -> ids.contains("worker-7"))
                        .flatMap(List::stream)
                        .distinct())
                .hasSize(1 + peerCount);
    }

    @Property(tries = 200, seed = "14")
    void copiesSpanRacksAfterEveryKindOfPlacement(
            @ForAll @Size(min = 4, max = 24) List<@IntRange(max = 3) Integer> rackNumbers,
            @ForAll @IntRange(min = 2, max = 3) int replicaCount) {
        Map<String, String> racks = assignRacks(rackNumbers);
        Map<String, String> remainingRacks = Maps.filterKeys(racks, id -> !id.equals("worker-0"));
        CopySets ring = new CopySets(racks);
        CopySets remainingRing = new CopySets(remainingRacks);
        Rebalancer draining = new Rebalancer(remainingRing);
        Rebalancer adding = new Rebalancer(ring);
        for (List<String> workerIds : placeFiles(ring, 50, replicaCount)) {
            assertSpansRacks(workerIds, racks, replicaCount);

            List<String> drainedIds = draining.replaceWorkers(workerIds);
            assertSpansRacks(drainedIds, remainingRacks, replicaCount);
            assertSpansRacks(adding.includeWorker(drainedIds, "worker-0"), racks, replicaCount);

            List<String> holderIds = new ArrayList<>(workerIds);
            holderIds.remove("worker-0");
            AssignedFile entry = new AssignedFile(workerIds.hashCode(), 0, workerIds);
            holderIds.addAll(
                    remainingRing.selectSubstitutes(entry, replicaCount, Set.of("worker-0"), holderIds, _ -> true));
            assertSpansRacks(holderIds, remainingRacks, replicaCount);
        }
        for (List<String> workerIds : placeFiles(CopySets.withoutRacks(racks.keySet()), 50, replicaCount)) {
            assertSpansRacks(adding.includeWorker(workerIds, "worker-0"), racks, replicaCount);
        }
    }

    @Test
    void aSubstituteIsInTheRackOfTheRemainingCopyIfTheOtherRacksAreFull() {
        CopySets ring = new CopySets(Map.of("worker-1", "b", "worker-2", "b", "worker-3", "a"));
        AssignedFile entry = new AssignedFile(1, 0, List.of("worker-0", "worker-1"));

        assertThat(ring.selectSubstitutes(
                        entry, 2, Set.of("worker-0"), List.of("worker-1"), id -> !id.equals("worker-3")))
                .containsExactly("worker-2");
    }

    private static void assertSpansRacks(List<String> workerIds, Map<String, String> racks, int replicaCount) {
        assertThat(Sets.intersection(Set.copyOf(workerIds), racks.keySet())).hasSize(replicaCount);
        assertThat(workerIds.stream().map(racks::get).distinct().count())
                .isGreaterThanOrEqualTo(Math.min(2, Set.copyOf(racks.values()).size()));
    }

    private static Map<String, String> assignRacks(List<Integer> rackNumbers) {
        return IntStream.range(0, rackNumbers.size())
                .boxed()
                .collect(Collectors.toMap(index -> "worker-" + index, index -> "rack-" + rackNumbers.get(index)));
    }

    private static List<List<String>> placeFiles(CopySets ring, int fileCount, int replicaCount) {
        List<String> workerIds = ring.getWorkerIds();
        return IntStream.range(0, fileCount)
                .mapToObj(index -> ring.selectWorkers(
                        workerIds.get(index % workerIds.size()), index / workerIds.size(), replicaCount))
                .toList();
    }
}
