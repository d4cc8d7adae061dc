package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.external.CsvLayout;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;

/** The text of a CSV file as UTF-8, in blocks of whole records, which can be parsed independently. Not thread-safe. */
final class CsvText implements Closeable {
    static final int BLOCK_SIZE = 2 << 20;
    static final int MAX_RECORD_SIZE = 16 << 20;

    /** The first {@code length} of {@code bytes}, which start at {@code offset} of the text. */
    @SuppressWarnings("ArrayRecordComponent") // Blocks are not compared.
    record Block(byte[] bytes, int length, long offset, long firstLine) {}

    private final InputStream input;
    private final CsvLayout layout;
    private byte[] pending = new byte[0];
    private long offset;
    private long line;

    /** {@code input} starts with the record at {@code offset} and {@code line}. */
    CsvText(InputStream input, CsvLayout layout, long offset, long line) {
        this.input = input;
        this.layout = layout;
        this.offset = offset;
        this.line = line;
    }

    static boolean isSeekable(StoredObject object, String encoding) {
        return !isCompressed(object) && Charset.forName(encoding).equals(UTF_8);
    }

    /** Returns the charset that the byte order mark of the file names, or else UTF-8. */
    static String readEncoding(BufferedInputStream content) throws IOException {
        content.mark(Integer.BYTES);
        ByteOrderMark mark = BOMInputStream.builder()
                .setInputStream(content)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()
                .getBOM();
        content.reset();
        return mark == null ? UTF_8.name() : mark.getCharsetName();
    }

    /** The GZIPInputStream of the JDK would take a damaged header of a later member for the end of the file. */
    static BufferedInputStream decompress(StoredObject object, InputStream stored) throws IOException {
        return new BufferedInputStream(
                isCompressed(object)
                        ? GzipCompressorInputStream.builder()
                                .setInputStream(new BufferedInputStream(stored, 64 << 10))
                                .setDecompressConcatenated(true)
                                .get()
                        : stored);
    }

    static InputStream transcode(InputStream content, String encoding) throws IOException {
        Charset charset = Charset.forName(encoding);
        return charset.equals(UTF_8)
                ? content
                : ReaderInputStream.builder()
                        .setReader(new InputStreamReader(content, charset.newDecoder()))
                        .setCharset(UTF_8)
                        .get();
    }

    static ZaffreException createError(long line, String cause) {
        return new ZaffreException(ErrorCode.INVALID_VALUE, "line " + line + ": " + cause);
    }

    /** Returns null at the end of the text. */
    @Nullable
    Block readBlock() throws IOException {
        for (int capacity = Math.max(BLOCK_SIZE, 2 * pending.length); ; capacity *= 2) {
            byte[] bytes = Arrays.copyOf(pending, capacity);
            int length = pending.length + readBytes(bytes, pending.length);
            Block block = cutRecords(bytes, length, length < capacity);
            pending = Arrays.copyOfRange(bytes, block.length(), length);
            if (block.length() > 0 || length == 0) {
                return length == 0 ? null : block;
            }
            if (capacity >= MAX_RECORD_SIZE) {
                throw createError(
                        line,
                        "the record has more than " + Units.formatSize(MAX_RECORD_SIZE) + "; is a quote not closed?");
            }
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private int readBytes(byte[] target, int start) throws IOException {
        try {
            return input.readNBytes(target, start, target.length - start);
        } catch (CharacterCodingException e) {
            throw new IOException("its text is not " + layout.encoding(), e);
        }
    }

    /** A quote opens a field only at its start, so a quote within an unquoted field, as in {@code 5" nail}, is text. */
    private Block cutRecords(byte[] bytes, int length, boolean isLast) {
        byte delimiter = (byte) layout.delimiter();
        byte quote = (byte) layout.quote();
        boolean skipsSpace = layout.skipsInitialSpace();
        boolean isQuoted = false;
        boolean mayOpenQuote = true;
        int end = 0;
        long nextLine = line;
        long endLine = line;
        // The last byte may be the first half of a CRLF.
        for (int index = 0; index < (isLast ? length : length - 1); index++) {
            byte value = bytes[index];
            if (value == quote) {
                // An escaped quote closes the field and opens it again.
                boolean isSyntax = isQuoted || mayOpenQuote;
                isQuoted ^= isSyntax;
                mayOpenQuote = isSyntax;
            } else if (value == '\n' || (value == '\r' && (index + 1 == length || bytes[index + 1] != '\n'))) {
                nextLine++;
                mayOpenQuote = true;
                if (!isQuoted) {
                    end = index + 1;
                    endLine = nextLine;
                }
            } else {
                mayOpenQuote = value == delimiter || (skipsSpace && mayOpenQuote && value == ' ');
            }
        }
        if (isLast && isQuoted) {
            throw createError(endLine, "a quote is not closed");
        }
        Block block = new Block(bytes, isLast ? length : end, offset, line);
        offset += block.length();
        line = endLine;
        return block;
    }

    private static boolean isCompressed(StoredObject object) {
        return object.location().toLowerCase(Locale.ROOT).endsWith(".gz");
    }
}
