package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.util.Arrays;
import java.util.Locale;

/** EXTRACT and DATE_TRUNC. As in PostgreSQL, there is no year 0, and a century starts with its year 1. */
final class TimeFieldKernel implements Kernel {
    private enum Field {
        MICROSECOND,
        MILLISECOND,
        SECOND,
        MINUTE,
        HOUR,
        DAY,
        WEEK,
        MONTH,
        QUARTER,
        YEAR,
        DECADE,
        CENTURY,
        MILLENNIUM,
        DOW,
        ISODOW,
        DOY,
        ISOYEAR,
        EPOCH
    }

    /** The slots of the cache of results; they hold eleven years of days. */
    private static final int CACHE_SLOT_COUNT = 4096;

    /** Fewer rows do not amortize the allocation of the cache. */
    private static final int MIN_CACHED_ROW_COUNT = 256;

    private final boolean truncates;
    private final boolean isDate;
    private final Field field;

    /** Pairs of a period number, within which the result is constant, and that result. */
    private long[] cache = new long[0];

    TimeFieldKernel(Call call) {
        truncates = call.function() == ScalarFunction.DATE_TRUNC;
        isDate = call.arguments().getLast().type().kind() == Kind.DATE;
        field = parseField(Kernels.getLiteralText(call, 0));
    }

    private static Field parseField(String name) {
        for (Field candidate : Field.values()) {
            if (name.equalsIgnoreCase(candidate.name()) || name.equalsIgnoreCase(candidate.name() + "s")) {
                return candidate;
            }
        }
        throw createFieldError(name);
    }

    private static ZaffreException createFieldError(String name) {
        return new ZaffreException(ErrorCode.INVALID_VALUE, "'" + name + "' is not a unit of dates or timestamps");
    }

    @Override
    public void apply(Invocation invocation) {
        Buffer values = invocation.getArgument(1).values();
        if (invocation.rowCount() >= MIN_CACHED_ROW_COUNT) {
            if (!invocation.isNull(0) && isOnePeriod(values, invocation.rowCount(), getPeriodLength())) {
                fillLongs(computeResult(values.getLong(0)), invocation.rowCount(), invocation.output());
                return;
            }
            if (cache.length == 0) {
                invocation.scratch().getMemory().reserveHeap(2L * Long.BYTES * CACHE_SLOT_COUNT);
                cache = new long[2 * CACHE_SLOT_COUNT];
                // No period is in the slot of another.
                Arrays.setAll(cache, index -> index / 2 + 1);
            }
            Buffer output = invocation.output();
            if (!tryReadCache(
                    cache, numberPeriods(values, invocation.rowCount(), output), invocation.rowCount(), output)) {
                applyWithCache(invocation, values, numberPeriods(values, invocation.rowCount(), output));
            }
            return;
        }
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                invocation.output().setLong(row, computeResult(values.getLong(row)));
            }
        }
    }

    /** Returns the number of consecutive stored values that are certain to have one result. */
    private long getPeriodLength() {
        return isDate
                ? 1
                : switch (field) {
                    case MICROSECOND, MILLISECOND, SECOND, MINUTE, EPOCH -> 1;
                    case HOUR -> Calendar.MICROS_PER_HOUR;
                    default -> Calendar.MICROS_PER_DAY;
                };
    }

    /** Returns whether all values are in the period of the first, as is usual in a table that is clustered by time. */
    private static boolean isOnePeriod(Buffer values, int rowCount, long periodLength) {
        long first = values.getLong(0);
        long start = first - Math.floorMod(first, periodLength);
        long lastDistance = values.getLong(rowCount - 1) - start;
        // Far from 0, a distance could wrap around into the period.
        if (first != first << 1 >> 1 || Long.compareUnsigned(lastDistance, periodLength) >= 0) {
            return false;
        }
        long signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long distance = values.getLong(row) - start;
            signBits |= distance | (periodLength - 1 - distance);
        }
        return signBits >= 0;
    }

    private static void fillLongs(long value, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            target.setLong(row, value);
        }
    }

    /** Returns the period number of each value, in {@code target} unless that is the value itself. */
    private Buffer numberPeriods(Buffer values, int rowCount, Buffer target) {
        if (getPeriodLength() == 1) {
            return values;
        }
        return field == Field.HOUR ? numberHours(values, rowCount, target) : numberDays(values, rowCount, target);
    }

    private static Buffer numberHours(Buffer timestamps, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            target.setLong(row, Math.floorDiv(timestamps.getLong(row), Calendar.MICROS_PER_HOUR));
        }
        return target;
    }

    static Buffer numberDays(Buffer timestamps, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            target.setLong(row, Math.floorDiv(timestamps.getLong(row), Calendar.MICROS_PER_DAY));
        }
        return target;
    }

    /** Returns whether every period was cached. Without a branch, this loop is several times faster than one that fills the cache. */
    private static boolean tryReadCache(long[] pairs, Buffer periods, int rowCount, Buffer output) {
        long differences = 0;
        for (int row = 0; row < rowCount; row++) {
            long period = periods.getLong(row);
            differences |= pairs[getCacheIndex(period)] ^ period;
            output.setLong(row, pairs[getCacheIndex(period) + 1]);
        }
        return differences == 0;
    }

    private static int getCacheIndex(long period) {
        return 2 * ((int) period & (CACHE_SLOT_COUNT - 1));
    }

    private void applyWithCache(Invocation invocation, Buffer values, Buffer periods) {
        long[] pairs = cache;
        Buffer output = invocation.output();
        for (int row = 0; row < invocation.rowCount(); row++) {
            long period = periods.getLong(row);
            int index = getCacheIndex(period);
            if (pairs[index] != period && !invocation.isNull(row)) {
                pairs[index + 1] = computeResult(values.getLong(row));
                pairs[index] = period;
            }
            output.setLong(row, pairs[index + 1]);
        }
    }

    private long computeResult(long value) {
        long day = isDate ? value : Math.floorDiv(value, Calendar.MICROS_PER_DAY);
        long timeMicros = isDate ? 0 : value - day * Calendar.MICROS_PER_DAY;
        if (!truncates) {
            return extractField(day, timeMicros);
        }
        if (InfiniteTimes.isInfinite(value, isDate ? Type.DATE : Type.TIMESTAMP)) {
            return value;
        }
        return isDate ? truncateDay(day) : Calendar.toTimestamp(truncateDay(day), truncateTime(timeMicros));
    }

    private long extractField(long day, long timeMicros) {
        return switch (field) {
            case MICROSECOND -> timeMicros % Calendar.MICROS_PER_MINUTE;
            case MILLISECOND -> timeMicros % Calendar.MICROS_PER_MINUTE / 1_000;
            case SECOND -> timeMicros % Calendar.MICROS_PER_MINUTE / Calendar.MICROS_PER_SECOND;
            case MINUTE -> timeMicros % Calendar.MICROS_PER_HOUR / Calendar.MICROS_PER_MINUTE;
            case HOUR -> timeMicros / Calendar.MICROS_PER_HOUR;
            case DAY -> day - Calendar.getFirstDay(Calendar.getMonth(day)) + 1;
            case WEEK -> (getDayOfYear(getThursday(day)) + 6) / 7;
            case MONTH -> Math.floorMod(Calendar.getMonth(day), 12) + 1L;
            case QUARTER -> Math.floorMod(Calendar.getMonth(day), 12) / 3 + 1L;
            case YEAR -> skipZero(Calendar.getYear(day));
            case DECADE -> Math.floorDiv(Calendar.getYear(day), 10);
            case CENTURY -> skipZero(Math.ceilDiv(Calendar.getYear(day), 100));
            case MILLENNIUM -> skipZero(Math.ceilDiv(Calendar.getYear(day), 1_000));
            case DOW -> (day - Calendar.getMonday(day) + 1) % 7;
            case ISODOW -> day - Calendar.getMonday(day) + 1;
            case DOY -> getDayOfYear(day);
            case ISOYEAR -> skipZero(Calendar.getYear(getThursday(day)));
            case EPOCH -> day * 86_400 + timeMicros / Calendar.MICROS_PER_SECOND;
        };
    }

    private long truncateDay(long day) {
        return switch (field) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR, DAY -> day;
            case WEEK -> Calendar.getMonday(day);
            case MONTH -> Calendar.getFirstDay(Calendar.getMonth(day));
            case QUARTER -> truncateToMonths(day, 3, 0);
            case YEAR -> truncateToMonths(day, 12, 0);
            case DECADE -> truncateToMonths(day, 120, 0);
            case CENTURY -> truncateToMonths(day, 1_200, 12);
            case MILLENNIUM -> truncateToMonths(day, 12_000, 12);
            case DOW, ISODOW, DOY, ISOYEAR, EPOCH ->
                throw createFieldError(field.name().toLowerCase(Locale.ROOT));
        };
    }

    private long truncateTime(long timeMicros) {
        return switch (field) {
            case MICROSECOND -> timeMicros;
            case MILLISECOND -> timeMicros - timeMicros % 1_000;
            case SECOND -> timeMicros - timeMicros % Calendar.MICROS_PER_SECOND;
            case MINUTE -> timeMicros - timeMicros % Calendar.MICROS_PER_MINUTE;
            case HOUR -> timeMicros - timeMicros % Calendar.MICROS_PER_HOUR;
            default -> 0;
        };
    }

    private static long truncateToMonths(long day, int periodMonths, int firstMonth) {
        long month = Calendar.getMonth(day);
        return Calendar.getFirstDay(month - Math.floorMod(month - firstMonth, periodMonths));
    }

    private static long getDayOfYear(long day) {
        return day - truncateToMonths(day, 12, 0) + 1;
    }

    /** Returns the Thursday of the week of {@code day}, which decides the ISO year of the week. */
    private static long getThursday(long day) {
        return Calendar.getMonday(day) + 3;
    }

    private static long skipZero(long period) {
        return period > 0 ? period : period - 1;
    }
}
