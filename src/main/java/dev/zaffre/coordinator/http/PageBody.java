package dev.zaffre.coordinator.http;

import dev.zaffre.columnar.Batch;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.spool.PageCursor;
import dev.zaffre.transport.Payloads;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The bytes of a page, in pooled off-heap chunks. One thread at a time uses it. */
final class PageBody implements AutoCloseable {
    /** Every chunk has this capacity unless one row needs more, so that the pool always has one to reuse. */
    private static final int CHUNK_CAPACITY = (512 << 10) - Buffer.PADDING;

    private static final int MIN_CHUNK_SIZE = CHUNK_CAPACITY / 2;

    private final PageCursor cursor;
    private final PageEncoder encoder;
    private Batch unencodedRows = new Batch(0, List.of());
    private boolean isStarted;

    /** The chunk that is being filled. */
    private Buffer chunk = Buffer.EMPTY;

    private long chunkSize;

    PageBody(PageCursor cursor, PageEncoder encoder) {
        this.cursor = cursor;
        this.encoder = encoder;
    }

    /** Returns whether the chunk that {@link #encodeChunk} returned last ends the body. */
    boolean isFinished() {
        return unencodedRows.rowCount() == 0 && !cursor.hasNextBatch();
    }

    /** Returns the next chunk, which stays valid until the caller releases it. */
    ByteBuf encodeChunk() {
        MemoryContext memory = cursor.createOutputMemory();
        try {
            chunk = memory.allocate(CHUNK_CAPACITY);
            chunkSize = 0;
            if (!isStarted) {
                appendBytes(encoder.encodeHeader(), memory);
                isStarted = true;
            }
            while (!isFinished() && chunkSize < MIN_CHUNK_SIZE) {
                appendRows(memory);
            }
            if (isFinished()) {
                appendBytes(encoder.encodeTrailer(), memory);
            }
            return Payloads.wrap(chunk.slice(0, chunkSize).asSegment(), memory::close);
        } catch (RuntimeException | Error e) {
            memory.close();
            throw e;
        }
    }

    @Override
    public void close() {
        cursor.close();
    }

    /** Appends as many rows as are certain to fit, and at least one. */
    private void appendRows(MemoryContext memory) {
        if (unencodedRows.rowCount() == 0) {
            unencodedRows = cursor.readBatch();
        }
        Batch batch = unencodedRows;
        long freeSize = chunk.size() - chunkSize;
        long maxSize = encoder.getMaxEncodedSize(batch);
        while (maxSize > freeSize && batch.rowCount() > 1) {
            batch = batch.slice(0, (int) Math.max(1, 0.9 * batch.rowCount() * freeSize / maxSize));
            maxSize = encoder.getMaxEncodedSize(batch);
        }
        chunk = memory.grow(chunk, chunkSize + maxSize);
        chunkSize = encoder.encodeBatch(batch, chunk.address() + chunkSize) - chunk.address();
        unencodedRows = unencodedRows.slice(batch.rowCount(), unencodedRows.rowCount() - batch.rowCount());
    }

    private void appendBytes(byte[] bytes, MemoryContext memory) {
        chunk = memory.grow(chunk, chunkSize + bytes.length);
        NativeMemory.copyFromArray(bytes, 0, chunk.address() + chunkSize, bytes.length);
        chunkSize += bytes.length;
    }
}
