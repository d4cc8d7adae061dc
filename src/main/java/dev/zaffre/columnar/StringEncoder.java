package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/** Writes the {@code strings} and {@code dictionary} forms of {@link FrameFormat}. */
final class StringEncoder {
    private final MemoryContext memory;
    /** One long for each row: frame-local codes, then lengths. */
    private Buffer words = Buffer.EMPTY;
    /** The address and length of each frame-local entry. */
    private Buffer entries = Buffer.EMPTY;
    /** For each code of the source dictionary, its frame-local code plus one, or 0. */
    private Buffer localCodes = Buffer.EMPTY;

    StringEncoder(MemoryContext memory) {
        this.memory = memory;
    }

    /** Writes the column at {@code target}, and returns the end address. */
    long encode(Vector column, int rowCount, long flagsAddress, long target) {
        words = memory.grow(words, 8L * rowCount);
        entries = memory.grow(entries, 16L * rowCount);
        Dictionary dictionary = column.dictionary();
        if (dictionary == null) {
            return writeStrings(clearNullStrings(column, rowCount), rowCount, target);
        }
        int entryCount = renumberCodes(column.values(), dictionary, rowCount);
        BatchEncoder.addFlag(flagsAddress, FrameFormat.HAS_DICTIONARY);
        NativeMemory.setInt(target, entryCount);
        return writeStrings(entries.address(), entryCount, Packing.pack(words.address(), rowCount, target + 4));
    }

    /** Returns the address of the column's strings, with the empty string at NULL rows. */
    private long clearNullStrings(Vector column, int rowCount) {
        Buffer nulls = column.nulls();
        if (nulls == null) {
            return column.values().address();
        }
        column.values().copyTo(0, entries, 0, 16L * rowCount);
        clearNullLengths(entries, nulls, rowCount);
        return entries.address();
    }

    private static void clearNullLengths(Buffer strings, Buffer nulls, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            strings.setLong(2L * row + 1, strings.getLong(2L * row + 1) & (nulls.getByte(row) - 1L));
        }
    }

    /** Fills {@code words} and {@code entries}, and returns the number of entries. */
    private int renumberCodes(Buffer codes, Dictionary dictionary, int rowCount) {
        long tableSize = 4L * dictionary.getSize();
        if (localCodes.size() < tableSize) {
            localCodes = memory.grow(localCodes, tableSize);
            localCodes.fill((byte) 0);
        }
        int entryCount = assignLocalCodes(codes, rowCount, localCodes, words, entries);
        for (int entry = 0; entry < entryCount; entry++) {
            localCodes.setInt(entries.getLong(entry), 0);
        }
        Gather.decodeCodes(dictionary, entries, entryCount, entries, 0);
        return entryCount;
    }

    private static int assignLocalCodes(Buffer codes, int rowCount, Buffer table, Buffer target, Buffer usedCodes) {
        int entryCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long code = codes.getLong(row);
            int localCode = table.getInt(code);
            if (localCode == 0) {
                usedCodes.setLong(entryCount, code);
                localCode = ++entryCount;
                table.setInt(code, localCode);
            }
            target.setLong(row, localCode - 1);
        }
        return entryCount;
    }

    private long writeStrings(long strings, int count, long target) {
        extractLengths(strings, count, words.address());
        long bytesAddress = Packing.pack(words.address(), count, target) + 4;
        long endAddress = Strings.concatenate(strings, count, bytesAddress);
        NativeMemory.setInt(bytesAddress - 4, (int) (endAddress - bytesAddress));
        return endAddress;
    }

    private static void extractLengths(long strings, int count, long lengths) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(lengths + 8L * index, NativeMemory.getLong(strings + 16L * index + 8));
        }
    }
}
