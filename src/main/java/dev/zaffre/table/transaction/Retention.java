package dev.zaffre.table.transaction;

import dev.zaffre.consensus.CatalogVersion.OpenChange;
import dev.zaffre.table.catalog.CatalogFollower.LoadedVersion;
import dev.zaffre.table.replica.GarbageCollector.ChangeOwners;
import dev.zaffre.table.replica.GarbageCollector.Horizon;
import dev.zaffre.transport.Peer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the open changes keep from deletion, as one coordinator knows them. Read it before the tables that it applies to. */
public record Retention(Horizon horizon, Set<StagedFiles> stagedFiles) {
    /** {@code stagedFilesByChangeId} is a copy, so that the result has the files of each change that its horizon omits. */
    static Retention create(LoadedVersion loaded, Peer self, Map<Long, StagedFiles> stagedFilesByChangeId) {
        long oldestOpenGeneration = Long.MAX_VALUE;
        Map<String, Long> generationsByOwnerId = new HashMap<>();
        for (OpenChange change : loaded.version().openChanges()) {
            oldestOpenGeneration = Math.min(oldestOpenGeneration, change.generation());
            StagedFiles files = stagedFilesByChangeId.get(change.id());
            generationsByOwnerId.merge(
                    formatProcessId(change.ownerId(), change.ownerIncarnation()),
                    Math.max(change.generation(), files == null ? 0 : files.getOldestActiveGeneration()),
                    Math::min);
        }
        return new Retention(
                new Horizon(
                        loaded.historyId(),
                        loaded.version().generation(),
                        oldestOpenGeneration,
                        new ChangeOwners(formatProcessId(self.nodeId(), self.incarnation()), generationsByOwnerId)),
                Set.copyOf(stagedFilesByChangeId.values()));
    }

    public Set<Long> excludeStagedFiles(Set<Long> fileIds) {
        Set<Long> remainingIds = new HashSet<>(fileIds);
        stagedFiles.forEach(files -> remainingIds.removeAll(files.getFileIds()));
        return remainingIds;
    }

    private static String formatProcessId(String nodeId, long incarnation) {
        return nodeId + "/" + incarnation;
    }
}
