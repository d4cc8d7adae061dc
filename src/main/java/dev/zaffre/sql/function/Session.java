package dev.zaffre.sql.function;

import dev.zaffre.common.TimeZones;
import dev.zaffre.plan.RelationName;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a statement may read of its client's session.
 *
 * @param literalZone the zone of TIMESTAMPTZ literals, which, as in PostgreSQL, is the one in which the statement was prepared
 * @param settings the session parameters that differ from their defaults
 */
public record Session(
        String user,
        ZoneId zone,
        ZoneId literalZone,
        Instant transactionTime,
        Instant statementTime,
        Map<String, String> settings) {
    public static final String SEARCH_PATH_KEY = "search_path";

    /** No client can set it. */
    public static final String TEMPORARY_SCHEMA_KEY = "temporary_schema";

    public Session {
        transactionTime = transactionTime.truncatedTo(ChronoUnit.MICROS);
        statementTime = statementTime.truncatedTo(ChronoUnit.MICROS);
    }

    public Session(
            String user, ZoneId zone, Instant transactionTime, Instant statementTime, Map<String, String> settings) {
        this(user, zone, zone, transactionTime, statementTime, settings);
    }

    /** Returns the session of a statement that starts its own transaction at {@code now}. */
    public static Session create(String user, ZoneId zone, Instant now) {
        return new Session(user, zone, now, now, Map.of());
    }

    public static Session createDefault() {
        return create("", TimeZones.UTC, Instant.now());
    }

    public Session withLiteralZone(ZoneId newZone) {
        return new Session(user, zone, newZone, transactionTime, statementTime, settings);
    }

    public Session withSetting(String key, String value) {
        Map<String, String> newSettings = new HashMap<>(settings);
        newSettings.put(key, value);
        return new Session(user, zone, literalZone, transactionTime, statementTime, newSettings);
    }

    /** Returns the schema of the session's temporary relations, once it has tried to create one. */
    public @Nullable String findTemporarySchema() {
        return settings.get(TEMPORARY_SCHEMA_KEY);
    }

    public String getSearchPath() {
        return settings.getOrDefault(SEARCH_PATH_KEY, RelationName.PUBLIC_SCHEMA);
    }
}
