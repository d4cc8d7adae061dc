package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;
import org.jspecify.annotations.Nullable;

/**
 * A growing column that owns a copy of what is appended, string bytes included. It stays dictionary-encoded for as long
 * as every appended vector has the same dictionary.
 */
public final class VectorBuilder {
    private final Type type;
    private final MemoryContext memory;
    private final ByteArena stringBytes;
    private Buffer values = Buffer.EMPTY;
    private Buffer nulls = Buffer.EMPTY;
    private boolean hasNulls;
    private @Nullable Dictionary dictionary;
    private int rowCount;

    public VectorBuilder(Type type, MemoryContext memory) {
        this.type = type;
        this.memory = memory;
        this.stringBytes = new ByteArena(memory);
    }

    public Type getType() {
        return type;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the bytes that the appended rows occupy. */
    public long getByteCount() {
        return 8L * getWordCount() * rowCount + stringBytes.getAllocatedBytes();
    }

    /** Returns a view of the rows, which is valid until the next change. */
    public Vector build() {
        return new Vector(type, values, hasNulls ? nulls : null, dictionary);
    }

    /** Removes every row and keeps the memory. */
    public void reset() {
        stringBytes.reset();
        hasNulls = false;
        dictionary = null;
        rowCount = 0;
    }

    /** Appends {@code count} rows of {@code source} from {@code firstRow} on. */
    public void appendRange(Vector source, int firstRow, int count) {
        long rowSize = 8L * source.getWordCount();
        source.values().copyTo(firstRow * rowSize, prepareAppend(source, count), 0, count * rowSize);
        Buffer sourceNulls = source.nulls();
        if (sourceNulls != null) {
            sourceNulls.copyTo(firstRow, nulls, rowCount, count);
        }
        completeAppend(source, count);
    }

    /** Appends {@code source[rows[i]]} for each {@code i} below {@code count}. */
    public void appendRows(Vector source, int[] rows, int count) {
        Gather.gatherValues(source.getWordCount(), source.values(), rows, count, prepareAppend(source, count), 0);
        Buffer sourceNulls = source.nulls();
        if (sourceNulls != null) {
            Gather.gatherBytes(sourceNulls, rows, count, nulls, rowCount);
        }
        completeAppend(source, count);
    }

    public void appendNull() {
        ensureCapacity(1, true);
        nulls.setByte(rowCount, (byte) 1);
        if (getWordCount() == 1) {
            values.setLong(rowCount++, 0);
        } else {
            setWordPair(type.getLayout() == Layout.STRING ? Strings.EMPTY_ADDRESS : 0, 0);
        }
    }

    public void appendLong(long value) {
        ensureCapacity(1, false);
        values.setLong(rowCount++, value);
    }

    public void appendDouble(double value) {
        appendLong(Double.doubleToRawLongBits(value));
    }

    public void appendInt128(long low, long high) {
        ensureCapacity(1, false);
        setWordPair(low, high);
    }

    /** Appends a string of {@code length} bytes, and returns the address that the caller writes them to. */
    public long appendString(int length) {
        setEncoding(null);
        ensureCapacity(1, false);
        long address = stringBytes.allocate(length);
        setWordPair(address, length);
        return address;
    }

    private void setWordPair(long first, long second) {
        values.setLong(2L * rowCount, first);
        values.setLong(2L * rowCount + 1, second);
        rowCount++;
    }

    private int getWordCount() {
        return dictionary != null ? 1 : type.getLayout().getWordCount();
    }

    /** Returns the space for {@code count} more rows. */
    private Buffer prepareAppend(Vector source, int count) {
        setEncoding(source.dictionary());
        ensureCapacity(count, source.nulls() != null);
        return getSpace(count);
    }

    private void completeAppend(Vector source, int count) {
        Dictionary sourceDictionary = source.dictionary();
        if (sourceDictionary == null && type.getLayout() == Layout.STRING) {
            Buffer strings = getSpace(count);
            Strings.copyAll(strings, count, stringBytes.allocate(Strings.sumLengths(strings, count)));
        } else if (sourceDictionary != null && dictionary == null) {
            Gather.decodeCodes(sourceDictionary, getSpace(count), count, values, rowCount);
        }
        rowCount += count;
    }

    private Buffer getSpace(int count) {
        long rowSize = 8L * getWordCount();
        return values.slice(rowCount * rowSize, count * rowSize);
    }

    private void setEncoding(@Nullable Dictionary nextDictionary) {
        if (rowCount == 0) {
            dictionary = nextDictionary;
        } else if (dictionary != null && !dictionary.equals(nextDictionary)) {
            values = memory.grow(values, 16L * rowCount);
            Gather.decodeCodes(dictionary, values, rowCount, values, 0);
            dictionary = null;
        }
    }

    private void ensureCapacity(int count, boolean needsNulls) {
        values = memory.grow(values, 8L * getWordCount() * ((long) rowCount + count));
        if (hasNulls || needsNulls) {
            nulls = memory.grow(nulls, (long) rowCount + count);
            int firstRow = hasNulls ? rowCount : 0;
            nulls.slice(firstRow, rowCount + count - firstRow).fill((byte) 0);
            hasNulls = true;
        }
    }
}
