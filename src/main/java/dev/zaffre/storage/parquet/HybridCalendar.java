package dev.zaffre.storage.parquet;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;

/**
 * Spark 2, and later versions in their legacy mode, count days in {@link GregorianCalendar}'s hybrid calendar: Julian before
 * 1582-10-15, and without local mean times before 1900. Rebasing keeps each value's local date and time, as Spark's reader does.
 */
final class HybridCalendar {
    private static final String KEY_PREFIX = "org.apache.spark.";
    private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long FIRST_EQUAL_MICROS =
            Instant.parse("1900-01-01T00:00:00Z").getEpochSecond() * MICROS_PER_SECOND;

    /**
     * What a footer says about its calendar. A zone is that of the writer, or UTC if the file names none, and is absent for the
     * proleptic Gregorian calendar.
     *
     * @param zone applies to dates, and to 64-bit timestamps that are adjusted to UTC
     */
    record Usage(@Nullable String zone, @Nullable String int96Zone, boolean isFromSpark) {}

    private HybridCalendar() {}

    @SuppressWarnings("NullAway") // Every Thrift getter is nullable.
    static Usage readUsage(FileMetaData footer) {
        Map<String, String> metadata = new HashMap<>();
        if (footer.isSetKey_value_metadata()) {
            footer.getKey_value_metadata()
                    .forEach(entry -> metadata.put(entry.getKey(), String.valueOf(entry.getValue())));
        }
        // Before version 2.4.1, Spark recorded only its schema.
        boolean isFromSpark = metadata.containsKey(KEY_PREFIX + "sql.parquet.row.metadata")
                && String.valueOf(footer.getCreated_by()).startsWith("parquet-mr");
        String version = metadata.getOrDefault(KEY_PREFIX + "version", isFromSpark ? "2.4.0" : "");
        String zone = metadata.getOrDefault(KEY_PREFIX + "timeZone", "UTC");
        boolean isSpark2 = version.startsWith("2.");
        return new Usage(
                isSpark2 || metadata.containsKey(KEY_PREFIX + "legacyDateTime") ? zone : null,
                isSpark2 || version.startsWith("3.0.") || metadata.containsKey(KEY_PREFIX + "legacyINT96")
                        ? zone
                        : null,
                !version.isEmpty());
    }

    /** Converts the first {@code count} dates or timestamps of {@code values} to the proleptic Gregorian calendar. */
    static void rebaseValues(Type type, String zoneId, Buffer values, int count) {
        boolean isDate = type.equals(Type.DATE);
        long limit = isDate ? FIRST_GREGORIAN_DAY : FIRST_EQUAL_MICROS;
        // Such old values are usually a few sentinels.
        Map<Long, Long> rebasedValues = new HashMap<>();
        for (int row = 0; row < count; row++) {
            if (values.getLong(row) < limit) {
                values.setLong(
                        row,
                        rebasedValues.computeIfAbsent(
                                values.getLong(row),
                                value -> isDate ? rebaseDays(value) : rebaseMicros(value, parseZone(zoneId))));
            }
        }
    }

    private static long rebaseDays(long days) {
        return getDate(createCalendar(TimeUnit.DAYS.toMillis(days), ZoneOffset.UTC))
                .toEpochDay();
    }

    private static long rebaseMicros(long micros, ZoneId zone) {
        Calendar calendar = createCalendar(Math.floorDiv(micros, 1_000), zone);
        long seconds = getDate(calendar)
                .atTime(
                        calendar.get(Calendar.HOUR_OF_DAY),
                        calendar.get(Calendar.MINUTE),
                        calendar.get(Calendar.SECOND))
                .atZone(zone)
                .toEpochSecond();
        return Math.multiplyExact(seconds, MICROS_PER_SECOND) + Math.floorMod(micros, MICROS_PER_SECOND);
    }

    private static Calendar createCalendar(long epochMillis, ZoneId zone) {
        Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
        calendar.setTimeInMillis(epochMillis);
        return calendar;
    }

    /** A leap day that only the Julian calendar has becomes March 1. */
    private static LocalDate getDate(Calendar calendar) {
        int yearOfEra = calendar.get(Calendar.YEAR);
        int year = calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - yearOfEra : yearOfEra;
        return LocalDate.of(year, calendar.get(Calendar.MONTH) + 1, 1)
                .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L);
    }

    private static ZoneId parseZone(String zoneId) {
        try {
            return ZoneId.of(zoneId, ZoneId.SHORT_IDS);
        } catch (DateTimeException e) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "its timestamps before 1900 are in the unsupported time zone '" + zoneId + "'",
                    e);
        }
    }
}
