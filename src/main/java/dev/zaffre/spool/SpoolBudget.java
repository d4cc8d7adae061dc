package dev.zaffre.spool;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.UsageLedger;
import dev.zaffre.common.Workload;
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
                case READ_AHEAD -> limit - limit / 10 - getPageReserve(limit);
                case PAGE -> limit - limit / 10;
                case SMALL_RESULT -> limit;
            };
        }

        /**
         * Returns what this purpose may add to {@code usedBytes}, of which pages have taken {@code pageBytes}. Pages and small results
         * each have a reserve beyond the share of READ_AHEAD, which the other cannot take.
         */
        long getFreeBytes(long limit, long usedBytes, long pageBytes) {
            long freeBytes = getShare(limit) - usedBytes;
            long freePageBytes = Math.max(0, getPageReserve(limit) - pageBytes);
            return switch (this) {
                case READ_AHEAD -> freeBytes;
                case PAGE -> Math.max(freeBytes, Math.min(freePageBytes, limit - usedBytes));
                case SMALL_RESULT -> freeBytes - freePageBytes;
            };
        }

        private static long getPageReserve(long limit) {
            return Math.min(limit / 5, MAX_PAGE_RESERVE);
        }
    }

    private final long memoryLimit;
    private final long diskLimit;
    private final UsageLedger usage = new UsageLedger();
    /** It alone sets the headroom of small results, which a user's large results therefore cannot displace. */
    private final UsageLedger smallUsage = new UsageLedger();

    private final UsageLedger pageUsage = new UsageLedger();
    private long memoryBytes;
    private long diskBytes;

    SpoolBudget(long memoryLimit, long diskLimit) {
        this.memoryLimit = memoryLimit;
        this.diskLimit = diskLimit;
    }

    /**
     * Opens the account of a new result with its reservation, or throws BUSY.
     * The reservation is a window, which lets the query
     * finish at its client's pace, plus the expected size. Expected sizes leave a quarter of the capacity alone, so that
     * overestimates cannot cause refusals by themselves.
     */
    SpoolAccount openAccount(Workload workload, long userLimit, long expectedBytes, boolean isDiskFull) {
        SpoolAccount account = openEmptyAccount(workload, userLimit, expectedBytes);
        try {
            account.setCommittedBytes(computeReservation(account, expectedBytes, isDiskFull));
            return account;
        } catch (ZaffreException e) {
            account.close();
            throw e;
        }
    }

    /** Opens an account without a reservation, which is never refused. */
    SpoolAccount openEmptyAccount(Workload workload, long userLimit, long expectedBytes) {
        long maxSmallBytes = Math.min(MAX_SMALL_RESULT_SIZE, Math.min(getCapacity(), userLimit) / 64);
        return new SpoolAccount(
                workload,
                userLimit,
                expectedBytes <= maxSmallBytes ? maxSmallBytes : -1,
                usage.openAccount(workload.user(), workload.weight(), workload.application()),
                smallUsage.openAccount(workload.user(), workload.weight(), workload.application()),
                pageUsage.openAccount(workload.user(), workload.weight(), workload.application()));
    }

    private long computeReservation(SpoolAccount account, long expectedBytes, boolean isDiskFull) {
        long spoolCapacity = isDiskFull ? memoryLimit + diskBytes : getCapacity();
        long capacity = Math.min(spoolCapacity, account.userLimit());
        long windowSize = Math.min(Math.min(expectedBytes, MAX_WINDOW_SIZE) * MAX_ESTIMATE_ERROR, capacity / 16);
        windowSize = Math.clamp(windowSize, MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
        Purpose purpose = account.isSmall(expectedBytes) ? Purpose.SMALL_RESULT : Purpose.READ_AHEAD;
        long requiredBytes = Math.max(windowSize, Math.min(expectedBytes, capacity / 16));
        long userBytes = account.usage().getUserAmount();
        if (userBytes > 0 && requiredBytes > getUserFreeBytes(account, purpose)) {
            throw createRefusal(expectedBytes, userBytes, account.userLimit(), account.describeUserLimit());
        }
        // A full disk cannot honor the reservations of large results, and these never take the last tenth of the
        // memory.
        long freeBytes = isDiskFull && purpose == Purpose.SMALL_RESULT
                ? memoryLimit - memoryBytes - account.smallUsage().getHeadroom()
                : getFreeBytes(account, purpose, spoolCapacity);
        if (usage.getTotalAmount() > 0 && requiredBytes > freeBytes) {
            throw createRefusal(
                    expectedBytes,
                    usage.getTotalAmount(),
                    spoolCapacity,
                    isDiskFull ? "the disk accepts no writes" : describeLimits());
        }
        long readAheadBytes = getAvailableBytes(account, Purpose.READ_AHEAD, spoolCapacity);
        return windowSize + Math.clamp((readAheadBytes - capacity / 4 - windowSize) / 2, 0, expectedBytes);
    }

    private static ZaffreException createRefusal(long expectedBytes, long committedBytes, long capacity, String cause) {
        return new ZaffreException(
                ErrorCode.BUSY,
                "The spool cannot admit a result of about %s: %s of %s are in use or reserved (%s)"
                        .formatted(
                                Units.formatSize(expectedBytes),
                                Units.formatSize(committedBytes),
                                Units.formatSize(capacity),
                                cause));
    }

    private long getAvailableBytes(SpoolAccount account, Purpose purpose, long capacity) {
        return Math.min(getFreeBytes(account, purpose, capacity), getUserFreeBytes(account, purpose));
    }

    private long getFreeBytes(SpoolAccount account, Purpose purpose, long capacity) {
        long headroom = switch (purpose) {
            case READ_AHEAD -> account.usage().getHeadroom();
            case PAGE -> 0;
            case SMALL_RESULT -> account.smallUsage().getHeadroom();
        };
        return purpose.getFreeBytes(capacity, usage.getTotalAmount(), pageUsage.getTotalAmount()) - headroom;
    }

    private static long getUserFreeBytes(SpoolAccount account, Purpose purpose) {
        return purpose.getFreeBytes(
                account.userLimit(),
                account.usage().getUserAmount(),
                account.pageUsage().getUserAmount());
    }

    long getCapacity() {
        return memoryLimit + diskLimit;
    }

    /** Returns the size that segments should stay below. It falls with the free space, so that windows suffice. */
    int getMaxSegmentSize(SpoolAccount account) {
        long freeBytes = getAvailableBytes(account, Purpose.READ_AHEAD, getCapacity());
        return Math.clamp(Math.min(memoryLimit, freeBytes) / 32, MIN_SEGMENT_SIZE, MAX_SEGMENT_SIZE);
    }

    boolean canCommit(SpoolAccount account, long byteCount, Purpose purpose) {
        return byteCount <= 0 || byteCount <= getAvailableBytes(account, purpose, getCapacity());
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

    void addMemoryBytes(long byteCount) {
        memoryBytes += byteCount;
    }

    void addDiskBytes(long byteCount) {
        diskBytes += byteCount;
    }

    SpoolUsage getUsage() {
        return new SpoolUsage(memoryBytes, diskBytes, usage.getTotalAmount());
    }

    String describeLimits(SpoolAccount account) {
        return describeLimits() + (account.userLimit() < getCapacity() ? ", " + account.describeUserLimit() : "");
    }

    private String describeLimits() {
        return "spool.memory_limit=%s, spool.disk_limit=%s"
                .formatted(Units.formatSize(memoryLimit), Units.formatSize(diskLimit));
    }
}
