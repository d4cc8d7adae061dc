package dev.zaffre.broadcast.image;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.memory.Buffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A {@link StringArray} of compressed strings, followed by the number of row ranges, the first row of each, and a {@link
 * SymbolTable} for each.
 */
final class CompressedStrings {
    static final int RANGE_SIZE = Long.BYTES + SymbolTable.SIZE;

    /** The rows from {@code firstRow} to the next range use the table {@code symbols}. */
    record RowRange(int firstRow, Buffer symbols) {}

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
        for (int index = 0; index < count; index++) {
            long tableAddress = findTable(rows[index]);
            long codesAddress = target.getLong(2L * index);
            int codeCount = (int) target.getLong(2L * index + 1);
            long address =
                    scratch.allocateStringBytes(SymbolTable.getMaxDecodedLength(tableAddress, codesAddress, codeCount));
            target.setLong(2L * index, address);
            target.setLong(2L * index + 1, SymbolTable.decode(tableAddress, codesAddress, codeCount, address));
        }
    }

    private long findTable(int row) {
        int searchResult = Arrays.binarySearch(firstRows, row);
        return tablesAddress + (long) SymbolTable.SIZE * (searchResult >= 0 ? searchResult : -searchResult - 2);
    }
}
