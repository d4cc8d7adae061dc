package dev.zaffre.columnar;

import com.google.common.math.DoubleMath;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.StringJoiner;

/**
 * A value of the type INTERVAL, with PostgreSQL's arithmetic. Overflow of a field or of the length throws ArithmeticException.
 *
 * <p>The high word of the stored form is the {@linkplain #getLength length}, and the low word has the months and the days. So stored
 * forms are ordered by length, but {@code 1 day} and {@code 24:00:00}, which SQL considers equal, differ in their low words.
 */
public record Interval(int months, int days, long microseconds) implements Comparable<Interval> {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
    public static final int DAYS_PER_MONTH = 30;
    public static final int MONTHS_PER_YEAR = 12;
    public static final int MAX_TEXT_LENGTH =
            "-178956970 years -11 mons -2147483648 days -2562047788:00:54.775808".length();
    public static final Interval ZERO = new Interval(0, 0, 0);

    private static final int SECONDS_PER_DAY = 86_400;

    public Interval {
        var _ = computeLength(months, days, microseconds);
    }

    public static Interval create(long months, long days, long microseconds) {
        return new Interval(Math.toIntExact(months), Math.toIntExact(days), microseconds);
    }

    /** Returns a row of an INTERVAL vector that is not NULL. */
    public static Interval read(Vector vector, int row) {
        int months = (int) (vector.getLow(row) >> Integer.SIZE);
        int days = (int) vector.getLow(row);
        return new Interval(months, days, vector.getHigh(row) - computeLength(months, days, 0));
    }

    /** Returns the microseconds by which intervals compare, for which a month has 30 days and a day 24 hours. */
    public long getLength() {
        return computeLength(months, days, microseconds);
    }

    public long getLowWord() {
        return ((long) months << Integer.SIZE) | Integer.toUnsignedLong(days);
    }

    public Interval add(Interval other) {
        return create(
                (long) months + other.months,
                (long) days + other.days,
                Math.addExact(microseconds, other.microseconds));
    }

    /** Adds {@code count} times the months, then the days and then the time, as SQL does in {@code zone}. */
    public Instant addMultipleTo(Instant time, long count, ZoneId zone) {
        ZonedDateTime sum = time.atZone(zone);
        if (count * months != 0) {
            sum = sum.plusMonths(count * months).withLaterOffsetAtOverlap();
        }
        if (count * days != 0) {
            sum = sum.plusDays(count * days).withLaterOffsetAtOverlap();
        }
        return sum.toInstant().plus(count * microseconds, ChronoUnit.MICROS);
    }

    public Interval negate() {
        return create(-(long) months, -(long) days, Math.negateExact(microseconds));
    }

    public Interval multiply(double factor) {
        return carryFractions(months * factor, days * factor, microseconds * factor);
    }

    public Interval divide(double divisor) {
        return carryFractions(months / divisor, days / divisor, microseconds / divisor);
    }

    /** Converts each 24 hours to a day, and gives the days and the time one sign. */
    public Interval justifyHours() {
        long length = computeLength(0, days, microseconds);
        return create(months, length / MICROS_PER_DAY, length % MICROS_PER_DAY);
    }

    /** Converts each 30 days to a month, and gives the months and the days one sign. */
    public Interval justifyDays() {
        long dayCount = (long) months * DAYS_PER_MONTH + days;
        return create(dayCount / DAYS_PER_MONTH, dayCount % DAYS_PER_MONTH, microseconds);
    }

    /** Compares the stored forms, so that only equal fields give 0. */
    @Override
    public int compareTo(Interval other) {
        return Int128.compare(getLowWord(), getLength(), other.getLowWord(), other.getLength());
    }

    /** Returns the text of PostgreSQL's default {@code IntervalStyle}, such as {@code 1 year 2 mons -3 days +04:05:06.5}. */
    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(" ");
        int[] counts = {months / MONTHS_PER_YEAR, months % MONTHS_PER_YEAR, days};
        String[] units = {" year", " mon", " day"};
        String positiveSign = "";
        for (int index = 0; index < counts.length; index++) {
            int count = counts[index];
            if (count != 0) {
                text.add((count > 0 ? positiveSign : "") + count + units[index] + (count == 1 ? "" : "s"));
                positiveSign = count < 0 ? "+" : "";
            }
        }
        if (microseconds != 0 || text.length() == 0) {
            long hours = Math.abs(microseconds / MICROS_PER_HOUR);
            LocalTime remainder = LocalTime.MIDNIGHT.plus(Math.abs(microseconds % MICROS_PER_HOUR), ChronoUnit.MICROS);
            text.add((microseconds < 0 ? "-" : positiveSign)
                    + (hours < 10 ? "0" : "")
                    + hours
                    + DateTimeFormatter.ISO_LOCAL_TIME.format(remainder).substring("00".length()));
        }
        return text.toString();
    }

    private static long computeLength(int months, int days, long microseconds) {
        return Math.addExact(Math.multiplyExact((long) months * DAYS_PER_MONTH + days, MICROS_PER_DAY), microseconds);
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    /** The fraction of a field goes to the next smaller one, rounded to six places so that a third of 30 days is 10. */
    private static Interval carryFractions(double months, double days, double microseconds) {
        double carriedDays = roundToMillionths(months % 1 * DAYS_PER_MONTH);
        double carriedSeconds = roundToMillionths((days % 1 + carriedDays - (long) carriedDays) * SECONDS_PER_DAY);
        return create(
                DoubleMath.roundToInt(months, RoundingMode.DOWN),
                DoubleMath.roundToInt(days, RoundingMode.DOWN)
                        + (long) carriedDays
                        + (long) (carriedSeconds / SECONDS_PER_DAY),
                DoubleMath.roundToLong(
                        microseconds + carriedSeconds % SECONDS_PER_DAY * MICROS_PER_SECOND, RoundingMode.HALF_EVEN));
    }
}
