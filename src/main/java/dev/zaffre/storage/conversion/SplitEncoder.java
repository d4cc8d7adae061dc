package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkEncoder;
import java.util.ArrayList;
import java.util.List;

/** Encodes the columns of one split, one at a time, and computes their statistics. Not thread-safe. */
public final class SplitEncoder implements AutoCloseable {
    private final Batch rows;
    private final MemoryContext memory;
    private final List<Chunk> chunks = new ArrayList<>();
    private final List<ChunkStatistics> statistics = new ArrayList<>();

    /** {@code rows} must stay valid until {@link #isComplete}. */
    public SplitEncoder(Batch rows, MemoryContext parentMemory) {
        this.rows = rows;
        memory = parentMemory.createChild();
    }

    public boolean isComplete() {
        return chunks.size() == rows.columns().size();
    }

    public void encodeNextColumn() {
        Vector vector = rows.getColumn(chunks.size());
        try (MemoryContext scratch = memory.createChild()) {
            Chunk chunk = ChunkEncoder.encode(vector, rows.rowCount(), scratch).copyTo(memory);
            chunks.add(chunk);
            statistics.add(computeStatistics(vector, chunk, scratch));
        }
    }

    @Override
    public void close() {
        memory.close();
    }

    int getRowCount() {
        return rows.rowCount();
    }

    List<Chunk> getChunks() {
        return chunks;
    }

    List<ChunkStatistics> getStatistics() {
        return statistics;
    }

    /** Comparing every string would cost as much as encoding it. */
    private ChunkStatistics computeStatistics(Vector vector, Chunk chunk, MemoryContext scratch) {
        List<Buffer> bounds = chunk.listDictionaryBounds();
        if (bounds.isEmpty() || vector.nulls() != null) {
            return ColumnStatistics.compute(vector, rows.rowCount());
        }
        Buffer strings = scratch.allocate(16L * bounds.size());
        for (int row = 0; row < bounds.size(); row++) {
            strings.setLong(2L * row, bounds.get(row).address());
            strings.setLong(2L * row + 1, bounds.get(row).size());
        }
        return ColumnStatistics.compute(new Vector(vector.type(), strings, null, null), bounds.size());
    }
}
