package dev.zaffre.lookup.table;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs a row into a few whole words, so that a hash table probe reads it with one cache miss: the {@link RowHeader},
 * one presence bit for each column, the strings, then the numbers. It owns the dictionaries of the string columns. Thread-safe.
 */
public final class RowFormat {
    private final List<RowField> fields = new ArrayList<>();
    private final RowField[] stringFields;
    private final int rowSize;

    public RowFormat(List<Type> types, MemoryContext dictionaryMemory) {
        int stringCount = (int)
                types.stream().filter(type -> type.getLayout() == Layout.STRING).count();
        int stringBitOffset = 4 * Math.ceilDiv(RowHeader.BIT_COUNT + types.size(), 4);
        int numberOffset = Math.ceilDiv(stringBitOffset + stringCount * RowField.REFERENCE_BIT_COUNT, Byte.SIZE);
        for (Type type : types) {
            int presenceBit = RowHeader.BIT_COUNT + fields.size();
            if (type.getLayout() == Layout.STRING) {
                fields.add(new RowField(type, presenceBit, stringBitOffset, new StringInterner(dictionaryMemory)));
                stringBitOffset += RowField.REFERENCE_BIT_COUNT;
            } else {
                fields.add(new RowField(type, presenceBit, Byte.SIZE * numberOffset, null));
                numberOffset += RowField.getWidth(type);
            }
        }
        rowSize = Math.ceilDiv(numberOffset, Long.BYTES) * Long.BYTES;
        stringFields = fields.stream().filter(field -> field.interner() != null).toArray(RowField[]::new);
    }

    public int getRowSize() {
        return rowSize;
    }

    /** Returns the dictionary of a string column. */
    public @Nullable Dictionary findDictionary(int columnIndex) {
        StringInterner interner = getField(columnIndex).interner();
        return interner == null ? null : interner.getDictionary();
    }

    /** Returns the code of a value of a string column, or {@link Dictionary#FULL} if it gets none. */
    public int internString(int columnIndex, long address, int length) {
        return requireNonNull(getField(columnIndex).interner()).internString(address, length);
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
        for (RowField field : stringFields) {
            int reference = field.getReference(row);
            if (reference < 0) {
                field.setReference(row, ~targetHeap.copyString(sourceHeap, ~reference));
            }
        }
    }
}
