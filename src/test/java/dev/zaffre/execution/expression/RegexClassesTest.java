package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.createText;
import static dev.zaffre.execution.expression.ExpressionTester.evaluateConstant;
import static dev.zaffre.testing.Polling.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.PatternSyntax;
import com.sun.management.ThreadMXBean;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.plan.ScalarFunction;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cost of parsing is measured in allocated bytes, which do not depend on the machine's load. */
class RegexClassesTest {
    private static final long MAX_ALLOCATED_BYTES = 1 << 30;

    @ParameterizedTest
    @ValueSource(strings = {"\\w", "[\\w.-]", "[[:lower:]]", "\\pL"})
    void alternativeClassesAreParsedInLinearTime(String member) {
        assertThat(measureAllocatedBytes(String.join("|", Collections.nCopies(1_999, member))))
                .isLessThan(MAX_ALLOCATED_BYTES);
    }

    @Test
    @ExpectedToFail("RE2/J's parser copies the rest of the pattern at each escape")
    void longPatternsAreParsedInLinearTime() {
        assertThat(measureAllocatedBytes("\\s".repeat(30_000) + "|é")).isLessThan(MAX_ALLOCATED_BYTES);
    }

    @Test
    void cancellationDoesNotWaitForTheParser() {
        assertThatThrownBy(() -> Cancellation.runCancellable(
                        RegexClassesTest::isParserRunning, () -> matchesPattern("é", "\\s".repeat(60_000) + "|é")))
                .hasMessage("The query was cancelled");
        waitUntil("the parser ends", () -> !isParserRunning());
    }

    @Test
    void aLongPatternKeepsItsSyntaxError() {
        assertThatThrownBy(() -> matchesPattern("a", "a".repeat(2_000) + "("))
                .hasMessageEndingWith("missing closing )");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\\w+",
                "\\W|k",
                "[^\\W\\d_]",
                "[^\\Wk]",
                "[\\WÉ]",
                "[]\\w]{2}",
                "[^]\\w]",
                "[\\\\wk]",
                "\\\\w",
                "\\[\\w",
                "\\Q\\w[\\E\\w",
                "[[\\w]",
                "[:alpha:]",
                "\\p{Lu}",
                "\\PL?k",
                "(\\w)k|\\wé",
                "(?-i)[[:upper:]]",
                "[ḁ-ḃ]"
            })
    void rewrittenClassesKeepTheirMatches(String pattern) {
        for (String prefix : List.of("", "(?i)", "(?i)" + "☃\\w|".repeat(51))) {
            var expected = new PatternSyntax(prefix + "^(?:" + pattern + ")$").compilePattern();
            for (String text : List.of("k", "K", "é", "É", "日", "Ḁ", "_", "€", "]]", "\\w", "\\w[é", "[é", "éK", "A")) {
                assertThat(matchesPattern(text, expected.pattern()))
                        .as("%s ~ %s", text, expected)
                        .isEqualTo(expected.matcher(text).find());
            }
        }
    }

    @Test
    void alternativesKeepTheirOwnCaseSensitivity() {
        assertThat(matchesPattern("none", "N/?A|[Nn]one")).isTrue();
        assertThat(matchesPattern("y", "^([Yy]es|Y)$")).isFalse();
        List<String> terms = List.of(
                "|",
                "|",
                "|",
                "N",
                "N",
                "n",
                "a",
                ".",
                "a?",
                "N{2}",
                "[Nn]",
                "[Nn]{2}",
                "[|n]",
                "\\|",
                "(?:N|n)",
                "(?i:n)",
                "(?-i:N)",
                "(?i)",
                "(?-i)",
                "(N|[Nn]a)");
        Random random = new Random(1);
        for (int index = 0; index < 5_000; index++) {
            String pattern =
                    random.ints(6, 0, terms.size()).mapToObj(terms::get).collect(joining("", "^(", ")$"));
            for (String text : List.of("n", "N", "na", "Na", "nn", "an", "ana", "|")) {
                assertThat(matchesPattern(text, pattern))
                        .as("%s ~ %s", text, pattern)
                        .isEqualTo(text.matches(pattern));
            }
        }
    }

    @Test
    void upperAndLowerMatchAllLettersWhenCaseIsIgnored() {
        assertThat(matchesPattern("日本", "(?i)^[[:upper:]][[:lower:]]$")).isTrue();
        assertThat(matchesPattern("日1", "(?i)^[^[:upper:]]")).isFalse();
        assertThat(matchesPattern("日", "[[:upper:][:lower:]]")).isFalse();
    }

    private static long measureAllocatedBytes(String pattern) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getTotalThreadAllocatedBytes();
        assertThat(matchesPattern("é", pattern)).isTrue();
        return threads.getTotalThreadAllocatedBytes() - startBytes;
    }

    private static boolean isParserRunning() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getClassName().equals("com.google.re2j.Parser"));
    }

    private static boolean matchesPattern(String text, String pattern) {
        return Boolean.TRUE.equals(
                evaluateConstant(ScalarFunction.REGEXP_LIKE, Type.BOOLEAN, createText(text), createText(pattern)));
    }
}
