package dev.zaffre.spool;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;

/** Decodes the rows of a page, a batch at a time. Reading may block on the disk. One thread at a time uses it. */
public final class PageCursor implements AutoCloseable {
    /** Batches stay near this size unless a single row is larger. */
    private static final long MAX_BATCH_BYTES = 1 << 20;
    /** Frames are combined below this size, so that the cost of a batch does not dominate. */
    private static final int MIN_BATCH_ROW_COUNT = 256;

    private static final int MAX_DECODED_VALUE_COUNT = 1 << 15;

    private final SpooledResult result;
    private final MemoryContext memory;
    private final BatchDecoder decoder;
    private final BatchBuilder combinedRows;
    private final long endRow;
    private final int maxBatchRowCount;

    private long nextRow;
    private Buffer blockBuffer = Buffer.EMPTY;
    /** The frames of the current block that follow the open one. */
    private Buffer unreadFrames = Buffer.EMPTY;

    private List<Integer> unverifiedTextColumns = List.of();
    private long frameFirstRow;
    private long frameEndRow;
    private long truncationRow;
    private Batch decodedRows = new Batch(0, List.of());

    PageCursor(SpooledResult result, List<Type> types, Page page, MemoryContext memory) {
        this.result = result;
        this.memory = memory;
        decoder = new BatchDecoder(types, memory);
        combinedRows = new BatchBuilder(types, memory);
        nextRow = page.offset();
        endRow = page.getNextOffset();
        maxBatchRowCount = Math.max(1, MAX_DECODED_VALUE_COUNT / Math.max(1, types.size()));
    }

    public boolean hasNextBatch() {
        return nextRow < endRow;
    }

    /**
     * Returns the next rows, with flat strings, valid until the next call. It throws if the rows have been discarded
     * or the query has failed. A corrupt segment or invalid UTF-8 fails the query.
     */
    public Batch readBatch() {
        try {
            Batch batch = readFrameRows();
            return batch.rowCount() >= MIN_BATCH_ROW_COUNT || !hasNextBatch() ? batch : combineFrames(batch);
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.DATA_CORRUPT) {
                throw e;
            }
            ZaffreException failure = new ZaffreException(
                    ErrorCode.DATA_CORRUPT, "Cannot read row " + nextRow + " from the spool: " + e.getMessage(), e);
            result.abortResult(failure);
            throw failure;
        }
    }

    @Override
    public void close() {
        memory.close();
    }

    private Batch combineFrames(Batch firstBatch) {
        combinedRows.reset();
        combinedRows.append(firstBatch);
        while (hasNextBatch()
                && combinedRows.getRowCount() < MIN_BATCH_ROW_COUNT
                && combinedRows.getByteCount() < MAX_BATCH_BYTES / 2) {
            combinedRows.append(readFrameRows());
        }
        return combinedRows.build(Batch.NO_SOURCE);
    }

    private Batch readFrameRows() {
        if (decodedRows.rowCount() == 0) {
            while (nextRow >= frameEndRow) {
                openNextFrame();
            }
            int rowCount = (int) Math.min(maxBatchRowCount, Math.min(frameEndRow, endRow) - nextRow);
            decodedRows = decoder.decodeRange((int) (nextRow - frameFirstRow), rowCount);
        }
        Batch batch = decodedRows;
        // A dictionary entry that many rows repeat makes decoded rows far larger than their frame.
        while (batch.rowCount() > 1 && BatchEncoder.getMaxEncodedSize(batch) > MAX_BATCH_BYTES) {
            batch = batch.slice(0, batch.rowCount() / 2);
        }
        decodedRows = decodedRows.slice(batch.rowCount(), decodedRows.rowCount() - batch.rowCount());
        nextRow += batch.rowCount();
        requireValidText(batch);
        return batch;
    }

    private void requireValidText(Batch batch) {
        try {
            unverifiedTextColumns.forEach(
                    index -> Strings.requireUtf8(batch.columns().get(index), batch.rowCount()));
        } catch (ZaffreException e) {
            // If the response has begun, only the next request can report the error.
            result.abortResult(e);
            throw e;
        }
    }

    private void openNextFrame() {
        if (unreadFrames.size() == 0 || nextRow >= truncationRow) {
            SpooledResult.BlockRows rows = result.copyBlock(nextRow, this::prepareBlockBuffer);
            frameEndRow = rows.firstRow();
            truncationRow = rows.truncationRow();
        }
        frameFirstRow = frameEndRow;
        frameEndRow = Math.min(truncationRow, frameFirstRow + BatchDecoder.getRowCount(unreadFrames));
        if (frameEndRow > nextRow) {
            decoder.open(unreadFrames);
            unverifiedTextColumns = decoder.listUnverifiedTextColumns();
        }
        int frameSize = BatchDecoder.getFrameSize(unreadFrames);
        unreadFrames = unreadFrames.slice(frameSize, unreadFrames.size() - frameSize);
    }

    private Buffer prepareBlockBuffer(int size) {
        if (blockBuffer.size() < size) {
            memory.free(blockBuffer);
            blockBuffer = memory.allocate(size);
        }
        unreadFrames = blockBuffer.slice(0, size);
        return unreadFrames;
    }
}
