package dev.zaffre.table.backup;

import dev.zaffre.consensus.HistoryPosition;
import dev.zaffre.table.catalog.CopyMarker;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the backups of a cluster from those of its started copies, which have the same cluster id. It is a stored format.
 *
 * @param position tells apart the backups that follow a copy
 * @param copyMillis see {@link CopyMarker#readCopyMillis}; the backups from before a copy are left to its original
 * @param ancestors tell which earlier backups this one continues
 */
record BackupOrigin(
        HistoryPosition position, long copyMillis, @Nullable List<HistoryPosition> ancestors) {
    boolean continuesHistoryOf(BackupOrigin earlier) {
        return earlier.position.leadsTo(position)
                || (ancestors != null && ancestors.stream().anyMatch(earlier.position::leadsTo));
    }
}
