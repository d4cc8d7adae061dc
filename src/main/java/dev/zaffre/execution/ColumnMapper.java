package dev.zaffre.execution;

import dev.zaffre.columnar.Vector;
import org.jspecify.annotations.Nullable;

/** Computes one column from another, row by row and without errors. It belongs to one task. */
public interface ColumnMapper {
    /**
     * Returns an object that is equal for two mappers only if they give equal vectors, with the same dictionary. It is
     * absent if the output is too wide to cache, and must be for flat strings.
     */
    @Nullable
    Object getCacheKey();

    /** Maps up to a batch of rows. The result is valid until the next call. */
    Vector map(Vector input, int rowCount);
}
