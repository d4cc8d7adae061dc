package dev.zaffre.lookup.table;

import dev.zaffre.columnar.Hashing;
import java.util.Arrays;

/** Numbers the distinct integer keys of some rows of one batch, in the order of their first rows. Reusable; not thread-safe. */
public final class DistinctKeys {
    /** A sparse table makes the branch on a free slot predictable. */
    private static final int SLOTS_PER_KEY = 4;

    /** Each has the number of a key plus 1, or 0. */
    private int[] slots = new int[0];

    private long[] distinctValues = new long[0];
    private int[] keyIndexes = new int[0];

    /** Returns the number of distinct {@code keys} in the first {@code count} of {@code rows}. */
    public int numberKeys(PackedKeys keys, int[] rows, int count) {
        int slotCount = 2 * Integer.highestOneBit(SLOTS_PER_KEY * count - 1);
        if (slots.length < slotCount) {
            slots = new int[slotCount];
            distinctValues = new long[slotCount / SLOTS_PER_KEY];
            keyIndexes = new int[slotCount / SLOTS_PER_KEY];
        }
        Arrays.fill(slots, 0, slotCount, 0);
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            long key = keys.getKey(rows[index]);
            int slot = (int) Hashing.mix(key) & (slotCount - 1);
            while (slots[slot] != 0 && distinctValues[slots[slot] - 1] != key) {
                slot = (slot + 1) & (slotCount - 1);
            }
            if (slots[slot] == 0) {
                distinctValues[distinctCount++] = key;
                slots[slot] = distinctCount;
            }
            keyIndexes[index] = slots[slot] - 1;
        }
        return distinctCount;
    }

    /** Returns the number of the key of {@code rows[index]} in the last call. */
    public int getKeyIndex(int index) {
        return keyIndexes[index];
    }
}
