package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Vector;
import org.jspecify.annotations.Nullable;

/** Computes one column from others, row by row. It belongs to one task. */
public interface ColumnMapper {
    /**
     * Names a function that raises no errors, in every process.
     *
     * @param family stays the same when a new table version replaces the function
     * @param version is equal only for functions with equal results, dictionary codes included
     */
    record Identity(long family, long version) {}

    /** Maps up to a batch of rows. The result is valid until the next call. */
    Vector map(Vector input, int rowCount);

    /** Maps the rows of several input columns; a mapper of one needs only {@link #map(Vector, int)}. */
    default Vector map(Batch inputs) {
        return map(inputs.getColumn(0), inputs.rowCount());
    }

    /** Returns the identity under which results may be stored; absent if they may not, as flat strings. */
    default @Nullable Identity getIdentity() {
        return null;
    }

    /** Returns the dictionary of the results, if they are codes. */
    default @Nullable Dictionary getDictionary() {
        return null;
    }

    /** Returns whether {@link #update} accepts the results of {@code earlierVersion} of this mapper's family. */
    default boolean canUpdate(long earlierVersion) {
        return false;
    }

    /** Returns what {@link #map} does, at less cost, given the {@code earlierResults} for the same input. */
    default Vector update(Vector input, Vector earlierResults, int rowCount) {
        return map(input, rowCount);
    }

    /** Returns true only if {@link #update} would keep all {@code earlierResults}, whatever their input. */
    default boolean keepsResults(Vector earlierResults, int rowCount) {
        return false;
    }
}
