package dev.zaffre.lookup.table;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayList;
import java.util.List;

/**
 * Packs a row into a few whole words, so that a hash table probe reads it with one cache miss: the {@link RowHeader},
 * one presence bit for each column, then the values. It owns the dictionaries of the string columns. Thread-safe.
 */
public final class RowFormat {
    private final List<RowField> fields = new ArrayList<>();
    private final int[] stringOffsets;
    private final int rowSize;

    public RowFormat(List<Type> types, MemoryContext dictionaryMemory) {
        int offset = Math.ceilDiv(RowHeader.BIT_COUNT + types.size(), Byte.SIZE);
        for (Type type : types) {
            StringInterner interner = type.getLayout() == Layout.STRING ? new StringInterner(dictionaryMemory) : null;
            fields.add(new RowField(type, RowHeader.BIT_COUNT + fields.size(), offset, interner));
            offset += RowField.getWidth(type);
        }
        rowSize = Math.ceilDiv(offset, Long.BYTES) * Long.BYTES;
        stringOffsets = fields.stream()
                .filter(field -> field.interner() != null)
                .mapToInt(RowField::offset)
                .toArray();
    }

    public int getRowSize() {
        return rowSize;
    }

    RowField getField(int columnIndex) {
        return fields.get(columnIndex);
    }

    /** Copies a row, and its strings that are not in a dictionary. */
    void copyRow(long source, StringHeap sourceHeap, long target, StringHeap targetHeap) {
        long header = NativeMemory.getLong(source);
        NativeMemory.setLong(target, header);
        if (rowSize > Long.BYTES) {
            NativeMemory.setLong(target + Long.BYTES, NativeMemory.getLong(source + Long.BYTES));
            for (long offset = 2 * Long.BYTES; offset < rowSize; offset += Long.BYTES) {
                NativeMemory.setLong(target + offset, NativeMemory.getLong(source + offset));
            }
        }
        if ((header & RowHeader.HAS_HEAP_STRINGS) != 0) {
            copyStrings(sourceHeap, target, targetHeap);
        }
    }

    private void copyStrings(StringHeap sourceHeap, long row, StringHeap targetHeap) {
        for (int offset : stringOffsets) {
            int reference = NativeMemory.getInt(row + offset);
            if (reference < 0) {
                NativeMemory.setInt(row + offset, ~targetHeap.copyString(sourceHeap, ~reference));
            }
        }
    }
}
