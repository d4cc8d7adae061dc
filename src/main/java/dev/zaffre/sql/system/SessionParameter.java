package dev.zaffre.sql.system;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.optimizer.OptimizerRule;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The parameters of SET and SHOW. Each accepts only the values under which Zaffre behaves as PostgreSQL would. */
public enum SessionParameter {
    APPLICATION_NAME("application_name", "", ".*"),
    CLIENT_ENCODING("client_encoding", "UTF8", "UTF-?8|UNICODE|SQL_ASCII"),
    DATE_STYLE("DateStyle", "ISO, MDY", "ISO(, *(MDY|DMY|YMD))?"),
    DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", "on|off|true|false"),
    IN_HOT_STANDBY("in_hot_standby", "off"),
    INTEGER_DATETIMES("integer_datetimes", "on"),
    INTERVAL_STYLE("IntervalStyle", "postgres", "\\w+"),
    IS_SUPERUSER("is_superuser", "off"),
    SERVER_ENCODING("server_encoding", "UTF8"),
    SERVER_VERSION("server_version", "15.0"),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on"),
    TIME_ZONE("TimeZone", "UTC", ".*"),
    BYTEA_OUTPUT("bytea_output", "hex"),
    CLIENT_MIN_MESSAGES("client_min_messages", "notice", "\\w+"),
    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "parquet"),
    DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "read committed"),
    DISABLED_OPTIMIZER_RULES("disabled_optimizer_rules", "", "(?s).*"),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", "[1-3]"),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "0", TimeoutSettings.VALUE_PATTERN),
    JIT("jit", "off", "on|off"),
    LC_COLLATE("lc_collate", "C"),
    LC_CTYPE("lc_ctype", "C"),
    LOCK_TIMEOUT("lock_timeout", "0", TimeoutSettings.VALUE_PATTERN),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63"),
    MAX_INDEX_KEYS("max_index_keys", "32"),
    SEARCH_PATH(Session.SEARCH_PATH_KEY, "public", ".*"),
    SERVER_VERSION_NUM("server_version_num", "150000"),
    STATEMENT_TIMEOUT("statement_timeout", "0", TimeoutSettings.VALUE_PATTERN),
    TRANSACTION_ISOLATION("transaction_isolation", "read committed"),
    TRANSACTION_READ_ONLY("transaction_read_only", "off", "on|off|true|false"),
    USE_MATERIALIZED_VIEWS("use_materialized_views", "on", "on|off|true|false");

    /** The client is told their values, and each change. */
    public static final ImmutableSet<SessionParameter> REPORTED =
            Sets.immutableEnumSet(EnumSet.range(APPLICATION_NAME, TIME_ZONE));

    /** The key, among a session's settings, of the database name that the client has connected to. It cannot be set. */
    public static final String DATABASE_KEY = "database";

    private static final int MAX_VALUE_LENGTH = 256;
    private static final int MAX_RULE_LIST_LENGTH = 4_096;

    private final String key;
    private final String defaultValue;
    private final Pattern valuePattern;

    SessionParameter(String key, String constantValue) {
        this(key, constantValue, constantValue.replace(".", "\\."));
    }

    SessionParameter(String key, String defaultValue, String valuePattern) {
        this.key = key;
        this.defaultValue = defaultValue;
        this.valuePattern = Pattern.compile(valuePattern, Pattern.CASE_INSENSITIVE);
    }

    public static Optional<SessionParameter> findByKey(String key) {
        return Stream.of(values())
                .filter(parameter -> parameter.key.equalsIgnoreCase(key))
                .findAny();
    }

    /** Returns the canonical spelling of {@code key}. As in PostgreSQL, a qualified name needs no definition. */
    public static String normalizeKey(String key) {
        if (key.contains(".") && key.length() <= MAX_VALUE_LENGTH) {
            return key.toLowerCase(Locale.ROOT);
        }
        return findByKey(key).orElseThrow(() -> createUnknownKeyError(key)).key;
    }

    /** Returns the value to store under {@code key}, or throws if {@code value} is not accepted. */
    public static String normalizeValue(String key, String value) {
        int maxLength = DISABLED_OPTIMIZER_RULES.key.equalsIgnoreCase(key) ? MAX_RULE_LIST_LENGTH : MAX_VALUE_LENGTH;
        if (value.length() > maxLength) {
            throw createInvalidValueError(
                    "%s has %d characters, expected up to %d".formatted(key, value.length(), maxLength));
        }
        return findByKey(key)
                .map(parameter -> parameter.toCanonicalValue(value))
                .orElse(value);
    }

    /** Returns the session of a single statement, or throws if one of {@code settings} is not accepted. */
    public static Session createSession(String userName, Map<String, String> settings, Instant now) {
        Map<String, String> values = new HashMap<>();
        settings.forEach((key, value) -> values.put(normalizeKey(key), normalizeValue(key, value)));
        Instant time = now.truncatedTo(ChronoUnit.MICROS);
        ZoneId zone =
                values.containsKey(TIME_ZONE.key) ? TimeZones.parseSetting(TIME_ZONE.getValue(values)) : TimeZones.UTC;
        return new Session(userName, zone, time, time, Map.copyOf(values));
    }

    /** Returns the rules in a comma-separated list of {@code names}, or throws if one of them is unknown. */
    public static Set<OptimizerRule> parseRules(String names) {
        Set<OptimizerRule> rules = EnumSet.noneOf(OptimizerRule.class);
        for (String name : Splitter.on(',').trimResults().omitEmptyStrings().split(names)) {
            rules.add(OptimizerRule.findByName(name)
                    .orElseThrow(() -> createInvalidValueError(
                            "disabled_optimizer_rules has the unknown rule '%s', expected a name from system.optimizer_rules"
                                    .formatted(name))));
        }
        return rules;
    }

    public String getKey() {
        return key;
    }

    boolean isTimeout() {
        return valuePattern.pattern().equals(TimeoutSettings.VALUE_PATTERN);
    }

    /** Returns the value in {@code settings}, or else the default. */
    public String getValue(Map<String, String> settings) {
        return settings.getOrDefault(key, defaultValue);
    }

    /** Drivers compare the reported values with their canonical spelling. */
    private String toCanonicalValue(String value) {
        if (!valuePattern.matcher(value).matches()) {
            throw createInvalidValueError(
                    "%s is '%s', expected a value that matches %s".formatted(key, value, valuePattern));
        }
        return switch (this) {
            case CLIENT_ENCODING, DATE_STYLE, INTERVAL_STYLE, STANDARD_CONFORMING_STRINGS -> defaultValue;
            case DEFAULT_TRANSACTION_READ_ONLY, TRANSACTION_READ_ONLY, USE_MATERIALIZED_VIEWS ->
                value.matches("(?i)on|true") ? "on" : "off";
            case DISABLED_OPTIMIZER_RULES ->
                parseRules(value).stream().map(OptimizerRule::getName).collect(Collectors.joining(", "));
            case TIME_ZONE -> normalizeZone(value);
            default -> isTimeout() ? TimeoutSettings.normalizeValue(value) : value;
        };
    }

    static ZaffreException createUnknownKeyError(String key) {
        return new ZaffreException(
                ErrorCode.INVALID_SQL,
                SqlState.UNDEFINED_OBJECT,
                "Unknown session parameter '" + UserText.truncateText(key, 100) + "'");
    }

    static ZaffreException createInvalidValueError(String message) {
        return new ZaffreException(ErrorCode.INVALID_VALUE, SqlState.INVALID_PARAMETER_VALUE, message);
    }

    private static String normalizeZone(String value) {
        try {
            return TimeZones.normalizeSetting(value);
        } catch (ZaffreException e) {
            throw createInvalidValueError(e.getMessage());
        }
    }
}
