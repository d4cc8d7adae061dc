package dev.zaffre.lookup.table;

import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Operations on the eight one-word entries of a cache line, which fill from the first slot on. A search compares all
 * of them at once, because a mispredicted branch would cost more.
 */
final class PackedBuckets {
    static final int SLOT_COUNT = 8;
    static final int BYTE_COUNT = SLOT_COUNT * Long.BYTES;
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();

    /** Keeps the compiler from removing the reads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private static long prefetchSink;

    private PackedBuckets() {}

    /** Loads the buckets with so few instructions that their cache misses overlap. */
    static void prefetchBuckets(long[] buckets, int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= NativeMemory.getLong(buckets[index]);
        }
        if (bits < 0) {
            prefetchSink = bits;
        }
    }

    /** Returns the entry with {@code tag}, without the tag, or 0. */
    static long findEntry(long bucket, long tag, int tagShift) {
        long slot = getFirstSlot(bucket, matchEntries(bucket, -1L << tagShift, tag << tagShift));
        // Comparing the tag again also covers a writer that has replaced the entry meanwhile.
        long difference = NativeMemory.getLong(slot) ^ (tag << tagShift);
        return difference & (((difference >>> tagShift) - 1) >> 63);
    }

    /** Replaces the entry with {@code tag}, and returns false if there is none. */
    static boolean replaceEntry(long bucket, long tag, int tagShift, long entry) {
        int matches = matchEntries(bucket, -1L << tagShift, tag << tagShift);
        if (matches != 0) {
            NativeMemory.setLong(getFirstSlot(bucket, matches), (tag << tagShift) | entry);
        }
        return matches != 0;
    }

    /** Sets REFERENCED on {@code taggedEntry}, unless the writer has replaced it. */
    static void markReferenced(long bucket, long taggedEntry) {
        long slot = getFirstSlot(bucket, matchEntries(bucket, -1, taggedEntry));
        var _ = (boolean) WORD.compareAndSet(NativeMemory.ALL, slot, taggedEntry, taggedEntry | RowHeader.REFERENCED);
    }

    static boolean isFull(long bucket) {
        return NativeMemory.getLong(bucket + BYTE_COUNT - Long.BYTES) != 0;
    }

    /** Stores {@code taggedEntry} in a bucket that is not full. */
    static void appendEntry(long bucket, long taggedEntry) {
        NativeMemory.setLong(getFirstSlot(bucket, matchEntries(bucket, -1, 0)), taggedEntry);
    }

    /**
     * Returns the slot of an entry that is not REFERENCED, from {@code firstIndex} on. If all are, they lose that bit. An absent key goes
     * first, because such keys have no bound and rarely recur.
     */
    static long chooseVictim(long bucket, int firstIndex) {
        int absentKeys = matchEntries(bucket, PackedLayout.HEADER_MASK, RowHeader.ABSENT);
        int candidates = absentKeys != 0 ? absentKeys : matchEntries(bucket, RowHeader.REFERENCED, 0);
        if (candidates == 0) {
            for (long slot = bucket; slot < bucket + BYTE_COUNT; slot += Long.BYTES) {
                NativeMemory.setLong(slot, NativeMemory.getLong(slot) & ~RowHeader.REFERENCED);
            }
        }
        int distance = Integer.numberOfTrailingZeros((candidates | (candidates << SLOT_COUNT)) >>> (firstIndex & 7));
        return bucket + 8L * ((firstIndex + distance) & 7);
    }

    /** Returns a bit for each entry whose bits under {@code mask} are {@code expected}. */
    private static int matchEntries(long bucket, long mask, long expected) {
        long matches = 0;
        for (int index = 0; index < SLOT_COUNT; index += SPECIES.length()) {
            LongVector entries = LongVector.fromMemorySegment(
                    SPECIES, NativeMemory.ALL, bucket + 8L * index, ByteOrder.nativeOrder());
            matches |= entries.and(mask).eq(expected).toLong() << index;
        }
        return (int) matches;
    }

    /** Returns the slot of the lowest of {@code matches}, or the first slot if there is none. */
    private static long getFirstSlot(long bucket, int matches) {
        return bucket + 8L * (Integer.numberOfTrailingZeros(matches) & (SLOT_COUNT - 1));
    }
}
