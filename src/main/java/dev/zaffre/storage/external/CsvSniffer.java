package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.external.CsvLayout;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.storage.external.CsvHeaders.Line;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Infers the delimiter, the title lines and the header of a CSV file from its start. It refuses what it cannot decide. */
final class CsvSniffer {
    static final int SAMPLE_SIZE = 1 << 20;

    private static final int SAMPLE_RECORD_COUNT = 1_000;
    private static final String MALFORMED_START_ERROR =
            "the first record has a quote that is not closed, or text after a closing quote";
    private static final String DELIMITERS = ",;\t|";
    private static final Pattern DELIMITER_LINE = Pattern.compile("\"?sep=(\\p{ASCII})\"?(\r\n|\r|\n)");
    private static final Pattern LINE_END = Pattern.compile("\r\n|\r|\n");

    /** The layout of a file, and the position of its first row. The header gives the columns at {@code unnamedIndexes} no name. */
    record Start(CsvLayout layout, int offset, long line, Set<Integer> unnamedIndexes) {}

    /** The records of the sample for one delimiter, of which {@code matchCount} have the usual {@code fieldCount}. */
    private record Reading(CsvLayout layout, List<Line> lines, int fieldCount, int matchCount) {
        double getConsistency() {
            return (double) matchCount
                    / Math.max(
                            1,
                            lines.stream()
                                    .filter(line -> line.countValues() > 0)
                                    .count());
        }
    }

    private final CsvOptions options;
    private final List<String> tableColumnNames;
    private final CsvHeaders headers;
    private final SkippedLines.Builder skippedLines;
    private final String encoding;
    private final boolean keepsEmptyRows;

    private final byte[] sample;
    private final String text;
    private final int textOffset;

    CsvSniffer(
            FileFormat.Csv format,
            String encoding,
            boolean keepsEmptyRows,
            byte[] sample,
            SkippedLines.Builder skippedLines) {
        options = format.options();
        tableColumnNames = format.tableColumnNames();
        headers = new CsvHeaders(options, tableColumnNames);
        this.skippedLines = skippedLines;
        this.encoding = encoding;
        this.keepsEmptyRows = keepsEmptyRows;

        this.sample = sample;
        String decoded = new String(sample, UTF_8);
        textOffset = decoded.startsWith("\uFEFF") ? "\uFEFF".getBytes(UTF_8).length : 0;
        text = decoded.substring(textOffset > 0 ? 1 : 0);
    }

    Start findStart() {
        Matcher declaration = DELIMITER_LINE.matcher(text);
        boolean declaresDelimiter = !options.isStrict() && declaration.lookingAt();
        String delimiter =
                options.delimiter() == null && declaresDelimiter ? declaration.group(1) : options.delimiter();
        long firstLine = 1L + requireNonNullElse(options.skippedLineCount(), declaresDelimiter ? 1 : 0);
        Reading reading = delimiter != null ? readSample(delimiter.charAt(0), firstLine) : chooseReading(firstLine);
        List<Line> lines = reading.lines();
        if (options.isStrict()) {
            if (!Boolean.TRUE.equals(options.hasHeader()) || text.isEmpty()) {
                return createStart(reading.layout().withHeader(tableColumnNames, false), firstLine, Set.of());
            }
            if (lines.isEmpty()) {
                throw CsvText.createError(firstLine, MALFORMED_START_ERROR);
            }
            return createStart(
                    reading.layout().withHeader(tableColumnNames, false), findLineAfter(lines.getFirst()), Set.of());
        }
        int firstIndex = findFirstRecord(reading, firstLine);
        if (firstIndex < 0) {
            return startAtRow(reading.layout(), 1 + text.lines().count());
        }
        Line first = lines.get(firstIndex);
        List<Line> rest = lines.subList(firstIndex + 1, lines.size());
        if (!headers.hasHeader(first, rest)) {
            // The earlier lines have no value, so those with as many fields may be rows of NULLs.
            while ((keepsEmptyRows || options.infersEmptyRows())
                    && firstIndex > 0
                    && lines.get(firstIndex - 1).fields().size()
                            == first.fields().size()) {
                firstIndex--;
            }
            return startAtRow(
                    reading.layout().withHeader(nameByPosition(first), false),
                    lines.get(firstIndex).number());
        }
        if (options.hasHeader() == null) {
            headers.refuseSecondHeader(rest);
        }
        skippedLines.addRange(SkippedLines.Reason.TITLE, 1, first.number());
        skippedLines.addRange(SkippedLines.Reason.HEADER, first.number(), findLineAfter(first));
        Set<Integer> unnamedIndexes = new HashSet<>();
        List<String> names = readNames(first, unnamedIndexes);
        return createStart(reading.layout().withHeader(names, true), findLineAfter(first), unnamedIndexes);
    }

    private Start startAtRow(CsvLayout layout, long line) {
        skippedLines.addRange(SkippedLines.Reason.TITLE, 1, line);
        return createStart(layout, line, Set.of());
    }

    private Reading chooseReading(long firstLine) {
        List<Reading> readings = DELIMITERS
                .chars()
                .filter(delimiter -> delimiter != options.quote())
                .mapToObj(delimiter -> readSample((char) delimiter, firstLine))
                .filter(reading -> reading.fieldCount() > 1)
                // A single column may have a delimiter in its values, but its header then lacks it.
                .filter(reading -> !isSingleColumn(reading))
                .sorted(Comparator.comparingDouble(Reading::getConsistency).reversed())
                .toList();
        if (readings.isEmpty()) {
            // The delimiter of a single column must not occur outside quotes.
            return Stream.of(',', '\t', '\u001f')
                    .map(delimiter -> readSample(delimiter, firstLine))
                    .filter(reading -> reading.fieldCount() == 1)
                    .findFirst()
                    .orElseGet(() -> readSample(',', firstLine));
        }
        Reading best = readings.getFirst();
        List<Reading> tied = readings.stream()
                .filter(reading -> reading.getConsistency() == best.getConsistency())
                .toList();
        // A tab is never part of a value by accident.
        Reading tabs = Iterables.find(tied, reading -> reading.layout().delimiter() == '\t', null);
        if (tabs == null && tied.size() > 1) {
            throw CsvText.createError(
                    firstLine,
                    "the delimiter may be %s or %s. Name it with the option delimiter"
                            .formatted(
                                    CsvRecords.describeDelimiter(best.layout().delimiter()),
                                    CsvRecords.describeDelimiter(
                                            tied.get(1).layout().delimiter())));
        }
        return requireNonNullElse(tabs, best);
    }

    private boolean isSingleColumn(Reading reading) {
        List<Line> lines =
                reading.lines().stream().filter(line -> line.countValues() > 0).toList();
        return lines.getFirst().fields().size() == 1
                && (reading.getConsistency() < 0.5
                        || headers.findLaterHeader(reading.lines(), reading.fieldCount()) < 0);
    }

    private Reading readSample(char delimiter, long firstLine) {
        Reading plain = readSample(delimiter, firstLine, false);
        if (options.isStrict()) {
            return plain;
        }
        Reading spaced = readSample(delimiter, firstLine, true);
        List<String> rawLines = text.lines()
                .skip(firstLine - 1)
                .filter(line -> line.indexOf(delimiter) >= 0)
                .limit(2)
                .toList();
        boolean hasSpaces = !rawLines.isEmpty()
                && spaced.fieldCount() > 1
                && rawLines.stream()
                        .allMatch(line -> Pattern.compile(Pattern.quote(String.valueOf(delimiter)) + " ")
                                        .matcher(line)
                                        .results()
                                        .count()
                                >= spaced.fieldCount() - 1)
                && !Pattern.compile(Pattern.quote(String.valueOf(delimiter)) + "[^ ]")
                        .matcher(rawLines.getFirst())
                        .find();
        return hasSpaces ? spaced : plain;
    }

    private Reading readSample(char delimiter, long firstLine, boolean skipsInitialSpace) {
        CsvLayout layout = new CsvLayout(
                encoding,
                delimiter,
                options.quote(),
                options.nullText(),
                skipsInitialSpace,
                keepsEmptyRows,
                List.of(),
                /* skipsRepeatedHeaders= */ false);
        List<Line> lines = new ArrayList<>();
        String records =
                text.substring(findLineStart(text, firstLine), findLineStart(text, firstLine + SAMPLE_RECORD_COUNT));
        try {
            CsvRecords.parseRecords(
                    new StringReader(records),
                    firstLine,
                    layout,
                    (fields, number) -> lines.add(new Line(
                            fields.stream()
                                    .map(field -> requireNonNullElse(field, options.nullText()))
                                    .toList(),
                            number)));
        } catch (ZaffreException _) {
            // The sample may end within a record, and the pass over the file reports any other error.
        }
        Multiset<Integer> fieldCounts = HashMultiset.create();
        lines.stream()
                .filter(line -> line.countValues() > 0)
                .forEach(line -> fieldCounts.add(line.fields().size()));
        // In a short file, the titles may outnumber the rows.
        int fieldCount = fieldCounts.elementSet().stream()
                .max(Comparator.comparing((Integer count) -> count > 1)
                        .thenComparingInt(fieldCounts::count)
                        .thenComparingInt(count -> count))
                .orElse(1);
        return new Reading(layout, lines, fieldCount, fieldCounts.count(fieldCount));
    }

    /** Returns the index of the header or of the first row, or -1 if the file is blank. */
    private int findFirstRecord(Reading reading, long firstLine) {
        List<Line> lines = reading.lines();
        int headerIndex =
                options.skippedLineCount() == null ? headers.findLaterHeader(lines, reading.fieldCount()) : -1;
        if (headerIndex >= 0) {
            headers.requireTitles(lines, headerIndex);
            return headerIndex;
        }
        int index = Iterables.indexOf(lines, line -> line.countValues() > 0);
        if (index < 0 && !text.substring(findLineStart(text, firstLine)).isBlank()) {
            throw CsvText.createError(firstLine, MALFORMED_START_ERROR);
        }
        return index;
    }

    private List<String> nameByPosition(Line first) {
        int fieldCount = first.fields().size();
        if (tableColumnNames.isEmpty()) {
            return IntStream.range(0, fieldCount)
                    .mapToObj(index -> "_c" + index)
                    .toList();
        }
        if (tableColumnNames.size() != fieldCount) {
            throw CsvText.createError(
                    first.number(),
                    "the file has no header and %d fields, but the table has the columns %s"
                            .formatted(fieldCount, tableColumnNames));
        }
        return tableColumnNames;
    }

    private static List<String> readNames(Line header, Set<Integer> unnamedIndexes) {
        List<String> names = new ArrayList<>();
        Set<String> distinctNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (String field : header.fields()) {
            String name = CharMatcher.whitespace().trimFrom(field);
            if (name.indexOf('\uFFFD') >= 0 || name.indexOf('\0') >= 0) {
                throw CsvText.createError(header.number(), CsvRecords.ENCODING_ERROR);
            }
            if (name.isEmpty()) {
                unnamedIndexes.add(names.size());
                name = "_c" + names.size();
            }
            if (!distinctNames.add(name)) {
                throw CsvText.createError(header.number(), "the header has two columns named " + name);
            }
            names.add(name);
        }
        return names;
    }

    /** Returns the number of the line that follows the record. */
    private static long findLineAfter(Line line) {
        return line.number()
                + 1
                + line.fields().stream()
                        .mapToLong(field -> LINE_END.matcher(field).results().count())
                        .sum();
    }

    private Start createStart(CsvLayout layout, long line, Set<Integer> unnamedIndexes) {
        // Latin-1 has one character for each byte.
        String bytes = new String(sample, textOffset, sample.length - textOffset, StandardCharsets.ISO_8859_1);
        int offset = textOffset + findLineStart(bytes, line);
        if (offset == SAMPLE_SIZE) {
            throw CsvText.createError(1, "the file has no row in its first " + Units.formatSize(SAMPLE_SIZE));
        }
        return new Start(layout, offset, line, unnamedIndexes);
    }

    private static int findLineStart(String content, long line) {
        return line == 1
                ? 0
                : LINE_END.matcher(content)
                        .results()
                        .skip(line - 2)
                        .findFirst()
                        .map(MatchResult::end)
                        .orElse(content.length());
    }
}
