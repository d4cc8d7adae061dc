package dev.zaffre.spool;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.io.EOFException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.FileSystemException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A disk on the heap, which another program can fill. */
final class FakeSegmentStore implements SegmentStore {
    final Map<Long, byte[]> segments = new ConcurrentHashMap<>();
    final Map<String, byte[]> indexes = new ConcurrentHashMap<>();
    private final Set<Long> syncedIds = ConcurrentHashMap.newKeySet();
    volatile boolean isFull;
    volatile boolean failsSyncs;
    /** Syncs block until it completes. */
    volatile CompletableFuture<Boolean> syncPermit = CompletableFuture.completedFuture(true);
    /** Writes and deletions block until it completes. */
    volatile CompletableFuture<Boolean> stallEnd = CompletableFuture.completedFuture(true);
    /** This many reads fail next. */
    final AtomicInteger failingReadCount = new AtomicInteger();

    @Override
    public long getFreeBytes() {
        return 1 << 30;
    }

    @Override
    public boolean isStalled() {
        return !stallEnd.isDone();
    }

    @Override
    public void writeSegment(long segmentId, Buffer bytes) throws IOException {
        stallEnd.join();
        if (isFull) {
            throw new IOException("No space left on device");
        }
        segments.put(segmentId, NativeMemory.toArray(bytes.address(), (int) bytes.size()));
    }

    @Override
    public void readSegment(long segmentId, long offset, Buffer target) throws IOException {
        if (failingReadCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            throw new FileSystemException("Too many open files");
        }
        if (!segments.containsKey(segmentId) || offset + target.size() > segments.get(segmentId).length) {
            throw new EOFException();
        }
        NativeMemory.copyFromArray(segments.get(segmentId), (int) offset, target.address(), (int) target.size());
    }

    @Override
    public void deleteSegment(long segmentId) {
        stallEnd.join();
        segments.remove(segmentId);
    }

    @Override
    public Set<Long> listSegmentIds() {
        return segments.keySet();
    }

    @Override
    public void syncSegment(long segmentId) throws IOException {
        syncPermit.join();
        if (failsSyncs) {
            throw new SyncFailedException("Input/output error");
        }
        syncedIds.add(segmentId);
    }

    @Override
    public void writeIndex(String name, byte[] bytes) {
        indexes.put(name, bytes);
    }

    @Override
    public Map<String, byte[]> readIndexes() {
        return Map.copyOf(indexes);
    }

    @Override
    public void deleteIndex(String name) {
        indexes.remove(name);
    }

    /** Returns the disk after a loss of power, on which the segments that were not synced are empty. */
    FakeSegmentStore copyAfterPowerLoss() {
        FakeSegmentStore copy = new FakeSegmentStore();
        copy.indexes.putAll(indexes);
        segments.forEach((id, bytes) -> copy.segments.put(id, syncedIds.contains(id) ? bytes : new byte[0]));
        return copy;
    }
}
