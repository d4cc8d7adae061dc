package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.AggregateCall;

/**
 * SUM and SUM_OR_ZERO. The sum has the layout of the input. A sum of longs wraps around and counts its overflows in an
 * int, which makes 96 bits at the cost of a 64-bit addition.
 */
final class SumAccumulator extends NullSkippingAccumulator {
    private final AggregateCall call;
    private final ValueField sum;
    private final int carryOffset;

    SumAccumulator(AggregateCall call, Type argumentType, FieldAllocator fields, MemoryContext memory) {
        super(call.argumentIndex(), argumentType, memory);
        this.call = call;
        sum = ValueField.allocate(argumentType.getLayout(), fields);
        carryOffset = sum.layout() == Layout.LONG ? fields.allocate(4) : 0;
    }

    @Override
    void addValues(Vector values, int count, long[] groups, RowPages stringPages) {
        switch (sum.layout()) {
            case LONG -> addLongs(values.values(), count, groups, sum.offset(), sum.presenceOffset());
            case DOUBLE -> addDoubles(values.values(), count, groups, sum.offset(), sum.presenceOffset());
            case INT128 -> addInt128s(values.values(), count, groups, sum.offset(), sum.presenceOffset());
            case STRING -> throw new IllegalArgumentException("Cannot sum " + values.type());
        }
    }

    /** Sums the high and the low halves of longs separately, which cannot overflow in one batch, and vectorizes. */
    @Override
    public void addToSingleGroup(Batch batch, long[] groups, RowPages stringPages) {
        Vector argument = batch.getColumn(call.argumentIndex());
        if (sum.layout() != Layout.LONG || argument.nulls() != null) {
            add(batch, groups, stringPages);
            return;
        }
        Buffer values = argument.values();
        int rowCount = batch.rowCount();
        long highSum = 0;
        long lowSum = 0;
        for (int row = 0; row < rowCount; row++) {
            long value = values.getLong(row);
            highSum += value >> 32;
            lowSum += value & 0xFFFF_FFFFL;
        }
        addLong(groups[0], lowSum, sum.offset(), sum.presenceOffset());
        addLong(groups[0], highSum << 32, sum.offset(), sum.presenceOffset());
        addCarry(groups[0], (highSum - (int) highSum) >> 32);
    }

    @Override
    public Vector read(long[] groups, int count, ScratchVector target) {
        Vector sums =
                sum.layout() == Layout.LONG ? readLongSums(groups, count, target) : sum.read(groups, count, target);
        if (sum.layout() == Layout.INT128) {
            checkPrecision(sums, count);
        }
        return call.function() == AggregateCall.Function.SUM
                ? sums
                : new Vector(call.type(), sums.values(), null, null);
    }

    private void addLongs(Buffer values, int count, long[] groups, int offset, int presenceOffset) {
        for (int row = 0; row < count; row++) {
            addLong(groups[row], values.getLong(row), offset, presenceOffset);
        }
    }

    private void addLong(long group, long value, int offset, int presenceOffset) {
        long previous = NativeMemory.getLong(group + offset);
        long next = previous + value;
        NativeMemory.setLong(group + offset, next);
        NativeMemory.setByte(group + presenceOffset, (byte) 1);
        if (((previous ^ next) & (value ^ next)) < 0) {
            addCarry(group, Long.signum(value));
        }
    }

    private void addCarry(long group, long carry) {
        long carries = NativeMemory.getInt(group + carryOffset) + carry;
        if (carries != (int) carries) {
            throw createOverflowError(call.type());
        }
        NativeMemory.setInt(group + carryOffset, (int) carries);
    }

    private static void addDoubles(Buffer values, int count, long[] groups, int offset, int presenceOffset) {
        for (int row = 0; row < count; row++) {
            long group = groups[row];
            NativeMemory.setDouble(group + offset, NativeMemory.getDouble(group + offset) + values.getDouble(row));
            NativeMemory.setByte(group + presenceOffset, (byte) 1);
        }
    }

    private void addInt128s(Buffer values, int count, long[] groups, int offset, int presenceOffset) {
        long overflowBits = 0;
        for (int row = 0; row < count; row++) {
            long group = groups[row];
            long low = values.getLong(2L * row);
            long high = values.getLong(2L * row + 1);
            long previousLow = NativeMemory.getLong(group + offset);
            long previousHigh = NativeMemory.getLong(group + offset + 8);
            long nextHigh = previousHigh + high + Int128.getCarry(previousLow, low);
            NativeMemory.setLong(group + offset, previousLow + low);
            NativeMemory.setLong(group + offset + 8, nextHigh);
            NativeMemory.setByte(group + presenceOffset, (byte) 1);
            overflowBits |= (previousHigh ^ nextHigh) & (high ^ nextHigh);
        }
        if (overflowBits < 0) {
            throw createOverflowError(call.type());
        }
    }

    private Vector readLongSums(long[] groups, int count, ScratchVector target) {
        Buffer values = target.prepareValues(count);
        if (call.type().getLayout() == Layout.INT128) {
            readWidened(groups, count, values);
        } else {
            readUnwidened(groups, count, values);
        }
        return sum.attachNulls(values, groups, count, target);
    }

    private void readWidened(long[] groups, int count, Buffer values) {
        for (int index = 0; index < count; index++) {
            long low = NativeMemory.getLong(groups[index] + sum.offset());
            values.setLong(2L * index, low);
            values.setLong(2L * index + 1, NativeMemory.getInt(groups[index] + carryOffset) + (low >> 63));
        }
    }

    private void readUnwidened(long[] groups, int count, Buffer values) {
        for (int index = 0; index < count; index++) {
            if (NativeMemory.getInt(groups[index] + carryOffset) != 0) {
                throw createOverflowError(call.type());
            }
            values.setLong(index, NativeMemory.getLong(groups[index] + sum.offset()));
        }
    }

    private void checkPrecision(Vector sums, int count) {
        for (int index = 0; index < count; index++) {
            if (!Int128.fitsPrecision(
                    sums.getLow(index), sums.getHigh(index), call.type().precision())) {
                throw createOverflowError(call.type());
            }
        }
    }

    static ZaffreException createOverflowError(Type type) {
        return new ZaffreException(ErrorCode.ARITHMETIC_ERROR, "Overflow in sum: the result exceeds " + type);
    }
}
