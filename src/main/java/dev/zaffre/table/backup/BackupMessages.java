package dev.zaffre.table.backup;

import dev.zaffre.common.Units;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.codec.Ignorable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of {@code cluster backup} and {@code cluster restore}. A {@code location} is a directory or an S3 prefix. */
public final class BackupMessages {
    public static final RequestType<BackupRequest, BackupResult> CREATE_BACKUP =
            new RequestType<>("backup.create", BackupRequest.class, BackupResult.class);
    public static final RequestType<RestoreRequest, RestoreResult> RESTORE_BACKUP =
            new RequestType<>("backup.restore", RestoreRequest.class, RestoreResult.class);
    public static final RequestType<ListRequest, BackupList> LIST_BACKUPS =
            new RequestType<>("backup.list", ListRequest.class, BackupList.class);

    /** To the client of a command, while it runs. */
    public static final RequestType<Progress, Empty> REPORT_PROGRESS =
            new RequestType<>("backup.progress", Progress.class, Empty.class);

    /** To a worker: write your copies of the files to the location. */
    static final RequestType<FileBatch, Empty> UPLOAD_FILES =
            new RequestType<>("backup.upload_files", FileBatch.class, Empty.class);

    /** To a worker: read the location's files as a restore does, and return the damaged ones. Since cluster version 11. */
    static final RequestType<FileBatch, FileIds> VERIFY_FILES =
            new RequestType<>("backup.verify_files", FileBatch.class, FileIds.class);

    /** To a worker: store the location's files durably, and report them. */
    static final RequestType<FileBatch, Empty> DOWNLOAD_FILES =
            new RequestType<>("backup.download_files", FileBatch.class, Empty.class);

    private BackupMessages() {}

    /**
     * The request of {@link #CREATE_BACKUP}.
     *
     * @param bytesPerSecond what each worker may read
     * @param keptCount the backups of this cluster that remain, or 0 for all
     */
    public record BackupRequest(String location, long bytesPerSecond, int keptCount) {}

    /** {@code tableCount} includes the materialized views. */
    public record Summary(String name, long clusterId, int tableCount, int fileCount, long byteCount) {
        public String formatText() {
            return "%s (%d tables, %d files, %s)".formatted(name, tableCount, fileCount, Units.formatSize(byteCount));
        }
    }

    /** The copied files are those that the location lacked, or had damaged. */
    public record BackupResult(
            Summary backup,
            int copiedFileCount,
            long copiedByteCount,
            List<String> deletedNames,
            List<String> warnings) {}

    /**
     * The request of {@link #RESTORE_BACKUP}.
     *
     * @param name absent for the latest backup
     * @param replicaCount 0 for that of each table
     */
    public record RestoreRequest(String location, @Nullable String name, int replicaCount) {}

    public record RestoreResult(Summary backup, int workerCount, List<String> warnings) {}

    public record ListRequest(String location) {}

    /** Oldest first. Each of {@code warnings} names a backup that cannot be read. */
    public record BackupList(
            List<Summary> backups, @Ignorable List<String> warnings) {}

    public record Progress(
            long copiedByteCount, long byteCount, @Ignorable boolean isVerification) {
        public String formatText() {
            return "%s %s of %s"
                    .formatted(
                            isVerification ? "Verified" : "Copied",
                            Units.formatSize(copiedByteCount),
                            Units.formatSize(byteCount));
        }
    }

    /** {@code lockName} exists at the location, which shows that the worker sees the same directory as its coordinator. */
    record FileBatch(String location, @Nullable String lockName, List<Long> fileIds, long bytesPerSecond) {}

    record FileIds(List<Long> fileIds) {}
}
