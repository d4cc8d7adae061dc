package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.PowerSums;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.AggregateCall;

/** POWER_SUMS, of values or of its own partial results. */
final class PowerSumsAccumulator extends NullSkippingAccumulator {
    private final boolean merges;
    private final int offset;

    PowerSumsAccumulator(AggregateCall call, Type argumentType, FieldAllocator fields, MemoryContext memory) {
        super(call.argumentIndex(), argumentType, memory);
        merges = argumentType.equals(call.type());
        offset = fields.allocate(PowerSums.SIZE);
    }

    @Override
    void addValues(Vector values, int count, long[] groups, RowPages stringPages) {
        for (int row = 0; row < count; row++) {
            if (merges) {
                PowerSums.merge(groups[row] + offset, values.getStringAddress(row));
            } else {
                PowerSums.addValue(groups[row] + offset, values.getDouble(row));
            }
        }
    }

    @Override
    public Vector read(long[] groups, int count, ScratchVector target) {
        Buffer values = target.prepareValues(count);
        for (int index = 0; index < count; index++) {
            long address = target.allocateStringBytes(PowerSums.SIZE);
            NativeMemory.copy(groups[index] + offset, address, PowerSums.SIZE);
            values.setLong(2L * index, address);
            values.setLong(2L * index + 1, PowerSums.SIZE);
        }
        return new Vector(target.getType(), values, null, null);
    }
}
