package dev.zaffre.execution.aggregate;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BitPacking;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.aggregate.PackedFormat.PackedColumn;
import dev.zaffre.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the {@link PackedFormat}s of one operator from the ranges that its input has had, until packing costs too much. */
final class PackedFormatPlanner {
    /** The sign bit of a key marks an occupied slot, and that of the first word of totals a group with carries. */
    private static final int WORD_BIT_COUNT = Long.SIZE - 1;

    private static final int MAX_WORD_COUNT = 16;
    /** Keys of dictionary codes with at most this many bits index an array, so they get no spare bits. */
    private static final int MAX_DIRECT_KEY_BIT_COUNT = 17;
    /** The same if a key is an integer. Its range may change, and each change costs the groups of a table. */
    private static final int MAX_DIRECT_INTEGER_BIT_COUNT = 15;

    private static final int MAX_DIRECT_INTEGER_FORMAT_COUNT = 3;
    /** The spare bits that strings leave for each other key. */
    private static final int MIN_SPARE_BIT_COUNT = 2;
    /** A total with negative addends allows this many more bits in their magnitude than it has seen. */
    private static final int NEGATIVE_MARGIN_BIT_COUNT = 2;

    /** Changes of format may cost as much as emitting this many groups, and one more for every so many input rows. */
    private static final int FREE_COST = 1 << 16;

    private static final int ROWS_PER_COST = 64;
    private static final int COST_PER_FORMAT = 1 << 11;

    /** The values that one input column has had in the batches that began a format. */
    private static final class ColumnRange {
        final int columnIndex;
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        boolean hasNulls;
        /** Present once a batch has had flat strings. The column is then packed as text. */
        TextPacking.@Nullable Shape shape;

        ColumnRange(int columnIndex) {
            this.columnIndex = columnIndex;
        }

        /** Reads the low word of a 128-bit value. One that needs its high word fails when it is packed. */
        void observeValues(Batch batch) {
            Vector column = batch.getColumn(columnIndex);
            hasNulls |= column.nulls() != null;
            Dictionary dictionary = column.dictionary();
            if (shape == null && dictionary == null && column.getLayout() == Layout.STRING) {
                shape = new TextPacking.Shape();
            }
            if (shape != null) {
                shape.observeStrings(column, batch.rowCount());
                return;
            }
            if (dictionary != null) {
                minimum = 0;
                maximum = Math.max(maximum, dictionary.getSize() - 1);
                return;
            }
            long wordCount = column.getWordCount();
            for (int row = 0; row < batch.rowCount(); row++) {
                if (!column.isNull(row)) {
                    long value = column.values().getLong(wordCount * row);
                    minimum = Math.min(minimum, value);
                    maximum = Math.max(maximum, value);
                }
            }
        }

        int countRangeBits() {
            if (shape != null) {
                return TextPacking.CHARACTER_BIT_COUNT * shape.countVaryingCharacters();
            }
            return minimum > maximum ? 0 : BitPacking.countBits(maximum - minimum);
        }

        /** Returns the bits of an addend after the subtraction of its base. */
        int countAddendBits() {
            int magnitudeBitCount = BitPacking.countBits(Math.max(0, maximum) | Math.max(0, ~minimum));
            return minimum < 0 ? magnitudeBitCount + NEGATIVE_MARGIN_BIT_COUNT + 1 : magnitudeBitCount;
        }
    }

    private final Aggregation aggregation;
    private final List<ColumnRange> keyRanges = new ArrayList<>();
    private final Map<Integer, ColumnRange> summedRanges = new LinkedHashMap<>();
    /** The arguments that are not summed. */
    private final Set<Integer> countedColumns = new LinkedHashSet<>();
    /** A total holds at least two to the power of this many addends without a carry. */
    private int minHeadroomBitCount = 10;

    private int remainingDirectIntegerCount;
    private boolean isUsable;
    private long rowCount;
    private long cost;

    /** Unless the operator {@code canReplaceTables}, integer keys get as many spare bits as possible from the start. */
    PackedFormatPlanner(Aggregation aggregation, boolean canReplaceTables) {
        remainingDirectIntegerCount = canReplaceTables ? MAX_DIRECT_INTEGER_FORMAT_COUNT : 0;
        this.aggregation = aggregation;
        aggregation.keys().forEach(columnIndex -> keyRanges.add(new ColumnRange(columnIndex)));
        isUsable = !keyRanges.isEmpty();
        for (AggregateCall call : aggregation.calls()) {
            switch (call.function()) {
                case COUNT_ROWS -> {}
                case COUNT -> countedColumns.add(call.argumentIndex());
                case SUM, SUM_OR_ZERO -> {
                    summedRanges.computeIfAbsent(call.argumentIndex(), ColumnRange::new);
                    isUsable &= call.type().getLayout() != Layout.DOUBLE;
                }
                default -> isUsable = false;
            }
        }
        countedColumns.removeAll(summedRanges.keySet());
    }

    /** Records that {@code table} could not take a batch. */
    void recordReplacement(PackedTable table) {
        rowCount += table.getRowCount();
        cost += COST_PER_FORMAT + table.countGroups();
        isUsable &= cost <= FREE_COST + rowCount / ROWS_PER_COST;
        minHeadroomBitCount += table.hasTooManyCarries() ? 4 : 0;
    }

    /** Returns a format that has packed {@code batch}. Once the result has been absent, it always is. */
    @Nullable
    PackedFormat planFormat(Batch batch) {
        PackedFormat format = isUsable ? createFormat(batch) : null;
        isUsable = format != null && format.tryPack(batch);
        return isUsable ? format : null;
    }

    private @Nullable PackedFormat createFormat(Batch batch) {
        List<PackedColumn> keys = planKeys(batch);
        if (keys == null) {
            return null;
        }
        List<Integer> addendBitCounts = new ArrayList<>(Collections.nCopies(1 + countedColumns.size(), 0));
        for (ColumnRange range : summedRanges.values()) {
            range.observeValues(batch);
            addendBitCounts.add(range.countAddendBits());
            if (range.hasNulls) {
                addendBitCounts.add(0);
            }
        }
        List<BitField> totals = layOutTotals(addendBitCounts);
        if (totals == null) {
            return null;
        }
        Iterator<BitField> fields = totals.listIterator(1);
        List<PackedColumn> arguments = new ArrayList<>();
        countedColumns.forEach(index -> arguments.add(new PackedColumn(index, null, null, fields.next())));
        for (ColumnRange range : summedRanges.values()) {
            BitField field = fields.next();
            long base = range.minimum < 0 ? -1L << (range.countAddendBits() - 1) : 0;
            BitField sum = new BitField(field.wordIndex(), field.shift(), field.bitCount(), base);
            arguments.add(new PackedColumn(range.columnIndex, null, sum, range.hasNulls ? fields.next() : null));
        }
        return new PackedFormat(aggregation, keys, arguments, totals);
    }

    /** In an array, an integer has one spare bit. Hashed keys share all spare bits. Half of the room is for lower values. */
    private @Nullable List<PackedColumn> planKeys(Batch batch) {
        int valueBitCount = 0;
        int nullableCount = 0;
        int integerCount = 0;
        int textCount = 0;
        for (ColumnRange range : keyRanges) {
            Vector key = batch.getColumn(range.columnIndex);
            if (key.getLayout() != Layout.STRING && key.getLayout() != Layout.LONG) {
                return null;
            }
            range.observeValues(batch);
            if (range.shape != null && range.shape.countVaryingCharacters() > TextPacking.MAX_CHARACTER_COUNT) {
                return null;
            }
            textCount += range.shape == null ? 0 : 1;
            valueBitCount += range.countRangeBits();
            nullableCount += range.hasNulls ? 1 : 0;
            integerCount += key.dictionary() == null ? 1 : 0;
        }
        int directBitCount = valueBitCount + nullableCount + integerCount;
        boolean isDirect = textCount == 0
                && (integerCount == 0
                        ? directBitCount <= MAX_DIRECT_KEY_BIT_COUNT
                        : directBitCount <= MAX_DIRECT_INTEGER_BIT_COUNT && remainingDirectIntegerCount-- > 0);
        int spareBitCount = isDirect ? 0 : WORD_BIT_COUNT - valueBitCount - keyRanges.size();
        if (spareBitCount < 0) {
            return null;
        }
        PackedColumn[] keys = new PackedColumn[keyRanges.size()];
        int shift = 0;
        // A further character takes many bits, so strings get the spare bits first.
        int textBitCount = textCount == 0
                ? 0
                : Math.max(0, spareBitCount - MIN_SPARE_BIT_COUNT * (keys.length - textCount)) / textCount;
        for (int index = 0; index < keys.length; index++) {
            ColumnRange range = keyRanges.get(index);
            if (range.shape != null) {
                keys[index] = planTextKey(range.columnIndex, range.shape, textBitCount, shift);
                int bitCount = requireNonNull(keys[index].values()).bitCount();
                spareBitCount -= bitCount - range.countRangeBits();
                shift += bitCount + 1;
            }
        }
        // With the widest key in the lowest bits, the unused slots of an array share few cache lines with the used
        // ones.
        List<ColumnRange> widestFirst = new ArrayList<>(keyRanges);
        widestFirst.removeIf(range -> range.shape != null);
        widestFirst.sort(Comparator.comparingInt(range -> -range.countRangeBits()));
        for (ColumnRange range : widestFirst) {
            Dictionary dictionary = batch.getColumn(range.columnIndex).dictionary();
            int bitCount =
                    range.countRangeBits() + (isDirect && dictionary == null ? 1 : spareBitCount / widestFirst.size());
            long margin = ((1L << bitCount) - (1L << range.countRangeBits())) / 2;
            long base = dictionary != null ? 0 : (range.minimum > range.maximum ? 0 : range.minimum) - margin;
            BitField nullFlag = !isDirect || range.hasNulls ? new BitField(0, shift + bitCount, 1, 0) : null;
            keys[keyRanges.indexOf(range)] =
                    new PackedColumn(range.columnIndex, dictionary, new BitField(0, shift, bitCount, base), nullFlag);
            shift += bitCount + (nullFlag == null ? 0 : 1);
        }
        return List.of(keys);
    }

    private static PackedColumn planTextKey(int columnIndex, TextPacking.Shape shape, int spareBitCount, int shift) {
        int characterCount = Math.min(
                TextPacking.MAX_CHARACTER_COUNT,
                shape.countVaryingCharacters() + spareBitCount / TextPacking.CHARACTER_BIT_COUNT);
        int bitCount = TextPacking.CHARACTER_BIT_COUNT * characterCount;
        return new PackedColumn(
                columnIndex,
                null,
                new BitField(0, shift, bitCount, 0),
                new BitField(0, shift + bitCount, 1, 0),
                shape.createPacking(characterCount));
    }

    /** Fills each word with as many totals as fit, each with a carry bit, and divides the rest among them as headroom. */
    private @Nullable List<BitField> layOutTotals(List<Integer> addendBitCounts) {
        // A row count times a base must fit in a long.
        int maxHeadroomBitCount = WORD_BIT_COUNT - 1 - Collections.max(addendBitCounts);
        if (maxHeadroomBitCount < minHeadroomBitCount) {
            return null;
        }
        List<BitField> totals = new ArrayList<>();
        for (int wordIndex = 1; totals.size() < addendBitCounts.size(); wordIndex++) {
            int start = totals.size();
            int end = start;
            int freeBitCount = WORD_BIT_COUNT;
            while (end < addendBitCounts.size() && addendBitCounts.get(end) + minHeadroomBitCount < freeBitCount) {
                freeBitCount -= addendBitCounts.get(end++) + minHeadroomBitCount + 1;
            }
            int headroomBitCount = Math.min(maxHeadroomBitCount, minHeadroomBitCount + freeBitCount / (end - start));
            int shift = 0;
            for (int addendBitCount : addendBitCounts.subList(start, end)) {
                totals.add(new BitField(wordIndex, shift, addendBitCount + headroomBitCount, 0));
                shift += addendBitCount + headroomBitCount + 1;
            }
        }
        return totals.getLast().wordIndex() < MAX_WORD_COUNT ? totals : null;
    }
}
