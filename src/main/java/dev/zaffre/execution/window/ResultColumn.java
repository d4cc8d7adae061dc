package dev.zaffre.execution.window;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/** Collects the results of a window function for one slice. A row that is not set is NULL. */
final class ResultColumn {
    private final ScratchVector scratch;
    private Buffer values = Buffer.EMPTY;
    private Buffer nulls = Buffer.EMPTY;
    private int rowCount;
    private int nullCount;

    ResultColumn(Type type, MemoryContext memory) {
        scratch = new ScratchVector(type, memory);
    }

    void reset(int newRowCount) {
        rowCount = newRowCount;
        nullCount = newRowCount;
        values = scratch.prepareValues(rowCount);
        nulls = scratch.prepareNulls(rowCount);
        nulls.slice(0, rowCount).fill((byte) 1);
    }

    void setWord(int index, long word) {
        values.setLong(index, word);
        clearNull(index);
    }

    void setWordPair(int index, long firstWord, long secondWord) {
        values.setLong(2L * index, firstWord);
        values.setLong(2L * index + 1, secondWord);
        clearNull(index);
    }

    /** Sets a string of {@code length} bytes, and returns the address that the caller writes them to. */
    long allocateString(int index, int length) {
        long address = scratch.allocateStringBytes(length);
        setWordPair(index, address, length);
        return address;
    }

    /** Sets the value at {@code row} of the flat {@code source}. A string still points into the source. */
    void copyValue(int index, Vector source, int row, SpillableMemory memory) {
        if (memory.isNull(source, row)) {
            return;
        }
        if (source.getWordCount() == 1) {
            setWord(index, memory.readLong(source.values(), row));
        } else {
            setWordPair(
                    index, memory.readLong(source.values(), 2L * row), memory.readLong(source.values(), 2L * row + 1));
        }
    }

    /** Sets all rows to the words at {@code rows} of {@code source}, which is in memory. A row of -1 gives NULL. */
    void gatherWords(Vector source, int[] rows) {
        Buffer words = source.values();
        Buffer sourceNulls = source.nulls();
        int count = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index] & ~(rows[index] >> 31);
            int nullFlag = rows[index] >>> 31 | (sourceNulls == null ? 0 : sourceNulls.getByte(row));
            values.setLong(index, words.getLong(row));
            nulls.setByte(index, (byte) nullFlag);
            count += nullFlag;
        }
        nullCount = count;
    }

    Vector build() {
        if (scratch.getType().getLayout() == Layout.STRING) {
            for (int index = 0; index < rowCount; index++) {
                if (nulls.getByte(index) != 0) {
                    values.setLong(2L * index, Strings.EMPTY_ADDRESS);
                    values.setLong(2L * index + 1, 0);
                }
            }
        }
        return new Vector(scratch.getType(), values, nullCount == 0 ? null : nulls, null);
    }

    private void clearNull(int index) {
        nulls.setByte(index, (byte) 0);
        nullCount--;
    }
}
