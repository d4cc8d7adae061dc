package dev.zaffre.columnar;

import static dev.zaffre.columnar.FrameFormat.createCorruptionError;

import dev.zaffre.columnar.FrameReader.PackedLongs;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/** Decodes row ranges of one column of a frame. */
final class ColumnDecoder {
    private final Type type;
    private final MemoryContext memory;
    private final ScratchVector output;

    private int flags;
    private long bitmapAddress;
    /** Values, low words or dictionary codes. */
    private PackedLongs words = PackedLongs.ZEROS;

    private PackedLongs highWords = PackedLongs.ZEROS;
    private PackedLongs lengths = PackedLongs.ZEROS;
    private Buffer stringBytes = Buffer.EMPTY;
    private Buffer entries = Buffer.EMPTY;
    private int entryCount;
    /** The string after the last decoded range, and the address of its bytes. */
    private int nextStringIndex;

    private long nextStringAddress;

    ColumnDecoder(Type type, MemoryContext memory) {
        this.type = type;
        this.memory = memory;
        this.output = new ScratchVector(type, memory);
    }

    void open(FrameReader reader, int rowCount) {
        flags = reader.readByte();
        bitmapAddress = reader.skipBytes(hasFlag(FrameFormat.HAS_NULLS) ? FrameFormat.getBitmapSize(rowCount) : 0);
        if (type.getLayout() != Layout.STRING) {
            words = reader.readPacked(rowCount);
            highWords = hasFlag(FrameFormat.HAS_HIGH_WORDS) ? reader.readPacked(rowCount) : PackedLongs.ZEROS;
        } else if (hasFlag(FrameFormat.HAS_DICTIONARY)) {
            openDictionary(reader, rowCount);
        } else {
            openStrings(reader, rowCount);
        }
    }

    Vector decode(int firstRow, int rowCount) {
        Buffer values = output.prepareValues(rowCount);
        switch (type.getLayout()) {
            case LONG, DOUBLE -> words.unpack(firstRow, rowCount, values.address(), 8);
            case INT128 -> decodeInt128(firstRow, rowCount, values.address());
            case STRING -> {
                if (hasFlag(FrameFormat.HAS_DICTIONARY)) {
                    decodeCodes(words, firstRow, rowCount, entries.address(), entryCount, values.address());
                } else {
                    decodeStrings(firstRow, rowCount, values.address());
                }
            }
        }
        if (!hasFlag(FrameFormat.HAS_NULLS)) {
            return new Vector(type, values, null, null);
        }
        Buffer nulls = output.prepareNulls(rowCount);
        Packing.unpackFlags(bitmapAddress, firstRow, rowCount, nulls.address());
        return new Vector(type, values, nulls, null);
    }

    private boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    private void openDictionary(FrameReader reader, int rowCount) {
        entryCount = reader.readInt();
        if (entryCount < 0 || entryCount > rowCount) {
            throw createCorruptionError("a dictionary has " + entryCount + " entries for " + rowCount + " rows");
        }
        words = reader.readPacked(rowCount);
        openStrings(reader, entryCount);
        entries = memory.grow(entries, 16L * entryCount);
        decodeStrings(0, entryCount, entries.address());
    }

    private void openStrings(FrameReader reader, int count) {
        lengths = reader.readPacked(count);
        int byteCount = reader.readInt();
        stringBytes = new Buffer(reader.skipBytes(byteCount), byteCount);
        rewindStrings();
    }

    private void rewindStrings() {
        nextStringIndex = 0;
        nextStringAddress = stringBytes.address();
    }

    private void decodeInt128(int firstRow, int rowCount, long target) {
        words.unpack(firstRow, rowCount, target, 16);
        if (hasFlag(FrameFormat.HAS_HIGH_WORDS)) {
            highWords.unpack(firstRow, rowCount, target + 8, 16);
        } else {
            extendSigns(target, rowCount);
        }
    }

    private void decodeStrings(int firstIndex, int count, long target) {
        if (firstIndex < nextStringIndex) {
            rewindStrings();
        }
        long firstAddress = nextStringAddress + sumLengths(lengths, nextStringIndex, firstIndex - nextStringIndex);
        nextStringAddress = locateStrings(lengths, firstIndex, count, firstAddress, target);
        nextStringIndex = firstIndex + count;
        if (nextStringAddress > stringBytes.address() + stringBytes.size()) {
            throw createCorruptionError("string lengths exceed the column's " + stringBytes.size() + " bytes");
        }
    }

    private static void extendSigns(long values, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            NativeMemory.setLong(values + 16L * row + 8, NativeMemory.getLong(values + 16L * row) >> 63);
        }
    }

    private static long sumLengths(PackedLongs lengths, int firstIndex, int count) {
        long mask = Packing.getMask(lengths.width());
        long source = lengths.getAddress(firstIndex);
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += (lengths.base() + (NativeMemory.getLong(source) & mask)) & Integer.MAX_VALUE;
            source += lengths.width();
        }
        return byteCount;
    }

    /** Returns the end address. No length is negative, so one check of that address covers every string. */
    private static long locateStrings(PackedLongs lengths, int firstIndex, int count, long address, long target) {
        long mask = Packing.getMask(lengths.width());
        long source = lengths.getAddress(firstIndex);
        for (int index = 0; index < count; index++) {
            long length = (lengths.base() + (NativeMemory.getLong(source) & mask)) & Integer.MAX_VALUE;
            NativeMemory.setLong(target + 16L * index, address);
            NativeMemory.setLong(target + 16L * index + 8, length);
            address += length;
            source += lengths.width();
        }
        return address;
    }

    private static void decodeCodes(
            PackedLongs codes, int firstRow, int rowCount, long entries, int entryCount, long target) {
        long mask = Packing.getMask(codes.width());
        long source = codes.getAddress(firstRow);
        for (int row = 0; row < rowCount; row++) {
            long code = codes.base() + (NativeMemory.getLong(source) & mask);
            if (code < 0 || code >= entryCount) {
                throw createCorruptionError("code " + code + " is not below the entry count " + entryCount);
            }
            NativeMemory.setLong(target + 16L * row, NativeMemory.getLong(entries + 16 * code));
            NativeMemory.setLong(target + 16L * row + 8, NativeMemory.getLong(entries + 16 * code + 8));
            source += codes.width();
        }
    }
}
