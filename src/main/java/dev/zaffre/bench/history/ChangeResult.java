package dev.zaffre.bench.history;

/** What the confirmation of a table change states. */
public record ChangeResult(long appendedRowCount, long deletedRowCount, boolean isRepeat) {
    /** The result of a change of a whole table, and of a deletion that matches no row. */
    public static final ChangeResult NO_ROWS = new ChangeResult(0, 0, false);

    public static final ChangeResult REPEAT = new ChangeResult(0, 0, true);
}
