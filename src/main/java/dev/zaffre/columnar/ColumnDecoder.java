package dev.zaffre.columnar;

import static dev.zaffre.columnar.FrameFormat.createCorruptionError;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes row ranges of one column of a frame. */
final class ColumnDecoder {
    /** Strings are skipped in runs of this many, which bounds the scratch space. */
    private static final int MAX_SKIPPED_COUNT = 256;

    private final Type type;
    private final MemoryContext memory;
    private final ScratchVector output;

    private final @Nullable EntryInterner interner;
    private Buffer scratch = Buffer.EMPTY;
    private int flags;
    private long bitmapAddress;
    /** Values, low words or dictionary codes. */
    private PackedLongs words = PackedLongs.ZEROS;

    private PackedLongs highWords = PackedLongs.ZEROS;
    private PackedLongs lengths = PackedLongs.ZEROS;
    private Buffer stringBytes = Buffer.EMPTY;
    private Buffer prefix = Buffer.EMPTY;
    private Buffer unpackedBytes = Buffer.EMPTY;
    private Buffer prefixedBytes = Buffer.EMPTY;
    private Buffer entries = Buffer.EMPTY;
    private int entryCount;

    /** The dictionary that has the open frame's entries, if any, and the code of each entry in it. */
    private @Nullable Dictionary dictionary;

    private Buffer entryCodes = Buffer.EMPTY;
    /** The string after the last decoded range, and the address of its bytes. */
    private int nextStringIndex;

    private long nextStringAddress;

    ColumnDecoder(Type type, MemoryContext memory, @Nullable EntryInterner interner) {
        this.interner = interner;
        this.type = type;
        this.memory = memory;
        this.output = new ScratchVector(type, memory);
    }

    void open(FrameReader reader, int rowCount) {
        flags = reader.readByte();
        dictionary = null;
        bitmapAddress = reader.skipBytes(hasFlag(FrameFormat.HAS_NULLS) ? FrameFormat.getBitmapSize(rowCount) : 0);
        if (type.getLayout() != Layout.STRING) {
            words = PackedLongs.read(reader, rowCount);
            highWords = hasFlag(FrameFormat.HAS_HIGH_WORDS) ? PackedLongs.read(reader, rowCount) : PackedLongs.ZEROS;
        } else if (hasFlag(FrameFormat.HAS_DICTIONARY)) {
            openDictionary(reader, rowCount);
        } else {
            openStrings(reader, rowCount);
        }
    }

    Vector decode(int firstRow, int rowCount) {
        Buffer values = output.prepareValues(rowCount);
        switch (type.getLayout()) {
            case LONG, DOUBLE -> words.unpack(firstRow, rowCount, values.address());
            case INT128 -> decodeInt128(firstRow, rowCount, values.address());
            case STRING -> {
                if (hasFlag(FrameFormat.HAS_DICTIONARY)) {
                    decodeCodes(firstRow, rowCount, values.address());
                } else {
                    decodeStrings(firstRow, rowCount, values.address());
                }
            }
        }
        if (!hasFlag(FrameFormat.HAS_NULLS)) {
            return new Vector(type, values, null, dictionary);
        }
        Buffer nulls = output.prepareNulls(rowCount);
        Packing.unpackFlags(bitmapAddress, firstRow, rowCount, nulls.address());
        return new Vector(type, values, nulls, dictionary);
    }

    /** Returns true only if all text of the open frame is valid UTF-8. It reads each dictionary entry once, and no row by itself. */
    boolean isTextKnownValid() {
        if (type.kind() != Type.Kind.VARCHAR || (Strings.isAscii(prefix) && Strings.isAscii(stringBytes))) {
            return true;
        }
        return hasFlag(FrameFormat.HAS_DICTIONARY)
                && IntStream.range(0, entryCount)
                        .allMatch(entry -> Strings.findInvalidUtf8(
                                        entries.getLong(2L * entry), (int) entries.getLong(2L * entry + 1))
                                < 0);
    }

    private boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    private void openDictionary(FrameReader reader, int rowCount) {
        entryCount = reader.readInt();
        if (entryCount < 0 || entryCount > rowCount) {
            throw createCorruptionError("a dictionary has " + entryCount + " entries for " + rowCount + " rows");
        }
        words = PackedLongs.read(reader, rowCount);
        openStrings(reader, entryCount);
        entries = memory.grow(entries, 16L * entryCount);
        decodeStrings(0, entryCount, entries.address());
        if (interner != null) {
            entryCodes = memory.grow(entryCodes, 8L * entryCount);
            dictionary = interner.internEntries(entries, entryCount, rowCount, entryCodes);
        }
    }

    private void openStrings(FrameReader reader, int count) {
        int prefixLength = hasFlag(FrameFormat.HAS_PREFIX) ? reader.readByte() : 0;
        if (prefixLength > FrameFormat.MAX_PREFIX_LENGTH) {
            throw createCorruptionError("prefix length " + prefixLength + " exceeds " + FrameFormat.MAX_PREFIX_LENGTH);
        }
        prefix = new Buffer(reader.skipBytes(prefixLength), prefixLength);
        lengths = PackedLongs.read(reader, count);
        int byteCount = reader.readInt();
        if (hasFlag(FrameFormat.HAS_NIBBLES) && byteCount > 0) {
            long nibbles = reader.skipBytes(NibblePacking.getPackedSize(byteCount));
            unpackedBytes = memory.grow(unpackedBytes, byteCount);
            stringBytes = unpackedBytes.slice(0, byteCount);
            NibblePacking.unpack(nibbles, stringBytes);
        } else {
            stringBytes = new Buffer(reader.skipBytes(byteCount), byteCount);
        }
        rewindStrings();
    }

    private void rewindStrings() {
        nextStringIndex = 0;
        nextStringAddress = stringBytes.address();
    }

    private void decodeInt128(int firstRow, int rowCount, long target) {
        Packing.extendSigns(unpackToScratch(words, firstRow, rowCount), rowCount, target);
        if (hasFlag(FrameFormat.HAS_HIGH_WORDS)) {
            setHighWords(unpackToScratch(highWords, firstRow, rowCount), rowCount, target);
        }
    }

    private void decodeStrings(int firstRow, int rowCount, long target) {
        decodeSuffixes(firstRow, rowCount, target);
        if (prefix.size() > 0 && rowCount > 0) {
            long byteCount = nextStringAddress - NativeMemory.getLong(target) + prefix.size() * rowCount;
            prefixedBytes = memory.grow(prefixedBytes, byteCount);
            prependPrefix(prefix, target, rowCount, prefixedBytes.address());
        }
    }

    private void decodeSuffixes(int firstIndex, int count, long target) {
        if (firstIndex < nextStringIndex) {
            rewindStrings();
        }
        while (nextStringIndex < firstIndex) {
            int skippedCount = Math.min(MAX_SKIPPED_COUNT, firstIndex - nextStringIndex);
            nextStringAddress += sumLengths(unpackToScratch(lengths, nextStringIndex, skippedCount), skippedCount);
            nextStringIndex += skippedCount;
        }
        nextStringAddress =
                locateStrings(unpackToScratch(lengths, firstIndex, count), count, nextStringAddress, target);
        nextStringIndex += count;
        if (nextStringAddress > stringBytes.address() + stringBytes.size()) {
            throw createCorruptionError("string lengths exceed the column's " + stringBytes.size() + " bytes");
        }
    }

    private void decodeCodes(int firstRow, int rowCount, long target) {
        long codes = unpackToScratch(words, firstRow, rowCount);
        if (!areCodesValid(scratch, rowCount, entryCount)) {
            throw createCorruptionError("a code is not below the dictionary's entry count " + entryCount);
        }
        if (dictionary == null) {
            gatherEntries(codes, rowCount, entries.address(), target);
        } else {
            translateCodes(codes, rowCount, entryCodes.address(), target);
        }
    }

    private long unpackToScratch(PackedLongs packed, int firstIndex, int count) {
        scratch = memory.grow(scratch, 8L * count);
        packed.unpack(firstIndex, count, scratch.address());
        return scratch.address();
    }

    private static void setHighWords(long highWords, int rowCount, long target) {
        for (int row = 0; row < rowCount; row++) {
            NativeMemory.setLong(target + 16L * row + 8, NativeMemory.getLong(highWords + 8L * row));
        }
    }

    private static long sumLengths(long lengths, int count) {
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += NativeMemory.getLong(lengths + 8L * index) & Integer.MAX_VALUE;
        }
        return byteCount;
    }

    /** Returns the end address. No length is negative, so one check of that address covers every string. */
    private static long locateStrings(long lengths, int count, long address, long target) {
        for (int index = 0; index < count; index++) {
            long length = NativeMemory.getLong(lengths + 8L * index) & Integer.MAX_VALUE;
            NativeMemory.setLong(target + 16L * index, address);
            NativeMemory.setLong(target + 16L * index + 8, length);
            address += length;
        }
        return address;
    }

    /** Writes each of {@code strings} after a copy of {@code prefix}, from {@code address} on, and points it there. */
    private static void prependPrefix(Buffer prefix, long strings, int count, long address) {
        long firstWord = NativeMemory.getLong(prefix.address());
        long secondWord = NativeMemory.getLong(prefix.address() + 8);
        long prefixLength = prefix.size();
        for (int index = 0; index < count; index++) {
            long suffixAddress = NativeMemory.getLong(strings + 16L * index);
            int suffixLength = NativeMemory.getInt(strings + 16L * index + 8);
            NativeMemory.setLong(address, firstWord);
            NativeMemory.setLong(address + 8, secondWord);
            Strings.copy(suffixAddress, address + prefixLength, suffixLength);
            NativeMemory.setLong(strings + 16L * index, address);
            NativeMemory.setLong(strings + 16L * index + 8, prefixLength + suffixLength);
            address += prefixLength + suffixLength;
        }
    }

    private static boolean areCodesValid(Buffer codes, int rowCount, int entryCount) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            long code = codes.getLong(row);
            signs |= code | (entryCount - 1L - code);
        }
        return signs >= 0;
    }

    private static void gatherEntries(long codes, int rowCount, long entries, long target) {
        for (int row = 0; row < rowCount; row++) {
            long entry = entries + 16 * NativeMemory.getLong(codes + 8L * row);
            NativeMemory.setLong(target + 16L * row, NativeMemory.getLong(entry));
            NativeMemory.setLong(target + 16L * row + 8, NativeMemory.getLong(entry + 8));
        }
    }

    private static void translateCodes(long codes, int rowCount, long entryCodes, long target) {
        for (int row = 0; row < rowCount; row++) {
            long entry = NativeMemory.getLong(codes + 8L * row);
            NativeMemory.setLong(target + 8L * row, NativeMemory.getLong(entryCodes + 8 * entry));
        }
    }
}
