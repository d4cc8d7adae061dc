package dev.zaffre.lookup.table;

/** Remembers the codes of strings by their addresses. It is valid only while the memory of those strings does not change. */
final class RecentCodes {
    private static final int MAX_SLOT_COUNT = 1 << 14;

    private final StringInterner interner;
    private final long[] addresses;
    private final int[] lengths;
    private final int[] codes;

    RecentCodes(StringInterner interner, int stringCount) {
        this.interner = interner;
        int slotCount = Integer.highestOneBit(Math.clamp(stringCount / 4, 1, MAX_SLOT_COUNT));
        addresses = new long[slotCount];
        lengths = new int[slotCount];
        codes = new int[slotCount];
    }

    /** As {@link StringInterner#internString}. */
    int internString(long address, int length) {
        int slot = (int) (address >>> 1) & (addresses.length - 1);
        if (addresses[slot] != address || lengths[slot] != length) {
            addresses[slot] = address;
            lengths[slot] = length;
            codes[slot] = interner.internString(address, length);
        }
        return codes[slot];
    }
}
