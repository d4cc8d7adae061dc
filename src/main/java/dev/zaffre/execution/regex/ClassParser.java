package dev.zaffre.execution.regex;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the parts of a pattern that match one code point. Equal parts share one set. */
final class ClassParser {
    private static final Pattern PERL_CLASS = Pattern.compile("\\\\[dDsSwW]");
    private static final Pattern PROPERTY = Pattern.compile("\\\\([pP])(?:(\\w)|\\{(\\^)?(\\w++)})");
    private static final Pattern POSIX_CLASS = Pattern.compile("\\[:(\\^)?(\\w++):]");
    private static final long BYTES_PER_SET = 200;
    private static final long BYTES_PER_RANGE = 8;

    private final PatternReader reader;
    private final SizeBudget budget;
    private final Map<Spelling, CodePointSet> sets = new HashMap<>();
    private boolean hasUnicodePunctuation;

    private record Spelling(String text, boolean ignoresCase, boolean isBracketExpression) {}

    ClassParser(PatternReader reader, SizeBudget budget) {
        this.reader = reader;
        this.budget = budget;
    }

    /** See {@link Regex#markUnicodePunctuation}. */
    void enableUnicodePunctuation() {
        hasUnicodePunctuation = true;
    }

    /** Parses a bracket expression, an escaped class or a literal. */
    CodePointSet parseClass(boolean ignoresCase) {
        if (reader.isAt("[")) {
            return parseBracketExpression(ignoresCase);
        }
        CodePointSet escaped = tryParseEscapedClass(ignoresCase);
        return escaped != null ? escaped : getLiteralSet(reader.readLiteral(), ignoresCase);
    }

    CodePointSet getLiteralSet(int codePoint, boolean ignoresCase) {
        return internSet(
                new Spelling(Character.toString(codePoint), ignoresCase, false),
                () -> ignoresCase ? CaseFolding.getVariants(codePoint) : CodePointSet.ofRange(codePoint, codePoint));
    }

    private CodePointSet parseBracketExpression(boolean ignoresCase) {
        int startIndex = reader.getIndex();
        reader.readCodePoint();
        boolean isNegated = reader.trySkip("^");
        List<CodePointSet> members = new ArrayList<>();
        // A bracket that comes first is a member.
        while (members.isEmpty() || !reader.trySkip("]")) {
            members.add(parseMember(ignoresCase));
        }
        return internSet(
                new Spelling(reader.getTextSince(startIndex), ignoresCase, true),
                () -> applyModifiers(CodePointSet.ofUnion(members), ignoresCase, isNegated));
    }

    private CodePointSet parseMember(boolean ignoresCase) {
        MatchResult token = reader.tryRead(POSIX_CLASS);
        if (token != null) {
            String name = hasUnicodePunctuation && token.group(2).equals("punct")
                    ? NamedClasses.UNICODE_PUNCTUATION
                    : token.group(2);
            // PostgreSQL then also matches letters without case.
            boolean isAlphabetic = ignoresCase && (name.equals("upper") || name.equals("lower"));
            return getNamedSet(
                    token, NamedClasses.getPosixClass(isAlphabetic ? "alpha" : name), ignoresCase, token.start(1) >= 0);
        }
        CodePointSet escaped = tryParseEscapedClass(ignoresCase);
        if (escaped != null) {
            return escaped;
        }
        int startIndex = reader.getIndex();
        int first = readBound();
        int last = !reader.isAt("-]") && reader.trySkip("-") ? readBound() : first;
        String text = reader.getTextSince(startIndex);
        if (last < first) {
            throw new InvalidRegexException("descending character range", text);
        }
        return internSet(new Spelling(text, false, false), () -> CodePointSet.ofRange(first, last));
    }

    private int readBound() {
        if (reader.isAtEnd()) {
            throw new InvalidRegexException("missing closing ]");
        }
        return reader.readLiteral();
    }

    private @Nullable CodePointSet tryParseEscapedClass(boolean ignoresCase) {
        if (!reader.isAt("\\")) {
            return null;
        }
        MatchResult token = reader.tryRead(PERL_CLASS);
        if (token != null) {
            char letter = token.group().charAt(1);
            String name = switch (Character.toLowerCase(letter)) {
                case 'd' -> "digit";
                case 's' -> "space";
                default -> "word";
            };
            return getNamedSet(token, NamedClasses.getPosixClass(name), ignoresCase, Character.isUpperCase(letter));
        }
        token = reader.tryRead(PROPERTY);
        if (token != null) {
            boolean isNegated = token.group(1).equals("P") != (token.start(3) >= 0);
            return getNamedSet(
                    token, NamedClasses.getProperty(token.group(token.start(2) >= 0 ? 2 : 4)), ignoresCase, isNegated);
        }
        return null;
    }

    private CodePointSet getNamedSet(MatchResult token, CodePointSet members, boolean ignoresCase, boolean isNegated) {
        return internSet(
                new Spelling(token.group(), ignoresCase, false), () -> applyModifiers(members, ignoresCase, isNegated));
    }

    private CodePointSet internSet(Spelling spelling, Supplier<CodePointSet> factory) {
        return sets.computeIfAbsent(spelling, _ -> {
            CodePointSet set = factory.get();
            budget.addBytes(BYTES_PER_SET + BYTES_PER_RANGE * set.getRangeCount());
            return set;
        });
    }

    private static CodePointSet applyModifiers(CodePointSet members, boolean ignoresCase, boolean isNegated) {
        CodePointSet folded = ignoresCase ? CaseFolding.addVariants(members) : members;
        return isNegated ? folded.getComplement() : folded;
    }
}
