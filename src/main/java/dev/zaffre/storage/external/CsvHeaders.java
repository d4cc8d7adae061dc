package dev.zaffre.storage.external;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.storage.external.CsvValues.ValueKind;
import dev.zaffre.storage.file.ColumnNames;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells the titles and the header of a CSV file from its rows. It refuses a line that could be either.
 *
 * @param tableColumnNames those of the table that the file is appended to
 */
record CsvHeaders(CsvOptions options, List<String> tableColumnNames) {
    private static final int MAX_TITLE_RECORD_COUNT = 20;

    private static final Predicate<String> IS_IDENTIFIER =
            Pattern.compile("[\\p{Ll}_][\\p{Ll}\\d_]*").asMatchPredicate();

    /** Text that is made of digits: an amount such as {@code $5} or {@code 5%}, a time, a telephone number, a hash or a UUID. */
    private static final Predicate<String> IS_CODE =
            Pattern.compile("[^\\p{L}\\d]*+\\d\\P{L}*+|[\\p{XDigit}-]{16,}+").asMatchPredicate();

    private static final Predicate<String> IS_YEAR =
            Pattern.compile("(19|20)\\d\\d").asMatchPredicate();

    /** The share of the rows with the form of a header is the probability that a first row is taken for one. */
    private static final double MAX_IDENTIFIER_ROW_FRACTION = 0.01;

    /** A record of the start of a file. */
    record Line(List<String> fields, long number) {
        long countValues() {
            return fields.stream().filter(field -> !field.isBlank()).count();
        }

        List<String> listValues() {
            return fields.stream()
                    .map(String::strip)
                    .filter(field -> !field.isEmpty())
                    .toList();
        }
    }

    /** The field of a possible header, and the values below it. */
    private record SampledColumn(String name, List<String> values) {
        /** Returns whether all values are numbers, dates or booleans. */
        boolean isTyped() {
            return !values.isEmpty() && values.stream().allMatch(CsvValues::isTyped);
        }

        /** Returns whether {@code name} is text above such values, or a date above numbers. */
        boolean differsInType() {
            return isTyped()
                    && switch (CsvValues.classifyValue(name)) {
                        case TEXT -> true;
                        case DATE ->
                            values.stream().allMatch(value -> CsvValues.classifyValue(value) == ValueKind.NUMBER);
                        case NUMBER, BOOLEAN -> false;
                    };
        }

        /** A symbol such as {@code -} or {@code ?} may stand for a missing value. */
        boolean hasEvidentName() {
            return (differsInType() || (hasOnlyCodes() && !IS_CODE.test(name)))
                    && name.codePoints().anyMatch(Character::isLetterOrDigit);
        }

        boolean matchesInType() {
            return isTyped() && CsvValues.isTyped(name) && !differsInType();
        }

        /** Returns whether {@code name} has the form of the values, and that is not free text. */
        boolean matchesInForm() {
            return matchesInType() || (hasOnlyCodes() && IS_CODE.test(name));
        }

        private boolean hasOnlyCodes() {
            return !values.isEmpty() && !isTyped() && values.stream().allMatch(IS_CODE);
        }

        boolean mayBeValue() {
            return values.isEmpty() || matchesInType() || !(isTyped() || CsvValues.isTyped(name));
        }
    }

    /** Returns the index of a header of {@code fieldCount} fields that follows other lines, or -1. */
    int findLaterHeader(List<Line> lines, int fieldCount) {
        for (int index = 0; index < Math.min(lines.size(), MAX_TITLE_RECORD_COUNT); index++) {
            Line line = lines.get(index);
            if (line.countValues() > 1 && line.fields().size() == fieldCount) {
                boolean followsText = lines.subList(0, index).stream().anyMatch(title -> title.countValues() > 0);
                // Without evidence that this line is a header, the earlier ones may be rows.
                return followsText
                                && !Boolean.FALSE.equals(options.hasHeader())
                                && (hasTypeDifference(line, lines.subList(index + 1, lines.size()))
                                        || (lines.get(index - 1).countValues() == 0
                                                && line.countValues() == fieldCount))
                        ? index
                        : -1;
            }
        }
        return -1;
    }

    /** Throws unless the lines above the one at {@code headerIndex} are prose, and so neither rows nor another header. */
    void requireTitles(List<Line> lines, int headerIndex) {
        Line header = lines.get(headerIndex);
        int typedCount = 0;
        for (int index = 0; index < headerIndex; index++) {
            Line line = lines.get(index);
            List<String> values = line.listValues();
            if (values.isEmpty()) {
                continue;
            }
            // The only delimiters of prose are punctuation, which a space follows.
            boolean isProse = line.fields().stream()
                    .dropWhile(String::isBlank)
                    .skip(1)
                    .allMatch(field -> field.isBlank() || field.startsWith(" "));
            boolean mayBeHeader = lines.get(index + 1).countValues() > 0
                    && (line.fields().getFirst().isBlank()
                            ? line.fields().size() == header.fields().size() && index + 1 == headerIndex
                            : index + 1 < headerIndex && header.listValues().containsAll(values));
            typedCount += CsvValues.isTyped(values.getFirst()) ? 1 : 0;
            if (!isProse || mayBeHeader || typedCount > 1) {
                throw CsvText.createError(
                        line.number(),
                        "it may be a title or a part of the table, and line %d looks like a header. Pass the option skip_lines=%d to skip the lines above that"
                                .formatted(header.number(), header.number() - 1));
            }
        }
    }

    /** Returns whether {@code first} is a header, or throws if it may be either that or a row. */
    boolean hasHeader(Line first, List<Line> rest) {
        if (options.hasHeader() != null) {
            return options.hasHeader();
        }
        List<SampledColumn> columns = sampleColumns(first, rest);
        if (namesTableColumns(first)
                || hasUnnamedIndex(first, rest)
                || (columns.stream().anyMatch(SampledColumn::hasEvidentName)
                        && columns.stream().noneMatch(SampledColumn::matchesInForm))
                || (hasIdentifiersAboveText(first, rest) && columns.stream().noneMatch(SampledColumn::matchesInForm))) {
            return true;
        }
        if (columns.stream().allMatch(SampledColumn::mayBeValue) && !mayBeNames(columns)) {
            return false;
        }
        refuseSecondHeader(rest);
        throw CsvText.createError(
                first.number(), "it may be a header or a row. Pass the option header=true or header=false");
    }

    private boolean namesTableColumns(Line first) {
        List<String> names = first.listValues();
        long knownCount = names.stream()
                .filter(name -> ColumnNames.findName(tableColumnNames, name).isPresent())
                .count();
        return knownCount > 0
                && (2 * knownCount > names.size() || names.stream().noneMatch(CsvValues::isTyped));
    }

    /** Returns whether {@code first} has only lower-case identifiers, unlike nearly all rows. */
    private static boolean hasIdentifiersAboveText(Line first, List<Line> rest) {
        Predicate<Line> hasIdentifiers =
                line -> line.listValues().stream().allMatch(IS_IDENTIFIER.and(value -> !CsvValues.isTyped(value)));
        List<Line> rows = rest.stream()
                .filter(line ->
                        line.countValues() > 0 && !Set.copyOf(line.listValues()).equals(Set.copyOf(first.listValues())))
                .toList();
        return hasIdentifiers.test(first)
                && rows.stream().filter(hasIdentifiers).count() <= MAX_IDENTIFIER_ROW_FRACTION * rows.size();
    }

    /** The numbers or dates of a header are one series, such as percentiles: they are adjacent and of one kind, or all are years. */
    private static boolean mayBeNames(List<SampledColumn> columns) {
        List<ValueKind> kinds = Lists.transform(columns, column -> CsvValues.classifyValue(column.name()));
        return columns.stream()
                        .map(SampledColumn::name)
                        .filter(CsvValues::isTyped)
                        .allMatch(IS_YEAR)
                || IntStream.range(0, kinds.size())
                                .filter(index -> kinds.get(index) != ValueKind.TEXT
                                        && (index == 0 || kinds.get(index) != kinds.get(index - 1)))
                                .count()
                        <= 1;
    }

    /** Loading a line of names or units would make text of every column of numbers. In a single column, titles look like a header. */
    void refuseSecondHeader(List<Line> followingLines) {
        List<Line> lines =
                followingLines.stream().filter(line -> line.countValues() > 0).toList();
        int firstTypedIndex =
                Iterables.indexOf(lines, line -> line.listValues().stream().anyMatch(CsvValues::isTyped));
        if (firstTypedIndex < 1 || firstTypedIndex > MAX_TITLE_RECORD_COUNT) {
            return;
        }
        Line second = lines.get(firstTypedIndex - 1);
        List<Line> rest = lines.subList(firstTypedIndex, lines.size());
        if (rest.size() > 1 && hasTypeDifference(second, rest)) {
            throw CsvText.createError(
                    second.number(),
                    "it may be a row or a second line of the header. Pass the option header=true to load it, or skip_lines="
                            + (second.number() - 1) + " to take the names from it");
        }
    }

    /** By default, pandas writes the index of each row first, and names every other column. */
    private static boolean hasUnnamedIndex(Line first, List<Line> rest) {
        return first.fields().getFirst().isEmpty()
                && first.countValues() == first.fields().size() - 1
                && rest.size() > 1
                && IntStream.range(0, rest.size())
                        .allMatch(index -> rest.get(index).fields().getFirst().equals(Integer.toString(index)));
    }

    private boolean hasTypeDifference(Line first, List<Line> rest) {
        return sampleColumns(first, rest).stream().anyMatch(SampledColumn::differsInType);
    }

    /** Returns the columns in which {@code first} has a value. The lines that repeat all of it do not count. */
    private List<SampledColumn> sampleColumns(Line first, List<Line> rest) {
        List<Line> rows = rest.stream()
                .filter(line -> line.fields().size() == first.fields().size()
                        && !CsvRecords.repeatsNames(line.fields(), first.fields()))
                .toList();
        return IntStream.range(0, first.fields().size())
                .filter(index -> isValue(first.fields().get(index)))
                .mapToObj(index -> new SampledColumn(
                        first.fields().get(index).strip(),
                        rows.stream()
                                .map(line -> line.fields().get(index))
                                .filter(this::isValue)
                                .map(String::strip)
                                .toList()))
                .toList();
    }

    private boolean isValue(String field) {
        return !CsvValues.isMissing(field.strip()) && !field.equals(options.nullText());
    }
}
