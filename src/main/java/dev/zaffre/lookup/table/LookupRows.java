package dev.zaffre.lookup.table;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;

/** The looked-up row for each row of a batch. */
public sealed interface LookupRows permits RowBlock, PackedRows {
    int getRowCount();

    /** Returns a word that starts with the state of a row; see {@link RowHeader}. */
    long getHeader(int row);

    void setHeader(int row, long header);

    /** Makes a row EMPTY, and all its columns NULL. */
    void clearRow(int row);

    /** Replaces each PENDING row by the one that it names, with its group id as an index into {@code sources}. */
    void resolvePendingRows(RowBlock[] sources);

    /** Returns one column, dictionary-encoded if all its strings have codes. Other strings point into this object. */
    Vector decodeColumn(int columnIndex, ScratchVector output);

    /** Selects the FOUND rows, lists them in {@code rows}, and returns their number. */
    int selectFoundRows(int[] rows);

    /** Selects the first {@code count} of {@code rows}, which must not change while they are selected. */
    void selectRows(int[] rows, int count);

    /** As {@link #decodeColumn}, for the selected rows. */
    Vector decodeSelection(int columnIndex, ScratchVector output);
}
