package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import org.jspecify.annotations.Nullable;

/** An operator that turns each input batch into at most one output batch. */
public abstract class StreamingOperator implements Operator {
    private @Nullable Batch input;
    private boolean inputFinished;

    /** Returns the output for {@code batch}; absent if it has no rows. */
    protected abstract @Nullable Batch transform(Batch batch);

    @Override
    public final boolean needsInput() {
        return input == null && !isFinished();
    }

    @Override
    public final void addInput(Batch batch) {
        input = batch;
    }

    @Override
    public final void finishInput() {
        inputFinished = true;
    }

    @Override
    public final @Nullable Batch getOutput() {
        Batch batch = input;
        input = null;
        return batch == null ? null : transform(batch);
    }

    @Override
    public boolean isFinished() {
        return inputFinished;
    }
}
