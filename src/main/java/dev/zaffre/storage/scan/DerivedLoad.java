package dev.zaffre.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.parquet.DecodedChunk;
import org.jspecify.annotations.Nullable;

/** One derived chunk being computed. Any task that needs it takes the next step, with its own input. Thread-safe. */
final class DerivedLoad {
    private final int rowCount;
    private final MemoryContext memory;

    @GuardedBy("this")
    private Buffer values = Buffer.EMPTY;

    @GuardedBy("this")
    private @Nullable Buffer nulls;

    @GuardedBy("this")
    private int nextRow;

    @GuardedBy("this")
    private long minimum = Long.MAX_VALUE;

    @GuardedBy("this")
    private long maximum = Long.MIN_VALUE;

    private volatile @Nullable ColumnChunk chunk;

    DerivedLoad(int rowCount, MemoryContext memory) {
        this.rowCount = rowCount;
        this.memory = memory;
    }

    /** Returns the chunk, once it is complete. */
    @Nullable
    ColumnChunk getChunk() {
        return chunk;
    }

    /** Maps the next {@code batchSize} rows of {@code input}. */
    synchronized void advance(ColumnReader input, ScratchVector inputScratch, ColumnMapper mapper, int batchSize) {
        if (chunk != null) {
            return;
        }
        int count = Math.min(batchSize, rowCount - nextRow);
        Vector piece = mapper.map(input.readRange(nextRow, count, inputScratch), count);
        appendPiece(piece, count);
        if (nextRow == rowCount) {
            Vector vector = new Vector(piece.type(), values, nulls, piece.dictionary());
            chunk = new ColumnChunk(new DecodedChunk(vector, minimum, maximum), rowCount, memory);
        }
    }

    @GuardedBy("this")
    private void appendPiece(Vector piece, int count) {
        long rowSize = 8L * piece.getWordCount();
        values = memory.grow(values, rowSize * rowCount);
        piece.values().copyTo(0, values, rowSize * nextRow, rowSize * count);
        Buffer pieceNulls = piece.nulls();
        if (pieceNulls != null) {
            nulls = nulls == null ? memory.allocateZeroed(rowCount) : nulls;
            pieceNulls.copyTo(0, nulls, nextRow, count);
        }
        extendBounds(piece.values(), count);
        nextRow += count;
    }

    /** The bounds include the values at NULL rows, so they may be wider than needed. */
    @GuardedBy("this")
    private void extendBounds(Buffer words, int count) {
        long low = minimum;
        long high = maximum;
        for (int row = 0; row < count; row++) {
            low = Math.min(low, words.getLong(row));
            high = Math.max(high, words.getLong(row));
        }
        minimum = low;
        maximum = high;
    }
}
