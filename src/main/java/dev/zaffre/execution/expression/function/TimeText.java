package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.math.IntMath;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text of dates and timestamps, as PostgreSQL reads and writes it with {@code DateStyle=ISO}. */
public final class TimeText {
    private static final Pattern DATE_TIME = Pattern.compile(
            "(?<year>\\d{4,7})((?<separator>[-/]?)(?<month>\\d\\d|(?<=[-/])\\d)\\k<separator>(?<day>\\d\\d|(?<=[-/])\\d)"
                    + "|[-/](?<dayOfYear>\\d{3}))"
                    + "((T| ++)(?<hour>\\d\\d?):(?<minute>\\d\\d?)(:(?<second>\\d\\d?)(?<fraction>\\.\\d{0,30})?)?)?"
                    + "(?<era> ++BC)?(?<zone> *+(?<offsetSign>[+-])(?<offsetHour>\\d\\d?)"
                    + "(:?(?<offsetMinute>[0-5]\\d)(:(?<offsetSecond>[0-5]\\d))?)?"
                    + "| *+(?!BC$)(?<zoneName>[A-Z][\\w/:+-]{0,63}))?(?<lastEra> ++BC)?",
            Pattern.CASE_INSENSITIVE);

    /** The layout that programs write, with a zero for each digit. Text may end after the date, the seconds or any later digit. */
    private static final String PLAIN_LAYOUT = "0000-00-00 00:00:00.000000";

    private static final int PLAIN_DATE_LENGTH = PLAIN_LAYOUT.indexOf(' ');
    private static final int PLAIN_SECONDS_LENGTH = PLAIN_LAYOUT.indexOf('.');

    private static final int MAX_OFFSET_HOUR = 15;
    private static final int MAX_DATE_TIME_LENGTH = 32;

    private TimeText() {}

    /** Returns whether {@code text} has the syntax of a date or timestamp with an offset or the name of a zone. */
    public static boolean hasZone(String text) {
        Matcher fields = DATE_TIME.matcher(text.trim());
        return fields.matches() && fields.group("zone") != null;
    }

    /** Returns the text of a DATE, a TIMESTAMP, or a TIMESTAMPTZ in {@code zone}. */
    public static String format(long value, Type type, ZoneOffsets zone) {
        if (InfiniteTimes.isInfinite(value, type)) {
            return value < 0 ? "-infinity" : "infinity";
        }
        boolean isDate = type.equals(Type.DATE);
        boolean isInstant = type.equals(Type.TIMESTAMPTZ);
        int offset = isInstant ? zone.getOffsetAtInstant(value) : 0;
        long micros = Math.floorMod(value, Calendar.MICROS_PER_DAY) + offset * Calendar.MICROS_PER_SECOND;
        long day = isDate
                ? value
                : Math.floorDiv(value, Calendar.MICROS_PER_DAY) + Math.floorDiv(micros, Calendar.MICROS_PER_DAY);
        long month = Calendar.getMonth(day);
        int year = (int) Math.floorDiv(month, 12);
        int yearOfEra = year > 0 ? year : 1 - year;
        byte[] text = new byte[MAX_DATE_TIME_LENGTH];
        int length = writeDigits(yearOfEra, Math.max(4, IntMath.log10(yearOfEra, RoundingMode.DOWN) + 1), text, 0);
        length = writeField('-', Math.floorMod(month, 12) + 1, text, length);
        length = writeField('-', (int) (day - Calendar.getFirstDay(month)) + 1, text, length);
        length = isDate ? length : writeTimeOfDay(Math.floorMod(micros, Calendar.MICROS_PER_DAY), text, length);
        String result = new String(text, 0, length, ISO_8859_1);
        result = isInstant ? result + TimeZones.formatOffset(offset) : result;
        return year > 0 ? result : result + " BC";
    }

    /**
     * Returns the stored form of {@code text}, or throws DateTimeException. A DATE or TIMESTAMP ignores a zone in the text, and a
     * TIMESTAMPTZ without one is in {@code defaultZone}.
     */
    public static long parse(String text, Type type, ZoneOffsets defaultZone) {
        if (hasPlainLayout(text)) {
            return parsePlainText(text, type, defaultZone);
        }
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "infinity" -> InfiniteTimes.getInfinity(type);
            case "-infinity" -> -InfiniteTimes.getInfinity(type);
            case "epoch" -> 0;
            default -> parseFields(DATE_TIME.matcher(text), type, defaultZone);
        };
    }

    private static boolean hasPlainLayout(String text) {
        int length = text.length();
        if (length != PLAIN_DATE_LENGTH && (length < PLAIN_SECONDS_LENGTH || length > PLAIN_LAYOUT.length())) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            char actual = text.charAt(index);
            char expected = PLAIN_LAYOUT.charAt(index);
            boolean matches = expected == '0'
                    ? actual >= '0' && actual <= '9'
                    : actual == expected || (expected == ' ' && actual == 'T');
            if (!matches) {
                return false;
            }
        }
        return true;
    }

    /** Reads text in {@link #PLAIN_LAYOUT} without the regular expression, which takes many times as long. */
    private static long parsePlainText(String text, Type type, ZoneOffsets zone) {
        int year = ChronoField.YEAR_OF_ERA.checkValidIntValue(readDigits(text, 0, 4));
        long day = LocalDate.of(year, readDigits(text, 5, 2), readDigits(text, 8, 2))
                .toEpochDay();
        long micros = computeTimeOfDay(
                readDigits(text, 11, 2), readDigits(text, 14, 2), readDigits(text, 17, 2), readDigits(text, 20, 6));
        return convertLocalTime(day, micros, type, zone);
    }

    /** The digits past the end of {@code text} are zeros. */
    private static int readDigits(String text, int startIndex, int digitCount) {
        int value = 0;
        for (int index = startIndex; index < startIndex + digitCount; index++) {
            value = 10 * value + (index < text.length() ? text.charAt(index) - '0' : 0);
        }
        return value;
    }

    private static long parseFields(Matcher fields, Type type, ZoneOffsets defaultZone) {
        // Directly after a date, a hyphen starts a fourth field and not an offset.
        if (!fields.matches()
                || (fields.group("hour") == null
                        && String.valueOf(fields.group("zone")).startsWith("-"))) {
            throw new DateTimeException("The text is not a date or timestamp in ISO order");
        }
        long day = parseDay(fields);
        long micros = parseTimeOfDay(fields);
        ZoneOffsets zone = fields.group("zoneName") == null ? defaultZone : parseZoneName(fields.group("zoneName"));
        return type.equals(Type.TIMESTAMPTZ) && fields.group("offsetSign") != null
                ? toTimestamp(day, micros - parseOffset(fields) * Calendar.MICROS_PER_SECOND)
                : convertLocalTime(day, micros, type, zone);
    }

    private static long convertLocalTime(long day, long micros, Type type, ZoneOffsets zone) {
        if (type.equals(Type.DATE)) {
            return Calendar.checkDate(day);
        }
        int offset = type.equals(Type.TIMESTAMPTZ) ? zone.getOffsetAtLocalTime(toTimestamp(day, micros)) : 0;
        return toTimestamp(day, micros - offset * Calendar.MICROS_PER_SECOND);
    }

    private static long toTimestamp(long day, long micros) {
        return Calendar.toTimestamp(
                day + Math.floorDiv(micros, Calendar.MICROS_PER_DAY), Math.floorMod(micros, Calendar.MICROS_PER_DAY));
    }

    private static long parseDay(Matcher fields) {
        int year = ChronoField.YEAR_OF_ERA.checkValidIntValue(getField(fields, "year"));
        int isoYear = fields.group("era") == null && fields.group("lastEra") == null ? year : 1 - year;
        LocalDate date = fields.group("dayOfYear") == null
                ? LocalDate.of(isoYear, getField(fields, "month"), getField(fields, "day"))
                : LocalDate.ofYearDay(isoYear, getField(fields, "dayOfYear"));
        return date.toEpochDay();
    }

    private static long parseTimeOfDay(Matcher fields) {
        if (getField(fields, "offsetHour") > MAX_OFFSET_HOUR) {
            throw new DateTimeException("A field is out of range");
        }
        double fraction = Double.parseDouble("0" + Objects.requireNonNullElse(fields.group("fraction"), ""));
        return computeTimeOfDay(getField(fields, "hour"), getField(fields, "minute"), getField(fields, "second"), (long)
                Math.rint(fraction * Calendar.MICROS_PER_SECOND));
    }

    private static long computeTimeOfDay(int hour, int minute, int second, long fractionMicros) {
        long secondMicros = second * Calendar.MICROS_PER_SECOND + fractionMicros;
        long micros = (hour * 60L + minute) * Calendar.MICROS_PER_MINUTE + secondMicros;
        if (minute > 59 || secondMicros > Calendar.MICROS_PER_MINUTE || micros > Calendar.MICROS_PER_DAY) {
            throw new DateTimeException("A field is out of range");
        }
        return micros;
    }

    private static int parseOffset(Matcher fields) {
        int seconds = (getField(fields, "offsetHour") * 60 + getField(fields, "offsetMinute")) * 60
                + getField(fields, "offsetSecond");
        return fields.group("offsetSign").equals("-") ? -seconds : seconds;
    }

    private static ZoneOffsets parseZoneName(String name) {
        try {
            return new ZoneOffsets(TimeZones.parseName(name));
        } catch (ZaffreException e) {
            throw new DateTimeException("Unknown time zone " + name, e);
        }
    }

    private static int getField(Matcher fields, String name) {
        return Integer.parseInt(Objects.requireNonNullElse(fields.group(name), "0"));
    }

    /** Like the next two methods, it writes at {@code index} and returns the end index. */
    private static int writeTimeOfDay(long micros, byte[] text, int index) {
        int seconds = (int) (micros / Calendar.MICROS_PER_SECOND);
        int end = writeField(' ', seconds / 3600, text, index);
        end = writeField(':', seconds % 60, text, writeField(':', seconds / 60 % 60, text, end));
        int fraction = (int) (micros % Calendar.MICROS_PER_SECOND);
        if (fraction > 0) {
            text[end] = '.';
            end = writeDigits(fraction, 6, text, end + 1);
            while (text[end - 1] == '0') {
                end--;
            }
        }
        return end;
    }

    private static int writeField(char separator, int value, byte[] text, int index) {
        text[index] = (byte) separator;
        return writeDigits(value, 2, text, index + 1);
    }

    private static int writeDigits(int value, int digitCount, byte[] text, int index) {
        int remainder = value;
        for (int offset = digitCount - 1; offset >= 0; offset--) {
            text[index + offset] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        }
        return index + digitCount;
    }
}
