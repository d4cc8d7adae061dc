package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/** Writes the {@code strings} and {@code dictionary} forms of {@link FrameFormat}. */
final class StringEncoder {
    /** Flat strings become a dictionary if they have at most this many values, so that a code takes one byte. */
    private static final int MAX_DETECTED_ENTRY_COUNT = 256;

    private static final int MIN_ROWS_PER_DETECTED_ENTRY = 4;
    private static final int SLOT_COUNT = 16 * MAX_DETECTED_ENTRY_COUNT;
    private static final int TOO_MANY_ENTRIES = -1;

    /** A shorter prefix saves too little to pay for the decoder's copy. */
    private static final int MIN_PREFIX_LENGTH = 4;

    /** Most columns show in this many rows that they have no prefix, and fewer rows are not worth one. */
    private static final int PREFIX_SAMPLE_SIZE = 32;

    private final IntegerEncoder integerEncoder;
    private final MemoryContext memory;
    /** One long for each row: frame-local codes, then lengths. */
    private Buffer words = Buffer.EMPTY;
    /** The address and length of each frame-local entry. */
    private Buffer entries = Buffer.EMPTY;
    /** For each code of the source dictionary, its frame-local code plus one, or 0. */
    private Buffer localCodes = Buffer.EMPTY;
    /** An open-addressing table of flat strings; each slot holds a frame-local code plus one, or 0. */
    private Buffer slots = Buffer.EMPTY;

    StringEncoder(IntegerEncoder integerEncoder, MemoryContext memory) {
        this.integerEncoder = integerEncoder;
        this.memory = memory;
    }

    /** Writes the column at {@code target}, and returns the end address. */
    long encode(Vector column, int rowCount, long flagsAddress, long target) {
        words = memory.grow(words, 8L * rowCount);
        entries = memory.grow(entries, 16L * rowCount);
        Dictionary dictionary = column.dictionary();
        int entryCount = dictionary == null
                ? deduplicateStrings(column.values().address(), rowCount)
                : renumberCodes(column.values(), dictionary, rowCount);
        if (entryCount == TOO_MANY_ENTRIES) {
            return writeStrings(clearNullStrings(column, rowCount), rowCount, flagsAddress, target);
        }
        BatchEncoder.addFlag(flagsAddress, FrameFormat.HAS_DICTIONARY);
        NativeMemory.setInt(target, entryCount);
        return writeStrings(
                entries.address(),
                entryCount,
                flagsAddress,
                integerEncoder.encode(words.address(), rowCount, target + 4));
    }

    private long writeStrings(long strings, int count, long flagsAddress, long target) {
        boolean mayHavePrefix =
                count >= PREFIX_SAMPLE_SIZE && findPrefixLength(strings, PREFIX_SAMPLE_SIZE) >= MIN_PREFIX_LENGTH;
        int prefixLength = mayHavePrefix ? findPrefixLength(strings, count) : 0;
        if (prefixLength < MIN_PREFIX_LENGTH) {
            return writeSuffixes(strings, count, 0, flagsAddress, target);
        }
        BatchEncoder.addFlag(flagsAddress, FrameFormat.HAS_PREFIX);
        NativeMemory.setByte(target, (byte) prefixLength);
        NativeMemory.copy(NativeMemory.getLong(strings), target + 1, prefixLength);
        return writeSuffixes(strings, count, prefixLength, flagsAddress, target + 1 + prefixLength);
    }

    /** Returns the length of the common prefix of {@code count} strings, up to two words. */
    private static int findPrefixLength(long strings, int count) {
        long firstWord = NativeMemory.getLong(NativeMemory.getLong(strings));
        long secondWord = NativeMemory.getLong(NativeMemory.getLong(strings) + 8);
        long firstDifferences = 0;
        long secondDifferences = 0;
        int maxLength = FrameFormat.MAX_PREFIX_LENGTH;
        for (int index = 0; index < count; index++) {
            long address = NativeMemory.getLong(strings + 16L * index);
            firstDifferences |= NativeMemory.getLong(address) ^ firstWord;
            secondDifferences |= NativeMemory.getLong(address + 8) ^ secondWord;
            maxLength = Math.min(maxLength, NativeMemory.getInt(strings + 16L * index + 8));
        }
        int equalBitCount = firstDifferences != 0
                ? Long.numberOfTrailingZeros(firstDifferences)
                : Long.SIZE + Long.numberOfTrailingZeros(secondDifferences);
        return Math.min(maxLength, equalBitCount / 8);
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

    /**
     * Fills {@code words} and {@code entries} from flat strings with few values, such as those that a decoder took from
     * a dictionary. Returns the number of entries, or {@link #TOO_MANY_ENTRIES}.
     */
    private int deduplicateStrings(long strings, int rowCount) {
        int maxEntryCount = Math.min(MAX_DETECTED_ENTRY_COUNT, rowCount / MIN_ROWS_PER_DETECTED_ENTRY);
        slots = memory.grow(slots, 2L * SLOT_COUNT);
        slots.fill((byte) 0);
        int entryCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long address = NativeMemory.getLong(strings + 16L * row);
            int length = NativeMemory.getInt(strings + 16L * row + 8);
            long slot = findSlot(slots.address(), entries.address(), address, length);
            if (NativeMemory.getShort(slot) == 0) {
                if (entryCount == maxEntryCount) {
                    return TOO_MANY_ENTRIES;
                }
                entries.setLong(2L * entryCount, address);
                entries.setLong(2L * entryCount + 1, length);
                NativeMemory.setShort(slot, (short) ++entryCount);
            }
            NativeMemory.setLong(words.address() + 8L * row, NativeMemory.getShort(slot) - 1L);
        }
        return entryCount;
    }

    /**
     * Returns the address of the slot that holds the string, or else of a free one. Up to 16 bytes, the first and the last
     * word identify a string of a given length, so that no branch depends on the exact length.
     */
    private static long findSlot(long slots, long entries, long address, int length) {
        long firstWord = readFirstWord(address, length);
        long lastWord = readLastWord(address, length);
        long hash = length <= 16 ? Hashing.combine(firstWord, lastWord) : Strings.hash(address, length);
        for (long index = hash; ; index++) {
            long slot = slots + 2 * (index & (SLOT_COUNT - 1));
            int code = NativeMemory.getShort(slot) - 1;
            if (code < 0) {
                return slot;
            }
            long entryAddress = NativeMemory.getLong(entries + 16L * code);
            if (NativeMemory.getInt(entries + 16L * code + 8) == length
                    && readFirstWord(entryAddress, length) == firstWord
                    && readLastWord(entryAddress, length) == lastWord
                    && (length <= 16 || Strings.areEqual(entryAddress, address, length))) {
                return slot;
            }
        }
    }

    private static long readFirstWord(long address, int length) {
        return NativeMemory.getLong(address) & Packing.getMask(Math.min(8, length));
    }

    private static long readLastWord(long address, int length) {
        return length > 8 ? NativeMemory.getLong(address + length - 8) : 0;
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

    private long writeSuffixes(long strings, int count, int prefixLength, long flagsAddress, long target) {
        extractLengths(strings, count, prefixLength, words.address());
        long bytesAddress = integerEncoder.encode(words.address(), count, target) + 4;
        long endAddress = Strings.concatenate(strings, count, prefixLength, bytesAddress);
        NativeMemory.setInt(bytesAddress - 4, (int) (endAddress - bytesAddress));
        if (!NibblePacking.tryPack(new Buffer(bytesAddress, endAddress - bytesAddress))) {
            return endAddress;
        }
        BatchEncoder.addFlag(flagsAddress, FrameFormat.HAS_NIBBLES);
        return bytesAddress + NibblePacking.getPackedSize(endAddress - bytesAddress);
    }

    private static void extractLengths(long strings, int count, int prefixLength, long lengths) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(lengths + 8L * index, NativeMemory.getLong(strings + 16L * index + 8) - prefixLength);
        }
    }
}
