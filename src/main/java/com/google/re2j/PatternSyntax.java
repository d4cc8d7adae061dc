package com.google.re2j;

import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * A pattern that is parsed but not compiled, so that its size is known before its repetitions are expanded. It is in RE2/J's
 * package because the library's parser and case table are not public.
 */
public final class PatternSyntax {
    static {
        // RE2/J follows case mappings until they return to the first letter, which they never do for these old Cyrillic
        // forms.
        for (char letter = 0x1C80; letter <= 0x1C88; letter++) {
            UnicodeTables.CASE_ORBIT[letter] = letter;
        }
        UnicodeClasses.replaceAsciiClasses();
    }

    private final String text;
    private final int groupCount;
    private final double instructionCount;
    private final double threadCount;

    /** Throws {@link PatternSyntaxException} if {@code text} is invalid. */
    public PatternSyntax(String text) {
        this.text = text;
        Regexp root = Parser.parse(text, RE2.PERL);
        groupCount = root.maxCap();
        instructionCount = countInstructions(root, runes -> runes.length);
        // Two matches can be under way in one literal only where its first character recurs.
        threadCount = countInstructions(
                root,
                runes -> 1
                        + Arrays.stream(runes).filter(rune -> rune == runes[0]).count());
    }

    public int getGroupCount() {
        return groupCount;
    }

    /** Returns an upper bound of the compiled program's length. */
    public double getInstructionCount() {
        return instructionCount;
    }

    /** Returns an upper bound of the partial matches that a search follows at once. */
    public double getThreadCount() {
        return threadCount;
    }

    public Pattern compilePattern() {
        return Pattern.compile(text);
    }

    private static double countInstructions(Regexp node, ToLongFunction<int[]> countInLiteral) {
        if (node.op == Regexp.Op.LITERAL) {
            return countInLiteral.applyAsLong(node.runes);
        }
        double count = 1;
        for (Regexp child : node.subs == null ? Regexp.EMPTY_SUBS : node.subs) {
            count += 1 + countInstructions(child, countInLiteral);
        }
        return node.op == Regexp.Op.REPEAT ? count * Math.max(1, Math.max(node.min, node.max)) : count;
    }
}
