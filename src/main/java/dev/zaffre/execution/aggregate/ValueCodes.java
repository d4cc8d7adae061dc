package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import org.jspecify.annotations.Nullable;

/** Numbers the values of an integer key that has few but sparse ones, such as the months of timestamps. */
final class ValueCodes implements AutoCloseable {
    private static final int MAX_CODE_COUNT = 1 << 10;
    private static final int SLOT_BITS = 12;
    private static final int MIN_USEFUL_ROWS_PER_CODE = 64;

    private final MemoryContext memory;

    /** Open addressing; each short is a code plus one, or 0. */
    private final Buffer slots;

    private final Buffer valuesByCode;
    private Buffer codes = Buffer.EMPTY;
    private int codeCount;
    private long encodedRowCount;

    ValueCodes(MemoryContext parentMemory) {
        memory = parentMemory.createChild();
        slots = memory.allocateZeroed(2L << SLOT_BITS);
        valuesByCode = memory.allocate(8L * MAX_CODE_COUNT);
    }

    /** Returns the codes of {@code key}, valid until the next call; absent if there are too many values. */
    @Nullable
    Vector encodeValues(Vector key, int rowCount) {
        codes = memory.grow(codes, 8L * rowCount);
        Buffer values = key.values();
        Buffer nulls = key.nulls();
        for (int row = 0; row < rowCount; row++) {
            int code = findOrAddCode(values.getLong(row) & (nulls == null ? -1 : nulls.getByte(row) - 1L));
            if (code < 0) {
                return null;
            }
            codes.setLong(row, code);
        }
        encodedRowCount += rowCount;
        return new Vector(Type.BIGINT, codes, nulls, null);
    }

    /** Returns whether the values so far repeated often, as those of a clustered column do. */
    boolean wereValuesRepeated() {
        return encodedRowCount >= (long) MIN_USEFUL_ROWS_PER_CODE * codeCount;
    }

    @Override
    public void close() {
        memory.close();
    }

    private int findOrAddCode(long value) {
        for (long slot = (value * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS);
                ;
                slot = (slot + 1) & ((1 << SLOT_BITS) - 1)) {
            int code = slots.getShort(slot) - 1;
            if (code < 0) {
                return addCode(slot, value);
            }
            if (valuesByCode.getLong(code) == value) {
                return code;
            }
        }
    }

    private int addCode(long slot, long value) {
        if (codeCount == MAX_CODE_COUNT) {
            return -1;
        }
        valuesByCode.setLong(codeCount, value);
        slots.setShort(slot, (short) (codeCount + 1));
        return codeCount++;
    }
}
