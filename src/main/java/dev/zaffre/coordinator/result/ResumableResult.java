package dev.zaffre.coordinator.result;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.RowHasher;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.spool.ResultWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Joins the frames of consecutive attempts into one result in the spool. Its <em>checkpoint</em> is the number of rows from which
 * another attempt is certain to continue. One thread at a time uses it.
 */
final class ResumableResult {
    static final int FRAME_SIZE = 512 << 10;

    private final List<Type> types;
    private final ResultSequences sequences;
    private final ResultWriter writer;
    private final RowHasher hasher;

    /** Covers the rows after the complete ranges. */
    private RowLedger ledger = new RowLedger();

    private TrailingTie tie = TrailingTie.EMPTY;

    /** The rows of the complete ranges. */
    private long earlierRowCount;

    ResumableResult(List<Type> types, ResultSequences sequences, ResultWriter writer) {
        this.types = types;
        this.sequences = sequences;
        this.writer = writer;
        hasher = new RowHasher(sequences.getUnhashedColumns());
    }

    /** Returns the number of rows that the spool has received. */
    long getRowCount() {
        return earlierRowCount
                + Math.clamp(ledger.getRowCount(), sequences.getStartOffset(), sequences.getEndOffset())
                - sequences.getStartOffset();
    }

    long getCheckpoint() {
        return switch (sequences.getMode()) {
            case STREAMED -> getRowCount();
            case STREAMED_BY_TIE -> getRowCount() - tie.rowCount();
            case DEFERRED -> earlierRowCount;
        };
    }

    Map<Integer, BitSet> getCompleteSplits() {
        return ledger.getCompleteSplits();
    }

    /** Appends those rows of {@code frame} that belong to the result, and that no earlier attempt has appended. */
    void writeFrame(Buffer frame, FrameTag tag, MemoryContext scratch) {
        int sequence = sequences.getSequence(tag.sourceId());
        int repeatedCount = Math.clamp(ledger.countRowsToDrop(sequence), 0, tag.rowCount());
        int newCount = tag.rowCount() - repeatedCount;
        int startRow = repeatedCount + Math.clamp(sequences.getStartOffset() - ledger.getRowCount(), 0, newCount);
        int endRow = repeatedCount + Math.clamp(sequences.getEndOffset() - ledger.getRowCount(), 0, newCount);
        if (newCount == 0) {
            ledger.recordDropped(sequence, repeatedCount, tag.rowHash());
        } else if (endRow - startRow == tag.rowCount()) {
            appendFrame(sequence, frame, tag.rowHash(), scratch);
        } else {
            Batch rows = new BatchDecoder(types, scratch).decode(frame);
            ledger.recordDropped(sequence, repeatedCount, hasher.sumHashes(rows.slice(0, repeatedCount)));
            skipRows(sequence, rows.slice(repeatedCount, startRow - repeatedCount));
            appendRows(sequence, rows.slice(startRow, endRow - startRow), new BatchEncoder(scratch), scratch);
            skipRows(sequence, rows.slice(endRow, tag.rowCount() - endRow));
        }
        if (sequences.completesSplit(tag)) {
            ledger.completeSplit(sequence);
        }
    }

    /** Throws unless the attempt that has just ended accounts for the rows of the earlier ones. */
    void checkEnd() {
        // An attempt that satisfies the limit may have taken its rows from other sequences.
        if (ledger.getRowCount() < sequences.getEndOffset() || !sequences.areIndependent()) {
            ledger.checkAllDropped();
        }
    }

    /** Records that the rows so far are a complete range of a sort, which no later attempt produces. */
    void completeRange() {
        earlierRowCount = getRowCount();
        ledger = new RowLedger();
        tie = TrailingTie.EMPTY;
    }

    /** Discards the rows after the checkpoint, unless the client has seen one of them. */
    boolean tryRollBack() {
        if (!writer.tryTruncate(getCheckpoint())) {
            return false;
        }
        if (sequences.getMode() == DeliveryMode.DEFERRED) {
            ledger = new RowLedger();
        } else if (sequences.getMode() == DeliveryMode.STREAMED_BY_TIE) {
            ledger.recordSpooled(/* sequence= */ 0, -tie.rowCount(), -tie.rowCount() * tie.rowHash());
            tie = TrailingTie.EMPTY;
        }
        return true;
    }

    /** Expects the next frames to repeat the spooled rows of their sequences. */
    void beginResume() {
        ledger.beginResume();
    }

    private void skipRows(int sequence, Batch rows) {
        ledger.recordSpooled(sequence, rows.rowCount(), hasher.sumHashes(rows));
    }

    private void appendRows(int sequence, Batch rows, BatchEncoder encoder, MemoryContext scratch) {
        int rowCount = rows.rowCount();
        if (rowCount > 1 && BatchEncoder.getMaxEncodedSize(rows) > FRAME_SIZE) {
            appendRows(sequence, rows.slice(0, rowCount / 2), encoder, scratch);
            appendRows(sequence, rows.slice(rowCount / 2, rowCount - rowCount / 2), encoder, scratch);
        } else if (rowCount > 0) {
            appendFrame(sequence, encoder.encode(rows), hasher.sumHashes(rows), scratch);
        }
    }

    /** An allocation can fail, so none comes between the changes of the spool and of the ledger. */
    private void appendFrame(int sequence, Buffer frame, long rowHash, MemoryContext scratch) {
        if (sequences.getMode() == DeliveryMode.STREAMED_BY_TIE) {
            BatchDecoder decoder = new BatchDecoder(types, scratch);
            tie = tie.addFrame(decoder, decoder.open(frame), hasher);
        }
        writer.append(frame);
        ledger.recordSpooled(sequence, BatchDecoder.getRowCount(frame), rowHash);
    }
}
