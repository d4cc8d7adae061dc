package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.ExactDoubleSum;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.AggregateCall;
import java.util.function.LongUnaryOperator;

/** EXACT_SUM and EXACT_POWER_SUMS, of values or of their own partial results. */
final class ExactSumsAccumulator extends NullSkippingAccumulator {
    private final boolean merges;
    private final int sumCount;
    private final int offset;

    ExactSumsAccumulator(AggregateCall call, Type argumentType, FieldAllocator fields, MemoryContext memory) {
        super(call.argumentIndex(), argumentType, memory);
        merges = argumentType.equals(call.type());
        sumCount = call.function() == AggregateCall.Function.EXACT_SUM ? 1 : 2;
        offset = fields.allocate(sumCount * ExactDoubleSum.SIZE);
    }

    @Override
    void addValues(Vector values, int count, long[] groups, RowPages stringPages) {
        LongUnaryOperator allocator = stringPages::allocate;
        for (int row = 0; row < count; row++) {
            long states = groups[row] + offset;
            if (merges) {
                long encoded = values.getStringAddress(row);
                for (long index = 0; index < sumCount; index++) {
                    encoded = ExactDoubleSum.merge(states + index * ExactDoubleSum.SIZE, encoded, allocator);
                }
            } else {
                ExactDoubleSum.addPowers(states, sumCount, values.getDouble(row), 1, allocator);
            }
        }
    }

    @Override
    public Vector read(long[] groups, int count, ScratchVector target) {
        Buffer values = target.prepareValues(count);
        for (int index = 0; index < count; index++) {
            int size = ExactDoubleSum.getEncodedSize(groups[index] + offset, sumCount);
            values.setLong(2L * index, target.allocateStringBytes(size));
            values.setLong(2L * index + 1, size);
            ExactDoubleSum.encode(groups[index] + offset, sumCount, values.getLong(2L * index));
        }
        return new Vector(target.getType(), values, null, null);
    }
}
