package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;

/** Some columns of consecutive rows of a file, in memory, so that decoding waits for no I/O. */
public interface SourceSplit {
    int getRowCount();

    int getColumnCount();

    /** Returns about the memory that {@link #decodeColumn} allocates for all rows of all columns. */
    long estimateDecodedSize();

    /** Returns a flat vector of the requested type. Any failure is a ZaffreException that names the file. */
    Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory);
}
