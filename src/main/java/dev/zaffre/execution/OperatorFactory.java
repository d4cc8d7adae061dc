package dev.zaffre.execution;

/** One step of a fragment on one node. It holds the state that the fragment's tasks on that node share. */
@FunctionalInterface
public interface OperatorFactory {
    /** Creates the operator of one task. Tasks call this concurrently, on execution threads. */
    Operator createOperator(OperatorContext context);

    /** Releases the shared state, after the last task has ended and freed its memory. */
    default void close() {}
}
