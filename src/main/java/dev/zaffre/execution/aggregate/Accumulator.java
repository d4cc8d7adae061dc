package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;

/** Computes one aggregate in fields of each group's row. A row of zeros is the state without inputs. */
interface Accumulator {
    /** Adds each row of {@code batch} to the group at {@code groups[row]}; strings are kept in {@code stringPages}. */
    void add(Batch batch, long[] groups, RowPages stringPages);

    /** As {@link #add}, when all of {@code groups} are the same. */
    default void addToSingleGroup(Batch batch, long[] groups, RowPages stringPages) {
        add(batch, groups, stringPages);
    }

    /** Writes the results of the first {@code count} of {@code groups} to {@code target}. */
    Vector read(long[] groups, int count, ScratchVector target);
}
