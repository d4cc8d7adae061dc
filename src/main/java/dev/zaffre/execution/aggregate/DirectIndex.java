package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An array indexed by the keys themselves, for dictionary codes, {@link ValueCodes} and integers of small ranges. A slot holds the number of
 * an entry, which holds the address of a group. It is only a cache in front of the {@link HashIndex}, so it is simply
 * cleared when a range or a dictionary changes.
 */
final class DirectIndex {
    private static final int MAX_SLOT_COUNT = 1 << 18;
    /** A new array may have this many slots for each row since the last one, which amortizes clearing it. */
    private static final int MAX_SLOTS_PER_ROW = 4;
    /** After ranges were too large, this many rows pass before the next attempt. */
    private static final int RETRY_ROW_COUNT = 1 << 20;

    private static final int NO_KEY = -1;

    private final MemoryContext memory;

    private KeyRange[] ranges;

    /** Present for each key whose range was too large. */
    private final @Nullable ValueCodes[] valueCodes;

    /** Each int is an entry number plus one, or 0. */
    private Buffer slots = Buffer.EMPTY;

    private Buffer groupsByEntry = Buffer.EMPTY;
    private int entryCount;
    /** Negative while the index waits for its next attempt. */
    private long rowCountSinceRebuild;

    DirectIndex(int keyCount, MemoryContext memory) {
        this.memory = memory;
        ranges = new KeyRange[keyCount];
        valueCodes = new ValueCodes[keyCount];
        Arrays.fill(ranges, KeyRange.EMPTY);
    }

    /** Stores the slot of each row in {@code indexes}, and returns whether every row has one. */
    boolean prepare(Batch keys, long[] indexes) {
        rowCountSinceRebuild += keys.rowCount();
        if (rowCountSinceRebuild <= 0 || !hasSupportedEncodings(keys)) {
            return false;
        }
        Batch denseKeys = encodeSparseKeys(keys);
        return denseKeys != null
                && ((slots.size() > 0 && computeIndexes(denseKeys, indexes))
                        || (rebuild(denseKeys) && computeIndexes(denseKeys, indexes)));
    }

    /**
     * Stores the entry of each prepared row in {@code entries}, and the first row of each new entry in
     * {@code missedRows}. The caller must then {@link #addGroups} for those rows.
     *
     * @return the number of missed rows
     */
    int findEntries(long[] slotIndexes, int rowCount, int[] entries, int[] missedRows) {
        Buffer table = slots;
        int missCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int slot = table.getInt(slotIndexes[row]);
            if (slot == 0) {
                missedRows[missCount++] = row;
                slot = entryCount + missCount;
                table.setInt(slotIndexes[row], slot);
            }
            entries[row] = slot - 1;
        }
        return missCount;
    }

    /** Appends an entry for each of the first {@code count} of {@code groups}. */
    void addGroups(long[] groups, int count) {
        groupsByEntry = memory.grow(groupsByEntry, 8L * (entryCount + count));
        for (int index = 0; index < count; index++) {
            groupsByEntry.setLong(entryCount + index, groups[index]);
        }
        entryCount += count;
    }

    void gatherGroups(int[] entries, int rowCount, long[] groups) {
        Buffer source = groupsByEntry;
        for (int row = 0; row < rowCount; row++) {
            groups[row] = source.getLong(entries[row]);
        }
    }

    private static boolean hasSupportedEncodings(Batch keys) {
        for (Vector key : keys.columns()) {
            if (key.dictionary() == null && key.getLayout() != Layout.LONG) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@code keys} with their value codes; absent, after clearing the index, if a key has too many values. */
    private @Nullable Batch encodeSparseKeys(Batch keys) {
        List<Vector> columns = new ArrayList<>(keys.columns());
        for (int keyIndex = 0; keyIndex < valueCodes.length; keyIndex++) {
            ValueCodes codes = valueCodes[keyIndex];
            if (codes == null) {
                continue;
            }
            Vector encoded = codes.encodeValues(columns.get(keyIndex), keys.rowCount());
            if (encoded == null) {
                restart(codes.wereValuesRepeated() ? keyIndex : NO_KEY);
                return null;
            }
            columns.set(keyIndex, encoded);
        }
        return new Batch(keys.rowCount(), columns);
    }

    private boolean computeIndexes(Batch keys, long[] indexes) {
        Arrays.fill(indexes, 0, keys.rowCount(), 0);
        for (int keyIndex = 0; keyIndex < ranges.length; keyIndex++) {
            if (!ranges[keyIndex].appendOrdinals(keys.getColumn(keyIndex), keys.rowCount(), indexes)) {
                return false;
            }
        }
        return true;
    }

    private boolean rebuild(Batch keys) {
        KeyRange[] extendedRanges = new KeyRange[ranges.length];
        double slotCount = 1;
        for (int keyIndex = 0; keyIndex < ranges.length; keyIndex++) {
            extendedRanges[keyIndex] = ranges[keyIndex].extend(keys.getColumn(keyIndex), keys.rowCount());
            slotCount *= extendedRanges[keyIndex].getOrdinalCount();
        }
        if (slotCount > MAX_SLOT_COUNT || !memory.canGrow(4 * (long) slotCount)) {
            restart(findWidestIntegerKey(extendedRanges));
            return false;
        }
        if (slotCount > MAX_SLOTS_PER_ROW * (double) rowCountSinceRebuild) {
            return false;
        }
        freeSlots();
        slots = memory.allocateZeroed(4 * (long) slotCount);
        ranges = extendedRanges;
        rowCountSinceRebuild = 0;
        return true;
    }

    /** Returns the index of the key without codes that has the largest range, or {@link #NO_KEY}. */
    private int findWidestIntegerKey(KeyRange[] keyRanges) {
        return IntStream.range(0, keyRanges.length)
                .filter(index -> keyRanges[index].dictionary() == null && valueCodes[index] == null)
                .boxed()
                .max(Comparator.comparingDouble(index -> keyRanges[index].getOrdinalCount()))
                .orElse(NO_KEY);
    }

    /** Forgets the ranges. The next attempt has new codes for {@code sparseKeyIndex}, or is delayed if that is {@link #NO_KEY}. */
    private void restart(int sparseKeyIndex) {
        freeSlots();
        Arrays.fill(ranges, KeyRange.EMPTY);
        for (int keyIndex = 0; keyIndex < valueCodes.length; keyIndex++) {
            ValueCodes codes = valueCodes[keyIndex];
            if (codes != null && (sparseKeyIndex == NO_KEY || sparseKeyIndex == keyIndex)) {
                codes.close();
                valueCodes[keyIndex] = null;
            }
        }
        if (sparseKeyIndex == NO_KEY) {
            rowCountSinceRebuild = -RETRY_ROW_COUNT;
        } else {
            valueCodes[sparseKeyIndex] = new ValueCodes(memory);
        }
    }

    private void freeSlots() {

        entryCount = 0;
        memory.free(slots);
        slots = Buffer.EMPTY;
    }
}
