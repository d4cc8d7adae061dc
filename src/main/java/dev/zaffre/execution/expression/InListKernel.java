package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.execution.expression.function.Invocation;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tests membership in a list of values that are not NULL. It takes its argument in the layout of {@code type}. */
final class InListKernel implements Kernel {
    /** Up to this many LONG values, one vectorized pass for each is faster than a hash lookup. */
    private static final int MAX_LINEAR_SIZE = 4;

    private static final int SLOTS_PER_VALUE = 4;
    private static final int MIN_ROWS_PER_RARE_CANDIDATE = 32;

    /** The bit filter has 32 bits for each slot, so under 2% of other values pass it and need a search. */
    private static final int MIN_SLOT_COUNT = 256;

    private final Type type;
    private final List<Object> values;
    private final MemoryContext memory;
    private @Nullable Vector members;
    /** Open addressing; each slot holds an index into {@code members} plus one. */
    private int[] slots = new int[0];

    private int[] filter = new int[0];
    private long[] memberHashes = new long[0];
    private long[] hashes = new long[0];
    private int[] candidateRows = new int[0];
    private boolean areCandidatesRare;

    InListKernel(Type type, List<Object> values, MemoryContext memory) {
        this.type = type;
        this.values = values;
        this.memory = memory;
    }

    @Override
    public void apply(Invocation invocation) {
        if (members == null) {
            members = buildTable();
        }
        Vector operand = invocation.getArgument(0);
        int rowCount = invocation.rowCount();
        Buffer output = invocation.output();
        output.fill((byte) 0);
        if (type.getLayout() == Layout.LONG && values.size() <= MAX_LINEAR_SIZE) {
            for (int index = 0; index < values.size(); index++) {
                markEqualRows(operand.values(), members.getLong(index), rowCount, output);
            }
            return;
        }
        if (hashes.length < rowCount) {
            candidateRows = RowIndexes.ensureCapacity(candidateRows, rowCount, memory);
            memory.reserveHeap((long) Long.BYTES * (candidateRows.length - hashes.length));
            hashes = new long[candidateRows.length];
        }
        Arrays.fill(hashes, 0, rowCount, 0);
        Hashing.combineColumn(operand, rowCount, hashes);
        findMembers(members, operand, rowCount, output);
    }

    private void findMembers(Vector memberValues, Vector operand, int rowCount, Buffer output) {
        int candidateCount = areCandidatesRare ? selectRareCandidates(rowCount) : selectCandidates(rowCount);
        areCandidatesRare = candidateCount < rowCount / MIN_ROWS_PER_RARE_CANDIDATE;
        for (int index = 0; index < candidateCount; index++) {
            int row = candidateRows[index];
            output.setLong(row, Integer.signum(slots[findSlot(memberValues, hashes[row], operand, row)]));
        }
    }

    private int selectCandidates(int rowCount) {
        int candidateCount = 0;
        for (int row = 0; row < rowCount; row++) {
            candidateRows[candidateCount] = row;
            candidateCount += getFilterBit(filter, hashes[row]);
        }
        return candidateCount;
    }

    /** A branch that is rarely taken costs less than a store for each row. */
    private int selectRareCandidates(int rowCount) {
        int[] words = filter;
        long[] rowHashes = hashes;
        int candidateCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (getFilterBit(words, rowHashes[row]) != 0) {
                candidateRows[candidateCount++] = row;
            }
        }
        return candidateCount;
    }

    private static int getFilterBit(int[] words, long hash) {
        return (words[(int) hash & (words.length - 1)] >>> (hash >>> Integer.SIZE)) & 1;
    }

    private Vector buildTable() {
        VectorBuilder builder = new VectorBuilder(type, memory);
        values.forEach(value -> JavaValues.append(builder, value));
        Vector vector = builder.build();
        memberHashes = new long[values.size()];
        Hashing.combineColumn(vector, values.size(), memberHashes);
        slots = new int[Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(SLOTS_PER_VALUE * (values.size() + 1)))];
        filter = new int[slots.length];
        for (int index = 0; index < values.size(); index++) {
            filter[(int) memberHashes[index] & (filter.length - 1)] |= 1 << (memberHashes[index] >>> Integer.SIZE);
            slots[findSlot(vector, memberHashes[index], vector, index)] = index + 1;
        }
        return vector;
    }

    /** Returns the slot of the member that equals {@code operand[row]}, or else an empty slot. */
    private int findSlot(Vector memberValues, long hash, Vector operand, int row) {
        int slotMask = slots.length - 1;
        for (int slot = (int) hash & slotMask; ; slot = (slot + 1) & slotMask) {
            int index = slots[slot] - 1;
            if (index < 0 || (memberHashes[index] == hash && confirmEqual(memberValues, index, operand, row))) {
                return slot;
            }
        }
    }

    /** Compares two values with equal hashes. The hash of one word is a bijection, so it needs no comparison. */
    private static boolean confirmEqual(Vector left, int leftRow, Vector right, int rightRow) {
        return switch (left.getLayout()) {
            case LONG, DOUBLE -> true;
            case INT128 ->
                left.getLow(leftRow) == right.getLow(rightRow) && left.getHigh(leftRow) == right.getHigh(rightRow);
            case STRING ->
                left.getStringLength(leftRow) == right.getStringLength(rightRow)
                        && Strings.areEqual(
                                left.getStringAddress(leftRow),
                                right.getStringAddress(rightRow),
                                left.getStringLength(leftRow));
        };
    }

    private static void markEqualRows(Buffer operand, long member, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            long difference = operand.getLong(row) ^ member;
            output.setLong(row, output.getLong(row) | (~(difference | -difference) >>> 63));
        }
    }
}
