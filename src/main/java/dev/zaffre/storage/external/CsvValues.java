package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import dev.zaffre.plan.external.CsvNotation;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the numbers, dates and booleans of CSV files, and spells them as the casts of SQL expect. */
final class CsvValues {
    /** How R, pandas, spreadsheets and databases write a missing value. In a column of text, these are text. */
    private static final Set<String> MISSING_VALUES =
            Set.of("", "NA", "N/A", "n/a", "#N/A", "NULL", "null", "None", "\\N");

    private static final Pattern SPECIAL_NUMBER = Pattern.compile("(?i)nan|[+-]?inf(inity)?");
    private static final Pattern ACCOUNTING_NEGATIVE = Pattern.compile("\\(([\\d.,]+[.,]\\d+)\\)|([\\d.,]+[.,]\\d+)-");
    private static final Pattern POINT_NUMBER = compileNumber("\\.", ",");
    private static final Pattern COMMA_NUMBER = compileNumber(",", ".");
    private static final String TIME =
            "(?:(?:T|,? +)(?<hour>\\d\\d?):(?<minute>\\d\\d)(?<second>:[0-5]\\d(?:[.,]\\d{1,9})?)?"
                    + "(?: ?(?<half>[AaPp])[Mm])?(?: ?(?<zone>Z|UTC|[+-](?:0\\d|1[0-5])(?::?[0-5]\\d|:[0-5]\\d:(?<zoneSecond>(?!00)[0-5]\\d))?))?)?";
    private static final List<Pattern> DATES = Stream.of(
                    "(?<year>\\d{4})([-/.])(?<month>\\d\\d?)\\2(?<day>\\d\\d?)",
                    "(?<day>\\d\\d?)([-/.])(?<month>\\d\\d?)\\2(?<year>\\d{4})",
                    "(?<day>\\d\\d?)\\.?[- ](?<month>[A-Za-z]{3,9})\\.?[- ](?<year>\\d{4})",
                    "(?<month>[A-Za-z]{3,9})\\.? (?<day>\\d\\d?),? (?<year>\\d{4})")
            .map(date -> Pattern.compile(date + TIME))
            .toList();
    private static final Pattern DATE_OF_UNKNOWN_ORDER = DATES.get(1);
    private static final int ISO_DATE_LENGTH = 10;

    private static final Pattern GROUPED_TEXT =
            Pattern.compile("\\d{3}(,\\d{3}){2,}+|[12]?\\d{1,2}(\\.[0-2]\\d\\d){3}");

    /** The years before 1 and after 9999, as ISO 8601 and the results of queries write them. */
    private static final Pattern EXTENDED_DATE = Pattern.compile(
            "(?<year>[+-]\\d{4,7}|0000)(?<day>-\\d\\d-\\d\\d)(?:T(?<time>\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{6})?)(?<zone>Z)?)?");

    /** As the exports write it. */
    private static final Pattern DATE_BEFORE_CHRIST = Pattern.compile(
            "(?<date>\\d{4}-\\d\\d-\\d\\d(?: \\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,6})?)?)(?<zone>[+-][\\d:]{2,8})? BC");

    /** As the exports write it. Without its time, the text could be a code. */
    private static final Pattern TIMESTAMP_AFTER_9999 = Pattern.compile(
            "(?<time>(?<year>[1-9]\\d{4,5})-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,6})?)(?<zone>[+-](?:0\\d|1[0-5])(?::[0-5]\\d)?)?");

    private static final int MAX_TIMESTAMP_YEAR = 294_246;

    /** No zone has had an offset with seconds since. Otherwise {@code 09:00:00-10:00:30} is a range of times. */
    private static final int MAX_YEAR_WITH_OFFSET_SECONDS = 1972;

    /** What a value looks like. */
    enum ValueKind {
        TEXT,
        NUMBER,
        DATE,
        BOOLEAN
    }

    private CsvValues() {}

    static boolean isMissing(String value) {
        return value.length() <= 4 && MISSING_VALUES.contains(value);
    }

    private static boolean isDigits(String value) {
        return skipDigits(value, 0) == value.length();
    }

    static boolean isTyped(String value) {
        return classifyValue(value) != ValueKind.TEXT;
    }

    /** A code of digits counts as a number. */
    static ValueKind classifyValue(String value) {
        if (isDigits(value)
                || normalizeValue(value, CsvNotation.DECIMAL_POINT) != null
                || normalizeValue(value, CsvNotation.DECIMAL_COMMA) != null) {
            return ValueKind.NUMBER;
        }
        if (normalizeDate(value, false) != null || normalizeDate(value, true) != null) {
            return ValueKind.DATE;
        }
        return normalizeValue(value, CsvNotation.BOOLEAN) != null ? ValueKind.BOOLEAN : ValueKind.TEXT;
    }

    /** Returns whether the grouped digits of a number may also be an IP address, or a list such as {@code 101,102,103}. */
    static boolean mayBeText(String number) {
        return GROUPED_TEXT.matcher(number).matches();
    }

    /** Returns {@code value}, which has no surrounding space, as SQL spells it; null if it does not have {@code notation}. */
    static @Nullable String normalizeValue(String value, CsvNotation notation) {
        return switch (notation) {
            case TEXT -> value;
            case BOOLEAN -> value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false") ? value : null;
            case DECIMAL_POINT -> normalizeNumber(value, '.', POINT_NUMBER);
            case DECIMAL_COMMA -> normalizeNumber(value, ',', COMMA_NUMBER);
            case DAY_FIRST, MONTH_FIRST -> normalizeDate(value, notation == CsvNotation.MONTH_FIRST);
        };
    }

    /** Digits are grouped by threes, or in the Indian way. */
    private static Pattern compileNumber(String decimalSeparator, String groupSeparator) {
        return Pattern.compile(
                "([+\\-\u2212]?)(\\d*|[1-9]\\d{0,2}(?:[%s'\u2019\u00a0\u202f]\\d{3})+|[1-9]\\d?(?:,\\d\\d)+,\\d{3}|[1-9]\\d{0,2}(?: \\d{3})+)(?:%s(\\d+))?([eE][+-]\\d{1,3}|(?<=%2$s\\d{1,20})[eE]\\d{1,3})?"
                        .formatted(groupSeparator, decimalSeparator));
    }

    /** A leading zero, or a plus sign before many digits, marks a code or a telephone number. */
    private static @Nullable String normalizeNumber(String value, char decimalSeparator, Pattern pattern) {
        int start = value.startsWith("-") ? 1 : 0;
        int integerEnd = skipDigits(value, start);
        if (integerEnd - start > 1 && value.charAt(start) == '0') {
            return null;
        }
        if (integerEnd > start && integerEnd == value.length()) {
            return value;
        }
        if (integerEnd > start
                && integerEnd < value.length() - 1
                && skipDigits(value, integerEnd + 1) == value.length()) {
            char separator = value.charAt(integerEnd);
            if (separator == decimalSeparator) {
                return value.replace(separator, '.');
            }
        }
        if (SPECIAL_NUMBER.matcher(value).matches()) {
            return value.equalsIgnoreCase("nan") ? "NaN" : value.startsWith("-") ? "-Infinity" : "Infinity";
        }
        Matcher negative = ACCOUNTING_NEGATIVE.matcher(value);
        if (negative.matches()) {
            return normalizeNumber(
                    "-" + requireNonNullElse(negative.group(1), negative.group(2)), decimalSeparator, pattern);
        }
        Matcher number = pattern.matcher(value);
        if (!number.matches()
                || (number.group(2).isEmpty() && number.group(3) == null)
                || value.matches("\\+(0\\d+|[\\d ]{7,})")) {
            return null;
        }
        String text = (number.group(1).isEmpty() || number.group(1).equals("+") ? "" : "-")
                + (number.group(2).isEmpty()
                        ? "0"
                        : CharMatcher.inRange('0', '9').retainFrom(number.group(2)))
                + (number.group(3) == null ? "" : "." + number.group(3))
                + requireNonNullElse(number.group(4), "");
        return Double.isFinite(Double.parseDouble(text)) ? text : null;
    }

    private static int skipDigits(String value, int start) {
        int end = start;
        while (end < value.length() && value.charAt(end) >= '0' && value.charAt(end) <= '9') {
            end++;
        }
        return end;
    }

    /** Returns {@code yyyy-mm-dd}, followed by a space and the time, by a space and the offset, and by {@code BC}, if the value has those. */
    private static @Nullable String normalizeDate(String value, boolean isMonthFirst) {
        try {
            if (value.startsWith("0000-")) {
                return normalizeExtendedDate(value);
            }
            if (value.length() == ISO_DATE_LENGTH
                    && skipDigits(value, 0) == 4
                    && value.charAt(4) == '-'
                    && skipDigits(value, 5) == 7
                    && value.charAt(7) == '-'
                    && skipDigits(value, 8) == ISO_DATE_LENGTH) {
                var _ = LocalDate.of(
                        Integer.parseInt(value, 0, 4, 10),
                        Integer.parseInt(value, 5, 7, 10),
                        Integer.parseInt(value, 8, 10, 10));
                return value;
            }
            for (Pattern pattern : DATES) {
                Matcher date = pattern.matcher(value);
                if (date.matches()) {
                    return formatDate(date, isMonthFirst && pattern.equals(DATE_OF_UNKNOWN_ORDER));
                }
            }
            return normalizeExtendedDate(value);
        } catch (DateTimeException _) {
            return null;
        }
    }

    private static @Nullable String normalizeExtendedDate(String value) {
        if (value.equalsIgnoreCase("infinity") || value.equalsIgnoreCase("-infinity")) {
            return value.startsWith("-") ? "-Infinity" : "Infinity";
        }
        Matcher early = DATE_BEFORE_CHRIST.matcher(value);
        if (early.matches()) {
            return early.group("date") + (early.group("zone") == null ? "" : " " + early.group("zone")) + " BC";
        }
        Matcher late = TIMESTAMP_AFTER_9999.matcher(value);
        if (late.matches() && Integer.parseInt(late.group("year")) <= MAX_TIMESTAMP_YEAR) {
            var _ = LocalDateTime.parse("+" + late.group("time").replace(' ', 'T'));
            return late.group("time") + (late.group("zone") == null ? "" : " " + late.group("zone"));
        }
        Matcher date = EXTENDED_DATE.matcher(value);
        if (!date.matches()) {
            return null;
        }
        int year = LocalDate.parse(date.group("year") + date.group("day")).getYear();
        return "%04d".formatted(year > 0 ? year : 1 - year)
                + date.group("day")
                + (date.group("time") == null ? "" : " " + date.group("time"))
                + (date.group("zone") == null ? "" : " +00")
                + (year > 0 ? "" : " BC");
    }

    private static @Nullable String formatDate(Matcher date, boolean isSwapped) {
        LocalDate day = LocalDate.of(
                Integer.parseInt(date.group("year")),
                parseMonth(date.group(isSwapped ? "day" : "month")),
                Integer.parseInt(date.group(isSwapped ? "month" : "day")));
        if (day.getYear() == 0 || date.group("hour") == null) {
            return day.getYear() == 0 ? null : day.toString();
        }
        int hour = Integer.parseInt(date.group("hour"));
        String half = date.group("half");
        if ((half != null && (hour == 0 || hour > 12))
                || (date.group("zoneSecond") != null && day.getYear() > MAX_YEAR_WITH_OFFSET_SECONDS)) {
            return null;
        }
        LocalTime time = LocalTime.of(
                half == null ? hour : hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0),
                Integer.parseInt(date.group("minute")));
        String zone = date.group("zone");
        return day + " " + time
                + requireNonNullElse(date.group("second"), ":00").replace(',', '.')
                + (zone == null ? "" : Character.isLetter(zone.charAt(0)) ? " +00" : " " + zone);
    }

    /** Returns 0 for an unknown name. */
    private static int parseMonth(String text) {
        if (Character.isDigit(text.charAt(0))) {
            return Integer.parseInt(text);
        }
        return Stream.of(java.time.Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .mapToInt(java.time.Month::getValue)
                .findFirst()
                .orElse(0);
    }
}
