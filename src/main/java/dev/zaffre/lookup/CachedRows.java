package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.table.PackedKeys;
import dev.zaffre.lookup.table.PackedRows;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;
import java.util.List;

/**
 * The rows that a packed cache has for some keys. Reading them requests no key, and protects no row from eviction.
 *
 * @param hitIndexes the ascending indexes of the cached keys
 * @param missIndexes those of the other keys
 * @param rows one for each of {@code hitIndexes}, in the layout of {@link LookupResult#rows}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record CachedRows(int[] hitIndexes, int[] missIndexes, Batch rows) {
    /** The rows are as fresh as {@code cache} was before the call. No key may be NULL. */
    static CachedRows readRows(RowCache cache, Vector keys, int keyCount, List<Column> columns, MemoryContext memory) {
        PackedKeys packedKeys = new PackedKeys();
        packedKeys.loadKeys(keys, keyCount);
        long[] entries = new long[keyCount];
        PackedRows rows = new PackedRows(cache.getFormat(), memory);
        int[] indexes = new int[keyCount];
        boolean isRead = cache.getPackedCache().readTable(table -> {
            if (!table.getLayout().holdsKeys(packedKeys)) {
                return false;
            }
            table.peekEntries(packedKeys, keyCount, entries);
            rows.reset(cache.getFormat(), table.getLayout(), entries, partitionEntries(entries, indexes));
            return true;
        });
        if (!isRead) {
            return new CachedRows(new int[0], RequestPacker.listIndexes(keyCount), new Batch(0, List.of()));
        }
        int hitCount = rows.getRowCount();
        return new CachedRows(
                Arrays.copyOf(indexes, hitCount),
                Arrays.copyOfRange(indexes, hitCount, keyCount),
                cache.decodeRows(rows, columns, memory));
    }

    /** Moves the resolved entries to the front, lists their indexes before the others, and returns their number. */
    private static int partitionEntries(long[] entries, int[] indexes) {
        int hitCount = 0;
        int firstMiss = entries.length;
        for (int index = 0; index < entries.length; index++) {
            if (RowHeader.isResolved(entries[index])) {
                entries[hitCount] = entries[index];
                indexes[hitCount++] = index;
            } else {
                indexes[--firstMiss] = index;
            }
        }
        return hitCount;
    }
}
