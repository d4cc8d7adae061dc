package dev.zaffre.spool;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.spool.Segment.State;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The append-only log of one result: its segments, their row index and its reservation. Guarded by the spool's lock. */
final class SegmentLog {
    /** A segment has at most this fraction of the bytes before it, which bounds the unused space in the last one. */
    private static final int SEGMENT_GROWTH_DIVISOR = 4;

    private final SpoolBudget budget;
    private final SegmentManager manager;
    private final SpoolAccount account;
    private final Deque<Segment> pendingSegments = new ArrayDeque<>(1);
    private final TreeMap<Long, Segment> segmentsByFirstRow = new TreeMap<>();
    /** The segments that are IN_MEMORY. */
    private final TreeMap<Long, Segment> spillableSegments = new TreeMap<>();

    private @Nullable Segment lastSegment;
    private long rowCount;
    private long appendedRowCount;
    private long appendedBytes;
    private long usedBytes;
    private long spillableBytes;
    private long reservedBytes;

    SegmentLog(SpoolBudget budget, SegmentManager manager, SpoolAccount account) {
        this.account = account;
        this.budget = budget;
        this.manager = manager;
    }

    /** Returns the number of rows that are readable or have been discarded. */
    long getRowCount() {
        return rowCount;
    }

    long getAppendedRowCount() {
        return appendedRowCount;
    }

    long getAppendedBytes() {
        return appendedBytes;
    }

    double getAverageRowSize() {
        return (double) appendedBytes / Math.max(1, appendedRowCount);
    }

    long getUsedBytes() {
        return usedBytes;
    }

    long getSpillableBytes() {
        return spillableBytes;
    }

    int getSegmentCount() {
        return segmentsByFirstRow.size();
    }

    /** Returns how much more the budget must commit if the log grows by {@code byteCount}. */
    long getUncommittedBytes(long byteCount) {
        return usedBytes + byteCount - account.getCommittedBytes();
    }

    void setReservedBytes(long byteCount) {
        reservedBytes = byteCount;
        addUsedBytes(0);
    }

    /** Returns the pinned segment that the next frame is copied to. */
    Segment beginAppend(int frameSize) {
        if (lastSegment == null || !lastSegment.acceptsFrame(frameSize)) {
            long targetSize = Math.min(appendedBytes / SEGMENT_GROWTH_DIVISOR, budget.getMaxSegmentSize(account));
            // The pool reuses blocks of the same size, and wastes nothing on a power of two.
            int roundedSize = (int) Long.highestOneBit(targetSize) - Buffer.PADDING;
            lastSegment =
                    manager.createSegment(appendedRowCount, roundedSize / 3 < frameSize ? frameSize : roundedSize);
            pendingSegments.add(lastSegment);
        }
        lastSegment.pinCount++;
        lastSegment.isAppending = true;
        return lastSegment;
    }

    void endAppend(Segment segment, Buffer frame) {
        segment.isAppending = false;
        if (segment.state != State.DISCARDED) {
            segment.indexFrame(frame);
            appendedBytes += BatchDecoder.getFrameSize(frame);
            appendedRowCount = segment.endRow;
            rowCount = segment.state == State.PENDING ? rowCount : segment.endRow;
        }
        manager.unpinSegment(segment);
    }

    boolean hasPendingSegments() {
        return !pendingSegments.isEmpty();
    }

    /** Returns the capacity of the segment that {@link #admitSegment} would make readable, or 0 if there is none. */
    int getPendingBytes() {
        Segment segment = pendingSegments.peek();
        return segment == null || segment.isAppending ? 0 : segment.capacity;
    }

    void admitSegment() {
        Segment segment = pendingSegments.remove();
        manager.admitSegment(segment);
        segmentsByFirstRow.put(segment.firstRow, segment);
        addSpillable(segment);
        addUsedBytes(segment.capacity);
        rowCount = segment.endRow;
    }

    Segment findSegment(long row) {
        return Objects.requireNonNull(segmentsByFirstRow.floorEntry(row)).getValue();
    }

    boolean isInMemory(long firstRow, long endRow) {
        for (long row = firstRow; row < endRow; row = findSegment(row).endRow) {
            if (findSegment(row).state == State.ON_DISK) {
                return false;
            }
        }
        return true;
    }

    /** Returns the segment that will be read last, leaving the one that takes the next frame for last. */
    @Nullable
    Segment findSpillCandidate() {
        if (spillableSegments.isEmpty()) {
            return null;
        }
        Segment segment = spillableSegments.lastEntry().getValue();
        if (segment.equals(lastSegment) && spillableSegments.size() > 1) {
            return Objects.requireNonNull(spillableSegments.lowerEntry(segment.firstRow))
                    .getValue();
        }
        return segment.isAppending ? null : segment;
    }

    void spillSegment(Segment segment) {
        removeSpillable(segment);
        manager.spillSegment(segment, state -> {
            segment.state = state;
            addUsedBytes(segment.getUsedBytes() - segment.capacity);
            if (state == State.IN_MEMORY) {
                addSpillable(segment);
            }
        });
    }

    /** Spills a segment that is in memory, whatever the disk budget says. Returns a future for the end of its write. */
    CompletableFuture<?> requestSpill(Segment segment) {
        if (segment.state == State.IN_MEMORY) {
            spillSegment(segment);
        }
        return segment.spillEnd;
    }

    List<Segment> listSegments() {
        return List.copyOf(segmentsByFirstRow.values());
    }

    /** Fills an empty log with the segments of an earlier process. */
    void restoreSegments(ResultIndex index) {
        for (ResultIndex.SegmentEntry entry : index.segments()) {
            segmentsByFirstRow.put(entry.firstRow(), manager.restoreSegment(entry));
            addUsedBytes(entry.size());
        }
        rowCount = index.rowCount();
        appendedRowCount = index.rowCount();
        appendedBytes = index.byteCount();
    }

    void detachFiles() {
        segmentsByFirstRow.values().forEach(manager::detachFile);
    }

    /** Discards the segments whose rows all come before {@code row}. */
    void discardBefore(long row) {
        while (!segmentsByFirstRow.isEmpty()) {
            Segment segment = segmentsByFirstRow.firstEntry().getValue();
            if (segment.endRow > row || segment.isAppending) {
                return;
            }
            discardSegment(segmentsByFirstRow.pollFirstEntry().getValue());
        }
    }

    void discardAll() {
        segmentsByFirstRow.values().forEach(this::discardSegment);
        segmentsByFirstRow.clear();
        pendingSegments.forEach(manager::discardSegment);
        pendingSegments.clear();
    }

    /** Discards the rows from {@code endRow} on, and gives the next row that number. */
    void truncateLog(long endRow) {
        while (!pendingSegments.isEmpty() && pendingSegments.getLast().firstRow >= endRow) {
            appendedBytes -= pendingSegments.getLast().size;
            manager.discardSegment(pendingSegments.removeLast());
        }
        Collection<Segment> laterSegments = segmentsByFirstRow.tailMap(endRow).values();
        for (Segment segment : laterSegments) {
            appendedBytes -= segment.size;
            discardSegment(segment);
        }
        laterSegments.clear();
        lastSegment = !pendingSegments.isEmpty()
                ? pendingSegments.getLast()
                : segmentsByFirstRow.isEmpty() ? null : findSegment(endRow);
        if (lastSegment != null && lastSegment.endRow > endRow) {
            lastSegment.endRow = endRow;
            lastSegment.truncationRow = endRow;
        }
        rowCount = Math.min(rowCount, endRow);
        appendedRowCount = endRow;
        appendedBytes = endRow == 0 ? 0 : appendedBytes;
    }

    private void discardSegment(Segment segment) {
        removeSpillable(segment);
        addUsedBytes(-segment.getUsedBytes());
        manager.discardSegment(segment);
    }

    private void addSpillable(Segment segment) {
        spillableSegments.put(segment.firstRow, segment);
        spillableBytes += segment.capacity;
    }

    private void removeSpillable(Segment segment) {
        if (spillableSegments.remove(segment.firstRow) != null) {
            spillableBytes -= segment.capacity;
        }
    }

    private void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
        account.setCommittedBytes(Math.max(usedBytes, reservedBytes));
    }
}
