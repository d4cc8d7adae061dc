package dev.zaffre.storage.parquet;

import java.util.List;

/**
 * Where the values of one file are. A split is a row group, or a part of a large one, and has at least one row.
 *
 * @param columns the columns of a supported type
 */
public record ParquetLayout(List<ParquetColumn> columns, List<SplitLayout> splits) {
    /** One split, with a chunk for each column of the layout. */
    public record SplitLayout(int rowCount, List<ChunkLocation> chunks) {}
}
