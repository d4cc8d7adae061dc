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

    /** Returns a hash of the name and the content of each Parquet file. */
    Set<Long> getSourceFileIds();

    /** Returns the manifest of the files once every replica is durable. The table has {@code tableSplitCount} splits so far. */
    Manifest storeFiles(long tableSplitCount) throws IOException;
}
