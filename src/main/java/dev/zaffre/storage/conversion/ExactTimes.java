package dev.zaffre.storage.conversion;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.TimeZones;
import dev.zaffre.execution.expression.function.InfiniteTimes;
import dev.zaffre.execution.expression.function.TimeText;
import dev.zaffre.memory.MemoryContext;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The {@link ExactCasts} to dates and timestamps. An instant stays the same, and a DATE takes only a midnight. Not thread-safe. */
final class ExactTimes {
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    private static final int MICROSECOND_DIGIT_COUNT = 6;
    private static final Pattern LONG_FRACTION = Pattern.compile("(\\.\\d{" + MICROSECOND_DIGIT_COUNT + "})\\d+");
    private static final int DATE_LENGTH = "2026-01-13".length();
    private static final CharMatcher NON_DIGITS = CharMatcher.inRange('0', '9').negate();
    private static final CharMatcher ZONE_CHARACTERS = NON_DIGITS.and(CharMatcher.noneOf(" :."));

    private final ZoneOffsets offsets;
    private final boolean isUtc;

    /** {@code zone} is that of a DATE, a TIMESTAMP and a text without an offset. */
    ExactTimes(ZoneId zone) {
        offsets = new ZoneOffsets(zone);
        isUtc = TimeZones.isUtc(zone);
    }

    /** {@code values} are dates, timestamps or text. */
    Vector convertValues(Vector values, Type type, int rowCount, MemoryContext memory) {
        Type source = values.type();
        if (isUtc && !source.equals(Type.VARCHAR) && !source.equals(Type.DATE) && !type.equals(Type.DATE)) {
            return new Vector(type, values.values(), values.nulls(), null);
        }
        VectorBuilder result = new VectorBuilder(type, memory);
        try {
            for (int row = 0; row < rowCount; row++) {
                if (values.isNull(row)) {
                    result.appendNull();
                } else if (source.equals(Type.VARCHAR)) {
                    result.appendLong(parseText((String) requireNonNull(JavaValues.get(values, row)), type));
                } else {
                    result.appendLong(convertValue(values.getLong(row), source, type));
                }
            }
        } catch (DateTimeException | ArithmeticException _) {
            throw ExactCasts.createInexactError();
        }
        return result.build();
    }

    private long parseText(String field, Type type) {
        String text = truncateFraction(field.trim());
        if (type.equals(Type.TIMESTAMPTZ) || text.indexOf(':') < 0) {
            return TimeText.parse(text, type, offsets);
        }
        boolean hasZone = text.length() > DATE_LENGTH
                && ZONE_CHARACTERS.indexIn(text, DATE_LENGTH + 1) >= 0
                && TimeText.hasZone(text);
        Type writtenType = hasZone ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
        return convertValue(TimeText.parse(text, writtenType, offsets), writtenType, type);
    }

    private long convertValue(long value, Type source, Type type) {
        if (InfiniteTimes.isInfinite(value, source)) {
            return Long.signum(value) * InfiniteTimes.getInfinity(type);
        }
        long localMicros = switch (source.kind()) {
            case DATE -> Math.multiplyExact(value, MICROS_PER_DAY);
            case TIMESTAMPTZ -> Math.addExact(value, TimeUnit.SECONDS.toMicros(offsets.getOffsetAtInstant(value)));
            default -> value;
        };
        return switch (type.kind()) {
            case DATE -> {
                if (localMicros % MICROS_PER_DAY != 0) {
                    throw ExactCasts.createInexactError();
                }
                yield localMicros / MICROS_PER_DAY;
            }
            case TIMESTAMPTZ ->
                Math.subtractExact(localMicros, TimeUnit.SECONDS.toMicros(offsets.getOffsetAtLocalTime(localMicros)));
            default -> localMicros;
        };
    }

    /** Like those of a Parquet file, nanoseconds are rounded down, so that a time never moves to the next day. */
    static String truncateFraction(String text) {
        int start = text.indexOf('.') + 1;
        return start == 0 || text.length() - start <= MICROSECOND_DIGIT_COUNT
                ? text
                : LONG_FRACTION.matcher(text).replaceAll("$1");
    }
}
