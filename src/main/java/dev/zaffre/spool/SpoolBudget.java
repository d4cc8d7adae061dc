package dev.zaffre.spool;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;

/**
 * The space policy. <em>Committed</em> bytes are what results hold or have reserved, wherever it is stored; memory and
 * disk bytes are what they occupy. Guarded by the spool's lock.
 */
final class SpoolBudget {
    private static final long MIN_WINDOW_SIZE = 16 << 10;
    /** Holds the two frames that a small page can span. */
    private static final long MAX_WINDOW_SIZE = 640 << 10;

    private static final long MAX_ESTIMATE_ERROR = 100;
    private static final long MAX_SMALL_RESULT_SIZE = 32 << 20;
    private static final long MAX_PAGE_RESERVE = 512 << 20;
    private static final int MIN_SEGMENT_SIZE = 16 << 10;
    private static final int MAX_SEGMENT_SIZE = SegmentAllocator.MAX_CAPACITY + Buffer.PADDING;

    /** What space is needed for. Each purpose may fill a larger share of a limit than the one before. */
    enum Purpose {
        /** Rows of a large result that no fetch waits for. */
        READ_AHEAD,
        /** Rows that a fetch waits for. */
        PAGE,
        SMALL_RESULT;

        long getShare(long limit) {
            return switch (this) {
                case READ_AHEAD -> limit - limit / 10 - Math.min(limit / 5, MAX_PAGE_RESERVE);
                case PAGE -> limit - limit / 10;
                case SMALL_RESULT -> limit;
            };
        }
    }

    private final long memoryLimit;
    private final long diskLimit;
    private long committedBytes;
    private long memoryBytes;
    private long diskBytes;

    SpoolBudget(long memoryLimit, long diskLimit) {
        this.memoryLimit = memoryLimit;
        this.diskLimit = diskLimit;
    }

    /**
     * Returns the bytes to reserve for a new result, or throws BUSY. The reservation is a window, which lets the query
     * finish at its client's pace, plus the expected size. Expected sizes leave a quarter of the capacity alone, so that
     * overestimates cannot cause refusals by themselves.
     */
    long computeReservation(long expectedBytes, boolean isDiskFull) {
        long capacity = isDiskFull ? memoryLimit + diskBytes : getCapacity();
        long windowSize = Math.min(Math.min(expectedBytes, MAX_WINDOW_SIZE) * MAX_ESTIMATE_ERROR, capacity / 8);
        windowSize = Math.clamp(windowSize, MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
        Purpose purpose = isSmall(expectedBytes) ? Purpose.SMALL_RESULT : Purpose.READ_AHEAD;
        long requiredBytes = Math.max(windowSize, Math.min(expectedBytes, capacity / 8));
        if (committedBytes > 0 && committedBytes + requiredBytes > purpose.getShare(capacity)) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "The spool cannot admit a result of about %s: %s of %s are in use or reserved (%s)"
                            .formatted(
                                    Units.formatSize(expectedBytes),
                                    Units.formatSize(committedBytes),
                                    Units.formatSize(capacity),
                                    isDiskFull ? "the disk accepts no writes" : describeLimits()));
        }
        long spareBytes = Purpose.READ_AHEAD.getShare(capacity) - capacity / 4 - committedBytes - windowSize;
        return windowSize + Math.clamp(spareBytes / 2, 0, expectedBytes);
    }

    boolean isSmall(long resultBytes) {
        return resultBytes <= Math.min(MAX_SMALL_RESULT_SIZE, getCapacity() / 64);
    }

    long getCapacity() {
        return memoryLimit + diskLimit;
    }

    /** Returns the size that segments should stay below. It falls with the free space, so that windows suffice. */
    int getMaxSegmentSize() {
        long freeBytes = Purpose.READ_AHEAD.getShare(getCapacity()) - committedBytes;
        return Math.clamp(Math.min(memoryLimit, freeBytes) / 32, MIN_SEGMENT_SIZE, MAX_SEGMENT_SIZE);
    }

    boolean canCommit(long byteCount, Purpose purpose) {
        return byteCount <= 0 || committedBytes + byteCount <= purpose.getShare(getCapacity());
    }

    /** A segment that is larger than the memory may pass through it on its way to the disk. */
    boolean hasMemory(long byteCount, Purpose purpose) {
        long share = purpose.getShare(memoryLimit);
        return byteCount <= share ? memoryBytes + byteCount <= share : getExcessMemory() <= 0 && hasDisk(byteCount);
    }

    boolean hasDisk(long byteCount) {
        return diskBytes + byteCount <= diskLimit;
    }

    /** Returns the bytes to spill, so that producers find free memory while the disk catches up. */
    long getExcessMemory() {
        return memoryBytes - Purpose.READ_AHEAD.getShare(memoryLimit) / 4 * 3;
    }

    void addCommittedBytes(long byteCount) {
        committedBytes += byteCount;
    }

    void addMemoryBytes(long byteCount) {
        memoryBytes += byteCount;
    }

    void addDiskBytes(long byteCount) {
        diskBytes += byteCount;
    }

    SpoolUsage getUsage() {
        return new SpoolUsage(memoryBytes, diskBytes, committedBytes);
    }

    String describeLimits() {
        return "spool.memory_limit=%s, spool.disk_limit=%s"
                .formatted(Units.formatSize(memoryLimit), Units.formatSize(diskLimit));
    }
}
