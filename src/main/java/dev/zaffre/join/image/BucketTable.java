package dev.zaffre.join.image;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.memory.BlockCache;
import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.Arena;

/**
 * The table of sparse words: exact for any 64-bit word, at 12.8 bytes for each row and one cache line for most lookups.
 *
 * <p>A bucket is a cache line of seven slots and a control word. The hash is a bijection, so an entry stores only the
 * bits that its bucket does not imply: the lowest byte is its tag in the control word, and the slot holds the next
 * {@code 60 - rowBits} bits, a 4-bit attempt number and the row plus one. That identifies the hash if there are at
 * least {@code 2^(rowBits - 4)} buckets. The tags of a bucket are distinct, so a lookup compares one slot, without a
 * branch.
 *
 * <p>A word whose bucket is full or has its tag sets one bit of the control word's last byte, and moves to the bucket
 * of its next attempt. Only lookups that find their bit set follow it.
 */
final class BucketTable implements WordTable {
    static final int BUCKET_SIZE = 64;

    private static final int SLOT_COUNT = 7;
    private static final int CONTROL_OFFSET = 8 * SLOT_COUNT;
    private static final int ATTEMPT_BITS = 4;
    private static final int MAX_ATTEMPT_COUNT = 1 << ATTEMPT_BITS;
    private static final int ROWS_PER_BUCKET = 5;
    /** The buckets of this many lookups stay in the CPU cache between two passes. */
    static final int BLOCK_SIZE = 1024;

    private static final long TAG_LOW_BITS = 0x0001010101010101L;
    private static final long LAST_TAG_MASK = 0x00FF000000000000L;
    private static final long TAG_HIGH_BITS = 0x0080808080808080L;
    /** Shifted left by {@code i} bytes, its top byte is the offset of slot {@code i}. */
    private static final long SLOT_OFFSETS = 0x0008101820283000L;

    private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;
    private static final long INVERSE_MULTIPLIER = 0xCFEE444D8B59A89BL;

    private final long address;
    private final long bucketCount;
    private final int rowBits;
    private final long seed;
    private final BlockChecksums checksums;

    /** {@code buckets} has {@link #getSize} bytes. */
    BucketTable(Buffer buckets, int rowCount, long seed, BlockChecksums checksums) {
        this.checksums = checksums;
        this.seed = seed;
        address = buckets.address();
        bucketCount = buckets.size() / BUCKET_SIZE;
        rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
    }

    static long getSize(int rowCount) {
        return (long) BUCKET_SIZE * (rowCount / ROWS_PER_BUCKET + 1);
    }

    @Override
    public void findRows(long[] words, int count, int[] rows, ProbeScratch scratch) {
        int pendingCount = runAttempt(0, words, count, rows, scratch);
        int[] pendingIndexes = scratch.pendingIndexes;
        System.arraycopy(scratch.continuedIndexes, 0, pendingIndexes, 0, pendingCount);
        for (int attempt = 1; attempt < MAX_ATTEMPT_COUNT && pendingCount > 0; attempt++) {
            for (int index = 0; index < pendingCount; index++) {
                scratch.pendingWords[index] = words[pendingIndexes[index]];
            }
            int continuedCount = runAttempt(attempt, scratch.pendingWords, pendingCount, scratch.attemptRows, scratch);
            for (int index = 0; index < pendingCount; index++) {
                rows[pendingIndexes[index]] = scratch.attemptRows[index];
            }
            for (int index = 0; index < continuedCount; index++) {
                pendingIndexes[index] = pendingIndexes[scratch.continuedIndexes[index]];
            }
            pendingCount = continuedCount;
        }
    }

    @Override
    public int insertWords(long[] words, int[] rows, int count, ProbeScratch scratch) {
        int duplicateCount = 0;
        for (int start = 0; start < count; start += BLOCK_SIZE) {
            int blockSize = Math.min(BLOCK_SIZE, count - start);
            prefetchForInsert(words, start, blockSize, scratch);
            for (int index = start; index < start + blockSize; index++) {
                int firstRow = insertWord(words[index], rows[index]);
                if (firstRow == NO_ROW) {
                    return -1;
                }
                duplicateCount += firstRow == rows[index] ? 0 : 1;
                rows[index] = firstRow;
            }
        }
        return duplicateCount;
    }

    @Override
    public void visitEntries(Buffer rowBitmap, EntryVisitor visitor) {
        int[] slotIndexes = new int[BLOCK_SIZE * SLOT_COUNT];
        try (Arena arena = Arena.ofConfined()) {
            long copyAddress = arena.allocate((long) BUCKET_SIZE * BLOCK_SIZE).address();
            for (long firstBucket = 0; firstBucket < bucketCount; firstBucket += BLOCK_SIZE) {
                int count = (int) Math.min(BLOCK_SIZE, bucketCount - firstBucket);
                checksums
                        .createCache()
                        .copyBytes(getBucketAddress(firstBucket), copyAddress, (long) BUCKET_SIZE * count);
                int selectedCount = selectSlots(copyAddress, count, rowBitmap, slotIndexes);
                for (int index = 0; index < selectedCount; index++) {
                    long slot = NativeMemory.getLong(copyAddress + 8L * slotIndexes[index]);
                    long bucket = slotIndexes[index] / 8;
                    visitor.visitEntry(
                            recoverWord(
                                    firstBucket + bucket, copyAddress + BUCKET_SIZE * bucket, slotIndexes[index] % 8),
                            getRow(slot));
                }
            }
        }
    }

    @Override
    public long findLastRow() {
        // Without rows, a lookup may return any bits of a slot.
        long rowMask = rowBits == 0 ? Long.MAX_VALUE : (1L << rowBits) - 1;
        long maximum = 0;
        for (long bucket = 0; bucket < bucketCount; bucket++) {
            maximum = Math.max(maximum, findMaximumSlot(getBucketAddress(bucket), rowMask));
        }
        return maximum - 1;
    }

    private static long findMaximumSlot(long bucketAddress, long mask) {
        long maximum = 0;
        for (int index = 0; index < SLOT_COUNT; index++) {
            maximum = Math.max(maximum, NativeMemory.getLong(bucketAddress + 8L * index) & mask);
        }
        return maximum;
    }

    /** Stores the indexes of the words after {@code firstAddress} that are slots with a row in {@code rowBitmap}. */
    private int selectSlots(long firstAddress, int blockBucketCount, Buffer rowBitmap, int[] slotIndexes) {
        int rowMask = (int) ((1L << rowBits) - 1);
        int count = 0;
        for (int bucketStart = 0; bucketStart < 8 * blockBucketCount; bucketStart += 8) {
            for (int index = bucketStart; index < bucketStart + SLOT_COUNT; index++) {
                int row = (NativeMemory.getInt(firstAddress + 8L * index) & rowMask) - 1;
                int usedMask = ~row >> 31;
                slotIndexes[count] = index;
                count += Bitmaps.getBit(rowBitmap, row & usedMask) & usedMask;
            }
        }
        return count;
    }

    /**
     * Looks at one bucket for each word, and returns the number of {@code continuedIndexes}, which need another. Passes
     * that load are short, so that their cache misses overlap, and the others have no loads, so that they are
     * vectorized.
     */
    private int runAttempt(int attempt, long[] words, int count, int[] rows, ProbeScratch scratch) {
        int continuedCount = 0;
        for (int start = 0; start < count; start += BLOCK_SIZE) {
            int blockSize = Math.min(BLOCK_SIZE, count - start);
            loadControls(attempt, words, start, blockSize, scratch);
            locateSlots(scratch.hashes, scratch.controls, blockSize, scratch.addresses);
            loadWords(scratch.addresses, blockSize, scratch.slots);
            if (checksums != BlockChecksums.NONE) {
                loadVerifiedWords(blockSize, scratch);
            }
            compareSlots(scratch.hashes, scratch.controls, blockSize, attempt, rowBits, scratch.slots);
            continuedCount = storeRows(scratch.slots, blockSize, start, rows, scratch.continuedIndexes, continuedCount);
        }
        return continuedCount;
    }

    /** Replaces the control words and slots of {@code scratch}, whose loads from the mapping have only prefetched them. */
    private void loadVerifiedWords(int count, ProbeScratch scratch) {
        BlockCache cache = checksums.createCache();
        for (int index = 0; index < count; index++) {
            long hash = scratch.hashes[index];
            long bucketAddress = getBucketAddress(getBucket(hash, bucketCount));
            long control = cache.readLong(bucketAddress + CONTROL_OFFSET);
            scratch.controls[index] = control;
            scratch.slots[index] = cache.readLong(bucketAddress + getSlotOffset(matchTags(control, hash)));
        }
    }

    private void loadControls(int attempt, long[] words, int start, int count, ProbeScratch scratch) {
        System.arraycopy(words, start, scratch.hashes, 0, count);
        hashWords(scratch.hashes, count, getSalt(attempt));
        locateControls(scratch.hashes, count, address + CONTROL_OFFSET, bucketCount, scratch.addresses);
        loadWords(scratch.addresses, count, scratch.controls);
    }

    private static void hashWords(long[] words, int count, long salt) {
        for (int index = 0; index < count; index++) {
            words[index] = mix(words[index] + salt, MULTIPLIER);
        }
    }

    private static void locateControls(
            long[] hashes, int count, long firstAddress, long bucketCount, long[] addresses) {
        for (int index = 0; index < count; index++) {
            addresses[index] = firstAddress + getBucket(hashes[index], bucketCount) * BUCKET_SIZE;
        }
    }

    private static void loadWords(long[] addresses, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = NativeMemory.getLong(addresses[index]);
        }
    }

    /** Moves each address from the control word to the slot with the hash's tag, or to any slot if there is none. */
    private static void locateSlots(long[] hashes, long[] controls, int count, long[] addresses) {
        for (int index = 0; index < count; index++) {
            addresses[index] += getSlotOffset(matchTags(controls[index], hashes[index])) - CONTROL_OFFSET;
        }
    }

    /**
     * Replaces each slot by its row plus one if it matches, and otherwise by 0 or, if the lookup continues, by the sign
     * bit.
     */
    private static void compareSlots(
            long[] hashes, long[] controls, int count, long attempt, int rowBits, long[] slots) {
        for (int index = 0; index < count; index++) {
            long difference = slots[index] ^ encodeSlot(hashes[index], attempt, rowBits);
            long matchMask = (-matchTags(controls[index], hashes[index]) & ((difference >>> rowBits) - 1)) >> 63;
            slots[index] = difference & matchMask;
        }
        for (int index = 0; index < count; index++) {
            long overflowed = ((~controls[index] & getOverflowMask(hashes[index])) >>> 1) - 1;
            slots[index] |= (slots[index] - 1) & overflowed & Long.MIN_VALUE;
        }
    }

    private static int storeRows(
            long[] results, int count, int start, int[] rows, int[] continuedIndexes, int firstIndex) {
        int continuedCount = firstIndex;
        for (int index = 0; index < count; index++) {
            rows[start + index] = (int) results[index] - 1;
            continuedIndexes[continuedCount] = start + index;
            continuedCount += (int) (results[index] >>> 63);
        }
        return continuedCount;
    }

    /**
     * Loads the buckets that inserts are likely to visit. Inserts run one by one, so that batch sizes do not affect the
     * table.
     */
    private void prefetchForInsert(long[] words, int start, int count, ProbeScratch scratch) {
        long[] pendingWords = scratch.pendingWords;
        System.arraycopy(words, start, pendingWords, 0, count);
        int pendingCount = count;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && pendingCount > 0; attempt++) {
            loadControls(attempt, pendingWords, 0, pendingCount, scratch);
            int fullCount = 0;
            for (int index = 0; index < pendingCount; index++) {
                pendingWords[fullCount] = pendingWords[index];
                fullCount += (int) (-(scratch.controls[index] & LAST_TAG_MASK) >>> 63);
            }
            pendingCount = fullCount;
        }
    }

    /** Returns the first row of {@code word}, or {@link #NO_ROW} if every attempt overflows. */
    private int insertWord(long word, int row) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            long hash = mix(word + getSalt(attempt), MULTIPLIER);
            long bucketAddress = getBucketAddress(getBucket(hash, bucketCount));
            long control = NativeMemory.getLong(bucketAddress + CONTROL_OFFSET);
            long tagMatches = matchTags(control, hash);
            long slot = tagMatches == 0 ? 0 : NativeMemory.getLong(bucketAddress + getSlotOffset(tagMatches));
            if (slot != 0 && (slot ^ encodeSlot(hash, attempt, rowBits)) >>> rowBits == 0) {
                return getRow(slot);
            }
            int usedCount = countUsedSlots(bucketAddress, control);
            if (slot == 0 && usedCount < SLOT_COUNT) {
                NativeMemory.setLong(bucketAddress + 8L * usedCount, encodeSlot(hash, attempt, rowBits) | (row + 1));
                NativeMemory.setLong(bucketAddress + CONTROL_OFFSET, control | ((hash & 0xFF) << (8 * usedCount)));
                return row;
            }
            NativeMemory.setLong(bucketAddress + CONTROL_OFFSET, control | getOverflowMask(hash));
        }
        return NO_ROW;
    }

    private int getRow(long slot) {
        return (int) (slot & ((1L << rowBits) - 1)) - 1;
    }

    /** Slots fill in order, and only one of them can have the tag 0. */
    private static int countUsedSlots(long bucketAddress, long control) {
        int taggedCount = (Long.SIZE + 7 - Long.numberOfLeadingZeros(control & 0x00FFFFFFFFFFFFFFL)) / 8;
        boolean hasZeroTag = taggedCount < SLOT_COUNT && NativeMemory.getLong(bucketAddress + 8L * taggedCount) != 0;
        return hasZeroTag ? taggedCount + 1 : taggedCount;
    }

    private long recoverWord(long bucket, long bucketAddress, int slotIndex) {
        long slot = NativeMemory.getLong(bucketAddress + 8L * slotIndex);
        long tag = NativeMemory.getByte(bucketAddress + CONTROL_OFFSET + slotIndex) & 0xFF;
        long storedBits = (slot >>> (rowBits + ATTEMPT_BITS)) << 8 | tag;
        long storedMask = -1L >>> Math.max(0, rowBits - ATTEMPT_BITS);
        long firstHashOfBucket = Math.ceilDiv(bucket << 32, bucketCount) << 32;
        long hash = firstHashOfBucket + ((storedBits - firstHashOfBucket) & storedMask);
        return mix(hash, INVERSE_MULTIPLIER) - getSalt((int) (slot >>> rowBits) & (MAX_ATTEMPT_COUNT - 1));
    }

    private static long getBucket(long hash, long bucketCount) {
        return ((hash >>> 32) * bucketCount) >>> 32;
    }

    private long getBucketAddress(long bucket) {
        return address + bucket * BUCKET_SIZE;
    }

    private static long encodeSlot(long hash, long attempt, int rowBits) {
        return (((hash >>> 8) << ATTEMPT_BITS) | attempt) << rowBits;
    }

    /** The high half of the seed varies the distance between the salts of two attempts, because keys may have any one distance. */
    private long getSalt(int attempt) {
        return (seed * MAX_ATTEMPT_COUNT + attempt) * (0x9E3779B97F4A7C15L + 2 * Hashing.mix(seed >>> 32));
    }

    /** Returns a word whose lowest set bit is in the first tag that equals the tag of {@code hash}; 0 if none does. */
    private static long matchTags(long control, long hash) {
        long differences = control ^ ((hash & 0xFF) * TAG_LOW_BITS);
        return (differences - TAG_LOW_BITS) & ~differences & TAG_HIGH_BITS;
    }

    private static long getSlotOffset(long tagMatches) {
        long lowestMatch = (tagMatches & -tagMatches) >>> 7;
        return (lowestMatch * SLOT_OFFSETS) >>> 56;
    }

    /**
     * Returns the bit of the control word's last byte that a word sets when it overflows, and that its lookup checks.
     */
    private static long getOverflowMask(long hash) {
        // 1 << (56 + three bits of the hash), without the variable shift that would prevent vectorization.
        return (0x5500000000000000L ^ (hash << 55 >> 63))
                & (0x3300000000000000L ^ (hash << 54 >> 63))
                & (0x0F00000000000000L ^ (hash << 53 >> 63))
                & 0xFF00000000000000L;
    }

    /** A bijection, whose inverse is the same function with the inverse of {@code multiplier} modulo 2^64. */
    private static long mix(long value, long multiplier) {
        long mixed = (value ^ (value >>> 32)) * multiplier;
        mixed = (mixed ^ (mixed >>> 32)) * multiplier;
        return mixed ^ (mixed >>> 32);
    }
}
