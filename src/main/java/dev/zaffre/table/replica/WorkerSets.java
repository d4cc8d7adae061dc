package dev.zaffre.table.replica;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Numbers the sets of workers that hold a file. Millions of files share a few thousand sets, so changing a file's holders
 * allocates nothing and writes no reference. Not thread-safe.
 */
final class WorkerSets {
    static final int EMPTY = 0;

    private final List<List<String>> sets = new ArrayList<>(List.of(List.of()));
    private final Map<List<String>, Integer> numbersBySet = new HashMap<>(Map.of(List.of(), EMPTY));
    private final Map<String, Integer> workerNumbers = new HashMap<>();
    /** By the numbers of a set and a worker. */
    private final Long2IntMap toggledSets = new Long2IntOpenHashMap();

    /** Returns the sorted ids. */
    List<String> getWorkerIds(int setNumber) {
        return sets.get(setNumber);
    }

    /** Returns the set without {@code workerId} if it has that worker, and otherwise with it. */
    int toggleWorker(int setNumber, String workerId) {
        long key =
                (long) setNumber << Integer.SIZE | workerNumbers.computeIfAbsent(workerId, _ -> workerNumbers.size());
        int number = toggledSets.getOrDefault(key, -1);
        if (number < 0) {
            List<String> ids = Sets.symmetricDifference(Set.copyOf(sets.get(setNumber)), Set.of(workerId)).stream()
                    .sorted()
                    .toList();
            number = numbersBySet.computeIfAbsent(ids, _ -> sets.size());
            if (number == sets.size()) {
                sets.add(ids);
            }
            toggledSets.put(key, number);
        }
        return number;
    }
}
