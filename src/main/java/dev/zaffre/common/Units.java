package dev.zaffre.common;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats sizes, in powers of two, and durations. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("\\s*(\\d+(?:\\.\\d+)?)\\s*([a-zA-Z]*)\\s*");
    private static final Map<String, Long> BYTES_PER_UNIT =
            Map.of("", 1L, "b", 1L, "kb", 1L << 10, "mb", 1L << 20, "gb", 1L << 30, "tb", 1L << 40);
    private static final Map<String, Long> NANOS_PER_UNIT = Map.of(
            "us", 1_000L,
            "ms", 1_000_000L,
            "s", 1_000_000_000L,
            "m", 60_000_000_000L,
            "h", 3_600_000_000_000L,
            "d", 86_400_000_000_000L);

    private Units() {}

    /** Parses a size such as {@code 64MB}; throws IllegalArgumentException otherwise. */
    public static long parseSize(String text) {
        return parseQuantity(text, BYTES_PER_UNIT, "a size such as 64MB (units: B, KB, MB, GB, TB)");
    }

    /** Parses a duration such as {@code 5ms}; throws IllegalArgumentException otherwise. */
    public static Duration parseDuration(String text) {
        if (text.strip().equals("0")) {
            return Duration.ZERO;
        }
        return Duration.ofNanos(
                parseQuantity(text, NANOS_PER_UNIT, "a duration such as 5ms (units: us, ms, s, m, h, d)"));
    }

    /** Converts to milliseconds with three decimal places. */
    public static double toMillis(long nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }

    public static String formatSize(long byteCount) {
        int exponent = Math.min(4, (63 - Long.numberOfLeadingZeros(Math.max(1, byteCount))) / 10);
        if (exponent == 0) {
            return byteCount + "B";
        }
        double scaled = (double) byteCount / (1L << (10 * exponent));
        return String.format(Locale.ROOT, "%.1f%cB", scaled, "KMGT".charAt(exponent - 1));
    }

    private static long parseQuantity(String text, Map<String, Long> multipliers, String expected) {
        Matcher matcher = QUANTITY.matcher(text);
        Long multiplier = matcher.matches() ? multipliers.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
        if (multiplier == null) {
            throw new IllegalArgumentException("expected " + expected);
        }
        BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(multiplier));
        if (value.compareTo(BigDecimal.valueOf(1L << 61)) > 0) {
            throw new IllegalArgumentException("the value is too large");
        }
        return value.longValue();
    }
}
