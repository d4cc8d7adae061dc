package dev.zaffre.coordinator.execution;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** A hash table with linear probing. A slot has a fingerprint and its count plus 1, or is all zeros. Not thread-safe. */
final class FingerprintMultiset {
    /** Leaves a margin below the overflow of a slot's count. */
    static final long MAX_COUNT = 2_000_000_000;

    private static final int SLOT_SIZE = Long.BYTES + Integer.BYTES;

    private final MemorySegment slots;
    private final long slotCount;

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
        slots.set(JAVA_LONG_UNALIGNED, offset, fingerprint);
        setCount(offset, Math.max(0, getCount(offset)) + 1);
    }

    /** Removes one occurrence, and returns whether there was one. */
    boolean removeFingerprint(long fingerprint) {
        long offset = findSlot(fingerprint);
        int count = getCount(offset);
        if (count > 0) {
            setCount(offset, count - 1);
        }
        return count > 0;
    }

    private long findSlot(long fingerprint) {
        long offset = Math.unsignedMultiplyHigh(fingerprint, slotCount) * SLOT_SIZE;
        while (getCount(offset) >= 0 && slots.get(JAVA_LONG_UNALIGNED, offset) != fingerprint) {
            offset = offset + SLOT_SIZE == slots.byteSize() ? 0 : offset + SLOT_SIZE;
        }
        return offset;
    }

    /** Returns -1 for an empty slot. */
    private int getCount(long offset) {
        return slots.get(JAVA_INT_UNALIGNED, offset + Long.BYTES) - 1;
    }

    private void setCount(long offset, int count) {
        slots.set(JAVA_INT_UNALIGNED, offset + Long.BYTES, count + 1);
    }
}
