package dev.zaffre.storage.segment;

import dev.zaffre.columnar.Column;
import java.util.List;
import java.util.stream.IntStream;

/** Where the values of a segment file are. The file has the {@link Chunk}s of one split after another, and then this record. */
public record SegmentLayout(List<Column> columns, List<SegmentSplit> splits) {
    public StoredChunk getChunk(int splitIndex, int columnIndex) {
        return splits.get(splitIndex).chunks().get(columnIndex);
    }

    /** At least one row, with a chunk for each column of the layout. */
    public record SegmentSplit(int rowCount, List<StoredChunk> chunks) {}

    /** The bounds are those of the chunk's integers, so that a condition which holds for all of them reads nothing. */
    public record StoredChunk(ChunkExtent extent, long minimum, long maximum, boolean hasNulls) {
        /** Describes {@code chunk} once it is written at {@code offset}. */
        public static StoredChunk describe(Chunk chunk, long offset) {
            List<Block> blocks = IntStream.range(0, chunk.getBlockCount())
                    .mapToObj(chunk::getBlock)
                    .toList();
            return new StoredChunk(
                    chunk.getExtent(offset),
                    blocks.stream().mapToLong(Block::getMinimum).min().orElseThrow(),
                    blocks.stream().mapToLong(Block::getMaximum).max().orElseThrow(),
                    blocks.stream().anyMatch(block -> block.hasNullBitmap() || block.isAllNull()));
        }
    }
}
