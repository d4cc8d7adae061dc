package dev.zaffre.execution.expression.function;

/** A function whose result is NULL if an argument is. It computes the other rows; an instance belongs to one task. */
@FunctionalInterface
public interface Kernel {
    /** Fills {@link Invocation#output}. Arguments are arbitrary at NULL rows, and must cause no error there. */
    void apply(Invocation invocation);
}
