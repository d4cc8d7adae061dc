package dev.zaffre.lookup.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.MemorySegment;

/**
 * The integer keys of one batch, with the scratch arrays of a search in a {@link PackedRowTable}. The low bits of a key
 * are implied by its bucket, so a tag holds only the others, and whether the entry is in the alternate bucket. A NULL
 * key counts as 0. Reusable; not thread-safe.
 */
public final class PackedKeys {
    static final int BUCKET_BIT_COUNT = 15;
    static final int DIRECTORY_BIT_COUNT = 11;
    static final int ALTERNATE_BIT = 1;
    private static final int BUCKET_MASK = (1 << BUCKET_BIT_COUNT) - 1;

    long[] values = new long[0];

    /** For each key of the current chunk. */
    final long[] homeBuckets = new long[PackedRowTable.CHUNK_KEY_COUNT];

    /** For some keys of the current chunk, whose rows are {@link #alternateRows}. */
    final long[] alternateBuckets = new long[PackedRowTable.CHUNK_KEY_COUNT];

    final int[] alternateRows = new int[PackedRowTable.CHUNK_KEY_COUNT];

    private long tagBits;

    /** No tag is 0, which marks a free slot. */
    static long getTag(long key) {
        return 2 * (PackedLayout.encodeZigZag(key >> BUCKET_BIT_COUNT) + 1);
    }

    static int getDirectoryIndex(long key) {
        return (int) (((key + hashHighBits(key)) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - DIRECTORY_BIT_COUNT));
    }

    static int getHomeIndex(long key) {
        return (int) (key ^ hashHighBits(key)) & BUCKET_MASK;
    }

    static int getAlternateIndex(long key) {
        return getHomeIndex(key) ^ (((int) (hashHighBits(key) >>> BUCKET_BIT_COUNT) & BUCKET_MASK) | 1);
    }

    /** Returns the key of an entry with {@code tag} in the bucket {@code bucketIndex} of a page. */
    static long restoreKey(long tag, int bucketIndex) {
        long highPart = PackedLayout.decodeZigZag(tag / 2 - 1) << BUCKET_BIT_COUNT;
        return highPart
                | (bucketIndex ^ ((tag & ALTERNATE_BIT) == 0 ? getHomeIndex(highPart) : getAlternateIndex(highPart)));
    }

    public void loadKeys(Vector keys, int rowCount) {
        if (values.length < rowCount) {
            values = new long[Math.max(rowCount, 2 * values.length)];
        }
        MemorySegment.copy(keys.values().asSegment(), JAVA_LONG_UNALIGNED, 0, values, 0, rowCount);
        fillNullRows(keys, rowCount, values, 0);
        tagBits = getTag(combineMagnitudes(values, rowCount)) + 2;
    }

    /** Sets {@code words[row]} to {@code word} wherever the key is NULL. */
    public static void fillNullRows(Vector keys, int rowCount, long[] words, long word) {
        Buffer nulls = keys.nulls();
        if (nulls != null) {
            long address = nulls.slice(0, rowCount).address();
            for (int row = 0; row < rowCount; row++) {
                words[row] ^= (words[row] ^ word) & -NativeMemory.getByte(address + row);
            }
        }
    }

    public long getKey(int row) {
        return values[row];
    }

    /** Returns a number with at least as many bits as any of the tags. */
    long getTagBits() {
        return tagBits;
    }

    private static long hashHighBits(long key) {
        return Hashing.mix(key >> BUCKET_BIT_COUNT);
    }

    private static long combineMagnitudes(long[] keys, int count) {
        long bits = 0;
        for (int row = 0; row < count; row++) {
            bits |= keys[row] ^ (keys[row] >> 63);
        }
        return bits;
    }
}
