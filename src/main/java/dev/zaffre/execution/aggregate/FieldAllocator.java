package dev.zaffre.execution.aggregate;

/** Assigns the offsets of the fields of a group's row. Fields smaller than a word share words. */
final class FieldAllocator {
    private int rowSize;
    private int sharedWordOffset;
    private int sharedWordUsedSize = 8;

    /** Returns the offset of a new field, whose {@code size} is below 8 or a multiple of 8. */
    int allocate(int size) {
        if (size >= 8) {
            rowSize += size;
            return rowSize - size;
        }
        if (sharedWordUsedSize + size > 8) {
            sharedWordOffset = allocate(8);
            sharedWordUsedSize = 0;
        }
        sharedWordUsedSize += size;
        return sharedWordOffset + sharedWordUsedSize - size;
    }

    /** Returns a positive multiple of 8. */
    int getRowSize() {
        return Math.max(8, rowSize);
    }
}
