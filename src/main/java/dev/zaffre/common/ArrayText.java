package dev.zaffre.common;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses and formats PostgreSQL's text of an array of one dimension. */
public final class ArrayText {
    private static final CharMatcher ASCII_WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\013");

    private static final CharMatcher NOT_WHITESPACE = ASCII_WHITESPACE.negate().precomputed();
    private static final CharMatcher DELIMITERS = CharMatcher.anyOf("\"\\{},").precomputed();
    private static final CharMatcher SPECIAL_CHARACTERS =
            ASCII_WHITESPACE.or(DELIMITERS).precomputed();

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
        int closingBrace = text.length() - 1;
        for (int offset = text.equals("{}") ? 2 : 1; offset <= closingBrace; offset++) {
            offset = NOT_WHITESPACE.indexIn(text, offset);
            String value;
            if (text.charAt(offset) == '"') {
                StringBuilder content = new StringBuilder();
                for (offset++; offset < closingBrace && text.charAt(offset) != '"'; offset++) {
                    content.append(text.charAt(text.charAt(offset) == '\\' ? ++offset : offset));
                }
                checkArgument(offset < closingBrace);
                offset = NOT_WHITESPACE.indexIn(text, offset + 1);
                value = content.toString();
            } else {
                int start = offset;
                offset = DELIMITERS.indexIn(text, start);
                checkArgument(offset > start);
                String plain = ASCII_WHITESPACE.trimTrailingFrom(text.substring(start, offset));
                value = plain.equalsIgnoreCase("null") ? null : plain;
            }
            checkArgument(offset == closingBrace || text.charAt(offset) == ',');
            consumer.accept(value);
        }
    }
}
