package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerTopologyTest {
    @ParameterizedTest
    @CsvSource({"2, 2", "6, 3", "12, 2", "32, 4", "33, 3", "100, 10"})
    void withoutCoordinatorsEveryWorkerReachesTheStoreAroundAnyOtherRack(int workerCount, int rackCount) {
        List<String> ids = IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList();
        List<NodeAddress> addresses = IntStream.range(0, workerCount)
                .mapToObj(index -> new NodeAddress("localhost", index + 1))
                .toList();
        List<String> racks = IntStream.range(0, workerCount)
                .mapToObj(index -> "rack-" + index % rackCount)
                .toList();
        List<List<Optional<NodeAddress>>> parents = IntStream.range(0, workerCount)
                .mapToObj(index -> new PeerTopology(ids, addresses, racks, index, 1, List.of()).listParents())
                .toList();

        assertThat(parents).filteredOn(list -> list.contains(Optional.empty())).hasSizeBetween(2, 3);
        for (int lostRack = 0; lostRack < rackCount; lostRack++) {
            for (int index = 0; index < workerCount; index++) {
                assertThat(reachesStore(parents, index, rackCount, lostRack))
                        .as("worker %d without rack %d", index, lostRack)
                        .isEqualTo(index % rackCount != lostRack);
            }
        }
    }

    @Test
    void aWorkerKeepsTheViewOfOneCoordinatorUntilThatIsIdle() {
        AtomicLong clock = new AtomicLong();
        ViewSelector selector = new ViewSelector(clock::get);
        List<String> selections = new ArrayList<>();

        selector.offerView(20, 1, () -> selections.add("first"));
        selector.offerView(10, 5, () -> selections.add("preferred"));
        selector.offerView(20, 2, () -> selections.add("other"));
        selector.offerView(10, 4, () -> selections.add("older"));
        selector.offerView(10, 6, () -> selections.add("newer"));
        clock.addAndGet(TimeUnit.MINUTES.toNanos(1));
        selector.offerView(20, 2, () -> selections.add("remaining"));

        assertThat(selections).containsExactly("first", "preferred", "newer", "remaining");
    }

    private static boolean reachesStore(
            List<List<Optional<NodeAddress>>> parents, int workerIndex, int rackCount, int lostRack) {
        return workerIndex % rackCount != lostRack
                && parents.get(workerIndex).stream()
                        .anyMatch(parent -> parent.isEmpty()
                                || reachesStore(parents, parent.get().port() - 1, rackCount, lostRack));
    }
}
