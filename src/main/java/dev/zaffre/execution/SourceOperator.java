package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;

/** The first operator of a task. */
public interface SourceOperator extends Operator {
    @Override
    default boolean needsInput() {
        return false;
    }

    @Override
    default void addInput(Batch batch) {
        throw new UnsupportedOperationException("A source takes no input");
    }

    @Override
    default void finishInput() {
        throw new UnsupportedOperationException("A source takes no input");
    }
}
