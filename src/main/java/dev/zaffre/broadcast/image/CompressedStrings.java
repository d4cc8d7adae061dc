package dev.zaffre.broadcast.image;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.memory.Buffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StringArray} of compressed strings, followed by the number of row ranges, the first row of each, and a {@link
 * SymbolTable} for each.
 */
final class CompressedStrings {
    static final int RANGE_SIZE = Long.BYTES + SymbolTable.SIZE;

    /** A string of this many codes is decoded once for all its occurrences in a batch. */
    private static final int MIN_SHARED_CODE_COUNT = 256;

    /** The rows from {@code firstRow} to the next range use the table {@code symbols}. */
    record RowRange(int firstRow, Buffer symbols) {}

    /** Compresses new strings with the symbols of their rows. It is fast if the rows ascend. */
    final class Compressor {
        private @Nullable SymbolEncoder encoder;
        private long encoderTableAddress;

        List<RowRange> listRanges() {
            return Arrays.stream(firstRows)
                    .mapToObj(row -> new RowRange(row, new Buffer(findTable(row), SymbolTable.SIZE)))
                    .toList();
        }

        /** Replaces the address and length in {@code string} by those of its compressed form, which {@code scratch} owns. */
        void compressString(int row, Buffer string, ScratchVector scratch) {
            long tableAddress = findTable(row);
            if (encoder == null || tableAddress != encoderTableAddress) {
                encoder = new SymbolEncoder(SymbolTable.readSymbols(tableAddress));
                encoderTableAddress = tableAddress;
            }
            long address = scratch.allocateStringBytes(SymbolEncoder.MAX_EXPANSION * string.getLong(1) + 1);
            string.setLong(1, encoder.encode(string.getLong(0), (int) string.getLong(1), address));
            string.setLong(0, address);
        }
    }

    private final StringArray strings;
    private final int[] firstRows;
    private final long tablesAddress;

    CompressedStrings(SectionCursor cursor, int rowCount) {
        strings = StringArray.read(cursor, rowCount);
        int rangeCount = cursor.readInt(rowCount);
        firstRows = IntStream.range(0, rangeCount)
                .map(_ -> cursor.readInt(rowCount))
                .toArray();
        if (rangeCount == 0 || firstRows[0] != 0) {
            throw cursor.createCorruptionException("row 0 has no symbol table");
        }
        tablesAddress = cursor.take((long) SymbolTable.SIZE * rangeCount).address();
    }

    /** Writes the fields that follow the strings. */
    static void writeRanges(List<RowRange> ranges, SectionCursor cursor) {
        cursor.writeLong(ranges.size());
        ranges.forEach(range -> cursor.writeLong(range.firstRow()));
        ranges.forEach(range -> range.symbols().copyTo(0, cursor.take(SymbolTable.SIZE), 0, SymbolTable.SIZE));
    }

    /** Stores the address and length of string {@code rows[i]}, which {@code scratch} owns, in pair {@code i} of {@code target}. */
    void gather(int[] rows, int count, Buffer target, ScratchVector scratch) {
        strings.gather(rows, count, target);
        Map<Integer, Integer> firstIndexesByRow = new HashMap<>();
        for (int index = 0; index < count; index++) {
            long tableAddress = findTable(rows[index]);
            long codesAddress = target.getLong(2L * index);
            int codeCount = (int) target.getLong(2L * index + 1);
            Integer firstIndex =
                    codeCount < MIN_SHARED_CODE_COUNT ? null : firstIndexesByRow.putIfAbsent(rows[index], index);
            if (firstIndex != null) {
                target.copyTo(16L * firstIndex, target, 16L * index, 16);
                continue;
            }
            long address =
                    scratch.allocateStringBytes(SymbolTable.getMaxDecodedLength(tableAddress, codesAddress, codeCount));
            target.setLong(2L * index, address);
            target.setLong(2L * index + 1, SymbolTable.decode(tableAddress, codesAddress, codeCount, address));
        }
    }

    StringArray getCodes() {
        return strings;
    }

    private long findTable(int row) {
        int searchResult = Arrays.binarySearch(firstRows, row);
        return tablesAddress + (long) SymbolTable.SIZE * (searchResult >= 0 ? searchResult : -searchResult - 2);
    }
}
