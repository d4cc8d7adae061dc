package dev.zaffre.spool;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The producer's side of a query's result. No method blocks. One task at a time calls {@link #append}; the other methods
 * may be called from any thread. Once the result has failed or been cancelled, calls are ignored.
 */
public interface ResultWriter {
    /** Copies the frame of {@code BatchEncoder} at the start of {@code frame}. Check {@link #getBlocker} afterwards. */
    void append(Buffer frame);

    /**
     * Returns null if the spool accepts another frame, or else a future that completes when it may. The future never
     * fails, and also completes when the result is reset, fails or is cancelled.
     */
    @Nullable
    CompletableFuture<?> getBlocker();

    /** Returns the number of rows that have been appended, less those that were truncated. */
    long getAppendedRowCount();

    ResultProgress getProgress();

    /** Returns whether a fetch is waiting for rows that the spool does not have yet. */
    boolean isAwaited();

    /** Keeps the rows from {@code firstRow} on from the client until {@link #finish} or the next call. Initially none is withheld. */
    void withholdRows(long firstRow);

    /** Returns whether a fetch waits for withheld rows while the spool has no space for more. The blocker completes when that begins. */
    boolean isOverflowing();

    /** Ends the result, also while blocked. The query is SPOOLED as soon as the last frame has its space. */
    void finish();

    /** Fails the query and frees its rows. It is ignored after {@link #finish}. */
    void fail(ZaffreException failure);

    /**
     * Atomically discards the rows after the first {@code rowCount}, so that another attempt can append from there. Returns false, and
     * changes nothing, if a page has depended on one of them, or the result has ended. The old attempt must not append again.
     */
    boolean tryTruncate(long rowCount);

    default boolean tryReset() {
        return tryTruncate(0);
    }
}
