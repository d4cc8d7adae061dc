package dev.zaffre.storage.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Utf8;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.Units;
import dev.zaffre.memory.NativeMemory;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes COPY's text and CSV formats by PostgreSQL's rules. Each value stays text. */
final class TextCopyDecoder implements CopyDecoder {

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private final CopyOptions options;
    private final List<Column> targets;
    private final byte[] nullBytes;
    private byte[] line = new byte[256];
    private byte[] field = new byte[256];
    private int lineLength;
    private int fieldLength;
    private long lineNumber = 1;

    /** That of the first line, which all others must have. */
    private @Nullable String lineEnding;

    private boolean isInQuotes;
    private boolean followsEscape;
    private boolean followsReturn;
    private boolean hasEnded;

    TextCopyDecoder(CopyOptions options, List<Column> targets) {
        this.options = options;
        this.targets = targets;
        nullBytes = options.nullText().getBytes(UTF_8);
    }

    @Override
    public List<Type> listTypes() {
        return Collections.nCopies(targets.size(), Type.VARCHAR);
    }

    @Override
    public void decodeBytes(byte[] bytes, List<VectorBuilder> columns) {
        for (byte next : bytes) {
            if (followsReturn) {
                followsReturn = false;
                endLine(next == '\n' ? "\r\n" : "\r", columns);
                if (next == '\n') {
                    continue;
                }
            }
            if ((next == '\n' || next == '\r') && !isInQuotes && !followsEscape) {
                followsReturn = next == '\r';
                if (!followsReturn) {
                    endLine("\n", columns);
                }
            } else {
                appendToLine(next);
            }
        }
    }

    @Override
    public void finishInput(List<VectorBuilder> columns) {
        if (isInQuotes) {
            throw createError("a quoted field is not terminated");
        }
        if (lineLength > 0 || followsReturn) {
            endLine(requireNonNullElse(lineEnding, "\n"), columns);
        }
    }

    @Override
    public long getBufferSize() {
        return (long) line.length + field.length;
    }

    private void appendToLine(byte next) {
        if (lineLength == line.length) {
            if (lineLength >= MAX_ROW_BYTE_COUNT) {
                throw createError("the row exceeds " + Units.formatSize(MAX_ROW_BYTE_COUNT)
                        + (isInQuotes ? " within a quoted field" : ""));
            }
            line = Arrays.copyOf(line, 2 * lineLength);
        }
        line[lineLength++] = next;
        if (!options.isCsv()) {
            followsEscape = !followsEscape && next == '\\';
        } else if (next == options.quote() && !followsEscape) {
            isInQuotes = !isInQuotes;
        } else {
            followsEscape = !followsEscape && isInQuotes && next == options.escape();
        }
    }

    private void endLine(String ending, List<VectorBuilder> columns) {
        if (lineEnding != null && !lineEnding.equals(ending)) {
            throw createError("its line ending differs from that of the first line; "
                    + (options.isCsv() ? "quote" : "escape") + " a line break in a value");
        }
        lineEnding = ending;
        if (hasEnded) {
            if (lineLength > 0) {
                throw createError("data follows the end marker \\.");
            }
        } else if (lineLength == 2 && line[0] == '\\' && line[1] == '.') {
            hasEnded = true;
        } else if (lineNumber > 1 || options.header() != CopyOptions.Header.PRESENT) {
            convertLine();
            splitLine(columns);
        }
        lineLength = 0;
        lineNumber++;
    }

    private void convertLine() {
        if (!options.charset().equals(UTF_8)) {
            try {
                byte[] converted = options.charset()
                        .newDecoder()
                        .decode(ByteBuffer.wrap(line, 0, lineLength))
                        .toString()
                        .getBytes(UTF_8);
                line = Arrays.copyOf(converted, Math.max(converted.length, line.length));
                lineLength = converted.length;
            } catch (CharacterCodingException e) {
                throw new PostgresException(
                        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                        "COPY, line " + lineNumber + ": the text is not " + options.charset(),
                        e);
            }
        }
        if (field.length < lineLength) {
            field = new byte[line.length];
        }
    }

    private void splitLine(List<VectorBuilder> columns) {
        boolean hasMark = lineNumber == 1 && lineLength >= 3 && Arrays.equals(line, 0, 3, BYTE_ORDER_MARK, 0, 3);
        int start = hasMark ? BYTE_ORDER_MARK.length : 0;
        for (int index = 0; index < columns.size(); index++) {
            String name = targets.get(index).name();
            if (start > lineLength) {
                throw createError("it has %d fields, but no value for the column %s".formatted(index, name));
            }
            fieldLength = 0;
            int end = options.isCsv() ? readCsvField(start) : readTextField(start);
            if (!Utf8.isWellFormed(field, 0, fieldLength) || hasNul()) {
                throw new PostgresException(
                        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                        "COPY, line %d: the value of column %s is not UTF-8, or has the byte 0x00; name the file's encoding with the option ENCODING"
                                .formatted(lineNumber, name));
            }
            if (lineNumber == 1 && options.header() == CopyOptions.Header.MATCH) {
                String actual = new String(field, 0, fieldLength, UTF_8);
                if (!actual.equals(name)) {
                    throw createError("the header has \"%s\", expected \"%s\"".formatted(actual, name));
                }
            } else if (Arrays.equals(line, start, end, nullBytes, 0, nullBytes.length)) {
                columns.get(index).appendNull();
            } else if (mayBeBase64(targets.get(index).type())) {
                throw createError(Base64Fields.describeAmbiguity(name));
            } else {
                NativeMemory.copyFromArray(field, 0, columns.get(index).appendString(fieldLength), fieldLength);
            }
            start = end + 1;
        }
        if (start <= lineLength) {
            throw createError("it has more fields than the " + columns.size() + " target columns");
        }
    }

    private boolean mayBeBase64(Type type) {
        return fieldLength > 0
                && field[fieldLength - 1] == '='
                && options.isCsv()
                && type.equals(Type.VARBINARY)
                && Base64Fields.isBase64(new String(field, 0, fieldLength, UTF_8));
    }

    private boolean hasNul() {
        for (int index = 0; index < fieldLength; index++) {
            if (field[index] == 0) {
                return true;
            }
        }
        return false;
    }

    /** Copies the value to {@link #field}, and returns the index of its delimiter or of the line's end. */
    private int readCsvField(int start) {
        boolean isQuoted = false;
        int index = start;
        for (; index < lineLength && (isQuoted || line[index] != options.delimiter()); index++) {
            if (isQuoted
                    && line[index] == options.escape()
                    && index + 1 < lineLength
                    && (line[index + 1] == options.quote() || line[index + 1] == options.escape())) {
                field[fieldLength++] = line[++index];
            } else if (line[index] == options.quote()) {
                isQuoted = !isQuoted;
            } else {
                field[fieldLength++] = line[index];
            }
        }
        return index;
    }

    /** Like {@link #readCsvField}. */
    private int readTextField(int start) {
        int index = start;
        while (index < lineLength && line[index] != options.delimiter()) {
            byte next = line[index++];
            if (next != '\\') {
                field[fieldLength++] = next;
            } else if (index < lineLength) {
                index = readEscape(index);
            }
        }
        return index;
    }

    /** Reads what follows a backslash, and returns the index after it. */
    private int readEscape(int start) {
        boolean isHexadecimal = line[start] == 'x';
        int radix = isHexadecimal ? 16 : 8;
        int firstDigit = isHexadecimal ? start + 1 : start;
        int end = firstDigit;
        int value = 0;
        for (; end < Math.min(lineLength, start + 3) && Character.digit(line[end], radix) >= 0; end++) {
            value = value * radix + Character.digit(line[end], radix);
        }
        if (end > firstDigit) {
            field[fieldLength++] = (byte) value;
            return end;
        }
        int control = TextEscapes.CONTROL_ESCAPES.indexOf(line[start]);
        field[fieldLength++] = control < 0 ? line[start] : (byte) TextEscapes.CONTROL_CHARACTERS.charAt(control);
        return start + 1;
    }

    private PostgresException createError(String problem) {
        return new PostgresException(SqlState.BAD_COPY_FILE_FORMAT, "COPY, line " + lineNumber + ": " + problem);
    }
}
