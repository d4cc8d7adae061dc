package dev.zaffre.protocol.postgres;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.spool.Page;
import dev.zaffre.spool.PageCursor;
import dev.zaffre.storage.postgres.PostgresException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a query's result forward from the spool. It deletes the query after the last row, or when a read fails. */
final class ResultCursor implements AutoCloseable {
    /** Until its first page is delivered, a query can restart after any failure. */
    private static final int MIN_PAGE_ROW_COUNT = 1000;
    /** The spool frees the rows of a page only when the next one is requested. */
    private static final int MAX_PAGE_ROW_COUNT = 1 << 16;

    private static final int MAX_CHUNK_ROW_COUNT = 4096;
    private static final int MAX_CHUNK_BYTE_COUNT = 64 << 10;
    /** Rows that may take more bytes need a lease from the {@link SendLimiter}. */
    private static final int MAX_UNLEASED_BYTE_COUNT = 1 << 20;

    private static final Duration LEASE_POLL_INTERVAL = Duration.ofMillis(500);
    /** After this wait for the client, the decoded rows are freed, and read again later. */
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(50);

    private static final Duration UNLIMITED_WAIT = Duration.ofNanos(Long.MAX_VALUE);

    private final Query query;
    private final Cancellation cancellation;
    private final Steps steps;
    private final SendLimiter sendLimiter;
    private final Runnable deleteAction;
    private int minPageRowCount = MIN_PAGE_ROW_COUNT;
    private long nextRow;
    private boolean isFinished;
    /** The size of the next chunk if its lease was not available, and otherwise 0. */
    private long deferredByteCount;

    ResultCursor(Query query, Cancellation cancellation, Steps steps, SendLimiter sendLimiter, Runnable deleteAction) {
        this.steps = steps;
        this.sendLimiter = sendLimiter;
        this.query = query;
        this.cancellation = cancellation;
        this.deleteAction = deleteAction;
    }

    List<Column> getColumns() {
        return query.getColumns();
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Adds the steps that send rows. Their number is below {@code maxRowCount} only at the end of the result. */
    void sendRows(long maxRowCount, RowEncoder encoder, MessageWriter writer, LongConsumer rowCountConsumer) {
        long startRow = nextRow;
        readPages(
                maxRowCount,
                page -> {
                    sendPage(page, encoder, writer);
                    if (!page.endOfResults() && page.getNextOffset() - startRow < maxRowCount) {
                        steps.addStep(writer::flush);
                    }
                },
                rowCountConsumer);
    }

    /** Adds the step that waits for a write, and passes its row count on. Any other error than COMMIT_UNKNOWN has had no effect. */
    void readUpdateCount(LongConsumer rowCountConsumer) {
        CompletableFuture<Page> request = cancellation.watchFuture(awaitPage(1));
        steps.addStepAfter(request, () -> {
            long rowCount;
            try (var _ = this) {
                rowCount = query.readUpdateCount(cancellation.takeResult(request));
            } catch (RuntimeException e) {
                if (query.mayHaveCommitted()
                        && ClientErrors.convertFailure(e).getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                    throw new PostgresException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            ErrorCode.COMMIT_UNKNOWN + ": "
                                    + ClientErrors.convertFailure(e).getMessage()
                                    + ". Its commit had begun, so it may have taken effect",
                            e);
                }
                throw e;
            }
            rowCountConsumer.accept(rowCount);
        });
    }

    void skipRows(long maxRowCount, LongConsumer rowCountConsumer) {
        readPages(maxRowCount, _ -> {}, rowCountConsumer);
    }

    /** Adds the steps that read the whole result, and pass the values of its first column on. */
    void readFirstColumn(int maxRowCount, Consumer<List<@Nullable Object>> valuesConsumer) {
        List<@Nullable Object> values = new ArrayList<>();
        readPages(
                Long.MAX_VALUE,
                page -> {
                    if (page.getNextOffset() > maxRowCount) {
                        throw new PostgresException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED, "The result has more than " + maxRowCount + " rows");
                    }
                    try (PageCursor cursor = query.openCursor(page)) {
                        while (values.size() < page.getNextOffset()) {
                            Batch rows = cursor.readBatch();
                            IntStream.range(0, rows.rowCount())
                                    .forEach(row -> values.add(JavaValues.get(rows.getColumn(0), row)));
                        }
                    }
                },
                _ -> valuesConsumer.accept(values));
    }

    void sendColumnNames(RowEncoder encoder, MessageWriter writer) {
        try (MemoryContext memory = query.createOutputMemory()) {
            List<Vector> names = new ArrayList<>();
            for (Column column : getColumns()) {
                VectorBuilder name = new VectorBuilder(Type.VARCHAR, memory);
                JavaValues.append(name, column.name());
                names.add(name.build());
            }
            writer.writeEncodedMessages(encodeRows(new Batch(1, names), encoder));
        }
    }

    @Override
    public void close() {
        deleteAction.run();
    }

    private void readPages(long maxRowCount, Consumer<Page> pageConsumer, LongConsumer rowCountConsumer) {
        long startRow = nextRow;
        steps.addGuardedStep(() -> readRemainingPages(maxRowCount, pageConsumer), () -> {
            query.recordInterruption();
            close();
        });
        steps.addStep(() -> {
            if (isFinished) {
                close();
            }
            rowCountConsumer.accept(nextRow - startRow);
        });
    }

    private void readRemainingPages(long maxRowCount, Consumer<Page> pageConsumer) {
        if (isFinished || maxRowCount <= 0) {
            return;
        }
        cancellation.checkNotCancelled();
        requestPage(maxRowCount, page -> {
            pageConsumer.accept(page);
            steps.addStep(() -> {
                nextRow = page.getNextOffset();
                isFinished = page.endOfResults();
                readRemainingPages(maxRowCount - page.rowCount(), pageConsumer);
            });
        });
    }

    private void requestPage(long maxRowCount, Consumer<Page> pageConsumer) {
        // A page is complete once the row after it exists.
        long availableRowCount = Math.clamp(query.getRowCount() - nextRow - 1, minPageRowCount, MAX_PAGE_ROW_COUNT);
        long limit = Math.min(availableRowCount, maxRowCount);
        CompletableFuture<Page> request = cancellation.watchFuture(awaitPage(limit));
        steps.addStepAfter(request, () -> {
            Page page;
            try {
                page = cancellation.takeResult(request);
            } catch (RuntimeException e) {
                if (minPageRowCount == 1 || ZaffreException.from(e).getCode() != ErrorCode.PAGE_TOO_LARGE) {
                    throw e;
                }
                minPageRowCount = 1;
                requestPage(maxRowCount, pageConsumer);
                return;
            }
            pageConsumer.accept(page);
        });
    }

    private CompletableFuture<Page> awaitPage(long limit) {
        try {
            return query.awaitPage(nextRow, limit, nextRow, UNLIMITED_WAIT);
        } catch (ZaffreException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void sendPage(Page page, RowEncoder encoder, MessageWriter writer) {
        if (page.rowCount() > 0) {
            steps.addStepAfter(
                    writer.whenCapacityAvailable(),
                    () -> sendPage(page.skipTo(sendUntilStalled(page, encoder, writer)), encoder, writer));
        }
    }

    /** Returns the offset of the first row that was not sent. */
    private long sendUntilStalled(Page page, RowEncoder encoder, MessageWriter writer) {
        long row = page.offset();
        query.checkNotFailed();
        CompletableFuture<Boolean> lease = awaitDeferredLease(writer);
        try (PageCursor cursor = query.openCursor(page)) {
            Batch unsentRows = new Batch(0, List.of());
            do {
                cancellation.checkNotCancelled();
                Batch rows = unsentRows.rowCount() > 0 ? unsentRows : cursor.readBatch();
                Batch chunk = rows.sliceWithin(0, Math.min(rows.rowCount(), MAX_CHUNK_ROW_COUNT), MAX_CHUNK_BYTE_COUNT);
                long byteCount = RowEncoder.getMaxEncodedSize(chunk);
                if (lease == null && byteCount > MAX_UNLEASED_BYTE_COUNT) {
                    lease = sendLimiter.tryAcquireLease(byteCount, writer);
                    if (lease == null) {
                        deferredByteCount = byteCount;
                        break;
                    }
                }
                writer.writeEncodedMessages(encodeRows(chunk, encoder));
                Optional.ofNullable(lease).ifPresent(heldLease -> writer.flushAndRun(() -> heldLease.complete(true)));
                lease = null;
                query.recordActivity();
                unsentRows = rows.slice(chunk.rowCount(), rows.rowCount() - chunk.rowCount());
                row += chunk.rowCount();
            } while (row < page.getNextOffset() && writer.awaitCapacity(STALL_TIMEOUT));
        } finally {
            // A lease is left only after a failure.
            if (lease != null) {
                lease.complete(false);
            }
        }
        return row;
    }

    /** Waits while no decoded rows are held. Returns null if no chunk is deferred. */
    private @Nullable CompletableFuture<Boolean> awaitDeferredLease(MessageWriter writer) {
        if (deferredByteCount == 0) {
            return null;
        }
        CompletableFuture<Boolean> lease =
                sendLimiter.acquireLease(deferredByteCount, writer, LEASE_POLL_INTERVAL, () -> {
                    cancellation.checkNotCancelled();
                    query.checkNotFailed();
                    query.recordActivity();
                });
        deferredByteCount = 0;
        return lease;
    }

    /** The copy has the exact size, so the buffer limit counts all the memory that a stalled client holds. */
    private ByteBuf encodeRows(Batch rows, RowEncoder encoder) {
        try (MemoryContext memory = query.createOutputMemory()) {
            Buffer buffer = memory.allocate(RowEncoder.getMaxEncodedSize(rows));
            Vector[] columns = rows.columns().toArray(Vector[]::new);
            long address = buffer.address();
            for (int row = 0; row < rows.rowCount(); row++) {
                address = encoder.encodeRow(columns, row, address);
            }
            int size = Math.toIntExact(address - buffer.address());
            return PooledByteBufAllocator.DEFAULT
                    .directBuffer(size)
                    .writeBytes(buffer.slice(0, size).asByteBuffer());
        }
    }
}
