package dev.zaffre.spool;

/**
 * A range of rows that are all in the spool. A {@link PageCursor} reads them.
 *
 * @param inMemory whether none of the rows was on disk when the page became complete
 */
public record Page(long offset, long rowCount, boolean endOfResults, boolean inMemory) {
    public long getNextOffset() {
        return offset + rowCount;
    }

    /** Returns the part of this page that starts at {@code row}. */
    public Page skipTo(long row) {
        return new Page(row, getNextOffset() - row, endOfResults, inMemory);
    }
}
