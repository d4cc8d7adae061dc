package dev.zaffre.execution.rows;

import com.google.common.math.IntMath;

/** Grows scratch arrays with the batches that arrive, so that a short query allocates little. Growth loses the content. */
public final class ScratchArrays {
    private ScratchArrays() {}

    public static long[] ensureLength(long[] array, int minLength) {
        return array.length >= minLength ? array : new long[IntMath.ceilingPowerOfTwo(minLength)];
    }

    public static int[] ensureLength(int[] array, int minLength) {
        return array.length >= minLength ? array : new int[IntMath.ceilingPowerOfTwo(minLength)];
    }
}
