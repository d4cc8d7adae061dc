package dev.zaffre.table.backup;

import dev.zaffre.consensus.HistoryPosition;
import dev.zaffre.consensus.VoterGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells the backups of a cluster from those of its started copies, which have the same cluster id. It is a stored format.
 *
 * @param directory that of the coordinator; a replaced disk keeps it
 * @param inode that of {@code directory}; a move within its file system keeps it
 */
record BackupOrigin(HistoryPosition position, String coordinatorId, String directory, long inode) {
    static BackupOrigin readOrigin(HistoryPosition position, String coordinatorId, Path directory) throws IOException {
        return new BackupOrigin(position, coordinatorId, directory.toRealPath().toString(), (Long)
                Files.getAttribute(directory, "unix:ino"));
    }

    /**
     * Returns whether {@code earlier} is of this cluster, which has {@code group}. The history tells the backups that followed a
     * copy apart, and the directory leaves those that preceded it to the original.
     */
    boolean continuesOrigin(BackupOrigin earlier, VoterGroup group) {
        return earlier.position.isInHistoryOf(group)
                && (!coordinatorId.equals(earlier.coordinatorId)
                        || directory.equals(earlier.directory)
                        || inode == earlier.inode);
    }
}
