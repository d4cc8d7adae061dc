package dev.zaffre.table.placement;

import dev.zaffre.table.catalog.StorageMessages.FileCopy;
import dev.zaffre.table.catalog.StorageMessages.Instructions;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The files that a worker copies in one round, each once. Those with the fewest copies go first. Not thread-safe. */
final class RepairQueue {
    private final Set<Long> takenIds = new HashSet<>();
    private final Queue<FileCopy> copies = new ArrayDeque<>();

    /** Adds the missing files of the coordinators that have responded, and updates the sources of the queued ones. */
    void addMissingFiles(Collection<@Nullable Instructions> responses) {
        Map<Long, FileCopy> copiesByFileId = new LinkedHashMap<>();
        for (Instructions response : responses) {
            if (response != null) {
                response.missingFiles()
                        .forEach(copy -> copiesByFileId.merge(
                                copy.fileId(),
                                copy,
                                (first, _) -> first.sources().isEmpty() ? copy : first));
            }
        }
        copies.forEach(copy -> copiesByFileId.putIfAbsent(copy.fileId(), copy));
        copies.clear();
        copiesByFileId.values().stream()
                .filter(copy -> !takenIds.contains(copy.fileId()))
                .sorted(Comparator.comparingInt(copy -> copy.sources().size()))
                .forEach(copies::add);
    }

    @Nullable
    FileCopy pollCopy() {
        FileCopy copy = copies.poll();
        if (copy != null) {
            takenIds.add(copy.fileId());
        }
        return copy;
    }
}
