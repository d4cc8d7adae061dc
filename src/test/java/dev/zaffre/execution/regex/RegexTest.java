package dev.zaffre.execution.regex;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ZaffreException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegexTest {
    @Test
    void randomPatternsMatchLikeTheJdk() {
        List<String> terms = List.of(
                ("| | | N n a é . a? a?? a* .*? .+ N{2} n{1,2} n{2,}? [Nn] [^n] [|n]+ \\| ^ \\z 😀 [😀-😂] \\d \\D "
                                + "(?:N|n) (?i:n) (?i:É) (?-i:N) (?i) (?-i) (N|[Nn]a) (?:a|an)+ (.) (?:na?)* \\Q|\\E \\x61 \\p{Lu}")
                        .split(" "));
        List<String> characters = List.of("n", "N", "a", "a", "|", "é", "É", "😀", "1", "\n");
        Random random = new Random(1);
        for (int index = 0; index < 20_000; index++) {
            String pattern =
                    random.ints(6, 0, terms.size()).mapToObj(terms::get).collect(joining("", "(", ")()"));
            Regex actual = new Regex(pattern, List.of(0, 1));
            Pattern reference = Pattern.compile(pattern, Pattern.DOTALL | Pattern.UNICODE_CASE);
            for (int length = 0; length < 8; length++) {
                String input = random.ints(length, 0, characters.size())
                        .mapToObj(characters::get)
                        .collect(joining());
                int startIndex = input.offsetByCodePoints(0, random.nextInt(length / 2 + 1));
                Matcher expected = reference.matcher(input);
                assertThat(
                                actual.findMatch(input, startIndex)
                                        ? List.of(actual.getStart(0), actual.getEnd(1))
                                        : List.of())
                        .as("%s ~ %s from %d", input, pattern, startIndex)
                        .isEqualTo(expected.find(startIndex) ? List.of(expected.start(), expected.end(1)) : List.of());
            }
        }
    }

    /** A suffix makes the input too long for the {@link Backtracker}. No term matches a part of it. */
    @Test
    void backtrackingAndThreadsFindTheSameGroups() {
        List<String> terms =
                List.of("| a b a* b+? (a|ab) (|a)* (a*)* (a?b?)+ (b|(a))*? \\b ^ (?:a{0,2}){2} [ab]? é".split(" "));
        String suffix = "-".repeat(300);
        Random random = new Random(1);
        for (int index = 0; index < 20_000; index++) {
            String pattern =
                    random.ints(4, 0, terms.size()).mapToObj(terms::get).collect(joining());
            Regex regex = new Regex(pattern, List.of(0, 1, 2));
            String input = random.ints(random.nextInt(7), 0, 6)
                    .mapToObj(offset -> "aaabbé".substring(offset, offset + 1))
                    .collect(joining());
            assertThat(listBounds(regex, input + "-"))
                    .as("%s ~ %s", input, pattern)
                    .isEqualTo(listBounds(regex, input + suffix));
        }
    }

    @Test
    void aMarkedPatternFindsTheLongestOfTheLeftmostMatches() {
        List<String> terms = List.of("| a b a* b? (a|ab) (b|ba|a)? (?:ab)? (ab|a)* [ab]".split(" "));
        Random random = new Random(1);
        for (int index = 0; index < 5_000; index++) {
            String pattern =
                    random.ints(3, 0, terms.size()).mapToObj(terms::get).collect(joining());
            String input = random.ints(6, 0, 2).mapToObj(List.of("a", "b")::get).collect(joining());
            Matcher reference = Pattern.compile(pattern).matcher(input);
            List<Integer> expected = List.of();
            if (reference.find()) {
                int start = reference.start();
                int end = input.length();
                while (!reference.region(start, end).matches()) {
                    end--;
                }
                expected = List.of(start, end);
            }
            Regex regex = new Regex(Regex.markLongestMatch(pattern), List.of(0));
            for (String suffix : List.of("-", "-".repeat(300))) {
                assertThat(regex.findMatch(input + suffix, 0) ? List.of(regex.getStart(0), regex.getEnd(0)) : List.of())
                        .as("%s ~ %s", input, pattern)
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void aSearchThatOverflowsTheStackOfTheBacktrackerContinuesWithThreads() {
        Regex regex = new Regex("((a)|b)*c", List.of(0, 1, 2));
        assertThat(listBounds(regex, "-" + "a".repeat(250) + "c")).containsExactly(1, 252, 250, 251, 250, 251);
    }

    private static List<Integer> listBounds(Regex regex, String input) {
        return regex.findMatch(input, 0)
                ? Stream.of(0, 1, 2)
                        .flatMap(group -> Stream.of(regex.getStart(group), regex.getEnd(group)))
                        .toList()
                : List.of();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            \\p{Sc}                    ; ₽    ; true
            \\p{So}                    ; 😀   ; true
            \\pL                       ; Ა    ; true
            \\PL                       ; Ა    ; false
            \\P{^Greek}\\p{Yi}\\p{Any} ; λꀀ- ; true
            (?i)[𞤀-𞤡]                  ; 𞤢    ; true
            (?i)σ{3}                   ; Σςσ  ; true
            (?i)i                      ; ı    ; false
            (?i)[^k]                   ; K    ; false
            (?i)[[:upper:]][[:lower:]] ; 日本 ; true
            [[:upper:][:lower:]]       ; 日   ; false
            [[:^alpha:]][[:punct:]]    ; 1_   ; true
            [[:punct:]]                ; €    ; false
            (?u)[[:punct:]]            ; €    ; true
            [[:alpha:]][:alpha:]       ; xx   ; false
            [^\\W\\d_]+                ; é日  ; true
            [^\\W\\d_]                 ; 7    ; false
            []\\w.-]{3}                ; ]-é  ; true
            [\\w-.]+[[a]               ; a-.[ ; true
            \\101\\x{1F600}\\Q.\\E+    ; A😀.. ; true
            a{,2}                      ; a{,2}; true
            a\\b-\\B-\\bb              ; a--b ; true
            (?P<first>a)(?<second>b)   ; ab   ; true
            """)
    void syntaxHasItsDocumentedMeaning(String pattern, String input, boolean isMatchExpected) {
        assertThat(new Regex("^(?:" + pattern + ")$", List.of()).findMatch(input, 0))
                .isEqualTo(isMatchExpected);
    }

    @Test
    void flagsChangeNewlinesAndGreed() {
        assertThat(findGroup("(a.b)$", "a\nb")).isEqualTo("a\nb");
        assertThat(findGroup("(?-s)(.+)", "a\nb")).isEqualTo("a");
        assertThat(findGroup("(?m)^(b+)$", "ab\nbb\nc")).isEqualTo("bb");
        assertThat(findGroup("(?U)(a+)", "aaa")).isEqualTo("a");
        assertThat(findGroup("((|a)*)", "aa")).isEmpty();
        assertThat(findGroup("(?:(a)|b)*c", "abc")).isEqualTo("a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            (a                        ; missing closing )
            a)                        ; unexpected )
            [a-                       ; missing closing ]
            [b-a]                     ; descending character range 'b-a'
            [[:letter:]]              ; unknown character class 'letter'
            \\p{Elvish}               ; unknown Unicode property 'Elvish'
            (a)\\1                    ; unsupported escape sequence '\\1'
            a\\                       ; it ends with a backslash
            a**                       ; no operand for the quantifier '*'
            a{1001}                   ; at most 1000, but is '1001'
            a{2,1}                    ; descending repetition counts '{2,1}'
            (?=a)                     ; are supported
            (((?:){1000}){1000}){1000}; it needs more than 64.0MB
            """)
    void errorsNameTheirCause(String pattern, String expectedEnding) {
        assertThatThrownBy(() -> new Regex(pattern, List.of()))
                .isInstanceOf(ZaffreException.class)
                .hasMessageEndingWith(expectedEnding);
    }

    /** Allocated bytes do not depend on the machine's load. */
    @ParameterizedTest
    @ValueSource(strings = {"\\s", "\\w|", "[\\w.-]|", "(?i:[[:lower:]])|", "\\pL|"})
    void longPatternsAreCompiledInLinearTime(String term) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(new Regex(term.repeat(30_000) + "|é", List.of()).findMatch("é", 0))
                .isTrue();
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(256 << 20);
    }

    @Test
    void cancellationEndsCompilingAndSearching() {
        Regex regex = new Regex("(a*)*b", List.of());

        assertThatThrownBy(() -> Cancellation.runCancellable(() -> true, () -> new Regex("a", List.of())))
                .hasMessage("The query was cancelled");
        assertThatThrownBy(() -> Cancellation.runCancellable(() -> true, () -> regex.findMatch("a".repeat(100_000), 0)))
                .hasMessage("The query was cancelled");
    }

    private static String findGroup(String pattern, String input) {
        Regex regex = new Regex(pattern, List.of(1));
        assertThat(regex.findMatch(input, 0)).isTrue();
        return input.substring(regex.getStart(1), regex.getEnd(1));
    }
}
