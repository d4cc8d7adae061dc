package dev.zaffre.storage.replica;

import dev.zaffre.common.DiskOperations;
import dev.zaffre.common.Timers;
import dev.zaffre.storage.manifest.IoErrors;
import dev.zaffre.storage.manifest.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the disk of a worker's table files keeps failing or has stalled, and that it has recovered. Its probe needs
 * no space, because a full disk still serves its files.
 */
public final class DiskMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
    private static final int TICKS_PER_TIMEOUT = 20;
    private static final int PROBES_PER_TIMEOUT = 4;

    /** The condition of the disk. */
    enum State {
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
    private volatile State state = State.WORKING;

    /** Cached, because a report must not wait for the disk. */
    private volatile long availableBytes;

    /** A sync may take twice {@code timeout}, because it also waits for the writes of other processes. */
    public DiskMonitor(StorageDirectory directory, Duration timeout) {
        this.directory = directory;
        this.timeout = timeout;
        availableBytes = directory.getAvailableBytes();
        reads = new StallDetector(DiskOperations.READS, directory.getRoot(), TICKS_PER_TIMEOUT);
        syncs = new StallDetector(DiskOperations.SYNCS, directory.getRoot(), 2 * TICKS_PER_TIMEOUT);
    }

    public boolean hasFailed() {
        return state != State.WORKING;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    State getState() {
        return state;
    }

    long getAvailableBytes() {
        return availableBytes;
    }

    /** {@code failureListener} runs at each change to another state than WORKING. */
    void start(Runnable failureListener) {
        Duration tick = Duration.ofMillis(Math.max(1, timeout.toMillis() / TICKS_PER_TIMEOUT));
        Timers.scheduleRepeatedly(executor, tick.multipliedBy(TICKS_PER_TIMEOUT / PROBES_PER_TIMEOUT), this::probeDisk);
        Timers.scheduleRepeatedly(executor, tick, () -> updateState(failureListener));
    }

    private void updateState(Runnable failureListener) {
        State previous = state;
        State probedState =
                syncs.detectStall() || failedProbeCount.get() > PROBES_PER_TIMEOUT ? State.FAILED : State.WORKING;
        state = reads.detectStall() ? State.READS_STALLED : probedState;
        if (state != previous) {
            LOGGER.warn("The state of the disk of {} has changed from {} to {}", directory, previous, state);
            if (hasFailed()) {
                failureListener.run();
            }
        }
    }

    private void probeDisk() {
        availableBytes = directory.getAvailableBytes();
        try {
            for (Path path : DiskOperations.READS.removeFailedPaths(directory.getRoot())) {
                DiskOperations.READS.trackCall(path, () -> readFirstByte(path));
            }
            DiskOperations.SYNCS.trackCall(directory.getRoot(), () -> {
                directory.syncModificationTime();
                return true;
            });
            failedProbeCount.set(0);
        } catch (NoSuchFileException _) {
            // The next write creates the directory again.
            failedProbeCount.set(0);
        } catch (IOException e) {
            if (failedProbeCount.incrementAndGet() == 1 && !executor.isShutdown()) {
                LOGGER.warn("A probe of {} failed: {}", directory, IoErrors.describeError(e));
            }
        }
    }

    /** Returns -1 for an empty or missing file, which a replica replaces. */
    private static int readFirstByte(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.read(ByteBuffer.allocate(1), 0);
        } catch (NoSuchFileException _) {
            return -1;
        }
    }
}
