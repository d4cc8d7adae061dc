package dev.zaffre.lookup.table;

/** Rows that a {@link PackedLayout} can pack. */
public interface CodedRows {
    int getRowCount();

    /** Stores the {@link RowHeader#getState} of each row. */
    void readStates(long[] states);

    /**
     * Stores a code for each row: 0 for NULL, and otherwise 1 plus the dictionary code or the zigzag form of the number.
     * Returns the bits that any code has, or all bits if a value has no code.
     */
    long readCodes(int columnIndex, long[] codes);
}
