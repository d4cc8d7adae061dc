package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.NativeMemory;

/**
 * The state of an aggregate whose result is one of its inputs. A string is replaced in place while it fits, so that its
 * memory does not grow with the number of replacements.
 *
 * @param capacityOffset of the int size of a string's space
 */
record SelectedValue(ValueField field, int capacityOffset) {
    static SelectedValue allocate(Layout layout, FieldAllocator fields) {
        return new SelectedValue(ValueField.allocate(layout, fields), layout == Layout.STRING ? fields.allocate(4) : 0);
    }

    /** Compares a value with the group's; neither is NULL. */
    int compare(Vector values, int row, long group) {
        long address = group + field.offset();
        return switch (field.layout()) {
            case LONG -> Long.compare(values.getLong(row), NativeMemory.getLong(address));
            case DOUBLE -> Double.compare(values.getDouble(row), NativeMemory.getDouble(address));
            case INT128 ->
                Int128.compare(
                        values.getLow(row),
                        values.getHigh(row),
                        NativeMemory.getLong(address),
                        NativeMemory.getLong(address + 8));
            case STRING ->
                Strings.compare(
                        values.getStringAddress(row),
                        values.getStringLength(row),
                        NativeMemory.getLong(address),
                        NativeMemory.getInt(group + field.lengthOffset()));
        };
    }

    /** Replaces the group's value by one that is not NULL. */
    void store(Vector values, int row, long group, RowPages stringPages) {
        long address = group + field.offset();
        switch (field.layout()) {
            case LONG, DOUBLE -> NativeMemory.setLong(address, values.getLong(row));
            case INT128 -> {
                NativeMemory.setLong(address, values.getLow(row));
                NativeMemory.setLong(address + 8, values.getHigh(row));
            }
            case STRING -> storeString(values.getStringAddress(row), values.getStringLength(row), group, stringPages);
        }
        field.setPresent(group);
    }

    private void storeString(long sourceAddress, int length, long group, RowPages stringPages) {
        int capacity = NativeMemory.getInt(group + capacityOffset);
        if (capacity < length || !field.isPresent(group)) {
            int grownCapacity = Math.clamp(2L * capacity, length, Integer.MAX_VALUE);
            NativeMemory.setInt(group + capacityOffset, grownCapacity);
            NativeMemory.setLong(group + field.offset(), stringPages.allocate(grownCapacity));
        }
        NativeMemory.copy(sourceAddress, NativeMemory.getLong(group + field.offset()), length);
        NativeMemory.setInt(group + field.lengthOffset(), length);
    }
}
