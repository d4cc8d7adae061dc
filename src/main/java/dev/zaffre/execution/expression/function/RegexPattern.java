package dev.zaffre.execution.expression.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntax;
import com.google.re2j.PatternSyntaxException;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A user's regular expression, whose heap is bounded and accounted, and whose searches can be cancelled. */
final class RegexPattern {
    private static final long MAX_HEAP_BYTES = 64 << 20;

    /** An instruction, its node in the syntax tree, and its entries in the matcher's queues. */
    private static final long BYTES_PER_INSTRUCTION = 160;

    /** Each partial match has the bounds of every group. */
    private static final long BYTES_PER_THREAD_AND_GROUP = 8;

    private static final int MAX_WIDE_CLASS_COUNT = 2_000;
    private static final long BYTES_PER_UNICODE_CLASS = 12 << 10;
    private static final int MAX_QUOTED_LENGTH = 200;

    /** A search of this many characters times instructions takes milliseconds. */
    private static final long MAX_UNCHECKED_STEP_COUNT = 1 << 20;

    private static final int MAX_SYNCHRONOUS_LENGTH = 1_000;

    /** RE2/J's parser takes quadratic time and cannot be interrupted, so a cancelled query leaves it behind on these threads. */
    private static final Executor PARSER_THREADS = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().name("regex-parser-", 0).daemon().factory());

    private final String text;
    private final Pattern pattern;

    private record CancellableText(String text) implements CharSequence {
        @Override
        public char charAt(int index) {
            if (index % 64 == 0) {
                Cancellation.throwIfCancelled();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    RegexPattern(String text, MemoryContext memory) {
        this.text = text;
        requireSize((double) BYTES_PER_INSTRUCTION * text.length());
        int classCount = RegexClasses.countWideClasses(text);
        if (classCount > MAX_WIDE_CLASS_COUNT) {
            throw createError("it has more than " + MAX_WIDE_CLASS_COUNT + " Unicode classes and ranges above U+07FF");
        }
        PatternSyntax syntax = parseCancellably(() -> new PatternSyntax("(?s)" + RegexClasses.rewriteClasses(text)));
        double heapBytes = BYTES_PER_UNICODE_CLASS * classCount
                + BYTES_PER_INSTRUCTION * syntax.getInstructionCount()
                + BYTES_PER_THREAD_AND_GROUP * syntax.getThreadCount() * syntax.getGroupCount();
        requireSize(heapBytes);
        memory.reserveHeap((long) heapBytes);
        pattern = parseCancellably(syntax::compilePattern);
    }

    private <T> T parseCancellably(Supplier<T> parser) {
        Cancellation.throwIfCancelled();
        return text.length() <= MAX_SYNCHRONOUS_LENGTH
                ? runParser(parser)
                : Cancellation.waitForResult(CompletableFuture.supplyAsync(() -> runParser(parser), PARSER_THREADS));
    }

    private <T> T runParser(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (PatternSyntaxException e) {
            throw createError(e.getDescription());
        } catch (StackOverflowError _) {
            throw createError("it is nested too deeply");
        }
    }

    int getGroupCount() {
        return pattern.groupCount();
    }

    Matcher createMatcher(String input) {
        boolean isShort = (long) input.length() * pattern.programSize() <= MAX_UNCHECKED_STEP_COUNT;
        return pattern.matcher(isShort ? input : new CancellableText(input));
    }

    boolean findMatch(Matcher matcher, int startIndex) {
        Cancellation.throwIfCancelled();
        try {
            return matcher.find(startIndex);
        } catch (StackOverflowError _) {
            throw createError("it has too many alternatives or optional parts");
        }
    }

    ZaffreException createError(String reason) {
        return new ZaffreException(
                ErrorCode.INVALID_VALUE,
                "Invalid regular expression '" + UserText.truncateText(text, MAX_QUOTED_LENGTH) + "': " + reason);
    }

    private void requireSize(double heapBytes) {
        if (heapBytes > MAX_HEAP_BYTES) {
            throw createError("with its repetitions expanded, it needs more than " + Units.formatSize(MAX_HEAP_BYTES));
        }
    }
}
