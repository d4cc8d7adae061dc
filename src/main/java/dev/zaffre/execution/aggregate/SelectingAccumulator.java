package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.LongBounds;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.AggregateCall;

/** MIN, MAX and ANY_VALUE. */
final class SelectingAccumulator extends NullSkippingAccumulator {
    private final SelectedValue state;
    /** The sign of the comparison with which an input replaces the group's value; 0 if it never does. */
    private final int replacingSign;

    SelectingAccumulator(AggregateCall call, int replacingSign, FieldAllocator fields, MemoryContext memory) {
        super(call.argumentIndex(), call.type(), memory);
        this.replacingSign = replacingSign;
        state = SelectedValue.allocate(call.type().getLayout(), fields);
    }

    @Override
    void addValues(Vector values, int count, long[] groups, RowPages stringPages) {
        ValueField field = state.field();
        if (field.layout() == Layout.LONG && replacingSign != 0) {
            addLongs(values.values(), count, groups, field, replacingSign < 0 ? -1 : 0);
            return;
        }
        if (field.layout() == Layout.INT128 && replacingSign != 0) {
            addInt128s(values.values(), count, groups, field, replacingSign < 0 ? -1 : 0);
            return;
        }
        if (field.layout() == Layout.DOUBLE) {
            addDoubles(values.values(), count, groups, field, replacingSign);
            return;
        }
        for (int row = 0; row < count; row++) {
            long group = groups[row];
            if (!field.isPresent(group)
                    || (replacingSign != 0 && Integer.signum(state.compare(values, row, group)) == replacingSign)) {
                state.store(values, row, group, stringPages);
            }
        }
    }

    @Override
    public void addToSingleGroup(Batch batch, long[] groups, RowPages stringPages) {
        Vector argument = batch.getColumn(argumentIndex);
        if (state.field().layout() != Layout.LONG
                || replacingSign == 0
                || argument.nulls() != null
                || batch.rowCount() == 0) {
            add(batch, groups, stringPages);
            return;
        }
        LongBounds bounds = LongBounds.compute(argument.values(), batch.rowCount());
        Buffer extreme = selectedValues.prepareValues(1);
        extreme.setLong(0, replacingSign < 0 ? bounds.minimum() : bounds.maximum());
        addValues(new Vector(argument.type(), extreme, null, null), 1, groups, stringPages);
    }

    @Override
    public Vector read(long[] groups, int count, ScratchVector target) {
        return state.field().read(groups, count, target);
    }

    private static void addDoubles(Buffer values, int count, long[] groups, ValueField field, int replacingSign) {
        int offset = field.offset();
        for (int row = 0; row < count; row++) {
            long group = groups[row];
            double value = values.getDouble(row);
            double selected = NativeMemory.getDouble(group + offset);
            // The first test is false for NaN, and excludes most rows at less cost than the second.
            boolean mayReplace = !(replacingSign > 0 ? value < selected : value > selected);
            if (!field.isPresent(group)
                    || (mayReplace
                            && replacingSign != 0
                            && Integer.signum(Double.compare(value, selected)) == replacingSign)) {
                NativeMemory.setLong(group + offset, values.getLong(row));
                field.setPresent(group);
            }
        }
    }

    /** As {@link #addLongs}. */
    private static void addInt128s(Buffer values, int count, long[] groups, ValueField field, long inversion) {
        long source = values.slice(0, 16L * count).address();
        for (int row = 0; row < count; row++) {
            long address = groups[row] + field.offset();
            long low = NativeMemory.getLong(source + 16L * row);
            long high = NativeMemory.getLong(source + 16L * row + 8);
            long selectedLow = NativeMemory.getLong(address) ^ inversion;
            long selectedHigh = NativeMemory.getLong(address + 8) ^ inversion;
            if (!field.isPresent(groups[row])
                    || Int128.compare(low ^ inversion, high ^ inversion, selectedLow, selectedHigh) > 0) {
                NativeMemory.setLong(address, low);
                NativeMemory.setLong(address + 8, high);
                field.setPresent(groups[row]);
            }
        }
    }

    /** Keeps the value that is largest after XOR with {@code inversion}. Calling a method for each row took 1.7 times as long. */
    private static void addLongs(Buffer values, int count, long[] groups, ValueField field, long inversion) {
        int offset = field.offset();
        int presenceOffset = field.presenceOffset();
        for (int row = 0; row < count; row++) {
            long group = groups[row];
            long value = values.getLong(row);
            if (NativeMemory.getByte(group + presenceOffset) == 0
                    || (value ^ inversion) > (NativeMemory.getLong(group + offset) ^ inversion)) {
                NativeMemory.setLong(group + offset, value);
                NativeMemory.setByte(group + presenceOffset, (byte) 1);
            }
        }
    }
}
