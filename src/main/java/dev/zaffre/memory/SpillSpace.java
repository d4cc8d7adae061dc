package dev.zaffre.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The disk space for the spill files of a node's queries. Thread-safe. */
public final class SpillSpace {
    /** Beyond this fraction of the limit, only users who hold less than an equal share may spill. */
    private static final double FAIR_SHARE_THRESHOLD = 0.9;
    /** Beyond this fraction of the limit, state that fits in memory stays there. */
    private static final double OPTIONAL_SPILL_THRESHOLD = 0.8;

    /** Spill files leave this much of the disk, or a tenth of a small one, to the node's other files. */
    private static final long MIN_FREE_BYTES = 1 << 30;

    private final Path directory;
    private final String limitName;
    private final long limit;

    @GuardedBy("this")
    private final Map<String, Long> bytesByUser = new HashMap<>();

    @GuardedBy("this")
    private long usedBytes;

    /** Creates the space in an existing {@code directory}; {@code limitName} is the setting that error messages name. */
    public SpillSpace(Path directory, String limitName, long limit) {
        this.directory = directory;
        this.limitName = limitName;
        this.limit = limit;
    }

    public Account createAccount(String user) {
        return new Account(user);
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    private long getAvailableDiskBytes() {
        return ScratchDirectories.restoreDirectory(directory).toFile().getUsableSpace()
                - Math.min(MIN_FREE_BYTES, directory.toFile().getTotalSpace() / 10);
    }

    private synchronized void addBytes(Account account, long byteCount) {
        long userBytes = bytesByUser.getOrDefault(account.user, 0L) + byteCount;
        int userCount = bytesByUser.size() + (bytesByUser.containsKey(account.user) ? 0 : 1);
        double sharedBytes = FAIR_SHARE_THRESHOLD * limit;
        if (byteCount > 0 && usedBytes + byteCount > (userBytes <= sharedBytes / userCount ? limit : sharedBytes)) {
            String limitDescription = "the %s of %s".formatted(limitName, Units.formatSize(limit));
            throw account.queryBytes + byteCount > OPTIONAL_SPILL_THRESHOLD * limit
                    ? new ZaffreException(
                            ErrorCode.MEMORY_LIMIT_EXCEEDED,
                            "The query fits neither in memory nor in " + limitDescription)
                    : new ZaffreException(ErrorCode.BUSY, "Other queries use " + limitDescription);
        }
        usedBytes += byteCount;
        account.queryBytes += byteCount;
        bytesByUser.compute(account.user, (_, _) -> userBytes == 0 ? null : userBytes);
    }

    /** The spill files of one query. */
    public final class Account {
        private final String user;
        /** Guarded by the space's lock. */
        private long queryBytes;

        private Account(String user) {
            this.user = user;
        }

        public Path getDirectory() {
            return directory;
        }

        /** Throws MEMORY_LIMIT_EXCEEDED if the query cannot fit by itself, and BUSY if it cannot fit now. */
        public void reserveBytes(long byteCount) {
            addBytes(this, byteCount);
        }

        public void releaseBytes(long byteCount) {
            addBytes(this, -byteCount);
        }

        /** Returns whether a spill that could be left out is unlikely to fail. */
        public boolean hasRoomFor(long byteCount) {
            return getUsedBytes() + byteCount <= OPTIONAL_SPILL_THRESHOLD * limit
                    && byteCount <= OPTIONAL_SPILL_THRESHOLD * getAvailableDiskBytes();
        }

        /** Throws if writing {@code byteCount} would nearly fill the disk. */
        public void checkDiskSpace(long byteCount) throws IOException {
            if (byteCount > getAvailableDiskBytes()) {
                throw new IOException(
                        "only " + Units.formatSize(directory.toFile().getUsableSpace()) + " of the disk is free");
            }
        }

        /** Returns the error of a failed write, after which another worker may run the attempt. */
        public ZaffreException createWriteFailure(IOException cause) {
            return new ZaffreException(
                    ErrorCode.DISK_FULL,
                    "The query does not fit in memory, and cannot spill to %s: %s".formatted(directory, cause),
                    cause);
        }
    }
}
