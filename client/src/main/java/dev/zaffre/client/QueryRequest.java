package dev.zaffre.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The body of a submission.
 *
 * @param parameters the values of {@code ?} or {@code $1}: nulls, strings, booleans, numbers, and the dates, times and
 *     durations of {@code java.time}
 * @param retain keeps fetched rows until a fetch acknowledges them, for random access and parallel fetches
 * @param limit asks for a first JSON page of this size in the response, which saves a round trip
 * @param settings the session parameters, such as {@code timezone}
 * @param durable makes the spooled result survive a crash or power loss of its coordinator
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record QueryRequest(
        String sql,
        List<@Nullable Object> parameters,
        boolean retain,
        @Nullable Long limit,
        @Nullable Map<String, String> settings,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean durable) {
    /** A query's first keyword, after any EXPLAIN, parentheses and comments that are not nested. */
    private static final Pattern QUERY_START =
            Pattern.compile("(?is)(?:[\\s()]++|--[^\\r\\n]*+|/\\*(?:(?!/\\*|\\*/).)*+\\*/|explain\\b|analyze\\b)*+"
                    + "(?:select|with|values|table|show|describe|desc)\\b");

    /** A value that a JSON number or string would turn into another numeric type, or into the DATE beside it. */
    record TypedValue(String type, String value) {}

    public QueryRequest {
        List<@Nullable Object> values = new ArrayList<>();
        for (Object parameter : parameters) {
            values.add(toJsonValue(parameter));
        }
        parameters = Collections.unmodifiableList(values);
        settings = settings == null ? null : Map.copyOf(settings);
    }

    public QueryRequest(
            String sql,
            List<@Nullable Object> parameters,
            boolean retain,
            @Nullable Long limit,
            @Nullable Map<String, String> settings) {
        this(sql, parameters, retain, limit, settings, false);
    }

    public QueryRequest(String sql, List<@Nullable Object> parameters, boolean retain, @Nullable Long limit) {
        this(sql, parameters, retain, limit, null);
    }

    public QueryRequest(String sql, boolean retain, @Nullable Long limit) {
        this(sql, new ArrayList<>(), retain, limit);
    }

    public static QueryRequest of(String sql, @Nullable Object... parameters) {
        List<@Nullable Object> values = new ArrayList<>();
        for (Object parameter : parameters) {
            values.add(parameter);
        }
        return new QueryRequest(sql, values, false, null);
    }

    public static QueryRequest withFirstPage(String sql, long limit) {
        return new QueryRequest(sql, false, limit);
    }

    public QueryRequest withSettings(Map<String, String> newSettings) {
        return new QueryRequest(sql, parameters, retain, limit, newSettings, durable);
    }

    public QueryRequest withDurable(boolean isDurable) {
        return new QueryRequest(sql, parameters, retain, limit, settings, isDurable);
    }

    /** Returns true only if the statement certainly writes nothing, so that running it twice is harmless. */
    boolean canRepeat() {
        return QUERY_START.matcher(sql).lookingAt();
    }

    private static @Nullable Object toJsonValue(@Nullable Object parameter) {
        return switch (parameter) {
            case null -> null;
            case BigDecimal number when number.scale() <= 0 -> new TypedValue("DECIMAL", number.toPlainString());
            case Float number -> new TypedValue("REAL", number.toString());
            case Double number -> new TypedValue("DOUBLE", number.toString());
            case String _, Boolean _, Number _, TypedValue _ -> parameter;
            case LocalDate date -> date.toString();
            case LocalDateTime time -> new TypedValue("TIMESTAMP", DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time));
            case Instant time -> new TypedValue("TIMESTAMPTZ", time.toString());
            case OffsetDateTime time -> toJsonValue(time.toInstant());
            case ZonedDateTime time -> toJsonValue(time.toInstant());
            case Duration _, Period _ -> new TypedValue("INTERVAL", parameter.toString());
            default ->
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "A parameter has the class " + parameter.getClass().getTypeName()
                                + ", expected String, Boolean, Number, LocalDate, LocalDateTime, Instant,"
                                + " OffsetDateTime, ZonedDateTime, Duration or Period");
        };
    }
}
