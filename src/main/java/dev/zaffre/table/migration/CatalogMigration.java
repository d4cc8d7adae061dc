package dev.zaffre.table.migration;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogClient;
import dev.zaffre.consensus.ForcedRecovery;
import dev.zaffre.consensus.LegacyVersion;
import dev.zaffre.consensus.Member;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.Format3Catalog;
import dev.zaffre.table.catalog.Format4Catalog;
import dev.zaffre.table.catalog.LegacyCatalog;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Chooses, among the catalogs of earlier stored formats that the nodes report, the one that the cluster continues. */
public final class CatalogMigration {
    private final Map<String, LegacyCatalog> catalogsByNodeId;
    private final Set<String> respondingIds;
    private final String newestId;
    private final LegacyCatalog newest;

    /** {@code respondingIds} includes the nodes with empty disks. Throws if the catalogs are not of one history. */
    public CatalogMigration(Map<String, LegacyCatalog> catalogsByNodeId, Set<String> respondingIds) {
        this.catalogsByNodeId = catalogsByNodeId;
        this.respondingIds = respondingIds;
        Map.Entry<String, LegacyCatalog> last = Collections.max(
                catalogsByNodeId.entrySet(), Map.Entry.comparingByValue(CatalogMigration::compareRecency));
        newestId = last.getKey();
        newest = last.getValue();
        catalogsByNodeId.forEach(
                (id, catalog) -> CatalogFile.requireSameCluster(newestId, newest.clusterId(), id, catalog.clusterId()));
        if (newest instanceof Format4Catalog log) {
            refuseDivergedNodes(Maps.filterValues(catalogsByNodeId, catalog -> !log.includes(catalog))
                    .keySet());
        }
    }

    public LegacyCatalog getNewest() {
        return newest;
    }

    /**
     * Throws BUSY unless {@link #getNewest} has every confirmed change. In format 3, half of the workers stored each, so a
     * majority suffices once {@code hasWaited}. Format 4 needs every voter, like any restart of all nodes.
     */
    public void requireAllChanges(boolean hasWaited) {
        List<String> voterIds = listVoterIds();
        Set<String> missingIds = Sets.difference(new TreeSet<>(voterIds), respondingIds);
        long catalogCount =
                voterIds.stream().filter(catalogsByNodeId::containsKey).count();
        boolean isComplete = newest instanceof Format3Catalog
                ? catalogCount == voterIds.size() || (hasWaited && 2 * catalogCount > voterIds.size())
                : missingIds.isEmpty() && hasHalfOfLogs();
        if (!isComplete) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "the migration of the stored catalog has the catalogs of %d of %d nodes. Start %s, or run 'zaffre cluster recover' if the others are lost"
                            .formatted(catalogCount, voterIds.size(), Iterables.limit(missingIds, 10)));
        }
        if (newest instanceof Format4Catalog log) {
            // Changes that most voters lack may be those of a copy or of an undone upgrade.
            Set<String> outdatedIds = Maps.filterValues(
                            catalogsByNodeId, catalog -> !log.isOfSameGroupOrContent(catalog))
                    .keySet();
            if (2 * log.voterIds().stream().filter(outdatedIds::contains).count()
                    > log.voterIds().size()) {
                refuseDivergedNodes(outdatedIds);
            }
        }
    }

    /** For a forced migration, throws BUSY if changes may be lost and {@code abandonedIds} lacks an absent node. */
    public void requireAbandoned(Set<String> abandonedIds) {
        List<String> voterIds = listVoterIds();
        boolean hasAllChanges = newest instanceof Format3Catalog
                ? 2 * voterIds.stream().filter(catalogsByNodeId::containsKey).count() > voterIds.size()
                : hasHalfOfLogs();
        if (!hasAllChanges) {
            ForcedRecovery.requireAbandoned(voterIds, respondingIds, abandonedIds);
        }
    }

    public VoterGroup createGroup(List<Member> voters) {
        long generation = catalogsByNodeId.values().stream()
                .mapToLong(LegacyCatalog::generation)
                .max()
                .orElseThrow();
        long historyId = newest instanceof Format4Catalog log
                ? log.groupId().historyId()
                : ThreadLocalRandom.current().nextLong();
        return VoterGroup.createMigrated(
                new LegacyVersion(newest.clusterId(), generation),
                historyId,
                voters,
                newest.getState().createEntries());
    }

    private List<String> listVoterIds() {
        return switch (newest) {
            case Format3Catalog catalog -> catalog.workerIds();
            case Format4Catalog log ->
                Stream.concat(log.voterIds().stream(), log.nextVoterIds().stream())
                        .distinct()
                        .toList();
        };
    }

    /** The next voters may have committed without the others, so half of them must respond too. */
    private boolean hasHalfOfLogs() {
        Format4Catalog last = (Format4Catalog) newest;
        Set<String> intactIds = Maps.filterValues(
                        catalogsByNodeId, catalog -> !(catalog instanceof Format4Catalog log) || log.hasLog())
                .keySet();
        return 2 * last.voterIds().stream().filter(intactIds::contains).count()
                        >= last.voterIds().size()
                && 2
                                * last.nextVoterIds().stream()
                                        .filter(catalogsByNodeId::containsKey)
                                        .count()
                        >= last.nextVoterIds().size();
    }

    private void refuseDivergedNodes(Set<String> nodeIds) {
        if (!nodeIds.isEmpty()) {
            throw new ZaffreException(ErrorCode.BUSY, CatalogClient.describeDivergence(nodeIds, newestId));
        }
    }

    private static int compareRecency(LegacyCatalog left, LegacyCatalog right) {
        if (left instanceof Format4Catalog leftLog && right instanceof Format4Catalog rightLog) {
            return Format4Catalog.RECENCY.compare(leftLog, rightLog);
        }
        return Comparator.comparing((LegacyCatalog catalog) -> catalog instanceof Format4Catalog)
                .thenComparingLong(LegacyCatalog::generation)
                .compare(left, right);
    }
}
