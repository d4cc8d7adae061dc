package dev.zaffre.lookup.table;

/** Remembers the codes of strings by their addresses. It is valid only while the memory of those strings does not change. */
final class RecentCodes {
    private static final int SLOT_COUNT = 256;

    private final StringInterner interner;
    private final long[] addresses = new long[SLOT_COUNT];
    private final int[] lengths = new int[SLOT_COUNT];
    private final int[] codes = new int[SLOT_COUNT];

    RecentCodes(StringInterner interner) {
        this.interner = interner;
    }

    /** As {@link StringInterner#internString}. */
    int internString(long address, int length) {
        int slot = (int) (address >>> 1) & (SLOT_COUNT - 1);
        if (addresses[slot] != address || lengths[slot] != length) {
            addresses[slot] = address;
            lengths[slot] = length;
            codes[slot] = interner.internString(address, length);
        }
        return codes[slot];
    }
}
