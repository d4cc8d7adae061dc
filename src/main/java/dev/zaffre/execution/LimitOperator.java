package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlanNode.Limit}. */
public final class LimitOperator extends StreamingOperator {
    private long rowsToSkip;
    private long rowsToEmit;

    public LimitOperator(PlanNode.Limit node) {
        rowsToSkip = node.offset();
        rowsToEmit = node.limit();
    }

    @Override
    protected @Nullable Batch transform(Batch batch) {
        int skippedCount = (int) Math.min(rowsToSkip, batch.rowCount());
        int emittedCount = (int) Math.min(rowsToEmit, batch.rowCount() - skippedCount);
        rowsToSkip -= skippedCount;
        rowsToEmit -= emittedCount;
        return emittedCount == 0 ? null : batch.slice(skippedCount, emittedCount);
    }

    /** Returns whether the operator has emitted {@code limit} rows. */
    public boolean isSatisfied() {
        return rowsToEmit == 0;
    }

    @Override
    public boolean isFinished() {
        return isSatisfied() || super.isFinished();
    }
}
