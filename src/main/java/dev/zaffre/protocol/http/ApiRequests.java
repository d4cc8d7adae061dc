package dev.zaffre.protocol.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.Units;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.function.TimeText;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.logical.Scalars;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and validates the parameters of the client API. Anything invalid or unknown is INVALID_REQUEST. */
public final class ApiRequests {
    static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

    /** The key gives access to the query, so a short one, which another client might choose too, is refused. */
    private static final Pattern IDEMPOTENCY_KEY = Pattern.compile("[!-~]{16,128}");

    private static final String DEFAULT_WAIT = "30s";
    private static final String DEFAULT_LIMIT = "1000";
    private static final BigInteger MAX_LONG = BigInteger.valueOf(Long.MAX_VALUE);

    private static final Map<String, Type> PARAMETER_TYPES = Maps.uniqueIndex(
            List.of(Type.NUMERIC, Type.REAL, Type.DOUBLE, Type.TIMESTAMP, Type.TIMESTAMPTZ, Type.INTERVAL),
            Type::toString);

    /** The digits are limited, because parsing takes quadratic time. */
    private static final Pattern DECIMAL_TEXT = Pattern.compile("-?[0-9]{1,400}(\\.[0-9]{1,400})?");

    /** {@code limit} is that of the first page, if the response is to include it. */
    record Submission(
            SqlStatement statement,
            Map<String, String> settings,
            boolean retain,
            boolean durable,
            OptionalLong limit,
            Duration waitDuration,
            @Nullable String idempotencyKey) {}

    record Fetch(long offset, long limit, long acknowledge, Duration waitDuration) {}

    private ApiRequests() {}

    /** {@code wait} may be in the body or in the query string. */
    static Submission parseSubmission(FullHttpRequest request, QueryStringDecoder uri) {
        String uriWait = readParameters(uri, List.of("wait")).getOrDefault("wait", DEFAULT_WAIT);
        JsonNode body = parseObject(request.content());
        body.fieldNames()
                .forEachRemaining(name -> checkName(
                        name, List.of("sql", "parameters", "settings", "limit", "wait", "retain", "durable")));
        String sql = readProperty(body, "sql", JsonNode::isTextual, "a string");
        if (sql == null) {
            throw createError("The request body has no sql property");
        }
        String retain = readProperty(body, "retain", JsonNode::isBoolean, "true or false");
        String durable = readProperty(body, "durable", JsonNode::isBoolean, "true or false");
        String limit = readProperty(body, "limit", JsonNode::isIntegralNumber, "an integer");
        String wait = readProperty(body, "wait", JsonNode::isValueNode, "a duration such as \"30s\"");
        return new Submission(
                SqlStatement.create(sql, readValues(body.path("parameters"))),
                readSettings(body.path("settings")),
                Boolean.parseBoolean(retain),
                Boolean.parseBoolean(durable),
                limit == null ? OptionalLong.empty() : OptionalLong.of(parseCount("limit", limit, 1)),
                parseWait(wait == null ? uriWait : wait),
                parseIdempotencyKey(request));
    }

    static Fetch parseFetch(QueryStringDecoder uri) {
        Map<String, String> parameters = readParameters(uri, List.of("offset", "limit", "wait", "acknowledge"));
        return new Fetch(
                parseCount("offset", parameters.getOrDefault("offset", "0"), 0),
                parseCount("limit", parameters.getOrDefault("limit", DEFAULT_LIMIT), 1),
                parseCount("acknowledge", parameters.getOrDefault("acknowledge", "0"), 0),
                parseWait(parameters.getOrDefault("wait", DEFAULT_WAIT)));
    }

    private static @Nullable String parseIdempotencyKey(FullHttpRequest request) {
        String key = request.headers().get(IDEMPOTENCY_KEY_HEADER);
        if (key != null && !IDEMPOTENCY_KEY.matcher(key).matches()) {
            throw createError(IDEMPOTENCY_KEY_HEADER + " is '" + key
                    + "', expected a random value of 16 to 128 printable ASCII characters, such as a UUID");
        }
        return key;
    }

    private static JsonNode parseObject(ByteBuf content) {
        try {
            JsonNode body = Json.TEXT
                    .reader(
                            DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                            DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                    .readTree(UserText.decodeUtf8(ByteBufUtil.getBytes(content), "The request body"));
            if (!body.isObject()) {
                throw createError("The request body must be a JSON object such as {\"sql\": \"SELECT 1\"}");
            }
            return body;
        } catch (JacksonException e) {
            throw createError("The request body is not valid JSON: " + e.getOriginalMessage());
        }
    }

    private static Map<String, String> readSettings(JsonNode settings) {
        if (!settings.isObject() && !settings.isMissingNode() && !settings.isNull()) {
            throw createError("settings is " + settings + ", expected an object");
        }
        Map<String, String> values = new TreeMap<>();
        settings.fieldNames().forEachRemaining(name -> {
            checkName(name, List.of("timezone", "use_materialized_views", "disabled_optimizer_rules"));
            values.compute(name, (_, _) -> readProperty(settings, name, JsonNode::isTextual, "a string"));
        });
        return values;
    }

    private static List<@Nullable Object> readValues(JsonNode parameters) {
        if (!parameters.isArray() && !parameters.isMissingNode() && !parameters.isNull()) {
            throw createError("parameters is " + parameters + ", expected an array");
        }
        List<@Nullable Object> values = new ArrayList<>();
        for (JsonNode parameter : parameters) {
            values.add(
                    switch (parameter.getNodeType()) {
                        case NULL -> null;
                        case BOOLEAN -> parameter.booleanValue();
                        case NUMBER -> parameter.numberValue();
                        case STRING -> parameter.textValue();
                        case OBJECT -> readTypedValue(parameter, values.size());
                        default ->
                            throw createError("parameters[" + values.size() + "] is " + parameter
                                    + ", expected a string, a number, true, false, null or an object");
                    });
        }
        return values;
    }

    private static Literal readTypedValue(JsonNode parameter, int index) {
        if (parameter.size() == 2 && parameter.path("value").isTextual()) {
            String typeName = parameter.path("type").asText();
            String text = parameter.path("value").asText();
            if (typeName.equals("DECIMAL") && DECIMAL_TEXT.matcher(text).matches()) {
                return SqlStatement.toLiteral(new BigDecimal(text));
            }
            Type type = PARAMETER_TYPES.get(typeName);
            if (type != null
                    && (!type.equals(Type.TIMESTAMPTZ) || TimeText.hasZone(text) || text.endsWith("infinity"))
                    && Scalars.cast(new Literal(Type.VARCHAR, text), type) instanceof Literal value) {
                return value;
            }
        }
        throw createError("parameters[" + index + "] is " + parameter
                + ", expected the type DECIMAL, NUMERIC, REAL, DOUBLE, TIMESTAMP, TIMESTAMPTZ (with an offset) or INTERVAL,"
                + " and a string of that type as its value");
    }

    private static @Nullable String readProperty(
            JsonNode body, String name, Predicate<JsonNode> isValid, String expected) {
        if (!body.hasNonNull(name)) {
            return null;
        }
        if (!isValid.test(body.get(name))) {
            throw createError(name + " is " + body.get(name) + ", expected " + expected);
        }
        return body.get(name).asText();
    }

    public static Map<String, String> readParameters(QueryStringDecoder uri, List<String> knownNames) {
        Map<String, String> parameters = new HashMap<>();
        try {
            // This charset keeps the bytes, whereas the decoder would replace malformed UTF-8.
            new QueryStringDecoder(uri.uri(), ISO_8859_1).parameters().forEach((name, values) -> {
                checkName(name, knownNames);
                parameters.put(
                        name, UserText.decodeUtf8(String.join(",", values).getBytes(ISO_8859_1), name));
            });
        } catch (IllegalArgumentException e) {
            throw createError("The query string is malformed: " + e.getMessage());
        }
        return parameters;
    }

    private static void checkName(String name, List<String> knownNames) {
        if (!knownNames.contains(name)) {
            throw createError("Unknown parameter '" + name + "', expected one of " + String.join(", ", knownNames));
        }
    }

    /** Parses an integer; one beyond the range of a long counts as the largest long. */
    public static long parseCount(String name, String text, long minimum) {
        boolean isDigits = !text.isEmpty() && text.chars().allMatch(digit -> digit >= '0' && digit <= '9');
        long count = isDigits ? new BigInteger(text).min(MAX_LONG).longValue() : -1;
        if (count < minimum) {
            throw createError(name + " is '" + text + "', expected an integer of " + minimum + " or more");
        }
        return count;
    }

    private static Duration parseWait(String text) {
        try {
            return Units.parseDuration(text);
        } catch (IllegalArgumentException e) {
            throw createError("wait is '" + text + "': " + e.getMessage());
        }
    }

    private static ZaffreException createError(String message) {
        return new ZaffreException(ErrorCode.INVALID_REQUEST, message);
    }
}
