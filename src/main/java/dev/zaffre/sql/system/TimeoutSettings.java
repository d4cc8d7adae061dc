package dev.zaffre.sql.system;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The values of the session parameters that are timeouts. */
public final class TimeoutSettings {
    /** Every such value fits a long in nanoseconds. */
    static final String VALUE_PATTERN = "\\d{1,10} ?(us|ms)?|\\d{1,6} ?(s|min|h)|\\d{1,4} ?d";

    private static final Pattern FIELDS = Pattern.compile("(\\d+) ?(\\w*)");

    private TimeoutSettings() {}

    /** Returns zero if there is no timeout. */
    public static Duration getTimeout(SessionParameter parameter, Map<String, String> settings) {
        MatchResult fields = FIELDS.matcher(parameter.getValue(settings))
                .results()
                .findFirst()
                .orElseThrow();
        return Duration.of(
                Long.parseLong(fields.group(1)),
                switch (fields.group(2).toLowerCase(Locale.ROOT)) {
                    case "us" -> ChronoUnit.MICROS;
                    case "s" -> ChronoUnit.SECONDS;
                    case "min" -> ChronoUnit.MINUTES;
                    case "h" -> ChronoUnit.HOURS;
                    case "d" -> ChronoUnit.DAYS;
                    default -> ChronoUnit.MILLIS;
                });
    }
}
