package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.BinnedSum;
import dev.zaffre.columnar.PowerSums;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.AggregateCall;

/** POWER_SUMS, BINNED_SUM and BINNED_POWER_SUMS, of values or of their own partial results. */
final class PowerSumsAccumulator extends NullSkippingAccumulator {
    private final boolean merges;
    private final AggregateCall.Function function;
    private final int size;
    private final int offset;

    PowerSumsAccumulator(AggregateCall call, Type argumentType, FieldAllocator fields, MemoryContext memory) {
        super(call.argumentIndex(), argumentType, memory);
        merges = argumentType.equals(call.type());
        function = call.function();
        size = switch (function) {
            case BINNED_SUM -> BinnedSum.SIZE;
            case BINNED_POWER_SUMS -> 2 * BinnedSum.SIZE;
            default -> PowerSums.SIZE;
        };
        offset = fields.allocate(size);
    }

    @Override
    void addValues(Vector values, int count, long[] groups, RowPages stringPages) {
        for (int row = 0; row < count; row++) {
            if (function != AggregateCall.Function.POWER_SUMS) {
                addToBins(groups[row] + offset, values, row);
            } else if (merges) {
                PowerSums.merge(groups[row] + offset, values.getStringAddress(row));
            } else {
                PowerSums.addValue(groups[row] + offset, values.getDouble(row));
            }
        }
    }

    private void addToBins(long address, Vector values, int row) {
        if (merges) {
            for (int sumOffset = 0; sumOffset < size; sumOffset += BinnedSum.SIZE) {
                BinnedSum.merge(address + sumOffset, values.getStringAddress(row) + sumOffset);
            }
            return;
        }
        BinnedSum.addValue(address, values.getDouble(row));
        if (function == AggregateCall.Function.BINNED_POWER_SUMS) {
            BinnedSum.addSquare(address + BinnedSum.SIZE, values.getDouble(row));
        }
    }

    @Override
    public Vector read(long[] groups, int count, ScratchVector target) {
        Buffer values = target.prepareValues(count);
        for (int index = 0; index < count; index++) {
            long address = target.allocateStringBytes(size);
            NativeMemory.copy(groups[index] + offset, address, size);
            values.setLong(2L * index, address);
            values.setLong(2L * index + 1, size);
        }
        return new Vector(target.getType(), values, null, null);
    }
}
