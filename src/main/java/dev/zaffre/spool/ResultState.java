package dev.zaffre.spool;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The life of one result: its end, its failure, its producer's blocker and its fetches. Guarded by the spool's lock. */
final class ResultState {
    /** A request whose page is not complete. */
    record Fetch(PageRequest request, CompletableFuture<Page> page) {}

    final SegmentLog log;
    final SpoolAccount account;
    final CompletableFuture<Boolean> spooledFuture = new CompletableFuture<>();
    final CompletableFuture<ZaffreException> failureFuture = new CompletableFuture<>();

    private final SpoolLock lock;
    private final List<Fetch> fetches = new ArrayList<>();
    private final long admissionReservation;
    private long pageReservation;
    private long acknowledgedRowCount;
    private long lastFetchNanos = System.nanoTime();
    /** The end of the rows that pages have contained, or have counted on for their end flag. */
    private long deliveredRowCount;

    private long firstWithheldRow = Long.MAX_VALUE;
    private boolean isOverflowing;
    private boolean isFinished;
    private boolean isDetached;
    private @Nullable ZaffreException failure;
    private @Nullable CompletableFuture<Boolean> blocker;

    ResultState(SpoolLock lock, SegmentLog log, SpoolAccount account) {
        this.lock = lock;
        this.log = log;
        this.admissionReservation = account.getCommittedBytes();
        this.account = account;
        log.setReservedBytes(admissionReservation);
    }

    boolean acceptsRows() {
        return !isFinished && failure == null;
    }

    boolean hasFailed() {
        return failure != null;
    }

    long getLastFetchNanos() {
        return lastFetchNanos;
    }

    ResultProgress getProgress() {
        return new ResultProgress(log.getAppendedRowCount(), log.getAppendedBytes(), deliveredRowCount);
    }

    ResultStatus getStatus() {
        return new ResultStatus(log.getRowCount(), log.getAppendedBytes(), log.getUsedBytes(), isSpooled(), failure);
    }

    @Nullable
    CompletableFuture<?> getBlocker() {
        if (blocker == null && log.hasPendingSegments()) {
            blocker = new CompletableFuture<>();
        }
        return blocker;
    }

    void finishRows() {
        isFinished = true;
        withholdRows(Long.MAX_VALUE);
    }

    boolean tryTruncate(long rowCount) {
        if (deliveredRowCount > rowCount || !acceptsRows()) {
            return false;
        }
        log.truncateLog(rowCount);
        propagateChanges();
        return true;
    }

    void withholdRows(long firstRow) {
        firstWithheldRow = firstRow;
        propagateChanges();
    }

    /** Returns whether space for the pending segments would make no further row readable. */
    boolean withholdsPendingRows() {
        return log.getRowCount() >= firstWithheldRow;
    }

    /** Records that a fetch waits for withheld rows while they cannot grow, and wakes the producer. */
    void reportOverflow() {
        if (!isOverflowing) {
            isOverflowing = true;
            completeBlocker();
        }
    }

    boolean isOverflowing() {
        return isOverflowing;
    }

    /** Frees the rows and fails the fetches. The first failure stays. */
    void abortResult(ZaffreException cause) {
        if (failure == null) {
            failure = cause;
            log.discardAll();
            propagateChanges();
            account.close();
            lock.deferAction(() -> failureFuture.complete(cause));
        }
    }

    /** Throws the failure of a result that has been aborted. */
    ResultIndex createIndex(List<Type> types, String description) {
        if (failure != null) {
            throw failure;
        }
        return new ResultIndex(
                types,
                acknowledgedRowCount,
                log.getRowCount(),
                log.getAppendedBytes(),
                log.listSegments().stream().map(Segment::createEntry).toList(),
                description);
    }

    void restoreRows(ResultIndex index) {
        log.restoreSegments(index);
        acknowledgedRowCount = index.acknowledgedRowCount();
        finishRows();
    }

    /** Makes the abort that follows leave the files of this persisted result to the next process. */
    void detachFiles() {
        isDetached |= failure == null;
        log.detachFiles();
    }

    boolean isDetached() {
        return isDetached;
    }

    void addFetch(Fetch fetch) {
        lastFetchNanos = System.nanoTime();
        fetches.add(fetch);
        propagateChanges();
    }

    void removeFetch(Fetch fetch) {
        fetches.remove(fetch);
        propagateChanges();
    }

    void refuseFetch(Fetch fetch, ZaffreException cause) {
        failFetch(fetch, cause);
        removeFetch(fetch);
    }

    /** Returns the waiting fetch that needs the fewest rows. */
    @Nullable
    Fetch findNearestFetch() {
        Fetch nearest = null;
        for (Fetch fetch : fetches) {
            if (nearest == null
                    || fetch.request().getEndRow() < nearest.request().getEndRow()) {
                nearest = fetch;
            }
        }
        return nearest;
    }

    /** Reserves {@code byteCount} more than the result holds, for as long as a fetch waits. */
    void reservePage(long byteCount) {
        pageReservation = log.getUsedBytes() + byteCount;
        updateReservation();
    }

    /**
     * Discards the rows that a fetch beyond the current end acknowledges. That waits until space is short, so that an
     * offset that turns out to be past the end destroys no rows.
     */
    void discardSkippedRows(Fetch fetch) {
        acknowledgeRows(Math.min(fetch.request().acknowledge(), getReadableRowCount()));
    }

    /** Throws unless {@code row} can be read. */
    void checkReadable(long row) {
        ZaffreException error = findReadError(row);
        if (error != null) {
            throw error;
        }
    }

    /** Completes the futures and adjusts the reservation after any change of the log or the fetches. */
    void propagateChanges() {
        fetches.removeIf(this::tryCompleteFetch);
        updateReservation();
        isOverflowing &= !fetches.isEmpty() && log.hasPendingSegments() && withholdsPendingRows();
        if (!log.hasPendingSegments()) {
            completeBlocker();
        }
        if (isSpooled() && !spooledFuture.isDone()) {
            lock.deferAction(() -> spooledFuture.complete(true));
        }
    }

    private void completeBlocker() {
        CompletableFuture<Boolean> completedBlocker = blocker;
        if (completedBlocker != null) {
            blocker = null;
            lock.deferAction(() -> completedBlocker.complete(true));
        }
    }

    private long getReadableRowCount() {
        return Math.min(log.getRowCount(), firstWithheldRow);
    }

    private boolean isSpooled() {
        return isFinished && failure == null && !log.hasPendingSegments();
    }

    private void updateReservation() {
        if (fetches.isEmpty()) {
            pageReservation = 0;
        }
        log.setReservedBytes(isSpooled() || hasFailed() ? 0 : Math.max(admissionReservation, pageReservation));
    }

    private boolean tryCompleteFetch(Fetch fetch) {
        PageRequest request = fetch.request();
        ZaffreException error = findReadError(request.offset());
        if (error != null) {
            failFetch(fetch, error);
            return true;
        }
        if (request.offset() <= getReadableRowCount()) {
            acknowledgeRows(request.acknowledge());
        }
        boolean hasLookaheadRow = request.getEndRow() < getReadableRowCount();
        if (!hasLookaheadRow && !isSpooled()) {
            return false;
        }
        long endRow = Math.min(request.getEndRow(), log.getRowCount());
        Page page = new Page(
                request.offset(),
                endRow - request.offset(),
                !hasLookaheadRow,
                log.isInMemory(request.offset(), endRow));
        deliveredRowCount = Math.max(deliveredRowCount, endRow + 1);
        lock.deferAction(() -> fetch.page().complete(page));
        return true;
    }

    private void failFetch(Fetch fetch, ZaffreException cause) {
        lock.deferAction(() -> fetch.page().completeExceptionally(cause));
    }

    private void acknowledgeRows(long rowCount) {
        acknowledgedRowCount = Math.max(acknowledgedRowCount, rowCount);
        log.discardBefore(acknowledgedRowCount);
    }

    private @Nullable ZaffreException findReadError(long row) {
        if (failure != null) {
            return failure;
        }
        if (row < acknowledgedRowCount) {
            return new ZaffreException(
                    ErrorCode.INVALID_OFFSET,
                    "Row %d has been discarded: the rows before %d were acknowledged"
                            .formatted(row, acknowledgedRowCount));
        }
        if (isSpooled() && row > log.getRowCount()) {
            return new ZaffreException(
                    ErrorCode.INVALID_OFFSET,
                    "offset %d is past the end of the result, which has %d rows".formatted(row, log.getRowCount()));
        }
        return null;
    }
}
