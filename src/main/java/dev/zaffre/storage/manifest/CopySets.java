package dev.zaffre.storage.manifest;

import java.util.ArrayList;
import java.util.List;

/**
 * Places replicas on a ring of the workers in the order of their ids. The other copies of a worker's files are on its
 * {@link #NEIGHBOR_COUNT} nearest neighbors, so it exchanges files with a fixed number of peers, and only the loss of
 * workers that are near each other loses a file.
 */
public final class CopySets {
    public static final int NEIGHBOR_COUNT = 4;

    private CopySets() {}

    /** Assigns consecutive files to consecutive workers, so that any range of a clustered table is spread evenly. */
    public static Manifest assignRoundRobin(Manifest manifest, List<String> workerIds, int replicaCount) {
        int firstIndex = manifest.schema().name().hashCode() & 0xFFFF;
        List<Manifest.Entry> entries = new ArrayList<>();
        for (Manifest.Entry entry : manifest.entries()) {
            int fileIndex = entries.size();
            entries.add(entry.withWorkerIds(
                    selectWorkers(workerIds, firstIndex + fileIndex, fileIndex / workerIds.size(), replicaCount)));
        }
        return new Manifest(manifest.schema(), replicaCount, entries, manifest.sample());
    }

    /**
     * Returns the worker at {@code firstIndex} and {@code count - 1} of its neighbors, or all workers if there are fewer.
     * Consecutive values of {@code rotation} select different neighbors.
     */
    public static List<String> selectWorkers(List<String> workerIds, int firstIndex, int rotation, int count) {
        List<String> nearestIds = listCopySet(workerIds, firstIndex, count);
        List<String> selectedIds = new ArrayList<>(List.of(nearestIds.getFirst()));
        for (int index = 0; index < Math.min(count, nearestIds.size()) - 1; index++) {
            selectedIds.add(nearestIds.get(1 + (rotation + index) % (nearestIds.size() - 1)));
        }
        return List.copyOf(selectedIds);
    }

    /** Returns the workers that may have a file whose first copy is at {@code firstIndex}. */
    static List<String> listCopySet(List<String> workerIds, int firstIndex, int replicaCount) {
        return listNearest(workerIds, firstIndex, Math.max(NEIGHBOR_COUNT + 1, replicaCount));
    }

    /** Returns up to {@code count} distinct workers, at the offsets 0, 1, -1, 2, -2 and so on from {@code index}. */
    public static List<String> listNearest(List<String> workerIds, int index, int count) {
        List<String> nearestIds = new ArrayList<>();
        for (int step = 0; step < Math.min(count, workerIds.size()); step++) {
            int offset = step % 2 == 1 ? (step + 1) / 2 : -step / 2;
            nearestIds.add(workerIds.get(Math.floorMod(index + offset, workerIds.size())));
        }
        return nearestIds;
    }
}
