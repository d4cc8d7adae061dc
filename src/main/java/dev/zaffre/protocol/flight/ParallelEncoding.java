package dev.zaffre.protocol.flight;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.Futures;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.protocol.arrow.ArrowBodyEncoder;
import dev.zaffre.spool.Page;
import dev.zaffre.spool.PageCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Consecutive row ranges of a page, which several threads encode at once. It can be sent once {@link #whenEnded} is done. */
final class ParallelEncoding {
    static final int MAX_PART_COUNT = 4;
    /** A part ends before the batch with which it would exceed this size. */
    static final long MAX_PART_BYTES = 3 << 20;

    private final List<Part> parts = new ArrayList<>();
    private final CompletableFuture<?> end;

    private static final class Part {
        final Page rows;
        final List<BatchMessage> messages = new ArrayList<>();
        long encodedRowCount;

        Part(Page rows) {
            this.rows = rows;
        }

        void encodeRows(Query query, BatchWriter writer, Runnable releaseAction) {
            long byteCount = 0;
            try (PageCursor cursor = query.openCursor(rows)) {
                while (cursor.hasNextBatch()) {
                    Batch batch = cursor.readBatch();
                    long size = ArrowBodyEncoder.getMaxEncodedSize(batch);
                    byteCount += size;
                    if (byteCount > MAX_PART_BYTES) {
                        return;
                    }
                    messages.add(writer.encodeBatch(batch, size, query.createOutputMemory(), releaseAction));
                    encodedRowCount += batch.rowCount();
                }
            }
        }
    }

    /** Starts to encode {@code rows} in {@code partCount} parts. */
    ParallelEncoding(
            Query query, Page rows, int partCount, BatchWriter writer, Executor executor, Runnable releaseAction) {
        List<CompletableFuture<Void>> encodings = new ArrayList<>();
        for (int index = 0; index < partCount; index++) {
            long startRow = rows.rowCount() * index / partCount;
            long endRow = rows.rowCount() * (index + 1) / partCount;
            Part part = new Part(new Page(rows.offset() + startRow, endRow - startRow, false, rows.inMemory()));
            parts.add(part);
            encodings.add(CompletableFuture.runAsync(() -> part.encodeRows(query, writer, releaseAction), executor));
        }
        end = Futures.whenAllEnd(encodings);
    }

    CompletableFuture<?> whenEnded() {
        return end;
    }

    /**
     * Sends the rows before the first that is not encoded, and returns their number. A failure of a part is not thrown:
     * reading its rows again raises it after all earlier rows.
     */
    long sendRows(BatchWriter writer) {
        long rowCount = 0;
        try {
            for (Part part : parts) {
                part.messages.forEach(writer::sendMessage);
                rowCount += part.encodedRowCount;
                if (part.encodedRowCount < part.rows.rowCount()) {
                    break;
                }
            }
        } finally {
            discardMessages();
        }
        return rowCount;
    }

    void discardMessages() {
        parts.forEach(part -> part.messages.forEach(BatchMessage::close));
    }
}
