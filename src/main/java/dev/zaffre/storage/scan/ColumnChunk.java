package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.zaffre.columnar.CommonStep;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Gather;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.parquet.DecodedChunk;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * One decoded column of one split. Integers and dictionary codes are stored narrow; other values keep their vector
 * layout, so that a range of them is emitted without a copy. Immutable.
 */
final class ColumnChunk implements ColumnReader {
    /** Its values have been freed if {@link #integers} is narrower. */
    private final Vector vector;

    private final int rowCount;
    private final @Nullable NarrowIntegers integers;
    private final long minimum;
    private final long maximum;

    /** Unless it is 1, {@link #integers} holds {@code (value - minimum) / step}, in under 8 bytes. */
    private final long step;

    /** Takes over the vector of {@code decoded}, whose buffers {@code memory} allocated. */
    ColumnChunk(DecodedChunk decoded, int rowCount, MemoryContext memory) {
        this.vector = decoded.vector();
        this.rowCount = rowCount;
        minimum = decoded.minimum();
        maximum = decoded.maximum();
        if (vector.dictionary() == null && vector.getLayout() != Layout.LONG) {
            integers = null;
            step = 1;
            return;
        }
        step = vector.nulls() == null && minimum < maximum ? divideValues(memory) : 1;
        long low = toStoredValue(minimum, RoundingMode.UNNECESSARY);
        int width = minimum > maximum ? 0 : NarrowIntegers.getWidth(low, toStoredValue(maximum, RoundingMode.FLOOR));
        if (width == Long.BYTES) {
            integers = new NarrowIntegers(vector.values(), width, 0);
        } else {
            Buffer offsets = memory.allocate((long) width * rowCount);
            integers = NarrowIntegers.narrow(vector.values(), rowCount, low, width, offsets);
            memory.free(vector.values());
        }
    }

    @Nullable
    Dictionary getDictionary() {
        return vector.dictionary();
    }

    boolean mayHaveNulls() {
        return vector.nulls() != null;
    }

    @Override
    public Vector readRange(int firstRow, int count, ScratchVector scratch) {
        if (integers == null || integers.width() == Long.BYTES) {
            return vector.slice(firstRow, count);
        }
        Buffer values = scratch.prepareValues(count);
        integers.widen(firstRow, count, values);
        restoreValues(values, count);
        Buffer nulls = vector.nulls();
        return new Vector(
                vector.type(), values, nulls == null ? null : nulls.slice(firstRow, count), vector.dictionary());
    }

    @Override
    public Vector readRows(int[] rows, int count, ScratchVector scratch) {
        if (rows[count - 1] - rows[0] == count - 1) {
            return readRange(rows[0], count, scratch);
        }
        if (integers == null || integers.width() == Long.BYTES) {
            return scratch.gather(vector, rows, count);
        }
        Buffer values = scratch.prepareValues(count);
        integers.gather(rows, count, values);
        restoreValues(values, count);
        Buffer nulls = vector.nulls();
        if (nulls != null) {
            Buffer gatheredNulls = scratch.prepareNulls(count);
            Gather.gatherBytes(nulls, rows, count, gatheredNulls, 0);
            nulls = gatheredNulls;
        }
        return new Vector(vector.type(), values, nulls, vector.dictionary());
    }

    /** Keeps the rows whose integer or code is from {@code first} to {@code last}, or outside if {@code negated}. */
    void retainRange(long first, long last, boolean negated, RowMask mask) {
        long low = Math.max(first, minimum);
        long high = Math.min(last, maximum);
        long storedLow = toStoredValue(low, RoundingMode.CEILING);
        long storedHigh = toStoredValue(high, RoundingMode.FLOOR);
        boolean isDisjoint = low > high || storedLow > storedHigh;
        if (!isDisjoint && (low > minimum || high < maximum)) {
            requireNonNull(integers).retainRange(storedLow, storedHigh, negated, rowCount, mask.getWords());
        } else if (isDisjoint != negated) {
            mask.removeAll();
            return;
        }
        retainNonNull(mask);
    }

    void retainNonNull(RowMask mask) {
        Buffer nulls = vector.nulls();
        if (nulls != null) {
            new NarrowIntegers(nulls, 1, 0).retainRange(0, 0, false, rowCount, mask.getWords());
        }
    }

    /** Replaces the values by their quotients if that narrows them, and returns the step, or else 1. */
    private long divideValues(MemoryContext memory) {
        long span = maximum - minimum;
        long candidate = CommonStep.guessStep(vector.values(), rowCount, minimum, span);
        if (NarrowIntegers.getWidth(0, span / candidate) == NarrowIntegers.getWidth(0, span)) {
            return 1;
        }
        Buffer quotients = memory.allocate(8L * rowCount);
        boolean isExact = CommonStep.tryDivide(vector.values(), rowCount, minimum, span, candidate, quotients);
        if (isExact) {
            quotients.copyTo(0, vector.values(), 0, quotients.size());
        }
        memory.free(quotients);
        return isExact ? candidate : 1;
    }

    private long toStoredValue(long value, RoundingMode rounding) {
        return step == 1 ? value : LongMath.divide(value - minimum, step, rounding);
    }

    private void restoreValues(Buffer storedValues, int count) {
        if (step != 1) {
            CommonStep.scaleQuotients(storedValues, count, minimum, step);
        }
    }
}
