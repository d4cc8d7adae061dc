package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;

/**
 * The proleptic Gregorian calendar in integer arithmetic. A day is counted from 1970-01-01, and a month from January of
 * year 0. Internally a year starts in March, so that the leap day comes last.
 */
final class Calendar {
    static final long MICROS_PER_SECOND = 1_000_000;
    static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

    private static final long DAYS_PER_400_YEARS = 146_097;
    private static final long DAYS_PER_4_YEARS = 1_461;
    private static final long DAYS_PER_5_MONTHS = 153;
    /** The days from March 1 of year 0 to 1970-01-01. */
    private static final long EPOCH_OFFSET = 719_468;

    private Calendar() {}

    static long getMonth(long day) {
        long quarterDays = 4 * (day + EPOCH_OFFSET) + 3;
        long century = Math.floorDiv(quarterDays, DAYS_PER_400_YEARS);
        long quarterDaysOfCentury = (quarterDays - century * DAYS_PER_400_YEARS) | 3;
        long year = 100 * century + quarterDaysOfCentury / DAYS_PER_4_YEARS;
        long dayOfYear = (quarterDaysOfCentury % DAYS_PER_4_YEARS) >> 2;
        return 12 * year + 2 + (5 * dayOfYear + 2) / DAYS_PER_5_MONTHS;
    }

    static long getFirstDay(long month) {
        long year = Math.floorDiv(month - 2, 12);
        long dayOfYear = (DAYS_PER_5_MONTHS * (month - 2 - 12 * year) + 2) / 5;
        long century = Math.floorDiv(year, 100);
        return 365 * year + (year >> 2) - century + (century >> 2) + dayOfYear - EPOCH_OFFSET;
    }

    /** Returns the year of {@code day}, where year 0 is 1 BC. */
    static long getYear(long day) {
        return Math.floorDiv(getMonth(day), 12);
    }

    /** Returns the Monday of the week of {@code day}. */
    static long getMonday(long day) {
        return day - Math.floorMod(day + 3, 7);
    }

    /** Adds months; a day past the end of the resulting month becomes its last day. */
    static long addMonths(long day, int monthCount) {
        long month = getMonth(day);
        return Math.min(
                getFirstDay(month + monthCount) + day - getFirstDay(month), getFirstDay(month + monthCount + 1) - 1);
    }

    static long checkDate(long day) {
        if (day != (int) day || InfiniteTimes.isInfinite(day, Type.DATE)) {
            throw createRangeError(day, Type.DATE);
        }
        return day;
    }

    static long toTimestamp(long day, long timeMicros) {
        long dayMicros = day * MICROS_PER_DAY;
        long high = Math.multiplyHigh(day, MICROS_PER_DAY) + Int128.getCarry(dayMicros, timeMicros);
        long timestamp = dayMicros + timeMicros;
        if (high != timestamp >> 63 || InfiniteTimes.isInfinite(timestamp, Type.TIMESTAMP)) {
            throw createRangeError(day, Type.TIMESTAMP);
        }
        return timestamp;
    }

    private static ZaffreException createRangeError(long day, Type type) {
        return ExactResult.createRangeError("1970-01-01 plus " + day + " days", type);
    }
}
