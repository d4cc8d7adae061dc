package dev.zaffre.storage.file;

import dev.zaffre.common.DiskOperations;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.Timers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the disk of a node's table files keeps failing, has stalled or is unmounted, and that it has recovered. Its probe needs
 * no space, because a full disk still serves its files.
 */
public final class DiskMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
    private static final int TICKS_PER_TIMEOUT = 20;
    private static final int PROBES_PER_TIMEOUT = 4;

    /** The condition of the disk. */
    public enum State {
        WORKING,
        /** Operations keep failing, or writes have stalled. Files may still be readable. */
        FAILED,
        /** A query that reads a file may wait forever. */
        READS_STALLED
    }

    private final StorageDirectory directory;
    private final Duration timeout;
    private final StallDetector reads;
    private final StallDetector syncs;

    /** A probe may block one thread. */
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("disk-monitor-", 0).daemon().factory());

    private final AtomicInteger failedProbeCount = new AtomicInteger();
    private volatile Runnable metadataProbe = () -> {};
    private volatile @Nullable CopyProbe copyProbe;
    private volatile boolean isUnwritable;
    private volatile boolean isSyncStalled;
    private volatile State state = State.WORKING;

    /** Cached, because a report must not wait for the disk. */
    private volatile long availableBytes;

    /** After slow syncs, one may take twice {@code timeout}, because it also waits for the writes of other processes. */
    public DiskMonitor(StorageDirectory directory, Duration timeout) throws IOException {
        this.directory = directory;
        this.timeout = timeout;
        directory.recordDevice();
        availableBytes = directory.getAvailableBytes();
        reads = new StallDetector(DiskOperations.READS, directory.getRoot(), TICKS_PER_TIMEOUT);
        syncs = new StallDetector(DiskOperations.SYNCS, directory.getRoot(), TICKS_PER_TIMEOUT, 2 * TICKS_PER_TIMEOUT);
    }

    public boolean hasFailed() {
        return state != State.WORKING;
    }

    public boolean hasStalled() {
        return isSyncStalled || state == State.READS_STALLED;
    }

    /** {@code probe} runs with each probe that finds the disk mounted and writable. */
    public void setMetadataProbe(Runnable probe) {
        metadataProbe = probe;
    }

    @Override
    public void close() {
        executor.shutdownNow();
        ScratchDirectories.removeStallCondition(getNodeDirectory());
    }

    public State getState() {
        return state;
    }

    public long getAvailableBytes() {
        return availableBytes;
    }

    /** Makes the next probe create a file, because free bytes do not show a lack of inodes or an exhausted quota. */
    public void recordCopyFailure() {
        directory.recordWriteFailure();
    }

    /** Like {@link #start(Runnable)}, and also probes the copies of {@code files}. */
    public void start(FileStore files, Runnable failureListener) {
        copyProbe = new CopyProbe(directory, files, PROBES_PER_TIMEOUT);
        start(failureListener);
    }

    /** {@code failureListener} runs when a stall begins, and at each change to another state than WORKING. */
    public void start(Runnable failureListener) {
        ScratchDirectories.addStallCondition(getNodeDirectory(), () -> isSyncStalled);
        Duration tick = Duration.ofMillis(Math.max(1, timeout.toMillis() / TICKS_PER_TIMEOUT));
        Timers.scheduleRepeatedly(executor, tick.multipliedBy(TICKS_PER_TIMEOUT / PROBES_PER_TIMEOUT), this::probeDisk);
        Timers.scheduleRepeatedly(executor, tick, () -> updateState(failureListener));
    }

    private Path getNodeDirectory() {
        return directory.getRoot().resolveSibling("");
    }

    private void updateState(Runnable failureListener) {
        State previous = state;
        boolean hadStalled = hasStalled();
        isSyncStalled = syncs.detectStall();
        State probedState = isSyncStalled || failedProbeCount.get() > PROBES_PER_TIMEOUT ? State.FAILED : State.WORKING;
        state = reads.detectStall() ? State.READS_STALLED : probedState;
        if (state != previous) {
            LOGGER.warn("The state of the disk of {} has changed from {} to {}", directory, previous, state);
        }
        if ((hasFailed() && state != previous) || (hasStalled() && !hadStalled)) {
            failureListener.run();
        }
    }

    private void probeDisk() {
        long freeBytes = directory.getAvailableBytes();
        if (freeBytes > 0 && (directory.pollWriteFailure() || isUnwritable)) {
            isUnwritable = !tryCreateFile();
        }
        availableBytes = isUnwritable ? 0 : freeBytes;
        try {
            DiskOperations.SYNCS.trackCall(directory.getRoot(), this::syncDirectory);
            DiskOperations.SYNCS.trackCall(directory.getRoot(), () -> {
                metadataProbe.run();
                return true;
            });
            CopyProbe copies = copyProbe;
            if (copies != null) {
                copies.probeCopies();
            }
            failedProbeCount.set(0);
        } catch (IOException e) {
            if (failedProbeCount.incrementAndGet() == 1 && !executor.isShutdown()) {
                LOGGER.warn("A probe of {} failed: {}", directory, IoErrors.describeError(e));
            }
        }
    }

    /** Returns whether the directory exists. If not, the next write creates it again. */
    private boolean syncDirectory() throws IOException {
        try {
            directory.requireRecordedDevice();
            directory.syncModificationTime();
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private boolean tryCreateFile() {
        Path path = directory.resolve("probe.tmp");
        try {
            return DiskOperations.SYNCS.trackCall(path, () -> {
                try (FileChannel channel = FileChannel.open(
                        path,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE)) {
                    return channel.write(ByteBuffer.allocate(1)) == 1;
                }
            });
        } catch (IOException _) {
            return false;
        }
    }
}
