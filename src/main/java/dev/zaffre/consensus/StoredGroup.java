package dev.zaffre.consensus;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** What a node keeps on its disk: the newest group that it knows, and its log unless it joined with an empty disk. */
public record StoredGroup(VoterGroup group, @Nullable VoterLog log) {
    /** Orders the disks of one {@link Branch}, so that the greatest has the newest version. */
    public static final Comparator<StoredGroup> RECENCY = Comparator.comparing(
                    (StoredGroup stored) -> stored.group().id())
            .thenComparing(StoredGroup::getLogOrEmpty, VoterLog.RECENCY);

    /** Returns the newest version on this disk, which may not have been confirmed. */
    public CatalogVersion computeLastVersion() {
        return getLogOrEmpty().computeLastState(group).version();
    }

    /** Returns the version in the log's snapshot, which is committed. */
    public CatalogVersion computeSnapshotVersion() {
        return VoterLog.EMPTY
                .withSnapshotOf(getLogOrEmpty())
                .computeLastState(group)
                .version();
    }

    private VoterLog getLogOrEmpty() {
        return log != null ? log : VoterLog.EMPTY;
    }
}
