package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.external.CsvLayout;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.plan.external.FileFormat;
import dev.zaffre.storage.file.ColumnNames;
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
import org.jspecify.annotations.Nullable;

/** Infers the delimiter, the title lines and the header of a CSV file from its start. It refuses what it cannot decide. */
final class CsvSniffer {
    static final int SAMPLE_SIZE = 1 << 20;

    private static final int SAMPLE_RECORD_COUNT = 1_000;
    private static final int MAX_TITLE_RECORD_COUNT = 20;
    private static final String DELIMITERS = ",;\t|";
    private static final Pattern DELIMITER_LINE = Pattern.compile("\"?sep=(\\p{ASCII})\"?(\r\n|\r|\n)");
    private static final Pattern LINE_END = Pattern.compile("\r\n|\r|\n");

    /** Text that is far more likely to be a value than the name of a column: an address, a URL or a code. */
    private static final Pattern VALUE_TEXT = Pattern.compile("(?s).*(\\w@\\w|://|\\d{4}).*|\\d.*");

    private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

    /** The layout of a file, and the position of its first row. The header gives the columns at {@code unnamedIndexes} no name. */
    record Start(CsvLayout layout, int offset, long line, Set<Integer> unnamedIndexes) {}

    private record Line(List<String> fields, long number) {
        long countValues() {
            return fields.stream().filter(field -> !field.isBlank()).count();
        }
    }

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
    private final String encoding;

    private final byte[] sample;
    private final String text;
    private final int textOffset;

    CsvSniffer(FileFormat.Csv format, String encoding, byte[] sample) {
        options = format.options();
        tableColumnNames = format.tableColumnNames();
        this.encoding = encoding;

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
            long line = !Boolean.TRUE.equals(options.hasHeader()) ? firstLine : findLineAfter(lines, 0);
            return createStart(reading, tableColumnNames, line, Set.of());
        }
        int firstIndex = findFirstRecord(reading);
        if (firstIndex < 0) {
            return createStart(reading, List.of(), findLineAfter(List.of(), 0), Set.of());
        }
        Line first = lines.get(firstIndex);
        if (!hasHeader(first, lines.subList(firstIndex + 1, lines.size()))) {
            return createStart(reading, nameByPosition(first), first.number(), Set.of());
        }
        if (options.hasHeader() == null) {
            refuseSecondHeader(lines.subList(firstIndex + 1, lines.size()));
        }
        Set<Integer> unnamedIndexes = new HashSet<>();
        List<String> names = readNames(first, unnamedIndexes);
        return createStart(reading, names, findLineAfter(lines, firstIndex), unnamedIndexes);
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
        return lines.getFirst().fields().size() == 1 && (reading.getConsistency() < 0.5 || findTitleEnd(reading) < 0);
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
                options.keepsEmptyRows(),
                List.of());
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
    private int findFirstRecord(Reading reading) {
        int titleEnd = options.skippedLineCount() == null ? findTitleEnd(reading) : -1;
        int index = titleEnd >= 0 ? titleEnd : Iterables.indexOf(reading.lines(), line -> line.countValues() > 0);
        if (index < 0
                && !text.substring(findLineStart(text, 1L + requireNonNullElse(options.skippedLineCount(), 0)))
                        .isBlank()) {
            throw CsvText.createError(
                    1, "the first record has a quote that is not closed, or text after a closing quote");
        }
        return index;
    }

    /** Returns the index of a complete header that follows only title lines, or -1. */
    private int findTitleEnd(Reading reading) {
        List<Line> lines = reading.lines();
        for (int index = 0; index < Math.min(lines.size(), MAX_TITLE_RECORD_COUNT); index++) {
            Line line = lines.get(index);
            if (line.countValues() > 1 && line.fields().size() == reading.fieldCount()) {
                boolean followsTitle = lines.subList(0, index).stream().anyMatch(title -> title.countValues() > 0);
                // Without evidence that this line is a header, the earlier ones may be rows.
                return followsTitle
                                && !Boolean.FALSE.equals(options.hasHeader())
                                && (Boolean.TRUE.equals(compareTypes(line, lines.subList(index + 1, lines.size())))
                                        || (lines.get(index - 1).countValues() == 0
                                                && line.countValues() == reading.fieldCount()))
                        ? index
                        : -1;
            }
        }
        return -1;
    }

    private boolean hasHeader(Line first, List<Line> rest) {
        if (options.hasHeader() != null) {
            return options.hasHeader();
        }
        if (first.fields().stream()
                .anyMatch(field ->
                        ColumnNames.findName(tableColumnNames, field.strip()).isPresent())) {
            return true;
        }
        Boolean differsInType = compareTypes(first, rest);
        List<String> values = first.fields().stream()
                .map(String::strip)
                .filter(field -> !field.isEmpty())
                .toList();
        boolean hasLabel = values.stream().anyMatch(value -> !CsvValues.isTyped(value));
        boolean recurs = IntStream.range(0, first.fields().size())
                .anyMatch(index -> !first.fields().get(index).isBlank()
                        && listValues(rest, index, first.fields().size())
                                .anyMatch(first.fields().get(index)::equals));
        if (Boolean.TRUE.equals(differsInType)
                || (differsInType == null
                        && !recurs
                        && hasLabel
                        && values.stream().noneMatch(VALUE_TEXT.asMatchPredicate()))) {
            return true;
        }
        // A table of numbers may have years or dates as its names.
        boolean mayNamePeriods = !recurs
                && values.stream()
                                .filter(value -> YEAR.matcher(value).matches())
                                .count()
                        > 1
                && rest.stream().flatMap(line -> line.fields().stream()).noneMatch(YEAR.asMatchPredicate());
        if (!mayNamePeriods && (differsInType != null || !hasLabel)) {
            return false;
        }
        throw CsvText.createError(
                first.number(), "it may be a header or a row. Pass the option header=true or header=false");
    }

    /** Loading a line of names or units would make text of every column of numbers. In a single column, titles look like a header. */
    private void refuseSecondHeader(List<Line> followingLines) {
        List<Line> lines =
                followingLines.stream().filter(line -> line.countValues() > 0).toList();
        int firstTypedIndex = Iterables.indexOf(
                lines,
                line -> line.fields().stream()
                        .map(String::strip)
                        .anyMatch(field -> !field.isEmpty() && CsvValues.isTyped(field)));
        if (firstTypedIndex < 1 || firstTypedIndex > MAX_TITLE_RECORD_COUNT) {
            return;
        }
        Line second = lines.get(firstTypedIndex - 1);
        List<Line> rest = lines.subList(firstTypedIndex, lines.size());
        if (rest.size() > 1 && Boolean.TRUE.equals(compareTypes(second, rest))) {
            throw CsvText.createError(
                    second.number(),
                    "it may be a row or a second line of the header. Pass the option header=true to load it, or skip_lines="
                            + (second.number() - 1) + " to take the names from it");
        }
    }

    /** Returns whether {@code first} has text in a column of numbers, dates or booleans; null if it has no value in such a column. */
    private @Nullable Boolean compareTypes(Line first, List<Line> rest) {
        Boolean differs = null;
        for (int index = 0; index < first.fields().size(); index++) {
            List<String> values = listValues(rest, index, first.fields().size())
                    .filter(value -> !CsvValues.isMissing(value.strip()) && !value.equals(options.nullText()))
                    .toList();
            String value = first.fields().get(index).strip();
            if (!values.isEmpty()
                    && !CsvValues.isMissing(value)
                    && !value.equals(options.nullText())
                    && values.stream().allMatch(other -> CsvValues.isTyped(other.strip()))) {
                differs = Boolean.TRUE.equals(differs) || !CsvValues.isTyped(value);
            }
        }
        return differs;
    }

    private static Stream<String> listValues(List<Line> lines, int index, int fieldCount) {
        return lines.stream()
                .filter(line -> line.fields().size() == fieldCount)
                .map(line -> line.fields().get(index));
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

    /** Returns the line that follows the record at {@code index}. */
    private long findLineAfter(List<Line> lines, int index) {
        if (index >= lines.size()) {
            return 1 + text.lines().count();
        }
        Line line = lines.get(index);
        return line.number()
                + 1
                + line.fields().stream()
                        .mapToLong(field -> LINE_END.matcher(field).results().count())
                        .sum();
    }

    private Start createStart(Reading reading, List<String> names, long line, Set<Integer> unnamedIndexes) {
        CsvLayout layout = reading.layout();
        // Latin-1 has one character for each byte.
        String bytes = new String(sample, textOffset, sample.length - textOffset, StandardCharsets.ISO_8859_1);
        int offset = textOffset + findLineStart(bytes, line);
        if (offset == SAMPLE_SIZE) {
            throw CsvText.createError(1, "the file has no row in its first " + Units.formatSize(SAMPLE_SIZE));
        }
        return new Start(
                new CsvLayout(
                        encoding,
                        layout.delimiter(),
                        layout.quote(),
                        layout.nullText(),
                        layout.skipsInitialSpace(),
                        layout.keepsEmptyRows(),
                        names),
                offset,
                line,
                unnamedIndexes);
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
