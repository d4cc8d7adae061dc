package dev.zaffre.table.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TestManifests;
import dev.zaffre.table.placement.BucketPlacement;
import dev.zaffre.table.replica.CopySets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class FilePlacementTest {
    private static final List<String> WORKER_IDS = StorageCluster.listWorkerIds(64);
    private static final CopySets RING = CopySets.withoutRacks(WORKER_IDS);
    private static final WriteTarget NEW_TABLE = WriteTarget.forNewTable("t", TableProperties.NONE, 2, Set.of());

    @Test
    void aWorkerSharesFilesWithFourPeersAndHasTwoCopiesOfEachRange() {
        int filesPerShard = 32;
        List<InputSlice> slices = WORKER_IDS.stream()
                .flatMap(id -> Collections.nCopies(filesPerShard, createSlice(id)).stream())
                .toList();

        List<List<String>> placements = new FilePlacement().placeSlices(NEW_TABLE, RING, slices);

        for (String workerId : WORKER_IDS) {
            List<Integer> heldIndexes = IntStream.range(0, slices.size())
                    .filter(index -> placements.get(index).contains(workerId))
                    .boxed()
                    .toList();
            assertThat(heldIndexes.stream()
                            .flatMap(index -> placements.get(index).stream())
                            .distinct())
                    .hasSize(5);
            assertThat(heldIndexes.stream()
                            .collect(Collectors.groupingBy(index -> index % filesPerShard, Collectors.counting()))
                            .values())
                    .hasSize(filesPerShard)
                    .containsOnly(2L);
        }
    }

    @Test
    void consecutiveAppendsReachEveryWorker() {
        FilePlacement placement = new FilePlacement();
        WriteTarget table = new WriteTarget("t", TableProperties.NONE, false, true, 1, 2, Set.of());

        assertThat(WORKER_IDS.stream()
                        .map(_ -> placement
                                .placeSlices(table, RING, List.of(createSlice()))
                                .getFirst()
                                .getFirst()))
                .containsExactlyInAnyOrderElementsOf(WORKER_IDS);
    }

    @Test
    void theFilesOfOneWriterAreSpreadAndThoseOfABucketStayTogether() {
        List<Manifest.Entry> files = LongStream.range(0, 128)
                .mapToObj(id -> new Manifest.Entry(id, "t/part", 1, List.of("worker-0"), List.of(1_000), Map.of()))
                .toList();
        List<Manifest.Entry> bucketFiles = Lists.transform(
                files, file -> file.withDistribution(new FileDistribution(false, null, (int) file.fileId() % 8)));

        TableProperties hashed = TestManifests.createLayout(
                null,
                new TableProperties.Distribution(
                        List.of("k"), 8, List.of(Type.BIGINT), BucketPlacement.assignBuckets("t", 8, 2, RING)),
                1_000);
        assertThat(FilePlacement.placeFiles(NEW_TABLE, RING, files))
                .extracting(List::getFirst)
                .containsAll(WORKER_IDS);
        assertThat(Set.copyOf(FilePlacement.placeFiles(NEW_TABLE.withProperties(hashed), RING, bucketFiles)))
                .hasSize(8);
    }

    private static InputSlice createSlice(String... preferredWorkerIds) {
        return new InputSlice.Stored(0, "t/a", List.of(1_000), Lineage.NONE, List.of(preferredWorkerIds));
    }
}
