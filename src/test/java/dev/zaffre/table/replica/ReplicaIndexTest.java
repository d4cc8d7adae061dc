package dev.zaffre.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.TestManifests;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReplicaIndexTest {
    private static final int FILE_COUNT = 30;
    private static final List<String> WORKER_IDS = List.of("a", "b", "c", "d");

    private final ReplicaIndex index = new ReplicaIndex();

    @Test
    void theIncrementalDifferencesEqualThoseOfAFullComparison() {
        Random random = new Random(79);
        Map<String, Set<Long>> heldIds = Maps.toMap(WORKER_IDS, _ -> new HashSet<>());
        ManifestIndex table = publishTable(TestManifests.createManifest(0, _ -> List.of()), null);

        for (int step = 0; step < 2_000; step++) {
            String workerId = WORKER_IDS.get(random.nextInt(WORKER_IDS.size()));
            long[] fileIds = random.longs(random.nextInt(40), 0, FILE_COUNT).toArray();
            switch (random.nextInt(4)) {
                case 0 -> {
                    index.resetWorker(workerId, fileIds.length > 0, fileIds);
                    heldIds.get(workerId).clear();
                    heldIds.get(workerId).addAll(Longs.asList(fileIds));
                }
                case 1 -> {
                    index.updateWorker(workerId, fileIds, new long[0]);
                    heldIds.get(workerId).addAll(Longs.asList(fileIds));
                }
                case 2 -> {
                    index.updateWorker(workerId, new long[0], fileIds);
                    heldIds.get(workerId).removeAll(Longs.asList(fileIds));
                }
                default ->
                    table = publishTable(
                            TestManifests.createManifest(random.nextInt(FILE_COUNT), _ -> {
                                int first = random.nextInt(3);
                                return WORKER_IDS.subList(first, first + 2);
                            }),
                            table);
            }

            assertDifferences(table, heldIds);
        }
    }

    @Test
    void theLossAndReturnOfAWorkerKeepThePlacement() {
        PartIndex part = publishHeldFile();
        PartPlacement placement = index.getPlacement(part);

        index.resetWorker("a", false, new long[0]);
        assertThat(index.getPlacement(part)).isSameAs(placement);
        assertThat(index.listHolders(0)).containsExactly("b");

        index.resetWorker("a", true, new long[] {0});
        assertThat(index.getPlacement(part)).isSameAs(placement);
    }

    @Test
    void aSubstituteIsReadUntilEveryAssignedWorkerHasItsCopy() {
        PartIndex part = publishHeldFile();

        index.resetWorker("a", true, new long[0]);
        assertThat(index.getPlacement(part).getHolders(0)).containsExactly("b");

        index.resetWorker("c", true, new long[] {0});
        assertThat(index.getPlacement(part).getHolders(0)).containsExactly("b", "c");

        index.updateWorker("a", new long[] {0}, new long[0]);
        assertThat(index.getPlacement(part).getHolders(0)).containsExactly("a", "b");
    }

    private PartIndex publishHeldFile() {
        index.resetWorker("a", true, new long[] {0});
        index.resetWorker("b", true, new long[] {0});
        return publishTable(TestManifests.createManifest(1, _ -> List.of("a", "b")), null)
                .getParts()
                .getFirst();
    }

    private ManifestIndex publishTable(Manifest manifest, @Nullable ManifestIndex previous) {
        ManifestIndex table = new ManifestIndex(manifest, previous);
        index.retainTable(table);
        index.activateTable(table);
        if (previous != null) {
            index.deactivateTable(previous);
            index.releaseTable(previous);
        }
        return table;
    }

    private void assertDifferences(ManifestIndex table, Map<String, Set<Long>> heldIds) {
        Map<Long, List<String>> assignments = table.getManifest().entries().stream()
                .collect(Collectors.toMap(Manifest.Entry::fileId, Manifest.Entry::workerIds));
        Set<Long> completeIds = Sets.filter(
                assignments.keySet(),
                id -> assignments.get(id).stream()
                        .allMatch(worker -> heldIds.get(worker).contains(id)));
        heldIds.forEach((workerId, fileIds) -> {
            Set<Long> assignedIds = Maps.filterValues(assignments, ids -> ids.contains(workerId))
                    .keySet();
            ReplicaIndex.UnneededFiles unneeded = index.findUnneededFiles(workerId, Set.of());

            assertThat(collectIds(index.listMissingFiles(workerId))).isEqualTo(Sets.difference(assignedIds, fileIds));
            assertThat(collectIds(index.listAssignedFiles(workerId))).isEqualTo(assignedIds);
            assertThat(unneeded.unreferencedIds()).isEqualTo(Sets.difference(fileIds, assignments.keySet()));
            assertThat(collectIds(unneeded.surplusFiles()))
                    .isEqualTo(Sets.intersection(Sets.difference(fileIds, assignedIds), completeIds));
        });
        assertThat(index.listAssignments()).isEqualTo(Set.copyOf(assignments.values()));
    }

    private static Set<Long> collectIds(List<ReplicaIndex.PlacedFile> files) {
        return files.stream().map(placed -> placed.file().fileId()).collect(Collectors.toSet());
    }
}
