package dev.zaffre.sql.system;

import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The values of the session parameters that are timeouts. As in PostgreSQL, they are rounded to milliseconds. */
public final class TimeoutSettings {
    /** Every such value fits a long in nanoseconds. */
    static final String VALUE_PATTERN =
            " *(?=\\.?\\d)(\\d{0,10}(\\.\\d*)? *(us|ms)?|\\d{0,6}(\\.\\d*)? *(s|min|h)|\\d{0,4}(\\.\\d*)? *d) *";

    private static final Pattern FIELDS = Pattern.compile("([\\d.]+) *(\\w*)");
    private static final ImmutableMap<String, Long> MILLIS_BY_UNIT =
            ImmutableMap.of("d", 86_400_000L, "h", 3_600_000L, "min", 60_000L, "s", 1_000L, "ms", 1L);

    private TimeoutSettings() {}

    /** Returns zero if there is no timeout. */
    public static Duration getTimeout(SessionParameter parameter, Map<String, String> settings) {
        return Duration.ofMillis(parseMillis(parameter.getValue(settings)));
    }

    /** Returns {@code value} in the largest unit that it is a multiple of. */
    static String normalizeValue(String value) {
        long millis = parseMillis(value);
        return MILLIS_BY_UNIT.entrySet().stream()
                .filter(unit -> millis > 0 && millis % unit.getValue() == 0)
                .map(unit -> millis / unit.getValue() + unit.getKey())
                .findFirst()
                .orElse("0");
    }

    private static long parseMillis(String value) {
        MatchResult fields = FIELDS.matcher(value).results().findFirst().orElseThrow();
        String unit = fields.group(2).toLowerCase(Locale.ROOT);
        BigDecimal number = new BigDecimal(fields.group(1));
        BigDecimal millis = unit.equals("us")
                ? number.movePointLeft(3)
                : number.multiply(BigDecimal.valueOf(MILLIS_BY_UNIT.getOrDefault(unit, 1L)));
        return millis.setScale(0, RoundingMode.HALF_EVEN).longValueExact();
    }
}
