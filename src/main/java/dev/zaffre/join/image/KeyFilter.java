package dev.zaffre.join.image;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.stream.LongStream;

/**
 * A Bloom filter of keys. The hash of a key sets four bits of one 64-bit block, and about 2% of other keys pass. It stays in the CPU
 * cache when an index of the same keys does not. Workers exchange the blocks of runtime filters, so their layout must not change.
 */
public final class KeyFilter {
    public static final int KEYS_PER_BLOCK = 5;

    private static final int PATTERN_COUNT = 1024;
    /** The bits of a key, by its hash. One load is faster than four shifts. */
    private static final long[] PATTERNS = LongStream.rangeClosed(1, PATTERN_COUNT)
            .map(Hashing::mix)
            .map(bits -> 1L << bits | 1L << (bits >>> 6) | 1L << (bits >>> 12) | 1L << (bits >>> 18))
            .toArray();

    private final long address;
    private final long blockCount;

    public KeyFilter(Buffer blocks) {
        address = blocks.address();
        blockCount = blocks.size() / Long.BYTES;
    }

    /** Returns the filter of the {@code selectedCount} rows in {@code rowBitmap} of an {@code index} without duplicates. */
    public static KeyFilter filterIndex(KeyIndex index, Buffer rowBitmap, int selectedCount, MemoryContext memory) {
        long blockCount = selectedCount / KEYS_PER_BLOCK + 1L;
        Buffer blocks = memory.allocateZeroed(Long.BYTES * blockCount);
        index.getTable().visitEntries(rowBitmap, (word, _) -> {
            long hash = Hashing.mix(word);
            int block = findBlock(hash, blockCount);
            blocks.setLong(block, blocks.getLong(block) | getPattern(hash));
        });
        return new KeyFilter(blocks);
    }

    /** The blocks are in the order of the hashes, so the keys of a range of hashes fill a range of blocks. */
    public static int findBlock(long hash, long blockCount) {
        return (int) (((hash >>> 32) * blockCount) >>> 32);
    }

    public static long getPattern(long hash) {
        return PATTERNS[(int) hash & (PATTERNS.length - 1)];
    }

    public boolean mayContainHash(long hash) {
        return (getPattern(hash) & ~NativeMemory.getLong(address + 8L * findBlock(hash, blockCount))) == 0;
    }

    /** Stores the indexes of the {@code hashes} that pass in {@code indexes}, and returns their number. It overwrites the hashes. */
    public int selectHashes(long[] hashes, int count, int[] indexes) {
        for (int index = 0; index < count; index++) {
            hashes[index] = locateHash(hashes[index], blockCount);
        }
        return selectLocations(hashes, count, indexes);
    }

    /** As {@link #selectHashes}, for the key words of an index. */
    int selectWords(long[] words, int count, long[] scratch, int[] indexes) {
        locateWords(words, count, blockCount, scratch);
        return selectLocations(scratch, count, indexes);
    }

    private int selectLocations(long[] locations, int count, int[] indexes) {
        findMissingBits(address, locations, count);
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            indexes[selectedCount] = index;
            selectedCount += Long.numberOfLeadingZeros(locations[index]) >>> 6;
        }
        return selectedCount;
    }

    private static void locateWords(long[] words, int count, long blockCount, long[] locations) {
        for (int index = 0; index < count; index++) {
            locations[index] = locateHash(Hashing.mix(words[index]), blockCount);
        }
    }

    private static void findMissingBits(long address, long[] locations, int count) {
        for (int index = 0; index < count; index++) {
            locations[index] =
                    getPattern(locations[index]) & ~NativeMemory.getLong(address + 8 * (locations[index] >>> 32));
        }
    }

    /** Returns the block in the high half, and hash bits in the low half. */
    private static long locateHash(long hash, long blockCount) {
        return ((hash >>> 32) * blockCount & 0xFFFFFFFF00000000L) | (hash & (PATTERN_COUNT - 1));
    }
}
