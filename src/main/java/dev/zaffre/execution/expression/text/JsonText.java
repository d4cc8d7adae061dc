package dev.zaffre.execution.expression.text;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Longs;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.common.Cancellation;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Operations on the text of JSON values. Invalid text is an IllegalArgumentException. */
public final class JsonText {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(200).build())
            .build();

    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    /** PostgreSQL puts shorter keys first. */
    private static final Comparator<String> KEY_ORDER = Comparator.comparing(
            (String key) -> key.getBytes(UTF_8),
            Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned));

    private static final Pattern PATH_STEP =
            Pattern.compile("\\.([^.\\[\\]*\"]+)|\\[(\\d+)]|\\[\"([^\"]*)\"]|\\.\"([^\"]*)\"");

    /** A field of an object, or with the empty {@code key} an element of an array. {@code json} is part of the original text. */
    record Member(String key, String json) {}

    private interface Reader<T> {
        T readValue(JsonParser parser) throws IOException;
    }

    private JsonText() {}

    /** Returns {@code json} if it is valid. */
    public static String validateText(String json) {
        return parseText(json, parser -> {
            parser.skipChildren().finishToken();
            return json;
        });
    }

    /** Returns the text of {@code json} as a JSONB. */
    public static String normalizeText(String json) {
        return parseText(json, parser -> normalizeValue(parser, new ExpansionLimit(json)));
    }

    static String quoteString(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }

    /** Returns the decoded {@code text} of a string or a key. An escape can denote an unpaired surrogate, which UTF-8 lacks. */
    static String requireUnicode(String text) {
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            checkArgument(
                    codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE,
                    "The JSON text has an unpaired surrogate");
            index += Character.charCount(codePoint);
        }
        return text;
    }

    static String getTypeName(String json) {
        return switch (json.stripLeading().charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }

    /** Returns the content of a string, null for JSON's null, and otherwise {@code json}. */
    static @Nullable String unquoteValue(String json) {
        return switch (getTypeName(json)) {
            case "string" -> requireUnicode(parseText(json, JsonParser::getText));
            case "null" -> null;
            default -> json;
        };
    }

    /** Throws unless {@code json} has the type {@code typeName}, which is "object" or "array". */
    static List<Member> listMembers(String json, String typeName) {
        checkArgument(
                getTypeName(json).equals(typeName),
                "Expected a JSON %s, not a value of type %s",
                typeName,
                getTypeName(json));
        return parseText(json, parser -> {
            List<Member> members = new ArrayList<>();
            String key = "";
            while (!parser.nextToken().isStructEnd()) {
                if (parser.currentToken() == JsonToken.FIELD_NAME) {
                    key = parser.currentName();
                    continue;
                }
                int start = (int) parser.currentTokenLocation().getCharOffset();
                boolean isBare =
                        parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_STRING;
                parser.skipChildren().finishToken();
                int end = isBare
                        ? start + parser.getTextLength()
                        : (int) parser.currentLocation().getCharOffset();
                members.add(new Member(key, json.substring(start, end)));
            }
            return members;
        });
    }

    /** Returns the keys of an object, the strings of an array, or a string itself. */
    static Set<String> collectKeys(String json) {
        String typeName = getTypeName(json);
        if (typeName.equals("object")) {
            return listMembers(json, typeName).stream().map(Member::key).collect(Collectors.toSet());
        }
        return (typeName.equals("array") ? listMembers(json, typeName).stream().map(Member::json) : Stream.of(json))
                .filter(value -> getTypeName(value).equals("string"))
                .map(value -> parseText(value, JsonParser::getText))
                .collect(Collectors.toSet());
    }

    /** Of several fields with {@code key}, the last one counts. */
    static @Nullable String findField(String json, String key) {
        return getTypeName(json).equals("object")
                ? listMembers(json, "object").reversed().stream()
                        .filter(member -> member.key().equals(key))
                        .map(Member::json)
                        .findFirst()
                        .orElse(null)
                : null;
    }

    /** {@code index} counts from 0, or from the end if it is negative. */
    static @Nullable String findElement(String json, long index) {
        List<Member> elements = getTypeName(json).equals("array") ? listMembers(json, "array") : List.of();
        long position = index < 0 ? elements.size() + index : index;
        return position >= 0 && position < elements.size()
                ? elements.get((int) position).json()
                : null;
    }

    static @Nullable String findPath(String json, List<? extends @Nullable String> path) {
        String value = json;
        for (String step : path) {
            if (value == null || step == null) {
                return null;
            }
            Long index = Longs.tryParse(step);
            value = index != null && getTypeName(value).equals("array")
                    ? findElement(value, index)
                    : findField(value, step);
        }
        return value;
    }

    /** Returns the steps of a path such as {@code $.items[0].name}. */
    static List<String> parsePath(String path) {
        String expectation = "The JSON path '%s' is not of the form $.key[index]";
        checkArgument(path.startsWith("$"), expectation, path);
        List<String> steps = new ArrayList<>();
        Matcher step = PATH_STEP.matcher(path);
        for (int offset = 1; offset < path.length(); offset = step.end()) {
            checkArgument(step.region(offset, path.length()).lookingAt(), expectation, path);
            IntStream.rangeClosed(1, step.groupCount())
                    .mapToObj(step::group)
                    .filter(Objects::nonNull)
                    .forEach(steps::add);
        }
        return steps;
    }

    /** The operator {@code @>} of two JSONB values. */
    static boolean containsValue(String json, String part) {
        boolean isScalarOfArray = getTypeName(json).equals("array") && "[{".indexOf(part.charAt(0)) < 0;
        return containsNode(
                parseText(json, MAPPER::readTree),
                parseText(isScalarOfArray ? "[" + part + "]" : part, MAPPER::readTree));
    }

    private static boolean containsNode(JsonNode node, JsonNode part) {
        Cancellation.throwIfCancelled();
        return node.getNodeType() == part.getNodeType()
                && switch (node.getNodeType()) {
                    case OBJECT ->
                        part.propertyStream()
                                .allMatch(field -> containsNode(node.path(field.getKey()), field.getValue()));
                    case ARRAY ->
                        part.valueStream()
                                .allMatch(expected ->
                                        node.valueStream().anyMatch(element -> containsNode(element, expected)));
                    case NUMBER -> node.decimalValue().compareTo(part.decimalValue()) == 0;
                    default -> node.equals(part);
                };
    }

    private static String normalizeValue(JsonParser parser, ExpansionLimit limit) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, String> valuesByKey = new TreeMap<>(KEY_ORDER);
                while (parser.nextToken() != JsonToken.END_OBJECT) {
                    String key = requireUnicode(parser.currentName());
                    parser.nextToken();
                    valuesByKey.put(key, normalizeValue(parser, limit));
                }
                yield valuesByKey.entrySet().stream()
                        .map(field -> quoteString(field.getKey()) + ": " + field.getValue())
                        .collect(Collectors.joining(", ", "{", "}"));
            }
            case START_ARRAY -> {
                StringJoiner elements = new StringJoiner(", ", "[", "]");
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(normalizeValue(parser, limit));
                }
                yield elements.toString();
            }
            case VALUE_STRING -> quoteString(requireUnicode(parser.getText()));
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
                BigDecimal number = parser.getDecimalValue();
                checkArgument(
                        Math.abs((long) number.scale()) <= Numeric.MAX_EXPONENT,
                        "The number %s is out of range",
                        number);
                yield limit.countPart(number.toPlainString());
            }
            default -> parser.getText();
        };
    }

    private static <T> T parseText(String json, Reader<T> reader) {
        try (JsonParser parser = FACTORY.createParser(json.toCharArray())) {
            checkArgument(parser.nextToken() != null, "The JSON text is empty");
            T result = reader.readValue(parser);
            checkArgument(parser.nextToken() == null, "The JSON text has more than one value");
            return result;
        } catch (IOException e) {
            throw new IllegalArgumentException("The text is not valid JSON", e);
        }
    }
}
