package dev.zaffre.common;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's keywords, and its rules for writing names. */
public final class SqlIdentifiers {
    private static final String UNRESERVED = "U";
    private static final Map<String, String> CATEGORIES_BY_KEYWORD = loadKeywords();
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");
    private static final Pattern NAME_PART = Pattern.compile(
            "\\s*+(?:\"(?<quoted>(?:[^\"]++|\"\")++)\"|(?<plain>[\\p{L}_][\\p{L}\\p{N}_$]*+))\\s*+(?:\\.(?!\\z)|\\z)");

    private SqlIdentifiers() {}

    /** Returns the category code of {@code pg_get_keywords} by keyword, in alphabetical order. */
    public static Map<String, String> getKeywordCategories() {
        return CATEGORIES_BY_KEYWORD;
    }

    /** Returns {@code name}, in double quotes if SQL needs them. */
    public static String quoteName(String name) {
        return PLAIN_NAME.matcher(name).matches()
                        && CATEGORIES_BY_KEYWORD.getOrDefault(name, UNRESERVED).equals(UNRESERVED)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns the parts of a qualified name, or throws IllegalArgumentException. */
    public static List<String> parseName(String text) {
        List<String> parts = new ArrayList<>();
        Matcher part = NAME_PART.matcher(text);
        int offset = 0;
        do {
            checkArgument(part.region(offset, text.length()).lookingAt(), "'%s' is not a valid name", text);
            String plain = part.group("plain");
            parts.add(plain == null ? part.group("quoted").replace("\"\"", "\"") : Ascii.toLowerCase(plain));
            offset = part.end();
        } while (offset < text.length());
        return parts;
    }

    private static Map<String, String> loadKeywords() {
        Map<String, String> categories = new TreeMap<>();
        PropertyResources.loadResource(SqlIdentifiers.class, "keywords.properties")
                .forEach((category, words) ->
                        Splitter.on(' ').split(words).forEach(word -> categories.put(word, category)));
        return Collections.unmodifiableMap(categories);
    }
}
