package dev.zaffre.table.write;

import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;

/** The rows that the passes of a write have processed, those that it has found so far, and a completed {@code fraction} that never falls. */
public record WriteProgress(long completedRowCount, long rowCount, double fraction) {
    /** To the client of a table command, while the command runs. It is a request, so that a client needs no handler. */
    public static final RequestType<WriteProgress, Empty> REPORT_PROGRESS =
            new RequestType<>("storage.write_progress", WriteProgress.class, Empty.class);

    public String formatText() {
        return rowCount > 0 ? Math.min(99, (int) (100 * fraction)) + "% written" : "Examining the files...";
    }
}
