package dev.zaffre.execution.expression.text;

import static dev.zaffre.common.ArrayText.formatArray;
import static dev.zaffre.common.ArrayText.listElements;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.common.ArrayText;
import dev.zaffre.common.SqlIdentifiers;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The functions of arrays, JSON and names. They take and return PostgreSQL's text of their values, one row at a time. Array indexes
 * count from 1.
 */
public enum TextFunction {
    /** (text): the text as an element of an array. */
    QUOTE_ELEMENT,
    /** (array, index). */
    ARRAY_ELEMENT,
    /** (array, first index, last index). */
    ARRAY_SLICE,
    ARRAY_LENGTH,
    /** (array): the characters of its longest element, or 0. */
    MAX_ELEMENT_LENGTH,
    /** (array, element): its first index; otherwise NULL if the array has a NULL, and else 0. */
    ARRAY_SEARCH,
    ARRAY_CONCATENATE,
    /** (array, array of the elements to remove). */
    ARRAY_REMOVE,
    /** (array, array of the expected elements). */
    ARRAY_CONTAINS,
    ARRAYS_OVERLAP,
    /** (array, delimiter [, text of NULL]). */
    ARRAY_TO_STRING,
    /** (text [, delimiter]); without a delimiter, each character is an element. */
    STRING_TO_ARRAY,
    /** (text, kind), where the kind of its type is "string", "number", "boolean", "timestamp" or "json". */
    TO_JSON,
    /** (array, kind of its elements). */
    ARRAY_TO_JSON,
    /** (json, key). */
    JSON_FIELD,
    /** (json, index from 0). */
    JSON_ELEMENT,
    /** (json, array of keys and indexes). */
    JSON_PATH,
    /** (path such as $.a[0]): the array of its keys and indexes. */
    PARSE_JSON_PATH,
    JSON_UNQUOTE,
    JSON_TYPE,
    /** (json, "array" or "object"): the array of its elements or values. */
    JSON_MEMBERS,
    JSON_KEYS,
    JSON_CONTAINS,
    /** (json, array of texts): whether any of them is a key, a string in an array, or the whole string. */
    JSON_HAS_ANY_KEY,
    JSON_HAS_ALL_KEYS,
    QUOTE_IDENTIFIER,
    QUOTE_LITERAL,
    PARSE_IDENTIFIER,
    HASH_TEXT,
    /** (number, format [, the name of its type if that is REAL or DOUBLE]). */
    FORMAT_NUMBER;

    private static final Pattern WHOLE_HOUR_OFFSET = Pattern.compile("(?<=:\\d\\d(\\.\\d{1,6})?)[+-]\\d\\d$");

    /** A result that can be far longer than the arguments, and so is not built on the heap. */
    public record JoinedText(List<String> parts, String delimiter) {}

    /** Returns null for SQL's NULL, and throws IllegalArgumentException for an invalid argument. */
    public @Nullable Object apply(List<String> arguments) {
        String first = arguments.getFirst();
        String last = arguments.getLast();
        return switch (this) {
            case QUOTE_ELEMENT -> ArrayText.quoteElement(first);
            case ARRAY_ELEMENT -> findElement(listElements(first), Long.parseLong(last));
            case ARRAY_SLICE -> {
                List<@Nullable String> elements = listElements(first);
                int end = Math.clamp(Long.parseLong(last), 0, elements.size());
                yield formatArray(elements.subList(Math.clamp(Long.parseLong(arguments.get(1)), 1, end + 1) - 1, end));
            }
            case ARRAY_LENGTH -> listElements(first).size();
            case MAX_ELEMENT_LENGTH ->
                listElements(first).stream()
                        .mapToInt(element -> element == null ? 0 : element.codePointCount(0, element.length()))
                        .max()
                        .orElse(0);
            case ARRAY_SEARCH -> searchElement(listElements(first), last);
            case ARRAY_CONCATENATE ->
                formatArray(Streams.concat(listElements(first).stream(), listElements(last).stream())
                        .toList());
            case ARRAY_REMOVE -> {
                List<@Nullable String> elements = listElements(first);
                elements.removeAll(new HashSet<>(listElements(last)));
                yield formatArray(elements);
            }
            case ARRAY_CONTAINS -> collectValues(first).containsAll(listElements(last));
            case ARRAYS_OVERLAP -> !Collections.disjoint(collectValues(first), collectValues(last));
            case ARRAY_TO_STRING -> {
                List<@Nullable String> elements = listElements(first);
                String nullText = arguments.size() > 2 ? last : null;
                yield new JoinedText(
                        elements.stream()
                                .flatMap(element -> Stream.ofNullable(element == null ? nullText : element))
                                .toList(),
                        arguments.get(1));
            }
            case STRING_TO_ARRAY -> formatArray(splitText(first, arguments.size() > 1 ? last : null));
            case TO_JSON -> convertToJson(first, last);
            case ARRAY_TO_JSON ->
                listElements(first).stream()
                        .map(element -> element == null ? "null" : convertToJson(element, last))
                        .collect(Collectors.joining(",", "[", "]"));
            case JSON_FIELD -> JsonText.findField(first, last);
            case JSON_ELEMENT -> JsonText.findElement(first, Long.parseLong(last));
            case JSON_PATH -> JsonText.findPath(first, listElements(last));
            case PARSE_JSON_PATH -> formatArray(JsonText.parsePath(first));
            case JSON_UNQUOTE -> JsonText.unquoteValue(first);
            case JSON_TYPE -> JsonText.getTypeName(first);
            case JSON_MEMBERS -> formatArray(Lists.transform(JsonText.listMembers(first, last), JsonText.Member::json));
            case JSON_KEYS ->
                formatArray(Lists.transform(
                        JsonText.listMembers(first, "object"), member -> JsonText.requireUnicode(member.key())));
            case JSON_CONTAINS -> JsonText.containsValue(first, last);
            case JSON_HAS_ANY_KEY -> !Collections.disjoint(JsonText.collectKeys(first), collectValues(last));
            case JSON_HAS_ALL_KEYS -> JsonText.collectKeys(first).containsAll(collectValues(last));
            case QUOTE_IDENTIFIER -> SqlIdentifiers.quoteName(first);
            case QUOTE_LITERAL ->
                (first.contains("\\") ? "E'" : "'")
                        + first.replace("\\", "\\\\").replace("'", "''") + "'";
            case PARSE_IDENTIFIER -> formatArray(SqlIdentifiers.parseName(first));
            case HASH_TEXT -> TextHash.hashBytes(first.getBytes(UTF_8));
            case FORMAT_NUMBER ->
                NumberFormat.formatNumber(first, arguments.get(1), arguments.size() > 2 ? last : null);
        };
    }

    private static @Nullable String findElement(List<@Nullable String> elements, long index) {
        return index >= 1 && index <= elements.size() ? elements.get((int) index - 1) : null;
    }

    private static @Nullable Integer searchElement(List<@Nullable String> elements, String element) {
        int index = elements.indexOf(element);
        return index < 0 && elements.contains(null) ? null : index + 1;
    }

    /** Returns the elements of {@code array} that are not NULL. */
    private static Set<@Nullable String> collectValues(String array) {
        Set<@Nullable String> values = new HashSet<>(listElements(array));
        values.remove(null);
        return values;
    }

    private static List<String> splitText(String text, @Nullable String delimiter) {
        if (delimiter == null || text.isEmpty()) {
            return text.codePoints().mapToObj(Character::toString).toList();
        }
        return delimiter.isEmpty() ? List.of(text) : Splitter.on(delimiter).splitToList(text);
    }

    private static String convertToJson(String text, String kind) {
        return switch (kind) {
            case "json" -> text;
            case "boolean" -> String.valueOf(text.startsWith("t"));
            case "number" -> Character.isDigit(text.charAt(text.length() - 1)) ? text : JsonText.quoteString(text);
            case "timestamp" ->
                JsonText.quoteString(
                        WHOLE_HOUR_OFFSET.matcher(text.replaceFirst(" ", "T")).replaceFirst("$0:00"));
            default -> JsonText.quoteString(text);
        };
    }
}
