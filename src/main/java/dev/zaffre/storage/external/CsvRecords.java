package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.zaffre.plan.external.CsvLayout;
import java.io.CharArrayReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses the records of a block of CSV text. */
final class CsvRecords {
    static final String ENCODING_ERROR =
            "the text is not UTF-8. Name its charset with the option encoding, such as encoding=windows-1252";

    /** Each of several concatenated files may start with a byte order mark. */
    private static final CharMatcher NAME_PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

    /** Takes the rows of a block. */
    interface RowConsumer {
        /** A field is null for NULL. The list is valid during the call. */
        void acceptRow(List<@Nullable String> fields, long line);

        /** Takes a skipped line that has an empty field for each column, and so may be a row of NULLs. */
        default void acceptEmptyRow(long line) {}
    }

    private CsvRecords() {}

    /** Passes each row to {@code consumer}. It throws INVALID_VALUE with the line of a malformed record. */
    static void parseBlock(
            CsvText.Block block, CsvLayout layout, SkippedLines.Builder skippedLines, RowConsumer consumer) {
        int columnCount = layout.columnNames().size();
        // The header has no name for a column that is named by its index.
        List<String> header = Streams.mapWithIndex(
                        layout.columnNames().stream(), (name, index) -> name.equals("_c" + index) ? "" : name)
                .toList();
        Set<String> names = new HashSet<>(header);
        parseRecords(decodeText(block), block.firstLine(), layout, (fields, line) -> {
            boolean isEmpty = fields.getFirst() == null && Iterables.all(fields, Objects::isNull);
            boolean isBlankLine = fields.size() == 1
                    && (isEmpty || requireNonNull(fields.getFirst()).isBlank());
            // A blank line is the NULL of a file with one column.
            if (columnCount > 1 && (isBlankLine || isEmpty) && !layout.keepsEmptyRows()) {
                skippedLines.addRange(SkippedLines.Reason.EMPTY, line, line + 1);
                if (fields.size() == columnCount) {
                    consumer.acceptEmptyRow(line);
                }
                return;
            }
            if (fields.size() != columnCount) {
                throw CsvText.createError(
                        line,
                        "the record has %d fields, but the file has %d columns, with the delimiter %s"
                                .formatted(fields.size(), columnCount, describeDelimiter(layout.delimiter())));
            }
            if (layout.skipsRepeatedHeaders() && !isEmpty && names.contains(trimName(fields.getFirst()))) {
                if (repeatsNames(fields, header)) {
                    skippedLines.addRange(SkippedLines.Reason.REPEATED_HEADER, line, line + 1);
                    return;
                }
                if (names.equals(fields.stream().map(CsvRecords::trimName).collect(Collectors.toSet()))) {
                    throw CsvText.createError(line, "it has the names of the header in another order");
                }
            }
            consumer.acceptRow(fields, line);
        });
    }

    /** Returns whether {@code fields} are those of {@code header}, which has as many, as in a concatenation of files. */
    static boolean repeatsNames(List<? extends @Nullable String> fields, List<String> header) {
        return IntStream.range(0, header.size())
                .allMatch(index -> trimName(fields.get(index)).equals(trimName(header.get(index))));
    }

    private static String trimName(@Nullable String field) {
        return field == null ? "" : NAME_PADDING.trimFrom(field);
    }

    /** Passes every record to {@code consumer}, whatever its number of fields. */
    static void parseRecords(Reader text, long firstLine, CsvLayout layout, RowConsumer consumer) {
        FieldCollector collector = new FieldCollector(layout);
        try (CsvReader<FieldCollector> reader = CsvReader.builder()
                .fieldSeparator(layout.delimiter())
                .quoteCharacter(layout.quote())
                .skipEmptyLines(false)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(layout.skipsInitialSpace())
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .maxBufferSize(2 * CsvText.MAX_RECORD_SIZE)
                .build(collector, text)) {
            for (FieldCollector record : reader) {
                consumer.acceptRow(record.fields, firstLine - 1 + record.line);
            }
        } catch (CsvParseException e) {
            throw CsvText.createError(
                    firstLine - 1 + collector.line,
                    "a quoted field does not end with its closing quote; a quote within it must be doubled");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String describeDelimiter(char delimiter) {
        return delimiter == '\t' ? "tab" : "'" + delimiter + "'";
    }

    private static Reader decodeText(CsvText.Block block) {
        ByteBuffer bytes = ByteBuffer.wrap(block.bytes(), 0, block.length());
        CharBuffer characters = CharBuffer.allocate(block.length());
        if (UTF_8.newDecoder().decode(bytes, characters, true).isError()) {
            throw CsvText.createError(
                    block.firstLine() - 1 + (characters.flip() + ".").lines().count(), ENCODING_ERROR);
        }
        return new CharArrayReader(characters.array(), 0, characters.position());
    }

    /** Tells NULL from a quoted field with the same text. */
    private static final class FieldCollector extends AbstractBaseCsvCallbackHandler<FieldCollector> {
        private final List<@Nullable String> fields = new ArrayList<>();
        private final CsvLayout layout;
        private long line;

        FieldCollector(CsvLayout layout) {
            this.layout = layout;
        }

        @Override
        protected void handleBegin(long startingLine) {
            line = startingLine;
            fields.clear();
        }

        @Override
        protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
            int skippedCount =
                    layout.skipsInitialSpace() && index > 0 && !isQuoted && length > 0 && buffer[offset] == ' ' ? 1 : 0;
            String text = new String(buffer, offset + skippedCount, length - skippedCount);
            fields.add(!isQuoted && text.equals(layout.nullText()) ? null : text);
        }

        @Override
        protected void handleEmpty() {
            fields.add(layout.nullText().isEmpty() ? null : "");
        }

        @Override
        protected FieldCollector buildRecord() {
            return this;
        }
    }
}
