package dev.zaffre.execution.regex;

import dev.zaffre.execution.regex.Node.Alternation;
import dev.zaffre.execution.regex.Node.Assertion;
import dev.zaffre.execution.regex.Node.CharacterClass;
import dev.zaffre.execution.regex.Node.Group;
import dev.zaffre.execution.regex.Node.Repetition;
import dev.zaffre.execution.regex.Node.Sequence;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Parses RE2's syntax in linear time. As in PostgreSQL, a dot matches a newline unless a flag says otherwise. */
final class PatternParser {
    private static final int MAX_REPETITION_COUNT = 1_000;
    private static final int MAX_DEPTH = 1_000;
    private static final Pattern QUANTIFIER = Pattern.compile("[*+?]|\\{(\\d++)(,(\\d++)?)?}");
    private static final Pattern ASSERTION = Pattern.compile("[$^]|\\\\[AzbB]");
    private static final Pattern GROUP_NAME = Pattern.compile("\\?P?<\\w++>");
    private static final Pattern FLAGS = Pattern.compile("\\?([imsU]*+)(?:-([imsU]++))?([:)])");
    private static final CodePointSet ALL_BUT_NEWLINE =
            CodePointSet.ofRange('\n', '\n').getComplement();

    private final PatternReader reader;
    private final ClassParser classes;
    private EnumSet<Flag> flags = EnumSet.of(Flag.DOT_ALL);
    private int groupCount;
    private boolean prefersLongestMatch;
    private boolean hasLazyQuantifier;

    private enum Flag {
        IGNORE_CASE,
        MULTILINE,
        DOT_ALL,
        UNGREEDY
    }

    PatternParser(String text, SizeBudget budget) {
        reader = new PatternReader(text);
        classes = new ClassParser(reader, budget);
    }

    /** Returns the whole pattern as group 0. */
    Node parsePattern() {
        Node body = parseAlternation(0);
        if (!reader.isAtEnd()) {
            throw new InvalidRegexException("unexpected )");
        }
        return new Group(0, body);
    }

    int getGroupCount() {
        return groupCount;
    }

    boolean findsLongestMatch() {
        return prefersLongestMatch && !hasLazyQuantifier;
    }

    private Node parseAlternation(int depth) {
        if (depth > MAX_DEPTH) {
            throw new InvalidRegexException("it has more than " + MAX_DEPTH + " nested groups");
        }
        List<Node> alternatives = new ArrayList<>();
        do {
            List<Node> terms = new ArrayList<>();
            while (!reader.isAtEnd() && !reader.isAt("|") && !reader.isAt(")")) {
                if (reader.trySkip("(")) {
                    parseGroup(terms, depth);
                } else {
                    parseTerm(terms);
                }
            }
            alternatives.add(new Sequence(List.copyOf(terms)));
        } while (reader.trySkip("|"));
        return alternatives.size() == 1 ? alternatives.getFirst() : new Alternation(alternatives);
    }

    private void parseTerm(List<Node> terms) {
        boolean ignoresCase = flags.contains(Flag.IGNORE_CASE);
        MatchResult quantifier = reader.tryRead(QUANTIFIER);
        if (quantifier != null) {
            if (terms.isEmpty() || terms.getLast() instanceof Repetition) {
                throw new InvalidRegexException("there is no operand for the quantifier", quantifier.group());
            }
            terms.add(createRepetition(terms.removeLast(), quantifier));
            return;
        }
        MatchResult assertion = reader.tryRead(ASSERTION);
        if (assertion != null) {
            terms.add(
                    switch (assertion.group()) {
                        case "^" -> flags.contains(Flag.MULTILINE) ? Assertion.LINE_START : Assertion.TEXT_START;
                        case "$" -> flags.contains(Flag.MULTILINE) ? Assertion.LINE_END : Assertion.TEXT_END;
                        case "\\A" -> Assertion.TEXT_START;
                        case "\\z" -> Assertion.TEXT_END;
                        case "\\b" -> Assertion.WORD_BOUNDARY;
                        default -> Assertion.NO_WORD_BOUNDARY;
                    });
        } else if (reader.trySkip(".")) {
            terms.add(new CharacterClass(flags.contains(Flag.DOT_ALL) ? CodePointSet.ALL : ALL_BUT_NEWLINE));
        } else if (reader.trySkip("\\Q")) {
            while (!reader.isAtEnd() && !reader.trySkip("\\E")) {
                terms.add(new CharacterClass(classes.getLiteralSet(reader.readCodePoint(), ignoresCase)));
            }
        } else {
            terms.add(new CharacterClass(classes.parseClass(ignoresCase)));
        }
    }

    /** Flags without a colon add no term, and apply up to the end of the enclosing group. */
    private void parseGroup(List<Node> terms, int depth) {
        if (reader.trySkip(Regex.UNICODE_PUNCTUATION_FLAG + ")")) {
            classes.enableUnicodePunctuation();
            return;
        }
        if (reader.trySkip(Regex.LONGEST_MATCH_FLAG + ")")) {
            prefersLongestMatch = true;
            return;
        }
        EnumSet<Flag> outerFlags = flags.clone();
        int number = 0;
        MatchResult header = reader.tryRead(FLAGS);
        if (header != null) {
            flags.addAll(parseFlags(header.group(1)));
            flags.removeAll(parseFlags(header.start(2) < 0 ? "" : header.group(2)));
            if (header.group(3).equals(")")) {
                return;
            }
        } else if (reader.tryRead(GROUP_NAME) != null || !reader.isAt("?")) {
            number = ++groupCount;
        } else {
            throw new InvalidRegexException(
                    "after '(?', only a colon, a name and the flags i, m, s and U are supported");
        }
        Node body = parseAlternation(depth + 1);
        if (!reader.trySkip(")")) {
            throw new InvalidRegexException("missing closing )");
        }
        flags = outerFlags;
        terms.add(number == 0 ? body : new Group(number, body));
    }

    private Node createRepetition(Node body, MatchResult quantifier) {
        int minCount = quantifier.group().equals("+") ? 1 : 0;
        int maxCount = quantifier.group().equals("?") ? 1 : Node.UNBOUNDED;
        if (quantifier.start(1) >= 0) {
            minCount = parseCount(quantifier.group(1));
            if (quantifier.start(2) < 0) {
                maxCount = minCount;
            } else if (quantifier.start(3) >= 0) {
                maxCount = parseCount(quantifier.group(3));
            }
        }
        if (maxCount < minCount) {
            throw new InvalidRegexException("descending repetition counts", quantifier.group());
        }
        boolean isGreedy = reader.trySkip("?") == flags.contains(Flag.UNGREEDY);
        hasLazyQuantifier |= !isGreedy;
        return new Repetition(body, minCount, maxCount, isGreedy);
    }

    private static int parseCount(String digits) {
        double count = Double.parseDouble(digits);
        if (count > MAX_REPETITION_COUNT) {
            throw new InvalidRegexException(
                    "a repetition count must be at most " + MAX_REPETITION_COUNT + ", but is", digits);
        }
        return (int) count;
    }

    private static List<Flag> parseFlags(String letters) {
        return letters.chars()
                .mapToObj(letter -> switch (letter) {
                    case 'i' -> Flag.IGNORE_CASE;
                    case 'm' -> Flag.MULTILINE;
                    case 's' -> Flag.DOT_ALL;
                    default -> Flag.UNGREEDY;
                })
                .toList();
    }
}
