package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.storage.postgres.BinaryFormat;
import dev.zaffre.storage.postgres.CopyOptions;
import dev.zaffre.storage.postgres.TextEscapes;
import java.time.ZoneId;
import java.util.Arrays;

/** Writes CopyData messages in COPY's text or CSV format. */
final class CopyRowEncoder implements RowEncoder {
    /** Alone on a line, it would end the data for COPY FROM. */
    private static final byte[] END_MARKER = {'\\', '.'};

    private final TextFormat textFormat;
    private final CopyOptions options;
    private final byte[] nullBytes;
    private final boolean[] isSpecialByte = new boolean[256];

    CopyRowEncoder(CopyOptions options, ZoneId zone) {
        textFormat = new TextFormat(zone);
        this.options = options;
        nullBytes = options.nullText().getBytes(UTF_8);
        String specialCharacters =
                options.delimiter() + (options.isCsv() ? "\"\r\n" : "\\" + TextEscapes.CONTROL_CHARACTERS);
        specialCharacters.chars().forEach(character -> isSpecialByte[character] = true);
    }

    @Override
    public long encodeRow(Vector[] columns, int row, long address) {
        long endAddress = address + HEADER_SIZE;
        for (Vector column : columns) {
            endAddress = column.isNull(row)
                    ? BinaryFormat.writeBytes(nullBytes, endAddress)
                    : writeValue(column, row, endAddress);
            endAddress = BinaryFormat.writeByte(options.delimiter(), endAddress);
        }
        return RowEncoder.finishMessage('d', address, BinaryFormat.writeByte('\n', endAddress - 1));
    }

    /** Writes the plain text first, and replaces it in the rare case that it needs escapes or quotes. */
    private long writeValue(Vector column, int row, long address) {
        int length = (int) (textFormat.writeValue(column, row, address) - address);
        boolean isSpecial = options.isCsv()
                && (matchesBytes(address, length, nullBytes) || matchesBytes(address, length, END_MARKER));
        for (int offset = 0; offset < length; offset++) {
            isSpecial |= isSpecialByte[NativeMemory.getByte(address + offset) & 0xff];
        }
        if (!isSpecial) {
            return address + length;
        }
        byte[] text = NativeMemory.toArray(address, length);
        return options.isCsv()
                ? writeQuoted(text, address)
                : TextEscapes.writeEscaped(text, options.delimiter(), address);
    }

    private static boolean matchesBytes(long address, int length, byte[] expected) {
        return length == expected.length && Arrays.equals(NativeMemory.toArray(address, length), expected);
    }

    private static long writeQuoted(byte[] text, long address) {
        address = BinaryFormat.writeByte('"', address);
        for (byte character : text) {
            address = BinaryFormat.writeByte(
                    character, character == '"' ? BinaryFormat.writeByte('"', address) : address);
        }
        return BinaryFormat.writeByte('"', address);
    }
}
