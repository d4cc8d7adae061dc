package dev.zaffre.execution.regex;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A user's regular expression in RE2's syntax. Its heap is bounded, a search takes linear time, and both compiling and searching end
 * when the thread's query is cancelled. It is not thread-safe. journal/regex-engine.md compares it with the libraries.
 */
public final class Regex {
    static final String UNICODE_PUNCTUATION_FLAG = "?u";
    static final String LONGEST_MATCH_FLAG = "?l";

    /** Without an alternative or a repeated group, the first match is also the longest. */
    private static final Pattern AMBIGUOUS_SYNTAX = Pattern.compile("\\||\\)[*+?{]");

    private static final int MAX_QUOTED_LENGTH = 200;
    private static final long SYNTAX_BYTES_PER_CHARACTER = 24;

    private final SizeBudget budget = new SizeBudget();
    private final String pattern;
    private final List<Integer> capturedGroups;
    private final int groupCount;
    private final Automaton automaton;
    private int @Nullable [] match;

    /**
     * Throws INVALID_VALUE if {@code pattern} is malformed or too large.
     *
     * @param capturedGroups the numbers of the groups whose bounds the caller reads; 0 is the whole match
     */
    public Regex(String pattern, List<Integer> capturedGroups) {
        this.pattern = pattern;
        this.capturedGroups = capturedGroups;
        try {
            budget.addBytes(Backtracker.HEAP_BYTES + SYNTAX_BYTES_PER_CHARACTER * pattern.length());
            PatternParser parser = new PatternParser(pattern, budget);
            Node syntax = parser.parsePattern();
            boolean findsLongest = parser.findsLongestMatch() && capturedGroups.indexOf(0) == 0;
            State start = new AutomatonBuilder(capturedGroups, budget)
                    .buildStates(
                            findsLongest
                                    ? LongestAlternatives.sortAlternatives(syntax)
                                            .node()
                                    : syntax,
                            new State.Accept());
            groupCount = parser.getGroupCount();
            automaton = new Automaton(start, 2 * capturedGroups.size(), findsLongest);
        } catch (InvalidRegexException e) {
            throw createError(requireNonNull(e.getMessage()));
        } catch (StackOverflowError _) {
            throw createError("it is nested too deeply");
        }
    }

    /**
     * Returns {@code pattern} such that {@code [:punct:]} also matches beyond ASCII. Without the mark, the class keeps the meaning that
     * it has in the plans and the materialized views of cluster version 10.
     */
    public static String markUnicodePunctuation(String pattern) {
        return pattern.contains("punct:]") ? "(" + UNICODE_PUNCTUATION_FLAG + ")" + pattern : pattern;
    }

    /** Returns {@code pattern} such that the longest match is found, as in PostgreSQL, unless it has a lazy quantifier. It needs cluster version 12. */
    public static String markLongestMatch(String pattern) {
        return AMBIGUOUS_SYNTAX.matcher(pattern).find() ? "(" + LONGEST_MATCH_FLAG + ")" + pattern : pattern;
    }

    public int getGroupCount() {
        return groupCount;
    }

    public long getHeapBytes() {
        return budget.getHeapBytes();
    }

    /** Searches from {@code startIndex} on. Assertions still see the text before it. */
    public boolean findMatch(String input, int startIndex) {
        match = automaton.findMatch(input, startIndex);
        return match != null;
    }

    /** Returns the start of a captured {@code group} in the last match, or -1 if it has no part in it or does not exist. */
    public int getStart(int group) {
        return requireNonNull(match)[2 * capturedGroups.indexOf(group)];
    }

    /** Returns the exclusive end that belongs to {@link #getStart}. */
    public int getEnd(int group) {
        return requireNonNull(match)[2 * capturedGroups.indexOf(group) + 1];
    }

    public ZaffreException createError(String reason) {
        return new ZaffreException(
                ErrorCode.INVALID_VALUE,
                "Invalid regular expression '" + UserText.truncateText(pattern, MAX_QUOTED_LENGTH) + "': " + reason);
    }
}
