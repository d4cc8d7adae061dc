package dev.zaffre.storage.parquet;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.memory.MemoryContext;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Decodes one column of one split into an off-heap vector, a page at a time. Not thread-safe. */
public interface ChunkDecoder {
    /**
     * Returns a decoder of the pages at {@code location}. Nothing is decoded or allocated before the first page.
     *
     * @param dictionary receives the strings of a dictionary-encoded chunk; the vector is flat if they do not fit
     * @param memory owns the vector, whose buffers the caller may free
     */
    static ChunkDecoder create(
            ParquetColumn column,
            ChunkLocation location,
            int rowCount,
            Pages pages,
            @Nullable Dictionary dictionary,
            MemoryContext memory) {
        return new PageDecoder(column, location, rowCount, pages, dictionary, memory);
    }

    /** Decodes one page, and returns the chunk once it is complete. */
    @Nullable
    DecodedChunk decodeNextPage() throws IOException;

    /** The bytes of the two ranges of a {@link ChunkLocation}. */
    record Pages(MemorySegment dictionaryPage, MemorySegment dataPages) {}
}
