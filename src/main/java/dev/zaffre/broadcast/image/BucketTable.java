package dev.zaffre.broadcast.image;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.function.LongConsumer;

/**
 * The table of sparse words: exact for any 64-bit word, at 12.8 bytes for each row and one cache line for most lookups.
 *
 * <p>A bucket is a cache line of seven slots and a control word. The hash is a bijection, so an entry stores only the bits
 * that its bucket does not imply: the lowest byte is its tag in the control word, and the slot holds the next {@code 60 -
 * rowBits} bits, a 4-bit attempt number and the row plus one. That identifies the hash if there are at least {@code
 * 2^(rowBits - 4)} buckets. The tags of a bucket are distinct, so a lookup compares one slot, without a branch.
 *
 * <p>A word whose bucket is full or has its tag sets one bit of the control word's last byte, and moves to the bucket of
 * its next attempt. Only lookups that find their bit set follow it.
 */
final class BucketTable implements WordTable {
    static final int BUCKET_SIZE = 64;

    private static final int SLOT_COUNT = 7;
    private static final int CONTROL_OFFSET = 8 * SLOT_COUNT;
    private static final int ATTEMPT_BITS = 4;
    private static final int MAX_ATTEMPT_COUNT = 1 << ATTEMPT_BITS;
    private static final int ROWS_PER_BUCKET = 5;
    /** The buckets of this many lookups stay in the L1 cache between two passes. */
    private static final int BLOCK_SIZE = 256;

    private static final long TAG_LOW_BITS = 0x0001010101010101L;
    private static final long TAG_HIGH_BITS = 0x0080808080808080L;
    private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;
    private static final long INVERSE_MULTIPLIER = 0xCFEE444D8B59A89BL;

    /** The intermediate results of one thread's lookups. */
    static final class Scratch {
        private final long[] hashes;
        private final long[] controls;
        private final long[] pendingWords;
        private final int[] pendingIndexes;
        private final int[] continuedIndexes;
        private final int[] attemptRows;

        Scratch(int capacity) {
            hashes = new long[Math.min(capacity, BLOCK_SIZE)];
            controls = new long[hashes.length];
            pendingWords = new long[capacity];
            pendingIndexes = new int[capacity];
            continuedIndexes = new int[capacity];
            attemptRows = new int[capacity];
        }
    }

    private final long address;
    private final long bucketCount;
    private final int rowBits;
    private final long seed;

    /** {@code buckets} has {@link #getSize} bytes. */
    BucketTable(Buffer buckets, int rowCount, long seed) {
        this.seed = seed;
        address = buckets.address();
        bucketCount = buckets.size() / BUCKET_SIZE;
        rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
    }

    static long getSize(int rowCount) {
        return (long) BUCKET_SIZE * (rowCount / ROWS_PER_BUCKET + 1);
    }

    @Override
    public void findRows(long[] words, int count, int[] rows, Scratch scratch) {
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
    public int insertWords(long[] words, int[] rows, int count, Scratch scratch) {
        int duplicateCount = 0;
        for (int start = 0; start < count; start += BLOCK_SIZE) {
            int blockSize = Math.min(BLOCK_SIZE, count - start);
            hashWords(words, start, blockSize, getSalt(0), scratch.hashes);
            loadControls(scratch.hashes, blockSize, scratch.controls);
            for (int index = start; index < start + blockSize; index++) {
                int result = insertWord(words[index], rows[index]);
                if (result < 0) {
                    return result;
                }
                duplicateCount += result;
            }
        }
        return duplicateCount;
    }

    @Override
    public void forEachWord(Buffer rowBitmap, LongConsumer action) {
        long rowMask = (1L << rowBits) - 1;
        for (long bucket = 0; bucket < bucketCount; bucket++) {
            for (int slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
                long slot = NativeMemory.getLong(address + bucket * BUCKET_SIZE + 8L * slotIndex);
                int rowPlusOne = (int) (slot & rowMask);
                if ((Bitmaps.getBit(rowBitmap, Math.max(0, rowPlusOne - 1)) & Math.min(1, rowPlusOne)) != 0) {
                    action.accept(recoverWord(bucket, slotIndex, slot));
                }
            }
        }
    }

    /** Looks at one bucket for each word, and returns the number of {@code continuedIndexes}, which need another. */
    private int runAttempt(int attempt, long[] words, int count, int[] rows, Scratch scratch) {
        int continuedCount = 0;
        for (int start = 0; start < count; start += BLOCK_SIZE) {
            int blockSize = Math.min(BLOCK_SIZE, count - start);
            hashWords(words, start, blockSize, getSalt(attempt), scratch.hashes);
            loadControls(scratch.hashes, blockSize, scratch.controls);
            continuedCount = compareSlots(attempt, start, blockSize, rows, scratch, continuedCount);
        }
        return continuedCount;
    }

    private static void hashWords(long[] words, int start, int count, long salt, long[] hashes) {
        for (int index = 0; index < count; index++) {
            hashes[index] = mix(words[start + index] + salt, MULTIPLIER);
        }
    }

    /** The loop is short so that many cache misses overlap. */
    private void loadControls(long[] hashes, int count, long[] controls) {
        for (int index = 0; index < count; index++) {
            controls[index] = NativeMemory.getLong(getBucketAddress(hashes[index]) + CONTROL_OFFSET);
        }
    }

    private int compareSlots(int attempt, int start, int count, int[] rows, Scratch scratch, int firstContinuedIndex) {
        long[] hashes = scratch.hashes;
        long[] controls = scratch.controls;
        int[] continuedIndexes = scratch.continuedIndexes;
        int continuedCount = firstContinuedIndex;
        for (int index = 0; index < count; index++) {
            long hash = hashes[index];
            long control = controls[index];
            long tagMatches = matchTags(control, hash);
            long slot = NativeMemory.getLong(getBucketAddress(hash) + getSlotOffset(tagMatches));
            long difference = slot ^ encodeSlot(hash, attempt);
            long matchMask = (-tagMatches & ((difference >>> rowBits) - 1)) >> 63;
            int row = (int) (difference & matchMask) - 1;
            rows[start + index] = row;
            continuedIndexes[continuedCount] = start + index;
            continuedCount += (int) (control >>> getOverflowBit(hash)) & (row >>> 31);
        }
        return continuedCount;
    }

    /** Returns 0 for a new word, 1 for a duplicate and -1 if every attempt overflows. */
    private int insertWord(long word, int row) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            long hash = mix(word + getSalt(attempt), MULTIPLIER);
            long bucketAddress = getBucketAddress(hash);
            long control = NativeMemory.getLong(bucketAddress + CONTROL_OFFSET);
            long tagMatches = matchTags(control, hash);
            long slot = tagMatches == 0 ? 0 : NativeMemory.getLong(bucketAddress + getSlotOffset(tagMatches));
            if (slot != 0 && (slot ^ encodeSlot(hash, attempt)) >>> rowBits == 0) {
                return 1;
            }
            int usedCount = countUsedSlots(bucketAddress, control);
            if (slot == 0 && usedCount < SLOT_COUNT) {
                NativeMemory.setLong(bucketAddress + 8L * usedCount, encodeSlot(hash, attempt) | (row + 1));
                NativeMemory.setLong(bucketAddress + CONTROL_OFFSET, control | ((hash & 0xFF) << (8 * usedCount)));
                return 0;
            }
            NativeMemory.setLong(bucketAddress + CONTROL_OFFSET, control | 1L << getOverflowBit(hash));
        }
        return -1;
    }

    /** Slots fill in order, and only one of them can have the tag 0. */
    private static int countUsedSlots(long bucketAddress, long control) {
        int taggedCount = (Long.SIZE + 7 - Long.numberOfLeadingZeros(control & 0x00FFFFFFFFFFFFFFL)) / 8;
        boolean hasZeroTag = taggedCount < SLOT_COUNT && NativeMemory.getLong(bucketAddress + 8L * taggedCount) != 0;
        return hasZeroTag ? taggedCount + 1 : taggedCount;
    }

    private long recoverWord(long bucket, int slotIndex, long slot) {
        long tag = NativeMemory.getByte(address + bucket * BUCKET_SIZE + CONTROL_OFFSET + slotIndex) & 0xFF;
        long storedBits = (slot >>> (rowBits + ATTEMPT_BITS)) << 8 | tag;
        long storedMask = -1L >>> Math.max(0, rowBits - ATTEMPT_BITS);
        long firstHashOfBucket = Math.ceilDiv(bucket << 32, bucketCount) << 32;
        long hash = firstHashOfBucket + ((storedBits - firstHashOfBucket) & storedMask);
        return mix(hash, INVERSE_MULTIPLIER) - getSalt((int) (slot >>> rowBits) & (MAX_ATTEMPT_COUNT - 1));
    }

    private long getBucketAddress(long hash) {
        return address + ((hash >>> 32) * bucketCount >>> 32) * BUCKET_SIZE;
    }

    private long encodeSlot(long hash, int attempt) {
        return ((hash >>> 8) << ATTEMPT_BITS | attempt) << rowBits;
    }

    private long getSalt(int attempt) {
        return (seed * MAX_ATTEMPT_COUNT + attempt) * 0x9E3779B97F4A7C15L;
    }

    /** Returns a word whose lowest set bit is in the first tag that equals the tag of {@code hash}; 0 if none does. */
    private static long matchTags(long control, long hash) {
        long differences = control ^ ((hash & 0xFF) * TAG_LOW_BITS);
        return (differences - TAG_LOW_BITS) & ~differences & TAG_HIGH_BITS;
    }

    private static int getSlotOffset(long tagMatches) {
        return Long.numberOfTrailingZeros(tagMatches) & 0x38;
    }

    private static int getOverflowBit(long hash) {
        return 56 + ((int) hash >>> 8 & 7);
    }

    /** A bijection, whose inverse is the same function with the inverse of {@code multiplier} modulo 2^64. */
    private static long mix(long value, long multiplier) {
        long mixed = (value ^ (value >>> 32)) * multiplier;
        mixed = (mixed ^ (mixed >>> 32)) * multiplier;
        return mixed ^ (mixed >>> 32);
    }
}
