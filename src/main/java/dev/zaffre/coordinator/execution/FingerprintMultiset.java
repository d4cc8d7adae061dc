package dev.zaffre.coordinator.execution;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import java.lang.foreign.MemorySegment;

/** A hash table with linear probing. A slot has a fingerprint and its count plus 1, or is all zeros. Not thread-safe. */
final class FingerprintMultiset {
    /** Leaves a margin below the overflow of a slot's count. */
    static final long MAX_COUNT = 2_000_000_000;

    private static final int SLOT_SIZE = Long.BYTES + Integer.BYTES;

    private final MemorySegment slots;
    private final long slotCount;

    /** The sum of {@link #hashSlot} over all slots as they were written. */
    private long checksum;

    /** {@code slots} has {@link #computeSize} zeros. */
    FingerprintMultiset(MemorySegment slots) {
        this.slots = slots;
        slotCount = slots.byteSize() / SLOT_SIZE;
    }

    /** Returns the bytes that {@code fingerprintCount} fingerprints need. */
    static long computeSize(long fingerprintCount) {
        return (fingerprintCount + fingerprintCount / 3 + 1) * SLOT_SIZE;
    }

    void addFingerprint(long fingerprint) {
        long offset = findSlot(fingerprint);
        int count = getCount(offset);
        slots.set(JAVA_LONG_UNALIGNED, offset, fingerprint);
        replaceCount(offset, fingerprint, count, Math.max(0, count) + 1);
    }

    /** Removes one occurrence, and returns whether there was one. */
    boolean removeFingerprint(long fingerprint) {
        long offset = findSlot(fingerprint);
        int count = getCount(offset);
        if (count > 0) {
            replaceCount(offset, fingerprint, count, count - 1);
        }
        return count > 0;
    }

    /** Reads all slots, and returns whether they have what was written. The disk may have damaged a mapped page. */
    boolean hasValidChecksum() {
        long actualChecksum = 0;
        for (long offset = 0; offset < slots.byteSize(); offset += SLOT_SIZE) {
            actualChecksum += hashSlot(offset, slots.get(JAVA_LONG_UNALIGNED, offset), getCount(offset));
        }
        return actualChecksum == checksum;
    }

    private static long hashSlot(long offset, long fingerprint, int count) {
        return count < 0 ? 0 : Hashing.combine(Hashing.combine(fingerprint, offset), count);
    }

    private long findSlot(long fingerprint) {
        long offset = Math.unsignedMultiplyHigh(fingerprint, slotCount) * SLOT_SIZE;
        for (long probeCount = 0; probeCount < slotCount; probeCount++) {
            if (getCount(offset) < 0 || slots.get(JAVA_LONG_UNALIGNED, offset) == fingerprint) {
                return offset;
            }
            offset = offset + SLOT_SIZE == slots.byteSize() ? 0 : offset + SLOT_SIZE;
        }
        // computeSize leaves an empty slot in an intact table.
        throw new FinalFailure(
                ErrorCode.DATA_CORRUPT,
                "The coordinator's file of row fingerprints is damaged: none of its %d slots is empty. Submit the query again."
                        .formatted(slotCount));
    }

    /** Returns -1 for an empty slot. */
    private int getCount(long offset) {
        return slots.get(JAVA_INT_UNALIGNED, offset + Long.BYTES) - 1;
    }

    private void replaceCount(long offset, long fingerprint, int oldCount, int count) {
        checksum += hashSlot(offset, fingerprint, count) - hashSlot(offset, fingerprint, oldCount);
        slots.set(JAVA_INT_UNALIGNED, offset + Long.BYTES, count + 1);
    }
}
