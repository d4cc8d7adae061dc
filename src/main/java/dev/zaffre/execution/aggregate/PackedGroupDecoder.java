package dev.zaffre.execution.aggregate;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.aggregate.PackedFormat.PackedColumn;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.AggregateCall;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the words of a {@link PackedFormat} to the output rows of its aggregation. */
final class PackedGroupDecoder {
    private final PackedFormat format;
    private final long[][] words;
    private final int groupCount;
    private final Map<Long, long[]> carriesByKey;
    private final long[] values;
    private final long[] valueCounts;
    private final int[] carriedGroups;
    private final int carriedCount;

    /** {@code carriesByKey} holds, for each group whose word 1 is negative, the carries of each of the format's totals. */
    PackedGroupDecoder(PackedFormat format, long[][] words, int groupCount, Map<Long, long[]> carriesByKey) {
        this.format = format;
        this.words = words;
        this.groupCount = groupCount;
        this.carriesByKey = carriesByKey;
        GroupScratch scratch = GroupScratch.getForThread(groupCount);
        values = scratch.hashes;
        valueCounts = scratch.groups;
        carriedGroups = scratch.missedRows;
        carriedCount = carriesByKey.isEmpty() ? 0 : selectNegatives(words[1], groupCount, carriedGroups);
    }

    Batch decodeGroups(List<ScratchVector> columns) {
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (PackedColumn key : format.keys) {
            vectors.add(decodeKey(key, columns.get(vectors.size())));
        }
        for (AggregateCall call : format.aggregation.calls()) {
            vectors.add(decodeAggregate(call, columns.get(vectors.size())));
        }
        return new Batch(groupCount, vectors);
    }

    private Vector decodeKey(PackedColumn key, ScratchVector target) {
        BitField field = requireNonNull(key.values());
        field.extractValues(words[0], groupCount, values);
        TextPacking text = key.text();
        Buffer output;
        if (text == null) {
            output = target.prepareValues(groupCount);
            storeLongs(values, groupCount, field.base(), output);
        } else {
            output = text.restoreStrings(values, groupCount, target);
        }
        BitField nullFlag = key.nulls();
        Buffer nulls = null;
        if (nullFlag != null) {
            nullFlag.extractValues(words[0], groupCount, values);
            nulls = flagEqualValues(values, 1, target);
        }
        return new Vector(target.getType(), output, nulls, key.dictionary());
    }

    private Vector decodeAggregate(AggregateCall call, ScratchVector target) {
        PackedColumn argument =
                call.function() == AggregateCall.Function.COUNT_ROWS ? null : format.findArgument(call.argumentIndex());
        BitField nullCount = argument == null ? null : argument.nulls();
        BitField sum = argument == null || call.function() == AggregateCall.Function.COUNT ? null : argument.values();
        format.totals.getFirst().extractValues(words[1], groupCount, valueCounts);
        if (nullCount != null) {
            nullCount.extractValues(words[nullCount.wordIndex()], groupCount, values);
            addMultiples(values, -1, groupCount, valueCounts);
        }
        if (sum != null) {
            sum.extractValues(words[sum.wordIndex()], groupCount, values);
            addMultiples(valueCounts, sum.base(), groupCount, values);
        }
        Buffer output = target.prepareValues(groupCount);
        if (call.type().getLayout() == Layout.INT128) {
            storeWidened(values, groupCount, output);
        } else {
            storeLongs(sum == null ? valueCounts : values, groupCount, 0, output);
        }
        for (int index = 0; index < carriedCount; index++) {
            int group = carriedGroups[index];
            BigInteger count = computeTotal(format.totals.getFirst(), group).subtract(computeTotal(nullCount, group));
            valueCounts[group] = count.longValueExact();
            BigInteger result =
                    sum == null ? count : computeTotal(sum, group).add(count.multiply(BigInteger.valueOf(sum.base())));
            storeResult(result, call.type(), group, output);
        }
        boolean mayBeNull = nullCount != null && call.function() == AggregateCall.Function.SUM;
        return new Vector(call.type(), output, mayBeNull ? flagEqualValues(valueCounts, 0, target) : null, null);
    }

    private BigInteger computeTotal(@Nullable BitField field, int group) {
        if (field == null) {
            return BigInteger.ZERO;
        }
        int totalIndex = format.totals.indexOf(new BitField(field.wordIndex(), field.shift(), field.bitCount(), 0));
        long carryCount = requireNonNull(carriesByKey.get(words[0][group] & Long.MAX_VALUE))[totalIndex];
        long remainder = (words[field.wordIndex()][group] >>> field.shift()) & field.getMask();
        return BigInteger.valueOf(carryCount).shiftLeft(field.bitCount()).add(BigInteger.valueOf(remainder));
    }

    /** Returns a flag for each of {@code candidates} that equals {@code expected}; absent if none does. */
    private @Nullable Buffer flagEqualValues(long[] candidates, long expected, ScratchVector target) {
        Buffer flags = target.prepareNulls(groupCount);
        int union = 0;
        for (int group = 0; group < groupCount; group++) {
            int flag = candidates[group] == expected ? 1 : 0;
            flags.setByte(group, (byte) flag);
            union |= flag;
        }
        return union == 0 ? null : flags;
    }

    private static void storeResult(BigInteger result, Type type, int group, Buffer output) {
        if (type.getLayout() == Layout.INT128) {
            output.setLong(2L * group, result.longValue());
            output.setLong(2L * group + 1, result.shiftRight(Long.SIZE).longValue());
        } else if (result.bitLength() < Long.SIZE) {
            output.setLong(group, result.longValue());
        } else {
            throw SumAccumulator.createOverflowError(type);
        }
    }

    private static int selectNegatives(long[] candidates, int count, int[] indexes) {
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            indexes[selectedCount] = index;
            selectedCount += (int) (candidates[index] >>> 63);
        }
        return selectedCount;
    }

    private static void addMultiples(long[] source, long factor, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] += source[index] * factor;
        }
    }

    private static void storeLongs(long[] source, int count, long base, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(index, source[index] + base);
        }
    }

    private static void storeWidened(long[] source, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(2L * index, source[index]);
            target.setLong(2L * index + 1, source[index] >> 63);
        }
    }
}
