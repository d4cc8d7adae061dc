package dev.zaffre.lookup.table;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bits of a one-word cache entry, from low to high: the state and the REFERENCED bit of {@link RowHeader}, a code for
 * each column, and the tag of the key. A PENDING entry has the low bits of a key index and of a group id in place of
 * the codes. The highest bit is zero. Immutable.
 */
public final class PackedLayout {
    private static final int HEADER_BIT_COUNT = 3;
    static final int HEADER_MASK = (1 << HEADER_BIT_COUNT) - 1;
    private static final int AVAILABLE_BIT_COUNT = Long.SIZE - 1 - HEADER_BIT_COUNT;
    private static final int PENDING_FIELD_BIT_COUNT = 12;
    public static final int GROUP_ID_COUNT = 1 << PENDING_FIELD_BIT_COUNT;
    private static final int PENDING_FIELD_MASK = (1 << PENDING_FIELD_BIT_COUNT) - 1;
    private static final int MIN_TAG_SHIFT = HEADER_BIT_COUNT + 2 * PENDING_FIELD_BIT_COUNT;

    /** The bits that the codes of each column, and then the tags, have needed so far. */
    private final int[] requiredWidths;

    /** The first bit of each of those fields, and then the end of the last. */
    private final int[] shifts;

    public PackedLayout(int columnCount) {
        this(new int[columnCount + 1], distributeBits(new int[columnCount + 1]));
    }

    private PackedLayout(int[] requiredWidths, int[] shifts) {
        this.requiredWidths = requiredWidths;
        this.shifts = shifts;
    }

    /** Maps numbers near zero to small unsigned ones. */
    static long encodeZigZag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    static long decodeZigZag(long code) {
        return (code >>> 1) ^ -(code & 1);
    }

    public static long createPending(long groupId, int keyIndex) {
        long fields = ((groupId & PENDING_FIELD_MASK) << PENDING_FIELD_BIT_COUNT) | (keyIndex & PENDING_FIELD_MASK);
        return (fields << HEADER_BIT_COUNT) | RowHeader.REFERENCED | RowHeader.PENDING;
    }

    /** Returns the low bits of the group id. The caller verifies the group's key. */
    public static int getGroupIdBits(long pendingEntry) {
        return (int) (pendingEntry >>> (HEADER_BIT_COUNT + PENDING_FIELD_BIT_COUNT)) & PENDING_FIELD_MASK;
    }

    public static int getKeyIndex(long pendingEntry) {
        return (int) (pendingEntry >>> HEADER_BIT_COUNT) & PENDING_FIELD_MASK;
    }

    /** Returns a layout that also holds the tags of {@code keys}, or null if one word is too narrow. */
    public @Nullable PackedLayout widenForKeys(PackedKeys keys) {
        return widenField(getColumnCount(), keys.getTagBits());
    }

    /**
     * Returns a layout that also holds {@code rows}, or null if one word is too narrow.
     *
     * @param codes scratch space for the codes of one column
     */
    public @Nullable PackedLayout widenForRows(CodedRows rows, long[] codes) {
        PackedLayout layout = this;
        for (int columnIndex = 0; columnIndex < getColumnCount() && layout != null; columnIndex++) {
            layout = layout.widenField(columnIndex, rows.readCodes(columnIndex, codes));
        }
        return layout;
    }

    public boolean holdsKeys(PackedKeys keys) {
        return (keys.getTagBits() & ~getMask(getColumnCount())) == 0;
    }

    /** Fills {@code entries} with the states and the codes of {@code rows}, without tags. {@code codes} is scratch space. */
    public void packRows(CodedRows rows, long[] codes, long[] entries) {
        rows.readStates(entries);
        for (int columnIndex = 0; columnIndex < getColumnCount(); columnIndex++) {
            var _ = rows.readCodes(columnIndex, codes);
            addCodes(codes, shifts[columnIndex], rows.getRowCount(), entries);
        }
    }

    public boolean hasSameBits(PackedLayout other) {
        return Arrays.equals(shifts, other.shifts);
    }

    boolean holdsKey(long key) {
        return (PackedKeys.getTag(key) & ~getMask(getColumnCount())) == 0;
    }

    int getTagShift() {
        return shifts[getColumnCount()];
    }

    long convertEntry(long entry, PackedLayout source) {
        long tag = entry >>> source.getTagShift() << getTagShift();
        if (!RowHeader.isResolved(entry)) {
            return tag | (entry & ((1L << MIN_TAG_SHIFT) - 1));
        }
        long converted = tag | (entry & HEADER_MASK);
        for (int index = 0; index < getColumnCount(); index++) {
            converted |= ((entry >>> source.shifts[index]) & source.getMask(index)) << shifts[index];
        }
        return converted;
    }

    private static void addCodes(long[] codes, int shift, int count, long[] entries) {
        for (int row = 0; row < count; row++) {
            entries[row] |= codes[row] << shift;
        }
    }

    private @Nullable PackedLayout widenField(int fieldIndex, long usedBits) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        if (width <= requiredWidths[fieldIndex]) {
            return this;
        }
        int[] widths = requiredWidths.clone();
        widths[fieldIndex] = width;
        if (Arrays.stream(widths).sum() > AVAILABLE_BIT_COUNT
                || MIN_TAG_SHIFT + widths[getColumnCount()] >= Long.SIZE) {
            return null;
        }
        return new PackedLayout(widths, (usedBits & ~getMask(fieldIndex)) == 0 ? shifts : distributeBits(widths));
    }

    /** Gives each field a share of the spare bits, so that the entries rarely have to be converted. */
    private static int[] distributeBits(int[] widths) {
        int spareWidth = (AVAILABLE_BIT_COUNT - Arrays.stream(widths).sum()) / widths.length;
        int tagIndex = widths.length - 1;
        int[] shifts = new int[widths.length + 1];
        shifts[0] = HEADER_BIT_COUNT;
        for (int index = 0; index < tagIndex; index++) {
            shifts[index + 1] = shifts[index] + widths[index] + spareWidth;
        }
        shifts[tagIndex] = Math.max(shifts[tagIndex], MIN_TAG_SHIFT);
        shifts[widths.length] = Long.SIZE - 1;
        return shifts;
    }

    public int getShift(int fieldIndex) {
        return shifts[fieldIndex];
    }

    public long getMask(int fieldIndex) {
        return (1L << (shifts[fieldIndex + 1] - shifts[fieldIndex])) - 1;
    }

    private int getColumnCount() {
        return requiredWidths.length - 1;
    }
}
