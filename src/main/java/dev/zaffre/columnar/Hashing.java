package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Hashes of values. Values that are equal in SQL hash equally, in every process and in every encoding. */
public final class Hashing {
    private static final long NULL_WORD = 0x5851F42D4C957F2DL;

    private Hashing() {}

    /** Returns a bijective, well-mixed function of {@code value}. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 32);
    }

    public static long combine(long hash, long word) {
        return mix(fold(hash, word));
    }

    /** Returns the leading bits of {@code hash} as a number from 0 to below 1. */
    public static double toUniformDouble(long hash) {
        return Math.scalb((double) (hash >>> (Long.SIZE - Double.PRECISION)), -Double.PRECISION);
    }

    public static long hashText(String text) {
        return text.chars().asLongStream().reduce(text.length(), Hashing::combine);
    }

    /** Returns the bits of {@code value}, with one representation for both zeros and one for every NaN. */
    public static long normalizeDouble(double value) {
        return Double.doubleToLongBits(value + 0.0);
    }

    /**
     * Stores the hash of {@code columnIndexes} of each row in {@code hashes}. Rows that were partitioned by the hash
     * with one {@code seed} are evenly spread under another.
     */
    public static void hashRows(Batch batch, int[] columnIndexes, long seed, long[] hashes) {
        Arrays.fill(hashes, 0, batch.rowCount(), seed);
        for (int columnIndex : columnIndexes) {
            combineColumn(batch.getColumn(columnIndex), batch.rowCount(), hashes);
        }
    }

    /** Cuts the hashes into {@code rangeCount} equal ranges, and stores the range of each of the first {@code count}. */
    public static void toRanges(long[] hashes, int count, long rangeCount, int[] ranges) {
        for (int row = 0; row < count; row++) {
            ranges[row] = (int) (((hashes[row] >>> 32) * rangeCount) >>> 32);
        }
    }

    /** Combines the first {@code rowCount} values of {@code vector} into {@code hashes}. */
    public static void combineColumn(Vector vector, int rowCount, long[] hashes) {
        Buffer nulls = vector.nulls();
        Dictionary dictionary = vector.dictionary();
        if (dictionary != null) {
            foldCodes(vector.values(), nulls, dictionary, rowCount, hashes);
        } else if (vector.getLayout() == Layout.STRING) {
            foldStrings(vector.values(), nulls, rowCount, hashes);
        } else if (vector.getLayout() == Layout.LONG) {
            if (nulls == null) {
                foldLongs(vector.values(), rowCount, hashes);
            } else {
                foldNullableLongs(vector.values(), nulls, rowCount, hashes);
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = fold(hashes[row], vector.isNull(row) ? NULL_WORD : reduceToWord(vector, row));
            }
        }
        // A loop of its own vectorizes, whatever the encoding of the column.
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = mix(hashes[row]);
        }
    }

    private static long fold(long hash, long word) {
        return hash * 0x9E3779B97F4A7C15L + word;
    }

    private static void foldLongs(Buffer values, int rowCount, long[] hashes) {
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = fold(hashes[row], values.getLong(row));
        }
    }

    private static void foldNullableLongs(Buffer values, Buffer nulls, int rowCount, long[] hashes) {
        for (int row = 0; row < rowCount; row++) {
            long nullMask = -nulls.getByte(row);
            hashes[row] = fold(hashes[row], (values.getLong(row) & ~nullMask) | (NULL_WORD & nullMask));
        }
    }

    private static void foldCodes(
            Buffer codes, @Nullable Buffer nulls, Dictionary dictionary, int rowCount, long[] hashes) {
        for (int row = 0; row < rowCount; row++) {
            long nullMask = nulls == null ? 0 : -nulls.getByte(row);
            long word = dictionary.getHash(codes.getLong(row) & ~nullMask);
            hashes[row] = fold(hashes[row], (word & ~nullMask) | (NULL_WORD & nullMask));
        }
    }

    private static void foldStrings(Buffer strings, @Nullable Buffer nulls, int rowCount, long[] hashes) {
        for (int row = 0; row < rowCount; row++) {
            long word = nulls != null && nulls.getByte(row) != 0
                    ? NULL_WORD
                    : Strings.hash(strings.getLong(2L * row), (int) strings.getLong(2L * row + 1));
            hashes[row] = fold(hashes[row], word);
        }
    }

    private static long reduceToWord(Vector vector, int row) {
        return switch (vector.getLayout()) {
            case LONG -> vector.getLong(row);
            case DOUBLE -> normalizeDouble(vector.getDouble(row));
            case INT128 -> combine(mix(vector.getHigh(row)), vector.getLow(row));
            case STRING -> Strings.hash(vector.getStringAddress(row), vector.getStringLength(row));
        };
    }
}
