package dev.zaffre.execution.expression.function;

import dev.zaffre.memory.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * A function whose result is NULL if an argument is. It computes the other rows; an instance belongs to one task.
 * Arguments are arbitrary at NULL rows, and must cause no error there. An argument of a wide decimal type has the LONG
 * layout in each batch whose values allow it, so a kernel takes scales from the call and never from a vector.
 */
@FunctionalInterface
public interface Kernel {
    /** Fills {@link Invocation#output} in the layout of the result type. */
    void apply(Invocation invocation);

    /** Returns the NULL flags of the result of {@link #apply}, which include those of the arguments. */
    default @Nullable Buffer getResultNulls(Invocation invocation) {
        return invocation.nulls();
    }

    /**
     * Stores one unscaled long for each row of an exact result and returns true, if long arithmetic suffices for the
     * batch. Otherwise {@link #apply} follows.
     */
    default boolean tryApplyToLongs(Invocation invocation) {
        return false;
    }
}
