package dev.zaffre.protocol.flight;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.spool.Page;
import dev.zaffre.spool.PageCursor;
import dev.zaffre.spool.PageRequest;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads a result from the spool, page by page, as batches of a client's size. One thread at a time uses it. */
final class BatchReader implements AutoCloseable {
    /** As for an HTTP page. Until its first page is delivered, a query can restart after any failure. */
    private static final int DEFAULT_MIN_PAGE_ROW_COUNT = 1000;
    /** The spool frees the rows of a page only when the next one is requested. */
    private static final int MAX_PAGE_ROW_COUNT = 1 << 16;
    /** A page's wait ends with its query, which has its own timeout. */
    private static final Duration UNLIMITED_WAIT = Duration.ofNanos(Long.MAX_VALUE);
    /** For a fixed {@code batchRowCount}, where a refused page ends the stream. */
    private static final Duration DISK_STALL_TIMEOUT = Duration.ofMinutes(5);

    private static final int SMALL_BATCH_BYTES = 32 << 10;
    private static final Batch NO_ROWS = new Batch(0, List.of());

    private final Query query;
    private final OptionalInt batchRowCount;
    private final long maxBatchBytes;

    private MemoryContext memory;
    private BatchBuilder combinedRows;
    private Page page = new Page(0, 0, false, true);
    private @Nullable PageCursor cursor;
    private int minPageRowCount = DEFAULT_MIN_PAGE_ROW_COUNT;
    private long nextRow;
    private Batch unreadRows = NO_ROWS;

    /** Without a {@code batchRowCount}, batches have the sizes that the spool decodes, which saves a copy. */
    BatchReader(Query query, OptionalInt batchRowCount, long maxBatchBytes) {
        this.query = query;
        this.batchRowCount = batchRowCount;
        this.maxBatchBytes = maxBatchBytes;
        createBuilder();
    }

    private void createBuilder() {
        memory = query.createOutputMemory();
        combinedRows =
                new BatchBuilder(query.getColumns().stream().map(Column::type).toList(), memory);
    }

    /** Returns whether the open page has more rows. */
    boolean hasNextBatch() {
        return nextRow < page.getNextOffset();
    }

    boolean isFinished() {
        return page.endOfResults() && !hasNextBatch();
    }

    /** Requests as many whole batches as the spool has now, and at least one. */
    CompletableFuture<Page> requestNextPage() {
        closeCursor();
        long offset = page.getNextOffset();
        long unitRowCount = batchRowCount.orElse(minPageRowCount);
        // A page is complete once the row after it exists.
        long availableRowCount = Math.min(query.getRowCount() - offset - 1, MAX_PAGE_ROW_COUNT);
        long limit = Math.max(1, availableRowCount / unitRowCount) * unitRowCount;
        Duration diskStallTimeout = batchRowCount.isPresent() ? DISK_STALL_TIMEOUT : Duration.ZERO;
        return query.awaitPage(new PageRequest(offset, limit, offset, diskStallTimeout), UNLIMITED_WAIT);
    }

    /** Opens the page of a completed request. If the spool cannot hold the default size, the next request is smaller. */
    void openPage(CompletableFuture<Page> request) {
        if (batchRowCount.isEmpty()
                && minPageRowCount > 1
                && request.state() == Future.State.FAILED
                && ZaffreException.from(request.exceptionNow()).getCode() == ErrorCode.PAGE_TOO_LARGE) {
            minPageRowCount = 1;
        } else {
            page = request.join();
        }
    }

    /** Returns the next batch of the open page, valid until the next call. */
    Batch readBatch() {
        int rowCount = batchRowCount.orElse(Integer.MAX_VALUE);
        Batch batch = readRows(rowCount);
        if (batchRowCount.isEmpty() || batch.rowCount() == rowCount || !hasNextBatch()) {
            return batch;
        }
        combinedRows.reset();
        combinedRows.append(batch);
        while (combinedRows.getRowCount() < rowCount && hasNextBatch()) {
            combinedRows.append(readRows(rowCount - combinedRows.getRowCount()));
            if (combinedRows.getByteCount() > maxBatchBytes) {
                throw new ZaffreException(
                        ErrorCode.PAGE_TOO_LARGE,
                        "A batch of %s=%d rows exceeds the limit of %s"
                                .formatted(ResultSender.BATCH_ROWS_HEADER, rowCount, Units.formatSize(maxBatchBytes)));
            }
        }
        return combinedRows.build(Batch.NO_SOURCE);
    }

    /** Returns a small prefix of the latest {@code batch}, or all of it if the client has set the row count. */
    Batch shrinkBatch(Batch batch) {
        if (batchRowCount.isPresent()) {
            return batch;
        }
        Batch prefix = batch.sliceWithin(0, batch.rowCount(), SMALL_BATCH_BYTES);
        unreadRows = batch.slice(prefix.rowCount(), batch.rowCount() - prefix.rowCount());
        nextRow -= unreadRows.rowCount();
        return prefix;
    }

    /** Frees the latest {@code batch}, whose rows the next one has again. */
    void unreadBatch(Batch batch) {
        nextRow -= batch.rowCount();
        releaseMemory();
    }

    /** Returns the unread rows of the open page; absent if the client has set the row count of batches. */
    @Nullable
    Page getDivisibleRows() {
        return batchRowCount.isPresent() ? null : page.skipTo(nextRow);
    }

    void skipRows(long rowCount) {
        closeCursor();
        nextRow += rowCount;
    }

    boolean isAtFirstRow() {
        return nextRow == 0;
    }

    /** Frees the decoded rows and the latest batch. */
    void releaseMemory() {
        close();
        createBuilder();
    }

    @Override
    public void close() {
        closeCursor();
        memory.close();
    }

    private Batch readRows(int maxRowCount) {
        if (cursor == null) {
            cursor = query.openCursor(page.skipTo(nextRow));
        }
        Batch rows = unreadRows.rowCount() > 0 ? unreadRows : cursor.readBatch();
        int rowCount = Math.min(maxRowCount, rows.rowCount());
        unreadRows = rows.slice(rowCount, rows.rowCount() - rowCount);
        nextRow += rowCount;
        return rows.slice(0, rowCount);
    }

    /** Frees the decoded rows. A later batch reads them again. */
    private void closeCursor() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
            unreadRows = NO_ROWS;
        }
    }
}
