package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The caches of one {@link ChangeFeed}. Each method is called on the executor of the feed. */
public interface ChangeListener {
    /** Returns the columns with which changed rows are worth receiving. */
    List<Column> listPushedColumns();

    /** Replaces or invalidates the cached rows of {@code keys}. {@code rows} has {@code columns} and then a status. */
    void applyChanges(Batch keys, List<Column> columns, @Nullable Batch rows);

    /** Any key may have changed. */
    void applyGap();

    /** Every change that the store confirmed before the time {@code barrierNanos} has been applied. */
    void confirmBarrier(long barrierNanos);
}
