package dev.zaffre.table.backup;

import dev.zaffre.consensus.HistoryPosition;
import dev.zaffre.table.transaction.CopyMarker;

/**
 * Tells the backups of a cluster from those of its started copies, which have the same cluster id. It is a stored format.
 *
 * @param position tells apart the backups that follow a copy
 * @param copyMillis see {@link CopyMarker#readCopyMillis}; the backups from before a copy are left to its original
 */
record BackupOrigin(HistoryPosition position, long copyMillis) {}
