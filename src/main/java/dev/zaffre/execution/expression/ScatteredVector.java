package dev.zaffre.execution.expression;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import org.jspecify.annotations.Nullable;

/** A result that is assembled from several vectors, each of which supplies some of the rows. */
final class ScatteredVector {
    private final ScratchVector scratch;
    private int rowCount;
    private Buffer values = Buffer.EMPTY;
    private @Nullable Buffer nulls;

    ScatteredVector(ScratchVector scratch) {
        this.scratch = scratch;
    }

    void reset(int newRowCount) {
        rowCount = newRowCount;
        values = scratch.prepareValues(rowCount);
        nulls = null;
    }

    /** Sets row {@code rows[i]} to {@code source[i]} for each {@code i} below {@code count}. Strings are not copied. */
    void scatter(Vector source, int[] rows, int count) {
        switch (source.getLayout()) {
            case LONG, DOUBLE -> scatterWords(source.values(), rows, count, values);
            case INT128 -> scatterWordPairs(source.values(), rows, count, values);
            case STRING -> scatterStrings(source, rows, count, values);
        }
        if (nulls == null && source.nulls() != null) {
            nulls = scratch.prepareNulls(rowCount);
            nulls.fill((byte) 0);
        }
        if (nulls != null) {
            scatterNulls(source.nulls(), rows, count, nulls);
        }
    }

    Vector build() {
        return new Vector(scratch.getType(), values, nulls, null);
    }

    private static void scatterWords(Buffer source, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(rows[index], source.getLong(index));
        }
    }

    private static void scatterWordPairs(Buffer source, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(2L * rows[index], source.getLong(2L * index));
            target.setLong(2L * rows[index] + 1, source.getLong(2L * index + 1));
        }
    }

    private static void scatterStrings(Vector source, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(2L * rows[index], source.getStringAddress(index));
            target.setLong(2L * rows[index] + 1, source.getStringLength(index));
        }
    }

    private static void scatterNulls(@Nullable Buffer source, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setByte(rows[index], source == null ? 0 : source.getByte(index));
        }
    }
}
