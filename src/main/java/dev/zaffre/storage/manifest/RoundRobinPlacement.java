package dev.zaffre.storage.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns consecutive files to consecutive workers, so that any range of a clustered table is spread evenly. */
public final class RoundRobinPlacement {
    private RoundRobinPlacement() {}

    /** Returns {@code manifest} with each file assigned to its {@code replicaCount} of {@code workerIds}. */
    public static Manifest assignWorkers(Manifest manifest, List<String> workerIds, int replicaCount) {
        int firstIndex = manifest.schema().name().hashCode() & 0xFFFF;
        List<Manifest.Entry> entries = new ArrayList<>();
        for (Manifest.Entry entry : manifest.entries()) {
            entries.add(entry.withWorkerIds(selectWorkers(workerIds, firstIndex + entries.size(), replicaCount)));
        }
        return new Manifest(manifest.schema(), replicaCount, entries);
    }

    /** Returns {@code count} distinct workers from {@code firstIndex} on, or all of them if there are fewer. */
    public static List<String> selectWorkers(List<String> workerIds, int firstIndex, int count) {
        return IntStream.range(0, Math.min(count, workerIds.size()))
                .mapToObj(replica -> workerIds.get((firstIndex + replica) % workerIds.size()))
                .toList();
    }
}
