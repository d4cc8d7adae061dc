package dev.zaffre.storage.external;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.DoubleMath;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.storage.external.CsvValues.ValueKind;
import dev.zaffre.storage.file.ColumnNames;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the titles and the header of a CSV file from its rows. It refuses a line that could be either.
 *
 * @param tableColumnNames those of the table that the file is appended to
 */
record CsvHeaders(CsvOptions options, List<String> tableColumnNames) {
    private static final int MAX_TITLE_RECORD_COUNT = 20;

    /** A column is one of categories if each of its values has at least this many rows on average. */
    private static final int MIN_CATEGORY_ROW_COUNT = 5;

    /** Text that is far more likely to be a value than the name of a column: an address, a URL, a code or a fence of Markdown. */
    private static final Pattern VALUE_TEXT = Pattern.compile("(?s).*(\\w@\\w|://|\\d{4}).*|[\\d`].*");

    /** The reverse: the usual names of columns of text. */
    private static final Pattern NAME_TEXT = Pattern.compile(
            "(?i:.*name|(.*[ _-])?(id|code|key|type|description|category|status|address|number|url|sku)|.*[ _-](e-?mail|phone)"
                    + "|title|label|value|comments?|notes?|tags?|city|country|region|location|department|language|currency)"
                    + "|\\w+[a-z]I[dD]");

    /** Those of them whose columns are expected to have other such words as values. */
    private static final Pattern KIND_NAME = Pattern.compile(
            "(?i).*(name|id|code|key|type|description|category|status|title|label|value|tags?|department)");

    /** Usual names of columns that are also usual values of a column of categories. */
    private static final Pattern NAME_OR_CATEGORY = Pattern.compile(
            "(?i)(e-?mail|phone|text|state|product|item|customer|client|user|company|group|source|target|supplier|vendor|partner"
                    + "|employee|manager|owner|author|contact|team|role|store|brand|model|segment|channel|colou?r|size|question|answer"
                    + "|metric|measure|statistic)s?");

    /** Values of a column of categories among which {@code City} or {@code Region} is no name. */
    private static final Pattern AREA_KIND = Pattern.compile("(?i)(town|village|county|district|province)s?");

    /** The sum of {@link SampledColumn#weighHeaderEvidence} at which a line of several texts is a header. */
    private static final int CONCLUSIVE_EVIDENCE = 2;

    /** A header lacks these marks, which most values of its column have. */
    private static final Predicate<String> HAS_VALUE_MARK =
            Pattern.compile("[\\d@]").asPredicate();

    private static final Predicate<String> HAS_UPPER_CASE =
            Pattern.compile("\\p{Lu}").asPredicate();
    private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

    /** A percentile, a quantile, or one significant digit with an optional 5 after it. */
    private static final Pattern ROUND_NUMBER = Pattern.compile("[015]|[1-9](5|5?0+)|(0\\.|99\\.)?99*|0\\.0*[1-9]5?");

    private static final Pattern PERCENTILE = Pattern.compile("25|50|75|9[059]|99\\.9+|0\\.(25|50?|75|9[05]?|99+)");

    private static final int MIN_PERCENTILE_COUNT = 3;

    /** Three round numbers rise in many rows, as a quantity, a weight and a price do. */
    private static final int MIN_ROUND_SCALE_LENGTH = 4;

    /** One row of 720 has this many independent numbers in rising order. */
    private static final int MIN_SCALE_LENGTH = 6;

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
        /** Returns null for a column that is not one of numbers, dates or booleans. */
        @Nullable
        Boolean differsInType() {
            if (values.isEmpty() || !values.stream().allMatch(CsvValues::isTyped)) {
                return null;
            }
            ValueKind kind = CsvValues.classifyValue(name);
            return kind == ValueKind.TEXT
                    || (kind == ValueKind.DATE
                            && values.stream().allMatch(value -> CsvValues.classifyValue(value) == ValueKind.NUMBER));
        }

        /** Returns how strongly {@code name} suggests a header. A first row may have one weak sign by chance, such as a rare category. */
        int weighHeaderEvidence() {
            if ((NAME_TEXT.matcher(name).matches() && !isAmongUsualNames())
                    || (!HAS_VALUE_MARK.test(name) && isTrueOfMost(values, HAS_VALUE_MARK))) {
                return CONCLUSIVE_EVIDENCE;
            }
            return hasUsualName() || differsInForm() ? 1 : 0;
        }

        boolean hasUsualName() {
            return Stream.of(NAME_TEXT, NAME_OR_CATEGORY)
                    .map(Pattern::asMatchPredicate)
                    .anyMatch(isName -> isName.test(name) && values.stream().noneMatch(isName));
        }

        /** Returns whether {@code name} is one of several such words in a column of categories, as {@code City} is above {@code Town}. */
        private boolean isAmongUsualNames() {
            return !KIND_NAME.matcher(name).matches()
                    && isTrueOfMost(
                            values,
                            NAME_TEXT
                                    .asMatchPredicate()
                                    .or(NAME_OR_CATEGORY.asMatchPredicate())
                                    .or(AREA_KIND.asMatchPredicate()));
        }

        private boolean differsInForm() {
            if (values.isEmpty()) {
                return false;
            }
            return (!HAS_VALUE_MARK.test(name)
                            && !HAS_UPPER_CASE.test(name)
                            && values.stream().allMatch(HAS_UPPER_CASE))
                    || (name.contains("_") && values.stream().noneMatch(value -> value.contains("_")))
                    || (name.length() == 1 && values.stream().allMatch(value -> value.length() > 1))
                    || values.size()
                            >= MIN_CATEGORY_ROW_COUNT * Set.copyOf(values).size();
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

    boolean hasHeader(Line first, List<Line> rest) {
        if (options.hasHeader() != null) {
            return options.hasHeader();
        }
        List<String> names = first.listValues();
        long knownCount = names.stream()
                .filter(name -> ColumnNames.findName(tableColumnNames, name).isPresent())
                .count();
        if (knownCount > 0 && (2 * knownCount > names.size() || names.stream().noneMatch(CsvValues::isTyped))) {
            return true;
        }
        if (hasUnnamedIndex(first, rest)) {
            return true;
        }
        List<SampledColumn> columns = sampleColumns(first, rest);
        List<SampledColumn> matchingColumns = columns.stream()
                .filter(column -> Boolean.FALSE.equals(column.differsInType()))
                .toList();
        // A table of numbers may have years as its names.
        long yearCount = matchingColumns.stream()
                .filter(column -> YEAR.matcher(column.name()).matches()
                        && column.values().stream().noneMatch(YEAR.asMatchPredicate()))
                .count();
        if (hasTypeDifference(first, rest)) {
            if (yearCount == matchingColumns.size()) {
                return true;
            }
        } else if (!matchingColumns.isEmpty() || names.stream().allMatch(CsvValues::isTyped)) {
            // Without one of its names, the line is no header for the table of an append.
            boolean mayBeHeader = tableColumnNames.isEmpty() ? mayHaveNumbersAsNames(columns) : knownCount > 0;
            if (yearCount < 2 && !mayBeHeader) {
                return false;
            }
        } else if (names.stream().noneMatch(VALUE_TEXT.asMatchPredicate())
                && columns.stream().noneMatch(column -> column.values().contains(column.name()))
                && (columns.stream()
                                        .mapToInt(SampledColumn::weighHeaderEvidence)
                                        .sum()
                                >= Math.min(CONCLUSIVE_EVIDENCE, first.fields().size())
                        || (names.size() > 1 && rest.stream().allMatch(line -> line.countValues() == 0)))) {
            return true;
        }
        refuseSecondHeader(rest);
        throw CsvText.createError(
                first.number(), "it may be a header or a row. Pass the option header=true or header=false");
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

    /** Returns whether a line with numbers above numbers resembles a header such as {@code Country,2024} or {@code Rome,1,2,3}. */
    private static boolean mayHaveNumbersAsNames(List<SampledColumn> columns) {
        List<SampledColumn> typedColumns = columns.stream()
                .filter(column -> column.differsInType() != null)
                .toList();
        if (typedColumns.isEmpty()) {
            return false;
        }
        int rowCount = typedColumns.stream()
                .mapToInt(column -> column.values().size())
                .min()
                .orElseThrow();
        List<String> names = Lists.transform(typedColumns, SampledColumn::name);
        List<List<String>> rows = IntStream.range(0, rowCount)
                .mapToObj(row ->
                        Lists.transform(typedColumns, column -> column.values().get(row)))
                .toList();
        Predicate<Predicate<List<String>>> isOnlyInFirstLine =
                hasForm -> hasForm.test(names) && !isTrueOfMost(rows, hasForm);
        // A number in the first column is usually an id.
        boolean startsWithLabel = columns.getFirst().differsInType() == null;
        return columns.stream().anyMatch(SampledColumn::hasUsualName)
                || typedColumns.stream()
                        .allMatch(column -> YEAR.matcher(column.name()).matches()
                                && !isTrueOfMost(column.values(), YEAR.asMatchPredicate()))
                || isOnlyInFirstLine.test(CsvHeaders::isSequence)
                || (startsWithLabel && isOnlyInFirstLine.test(CsvHeaders::isScale));
    }

    /** Returns whether {@code values} rise like percentiles, sizes or thresholds: they are many, or round numbers. */
    private static boolean isScale(List<String> values) {
        List<Double> numbers =
                values.stream().map(Doubles::tryParse).filter(Objects::nonNull).toList();
        return numbers.size() >= Math.max(MIN_PERCENTILE_COUNT, values.size())
                && Comparators.isInStrictOrder(numbers, Comparator.naturalOrder())
                && (numbers.size() >= MIN_SCALE_LENGTH
                        || values.stream().allMatch(PERCENTILE.asMatchPredicate())
                        || (numbers.size() >= MIN_ROUND_SCALE_LENGTH
                                && (values.stream().allMatch(ROUND_NUMBER.asMatchPredicate())
                                        || numbers.stream().allMatch(DoubleMath::isPowerOfTwo))));
    }

    /** Returns whether {@code values} are the column indexes of pandas, or three or more integers that rise in equal steps. */
    private static boolean isSequence(List<String> values) {
        List<Integer> numbers =
                values.stream().map(Ints::tryParse).filter(Objects::nonNull).toList();
        if (numbers.size() < Math.max(2, values.size())) {
            return false;
        }
        long step = (long) numbers.get(1) - numbers.getFirst();
        return step > 0
                && (numbers.size() > 2 || numbers.equals(List.of(0, 1)))
                && IntStream.range(0, numbers.size())
                        .allMatch(index -> numbers.get(index) == numbers.getFirst() + step * index);
    }

    private static <T> boolean isTrueOfMost(List<T> values, Predicate<T> condition) {
        return 2 * values.stream().filter(condition).count() > values.size();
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
        return sampleColumns(first, rest).stream().anyMatch(column -> Boolean.TRUE.equals(column.differsInType()));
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
