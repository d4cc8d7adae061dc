package dev.zaffre.table.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties.Distribution;
import dev.zaffre.table.metadata.TestManifests;
import dev.zaffre.table.replica.CopySets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ReplicaCountChangeTest {
    @Test
    void repairsBucketsThatHaveAnotherCountThanTheirTable() {
        Distribution distribution =
                new Distribution(List.of("x"), 2, List.of(Type.BIGINT), List.of(List.of("a"), List.of("b")));
        Manifest table = TestManifests.createManifest(3, _ -> List.of("a"))
                .withProperties(TestManifests.createLayout(null, distribution, 1_024));
        assertThat(ReplicaCountChange.hasBucketsOfOtherCount(table)).isTrue();

        Manifest repaired =
                ReplicaCountChange.assignReplicas(table, 2, CopySets.withoutRacks(new TreeSet<>(Set.of("a", "b"))));

        assertThat(repaired.properties().listBucketWorkers()).containsExactly(List.of("a", "b"), List.of("b", "a"));
        assertThat(repaired.entries()).allMatch(entry -> entry.workerIds().equals(List.of("a", "b")));
        assertThat(ReplicaCountChange.hasBucketsOfOtherCount(repaired)).isFalse();
    }
}
