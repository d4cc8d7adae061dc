package dev.zaffre.lookup.table;

/**
 * Where a scan of a {@link PackedRowTable} continues: at one slot of all buckets of the page that has a range of the directory.
 * That order fills the buckets of a copy evenly, so that its pages split before they overflow.
 */
public record ScanPosition(int firstIndex, int indexCount, int slotIndex) {
    public static final ScanPosition START = new ScanPosition(0, 0, 0);
    public static final ScanPosition END = new ScanPosition(1 << PackedKeys.DIRECTORY_BIT_COUNT, 0, 0);
}
