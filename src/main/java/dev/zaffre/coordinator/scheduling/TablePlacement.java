package dev.zaffre.coordinator.scheduling;

import dev.zaffre.dispatch.layout.FileCopies;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.storage.Split;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which members of a view hold each file of one table version. Immutable. */
final class TablePlacement {
    private final List<List<FileCopies>> filesByWorker;
    private final Map<Long, List<Integer>> holdersByFile = new HashMap<>();
    private final boolean hasFileWithoutHolder;

    /** {@code splits} are all those of the version, and {@code holders} gives the ids of a file's workers. */
    TablePlacement(List<Split> splits, LongFunction<List<String>> holders, ClusterView view) {
        filesByWorker = view.getMembers().stream()
                .<List<FileCopies>>map(_ -> new ArrayList<>())
                .toList();
        splits.stream()
                .collect(Collectors.groupingBy(Split::fileId, LinkedHashMap::new, Collectors.toList()))
                .forEach((fileId, fileSplits) -> {
                    List<Integer> indexes = holders.apply(fileId).stream()
                            .map(view::findIndex)
                            .filter(index -> index != WorkerStates.NO_WORKER)
                            .toList();
                    holdersByFile.put(fileId, indexes);
                    FileCopies file = FileCopies.of(fileSplits, indexes);
                    indexes.forEach(index -> filesByWorker.get(index).add(file));
                });
        hasFileWithoutHolder = holdersByFile.containsValue(List.of());
    }

    List<FileCopies> listFiles(int workerIndex) {
        return filesByWorker.get(workerIndex);
    }

    /** Returns the workers that may read splits of {@code scan} under {@code assignment}; absent if a file has none. */
    @Nullable
    Set<Integer> findReplicas(ScanSpec scan, SplitAssignment assignment) {
        BitSet splitIds = scan.splitIds() == null ? null : BitSet.valueOf(scan.splitIds());
        Set<List<Integer>> holderLists = listFiles(assignment.primaryIndex()).stream()
                .filter(file -> splitIds == null
                        || file.listSplits().stream()
                                .anyMatch(split -> splitIds.get(split.id())
                                        && assignment.workers().chooseHolder(file.holders(), split)
                                                == assignment.primaryIndex()))
                .map(FileCopies::holders)
                .collect(Collectors.toSet());
        Set<Integer> replicas = new HashSet<>();
        for (List<Integer> holders : holderLists) {
            List<Integer> fileReplicas = assignment.listReplicas(holders);
            if (fileReplicas.isEmpty()) {
                return null;
            }
            replicas.addAll(fileReplicas);
        }
        return replicas;
    }

    List<Integer> listHolders(long fileId) {
        return holdersByFile.getOrDefault(fileId, List.of());
    }

    /**
     * Returns the workers that scan a part of the whole table: the healthy holders, and avoided ones where a file has no
     * other. It is absent if a file has no live holder.
     */
    @Nullable
    BitSet findScanners(WorkerStates workers) {
        if (hasFileWithoutHolder) {
            return null;
        }
        BitSet scanners = new BitSet();
        for (int index = 0; index < filesByWorker.size(); index++) {
            if (workers.isHealthy(index)) {
                scanners.set(index, !filesByWorker.get(index).isEmpty());
                continue;
            }
            for (FileCopies file : filesByWorker.get(index)) {
                if (file.holders().stream().allMatch(workers::isLost)) {
                    return null;
                }
                if (!workers.isLost(index) && file.holders().stream().noneMatch(workers::isHealthy)) {
                    scanners.set(index);
                }
            }
        }
        return scanners;
    }
}
