package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.Column;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.storage.file.FileIndex;
import java.util.List;
import java.util.stream.IntStream;

/** Reads immutable Parquet files outside the cluster by byte ranges. Its methods block. Thread-safe. */
public interface ExternalStore {
    /** Opens {@code columns} of {@code slice}. */
    default SplitStream openSlice(ExternalSlice slice, List<Column> columns) {
        FileIndex index = readIndex(slice);
        return SplitStream.of(
                index.getSplitCount(),
                (splitIndex, memory) -> ConvertedSplit.readParquetSplit(
                        index,
                        splitIndex,
                        columns,
                        (offset, target) -> readRange(slice.location(), offset, target),
                        () -> countRows(new ExternalSlice(slice.location(), 0, slice.firstSplitIndex() + splitIndex)),
                        memory));
    }

    private long countRows(ExternalSlice slice) {
        return IntStream.range(0, slice.splitCount())
                .mapToLong(readIndex(slice)::getRowCount)
                .sum();
    }

    /** Returns the file's name and columns, and the locations of the splits of {@code slice} alone. */
    FileIndex readIndex(ExternalSlice slice);

    /** Fills {@code target} with the bytes from {@code offset} on. Throws DATA_CORRUPT if the file has changed. */
    void readRange(String location, long offset, Buffer target);
}
