package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowFields;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/**
 * A nullable value in a group's row, which is NULL in a row of zeros.
 *
 * @param offset of the value, or of the address of a string
 * @param lengthOffset of the int length of a string
 * @param presenceOffset of a byte that is 1 unless the value is NULL
 */
record ValueField(Layout layout, int offset, int lengthOffset, int presenceOffset) {
    static ValueField allocate(Layout layout, FieldAllocator fields) {
        return new ValueField(
                layout,
                fields.allocate(layout == Layout.INT128 ? 16 : 8),
                layout == Layout.STRING ? fields.allocate(4) : 0,
                fields.allocate(1));
    }

    boolean isPresent(long group) {
        return NativeMemory.getByte(group + presenceOffset) != 0;
    }

    void setPresent(long group) {
        NativeMemory.setByte(group + presenceOffset, (byte) 1);
    }

    /** Copies the values of the first {@code count} of {@code groups} to {@code target}. */
    Vector read(long[] groups, int count, ScratchVector target) {
        Buffer values = target.prepareValues(count);
        if (layout == Layout.STRING) {
            RowFields.gatherStrings(groups, count, offset, lengthOffset, values, target);
        } else {
            RowFields.gatherValues(layout.getWordCount(), groups, count, offset, values);
        }
        return attachNulls(values, groups, count, target);
    }

    /** Returns {@code values} as a vector that is NULL where this field is. */
    Vector attachNulls(Buffer values, long[] groups, int count, ScratchVector target) {
        Buffer nulls = target.prepareNulls(count);
        boolean hasNulls = RowFields.gatherFlags(groups, count, presenceOffset, 0, 1, nulls);
        return new Vector(target.getType(), values, hasNulls ? nulls : null, null);
    }
}
