package dev.zaffre.coordinator;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.spool.ResultProgress;
import dev.zaffre.spool.ResultWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The result of a query that has no client. */
final class DiscardingWriter implements ResultWriter {
    private final AtomicLong rowCount = new AtomicLong();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    /** Returns whether the query has succeeded. */
    CompletableFuture<Boolean> whenEnded() {
        return end;
    }

    @Override
    public void append(Buffer frame) {
        rowCount.addAndGet(BatchDecoder.getRowCount(frame));
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return null;
    }

    @Override
    public long getAppendedRowCount() {
        return rowCount.get();
    }

    @Override
    public ResultProgress getProgress() {
        return new ResultProgress(rowCount.get(), 0, rowCount.get());
    }

    @Override
    public boolean isAwaited() {
        return true;
    }

    @Override
    public void withholdRows(long firstRow) {}

    @Override
    public boolean isOverflowing() {
        return false;
    }

    @Override
    public void finish() {
        end.complete(true);
    }

    @Override
    public void fail(ZaffreException failure) {
        end.complete(false);
    }

    @Override
    public boolean tryTruncate(long newRowCount) {
        rowCount.set(newRowCount);
        return true;
    }
}
