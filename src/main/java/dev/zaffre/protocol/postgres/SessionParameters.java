package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.TimeZones;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.system.PostgresCatalog;
import dev.zaffre.sql.system.SessionParameter;
import dev.zaffre.sql.system.TimeoutSettings;
import dev.zaffre.storage.postgres.PostgresException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values of one session's parameters, and its start times. A rollback undoes the changes of its transaction. */
final class SessionParameters {

    private static final Pattern IGNORED_STARTUP_KEY = Pattern.compile("(?i)user|database|options|_pq_\\..*");

    /**
     * A backslash escapes the next character of a value. The switches have no effect: {@code -e} sets the field order of
     * dates that are not ISO, and {@code -d} the detail of the server's log.
     */
    private static final Pattern STARTUP_OPTION =
            Pattern.compile("(?:-c\\s*+|--)(?<key>[\\w.-]++)=(?<value>(?:[^\\s\\\\]++|\\\\.)*+)\\s*+"
                    + "|-(?:e|d\\s*+\\d++)(?:\\s++|$)");

    private static final int MAX_VALUE_COUNT = 100;

    /** The values that differ from the defaults: those that a commit keeps, and the current ones, which include SET LOCAL. */
    record Snapshot(Map<String, String> sessionValues, Map<String, String> currentValues) {}

    private final String userName;
    private final InstantSource clock;
    private final Map<SessionParameter, String> reportedValues = new EnumMap<>(SessionParameter.class);
    private Map<String, String> initialValues = Map.of();
    private Map<String, String> committedValues = Map.of();
    private Snapshot snapshot;
    private ZoneId zone = TimeZones.UTC;
    private @Nullable Instant transactionTime;
    private Instant statementTime;

    SessionParameters(User user, Map<String, String> startupParameters, InstantSource clock, int pid) {
        this.clock = clock;
        userName = user.name();
        statementTime = clock.instant();
        Map<String, String> database = copyWithValue(
                Maps.filterKeys(startupParameters, SessionParameter.DATABASE_KEY::equals),
                PostgresCatalog.PROCESS_ID_KEY,
                String.valueOf(pid));
        snapshot = new Snapshot(database, database);
        applyStartupOptions(startupParameters.getOrDefault("options", "").strip());
        // As in PostgreSQL, these override the options.
        Maps.filterKeys(
                        startupParameters,
                        key -> !IGNORED_STARTUP_KEY.matcher(key).matches())
                .forEach(this::setInitialValue);
        initialValues = snapshot.sessionValues();
        endTransaction(/* isCommitted= */ true);
    }

    ZoneId getZone() {
        return zone;
    }

    boolean isReadOnly() {
        return getValue(SessionParameter.TRANSACTION_READ_ONLY).equals("on");
    }

    /** Reads the clock. The first statement after the end of a transaction starts the next one. */
    void beginStatement() {
        statementTime = clock.instant().truncatedTo(ChronoUnit.MICROS);
        transactionTime = requireNonNullElse(transactionTime, statementTime);
    }

    Session createSession(@Nullable String temporarySchema) {
        Session session = new Session(
                userName,
                zone,
                requireNonNullElse(transactionTime, statementTime),
                statementTime,
                snapshot.currentValues());
        return temporarySchema == null ? session : session.withSetting(Session.TEMPORARY_SCHEMA_KEY, temporarySchema);
    }

    /** Without a {@code value}, it restores the one from the start of the session. */
    void setValue(String name, @Nullable String value, boolean isLocal) {
        String key = SessionParameter.normalizeKey(name);
        String newValue = value == null ? initialValues.get(key) : SessionParameter.normalizeValue(key, value);
        boolean endsWithTransaction = isLocal || key.equals(SessionParameter.TRANSACTION_READ_ONLY.getKey());
        restoreSnapshot(new Snapshot(
                endsWithTransaction ? snapshot.sessionValues() : copyWithValue(snapshot.sessionValues(), key, newValue),
                copyWithValue(snapshot.currentValues(), key, newValue)));
    }

    void resetValues() {
        replaceValues(initialValues, isReadOnly());
    }

    void endTransaction(boolean isCommitted) {
        if (isCommitted) {
            committedValues = snapshot.sessionValues();
        }
        replaceValues(
                committedValues,
                SessionParameter.DEFAULT_TRANSACTION_READ_ONLY
                        .getValue(committedValues)
                        .equals("on"));
        transactionTime = null;
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    void restoreSnapshot(Snapshot newSnapshot) {
        String zoneName = SessionParameter.TIME_ZONE.getValue(newSnapshot.currentValues());
        if (!zoneName.equals(getValue(SessionParameter.TIME_ZONE))) {
            zone = TimeZones.parseSetting(zoneName);
        }
        snapshot = newSnapshot;
    }

    Duration getTimeout(SessionParameter parameter) {
        return TimeoutSettings.getTimeout(parameter, snapshot.currentValues());
    }

    /** Passes the key and the value of each reported parameter that has changed since the last call. */
    void reportChanges(BiConsumer<String, String> listener) {
        for (SessionParameter parameter : SessionParameter.REPORTED) {
            String value = getValue(parameter);
            if (!value.equals(reportedValues.put(parameter, value))) {
                listener.accept(parameter.getKey(), value);
            }
        }
    }

    private String getValue(SessionParameter parameter) {
        return parameter.getValue(snapshot.currentValues());
    }

    private void replaceValues(Map<String, String> values, boolean isReadOnly) {
        restoreSnapshot(new Snapshot(
                values,
                isReadOnly ? copyWithValue(values, SessionParameter.TRANSACTION_READ_ONLY.getKey(), "on") : values));
    }

    private static Map<String, String> copyWithValue(Map<String, String> values, String key, @Nullable String value) {
        Map<String, String> copy = new HashMap<>(values);
        copy.compute(key, (_, _) -> value);
        if (copy.size() > MAX_VALUE_COUNT && key.contains(".")) {
            throw new PostgresException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "The session has set more than " + MAX_VALUE_COUNT + " parameters");
        }
        return Map.copyOf(copy);
    }

    private void applyStartupOptions(String options) {
        Matcher option = STARTUP_OPTION.matcher(options);
        for (int offset = 0; offset < options.length(); offset = option.end()) {
            if (!option.region(offset, options.length()).lookingAt()) {
                throw new PostgresException(
                        SqlState.SYNTAX_ERROR,
                        "options has '" + options.substring(offset) + "', expected -c name=value or --name=value");
            }
            if (option.group("key") != null) {
                setInitialValue(
                        option.group("key").replace('-', '_'),
                        option.group("value").replaceAll("\\\\(.)", "$1"));
            }
        }
    }

    private void setInitialValue(String key, String value) {
        setValue(key, CharMatcher.is('\'').trimFrom(value), /* isLocal= */ false);
    }
}
