package dev.zaffre.storage.parquet;

import dev.zaffre.columnar.Vector;

/**
 * The values of one column of one split. The bounds are exact for integers, which exclude NULL rows, and for dictionary
 * codes, which include them; without any, {@code minimum} is above {@code maximum}. Other layouts have no bounds.
 */
public record DecodedChunk(Vector vector, long minimum, long maximum) {
    /** Returns the chunk of a vector whose rows are all equal. If they are NULL, its bounds mean nothing. */
    public static DecodedChunk ofConstant(Vector vector) {
        return new DecodedChunk(vector, vector.getLong(0), vector.getLong(0));
    }
}
