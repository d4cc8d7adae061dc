package dev.zaffre.common;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and formats PostgreSQL's text of an array of one dimension. */
public final class ArrayText {
    private static final Pattern ELEMENT = Pattern.compile(
            "\\s*+(?:\"(?<quoted>(?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|(?<plain>[^\"\\\\{},]++))(?:,|}\\z)", Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    private static final CharMatcher ASCII_WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\013");

    private static final CharMatcher SPECIAL_CHARACTERS =
            ASCII_WHITESPACE.or(CharMatcher.anyOf("\"\\{},")).precomputed();

    private ArrayText() {}

    /** Returns the elements of {@code text}, or throws IllegalArgumentException. */
    public static List<@Nullable String> listElements(String text) {
        List<@Nullable String> elements = new ArrayList<>();
        readElements(text, elements::add);
        return elements;
    }

    public static String formatArray(List<? extends @Nullable String> elements) {
        StringBuilder text = new StringBuilder("{");
        for (String element : elements) {
            text.append(text.length() == 1 ? "" : ",").append(element == null ? "NULL" : quoteElement(element));
        }
        return text.append('}').toString();
    }

    /** Returns {@code element} as it appears in the text of an array. */
    public static String quoteElement(String element) {
        return element.isEmpty() || element.equalsIgnoreCase("null") || SPECIAL_CHARACTERS.matchesAnyOf(element)
                ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                : element;
    }

    /** Passes each element to {@code consumer}, or throws IllegalArgumentException. */
    public static void readElements(String text, Consumer<@Nullable String> consumer) {
        checkArgument(text.startsWith("{") && text.endsWith("}"));
        Matcher element = ELEMENT.matcher(text);
        for (int offset = text.equals("{}") ? 2 : 1; offset < text.length(); offset = element.end()) {
            checkArgument(element.region(offset, text.length()).lookingAt());
            String plain = element.group("plain");
            String value = plain == null
                    ? ESCAPE.matcher(element.group("quoted")).replaceAll("$1")
                    : ASCII_WHITESPACE.trimFrom(plain);
            consumer.accept(plain != null && value.equalsIgnoreCase("null") ? null : value);
        }
    }
}
