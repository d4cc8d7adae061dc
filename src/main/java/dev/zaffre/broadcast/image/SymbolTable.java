package dev.zaffre.broadcast.image;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.List;

/**
 * Decompresses strings whose bytes are codes of symbols of 1 to 8 bytes, as in FSST (Boncz, Neumann and Leis, 2020).
 * Each string decompresses on its own, which a join's random access needs.
 */
final class SymbolTable {
    /** The code that precedes a literal byte. The symbols have the codes below it. */
    static final int ESCAPE = 255;

    /** The first {@code length} bytes of {@code word}; the others are zero. */
    record Symbol(long word, int length) {}

    private final long[] words = new long[ESCAPE + 1];
    private final int[] lengths = new int[ESCAPE + 1];

    SymbolTable(SectionCursor cursor) {
        int symbolCount = cursor.readInt(ESCAPE);
        for (int code = 0; code < symbolCount; code++) {
            words[code] = cursor.readLong();
            lengths[code] = cursor.readInt(Long.BYTES);
        }
    }

    static void write(List<Symbol> symbols, SectionCursor cursor) {
        cursor.writeLong(symbols.size());
        for (Symbol symbol : symbols) {
            cursor.writeLong(symbol.word());
            cursor.writeLong(symbol.length());
        }
    }

    /** Replaces the first {@code count} of {@code strings} by their decompressed form, which {@code scratch} owns. */
    void decodeStrings(Buffer strings, int count, ScratchVector scratch) {
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += getMaxDecodedLength(strings.getLong(2L * index), (int) strings.getLong(2L * index + 1));
        }
        long address = scratch.allocateStringBytes(byteCount);
        for (int index = 0; index < count; index++) {
            long length = decode(strings.getLong(2L * index), (int) strings.getLong(2L * index + 1), address);
            strings.setLong(2L * index, address);
            strings.setLong(2L * index + 1, length);
            address += length;
        }
    }

    private long getMaxDecodedLength(long codesAddress, int codeCount) {
        long length = 0;
        for (int index = 0; index < codeCount; index++) {
            length += Math.max(1, lengths[NativeMemory.getByte(codesAddress + index) & 0xFF]);
        }
        return length;
    }

    private long decode(long codesAddress, int codeCount, long targetAddress) {
        long length = 0;
        int index = 0;
        while (index < codeCount) {
            int code = NativeMemory.getByte(codesAddress + index++) & 0xFF;
            if (code == ESCAPE) {
                NativeMemory.setByte(targetAddress + length++, NativeMemory.getByte(codesAddress + index++));
            } else {
                NativeMemory.setLong(targetAddress + length, words[code]);
                length += lengths[code];
            }
        }
        return length;
    }
}
