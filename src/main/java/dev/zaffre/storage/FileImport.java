package dev.zaffre.storage;

import dev.zaffre.columnar.Column;
import dev.zaffre.storage.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The Parquet files of one table command, on their way to the workers. Its methods block. */
interface FileImport {
    /** Returns the columns of a supported type. */
    List<Column> getColumns();

    /**
     * Returns the hashes of the name and the content of each Parquet file. The first set has the names of this import, and each
     * other one names that an earlier attempt may have given the same files.
     */
    List<Set<Long>> listSourceFileIds();

    /** See {@link SourceTable#sampleRows}. */
    List<RowSample> sampleRows();

    /** Returns the manifest of the files once every replica is durable. The table has {@code tableSplitCount} splits so far. */
    Manifest storeFiles(long tableSplitCount) throws IOException;
}
