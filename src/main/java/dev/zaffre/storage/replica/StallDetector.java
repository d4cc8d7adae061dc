package dev.zaffre.storage.replica;

import dev.zaffre.common.DiskOperations;
import java.nio.file.Path;

/** Tells a stalled disk from a slow one. Time is counted in ticks, so a paused or starved process detects no stall. */
final class StallDetector {
    /** A call may take this many timeouts while other calls complete. */
    private static final int MAX_TIMEOUT_COUNT = 3;

    private final DiskOperations operations;
    private final Path directory;
    private final int timeoutTickCount;
    private long progressCount;
    private int ticksWithoutProgress;

    StallDetector(DiskOperations operations, Path directory, int timeoutTickCount) {
        this.operations = operations;
        this.directory = directory;
        this.timeoutTickCount = timeoutTickCount;
    }

    /** Counts a tick, and returns whether a call has stalled. */
    boolean detectStall() {
        int oldestTickCount = operations.countTick(directory);
        long count = operations.getProgressCount();
        boolean hadStalled = ticksWithoutProgress > timeoutTickCount;
        ticksWithoutProgress =
                count == progressCount || hadStalled ? Math.min(ticksWithoutProgress + 1, oldestTickCount) : 0;
        progressCount = count;
        return ticksWithoutProgress > timeoutTickCount || oldestTickCount > MAX_TIMEOUT_COUNT * timeoutTickCount;
    }
}
