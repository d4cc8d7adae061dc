package dev.zaffre.execution.regex;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** POSIX classes and Unicode properties, from the JDK's Unicode tables. Each is computed at its first use. */
final class NamedClasses {
    /** No pattern can spell this name. */
    static final String UNICODE_PUNCTUATION = "Unicode punctuation";

    private static final Map<String, CodePointSet> POSIX_CLASSES = new ConcurrentHashMap<>();
    private static final Map<String, CodePointSet> PROPERTIES = new ConcurrentHashMap<>();

    private NamedClasses() {}

    static CodePointSet getPosixClass(String name) {
        return POSIX_CLASSES.computeIfAbsent(name, _ -> CodePointSet.ofPredicate(getPredicate(name)));
    }

    /** Returns a general category, such as {@code Lu}, a script, such as {@code Greek}, or {@code Any}. */
    static CodePointSet getProperty(String name) {
        if (name.equals("Any")) {
            return CodePointSet.ALL;
        }
        String property =
                name.length() <= 2 && !name.equals("Yi") ? "gc=" + name : "sc=" + name.toUpperCase(Locale.ROOT);
        try {
            return PROPERTIES.computeIfAbsent(property, _ -> {
                Matcher matcher = Pattern.compile("\\p{" + property + "}").matcher("");
                return CodePointSet.ofPredicate(codePoint -> Character.isDefined(codePoint)
                        && matcher.reset(Character.toString(codePoint)).matches());
            });
        } catch (PatternSyntaxException _) {
            throw new InvalidRegexException("unknown Unicode property", name);
        }
    }

    private static IntPredicate getPredicate(String name) {
        return switch (name) {
            case "alpha" -> Character::isAlphabetic;
            case "alnum" -> getPredicate("alpha").or(Character::isDigit);
            case "word" -> getPredicate("alnum").or(codePoint -> codePoint == '_');
            case "upper" -> Character::isUpperCase;
            case "lower" -> Character::isLowerCase;
            case "print" ->
                codePoint -> Character.isDefined(codePoint)
                        && !Character.isISOControl(codePoint)
                        && codePoint != 0x2028
                        && codePoint != 0x2029;
            case "graph" -> getPredicate("print").and(codePoint -> !Character.isWhitespace(codePoint));
            // Java also counts the ASCII separators from 0x1C to 0x1F.
            case "space" -> codePoint -> Character.isWhitespace(codePoint) && (codePoint < 0x1C || codePoint > 0x1F);
            case "ascii" -> codePoint -> codePoint <= 0x7F;
            case "blank" -> codePoint -> codePoint == ' ' || codePoint == '\t';
            case "cntrl" -> getPredicate("ascii").and(Character::isISOControl);
            case "digit" -> getPredicate("ascii").and(Character::isDigit);
            case "xdigit" -> getPredicate("ascii").and(codePoint -> Character.digit(codePoint, 16) >= 0);
            case "punct" -> getPredicate("ascii").and(getPredicate(UNICODE_PUNCTUATION));
            case UNICODE_PUNCTUATION ->
                getPredicate("graph").and(getPredicate("alnum").negate());
            default -> throw new InvalidRegexException("unknown character class", name);
        };
    }
}
