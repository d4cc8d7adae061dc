package dev.zaffre.execution.expression.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.Set;

/**
 * Rewrites the character classes of a pattern so that RE2/J, whose parser cannot be cancelled, parses them quickly. It folds
 * the case of a class one code point at a time, and merges alternative classes in quadratic time. It also merges the
 * first letters of the alternatives {@code N.|[Nn].}, although only one ignores case, unless an empty group precedes either.
 */
final class RegexClasses {
    /** The parser copies the table of a Unicode class, and folds the case of a range one code point at a time. */
    private static final Pattern WIDE_CLASS = Pattern.compile(
            "\\\\[pPwW]|\\[:\\^?(?:alpha|alnum|word|upper|lower|print|graph):]|-(?:[^\\x00-\\x{7ff}]|\\\\x\\{)");

    /**
     * A quotation, a bracket expression, an escape, a bar, or the flags of a group. Terminators are optional, so that no text
     * is scanned twice.
     */
    private static final Pattern TOKEN = Pattern.compile(
            "(?s)\\\\Q.*?(?:\\\\E|$)|\\[\\^?]?(?:\\[:\\^?[a-z]+:]|\\\\.|[^]])*]?|\\\\[pP](?:\\{[^}]*}?|.)|\\\\."
                    + "|\\||\\(\\?[a-zU-]*[:)]?");

    private static final Pattern MEMBER = Pattern.compile("(?s)\\[:\\^?[a-z]+:]|\\\\.");
    private static final Pattern LARGE_MEMBER = Pattern.compile("\\\\[dDpPsSwW]|:]|0-9|a-z|A-Z");
    private static final Set<String> CLASSES_WITH_ALL_LETTERS =
            Set.of("\\w", "[:alpha:]", "[:alnum:]", "[:word:]", "[:print:]", "[:graph:]");
    private static final Pattern CLASS_WITHOUT_LETTERS = Pattern.compile("\\\\W|\\[\\^?(?:\\\\[Wds]|0-9|[ _.,'])+-?]");

    /** Merged alternatives match faster, and this many are merged in milliseconds. */
    private static final int MAX_MERGED_CLASS_COUNT = 50;

    private RegexClasses() {}

    static int countWideClasses(String text) {
        return WIDE_CLASS.split(text, -1).length - 1;
    }

    static String rewriteClasses(String text) {
        boolean ignoresCase = text.startsWith("(?i)") && !text.contains("(?-i");
        // The parser does not merge a repetition with other alternatives.
        String suffix = countWideClasses(text) > MAX_MERGED_CLASS_COUNT ? "{1})" : ")";
        StringBuilder result = new StringBuilder();
        int endIndex = 0;
        boolean hasAlternatives = text.contains("|");
        boolean hasInnerFlags = false;
        for (Matcher tokens = TOKEN.matcher(text); tokens.find(); ) {
            String token = tokens.group();
            boolean isInnerGroup = token.startsWith("(") && (tokens.start() > 0 || token.endsWith(":"));
            hasInnerFlags |= isInnerGroup && token.endsWith(")");
            boolean mayBeCasePair =
                    token.startsWith("[") && !LARGE_MEMBER.matcher(token).find();
            if (hasAlternatives && (isInnerGroup || mayBeCasePair || (hasInnerFlags && token.equals("|")))) {
                int groupIndex = token.equals("|") ? tokens.end() : tokens.start();
                result.append(text, endIndex, groupIndex).append("(?:)");
                endIndex = groupIndex;
            }
            if (!token.startsWith("\\Q") && WIDE_CLASS.matcher(token).find()) {
                result.append(text, endIndex, tokens.start())
                        .append(wrapClass(token, ignoresCase))
                        .append(suffix);
                endIndex = tokens.end();
            }
        }
        return result.append(text, endIndex, text.length()).toString();
    }

    /** Returns {@code token} in an unclosed group, which disables case folding if that would add no member. */
    private static String wrapClass(String token, boolean ignoresCase) {
        boolean isClosedUnderFolding = CLASS_WITHOUT_LETTERS.matches(token);
        StringBuilder result = new StringBuilder();
        Matcher members = MEMBER.matcher(token);
        // The opening bracket of a bracket expression does not start a named class.
        int endIndex = token.startsWith("[") ? 1 : 0;
        result.append(token, 0, endIndex);
        while (members.find(endIndex)) {
            String member = members.group();
            if (ignoresCase && (member.equals("[:upper:]") || member.equals("[:lower:]"))) {
                // PostgreSQL then also matches letters without case.
                member = "[:alpha:]";
            }
            isClosedUnderFolding |= CLASSES_WITH_ALL_LETTERS.contains(member);
            result.append(token, endIndex, members.start()).append(member);
            endIndex = members.end();
        }
        return (isClosedUnderFolding ? "(?-i:" : "(?:") + result.append(token, endIndex, token.length());
    }
}
