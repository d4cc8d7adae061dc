# A regular expression engine instead of a patched RE2/J

**Problem.** `'₽' ~ '\p{Sc}'` was false, because RE2/J's tables end at Unicode 6.0. Five earlier entries had each worked around another
fault of the library: a [hang in case folding](bugs/regex-case-folding-hang.md), [alternatives that lost their case](bugs/regex-alternatives-lost-case.md),
[quadratic class merging](bugs/regex-classes-held-workers.md), a [parser that ignores cancellation](bugs/regex-parser-ignored-cancellation.md) and
[unbounded programs](bugs/regex-size.md). Two classes sat in the library's package and replaced its global tables by reflection, a third rewrote
patterns with further regular expressions, and long patterns were parsed on threads that a cancelled query left behind.

| option | result |
| --- | --- |
| Patch the category and script tables too | A sixth workaround; the meaning of `\w` still depends on class initialization |
| A relocated fork of RE2/J | Thousands of foreign lines to maintain, with the quadratic parser |
| Expand the classes into ranges before RE2/J sees them | Its parser copies the rest of the pattern at each escape, and `\w` has hundreds of ranges. The size estimate needs a parser anyway. Not built |
| Regulator 2.5 | By far the fastest, below. But a search has no hook for cancellation, its `\w` is ASCII in RE2 syntax, and it refuses `(\pL{1,63}[ _]){1,125}`, which works in the released version |
| SafeRE 1.1 | The JDK's syntax, without `[[:alpha:]]`. Its API has no memory budget, and its DFA caches belong to threads. Not measured |
| **An own parser and Pike's algorithm** | Chosen. Classes come from the JDK's tables, every phase is linear and cancellable, and only the groups that the caller reads are captured |

Nanoseconds for each search in about 150 characters of words; the best of 12 rounds over 5,000 strings (200 for the last), on a busy machine:

| pattern | RE2/J | own | Regulator |
| --- | --- | --- | --- |
| `water kitchen` | 270 | 211 | 371 |
| `(?i)WATER\|warranty x` | 4,614 | 1,032 | 392 |
| `^a.*n $` | 3,521 | 2,634 | 339 |
| `(\w+)\s+zz` | 18,336 | 10,350 | 118 |
| `[0-9]{3}-[0-9]{4}` | 7,016 | 251 | 111 |
| `(\pL{1,63}[ _]){1,125}\d` | 119,086 | 88,587 | Refused |

The first version skipped to a match's first character, and took 824 ns for the literal: four times RE2/J. Searching for a literal prefix with
`String.indexOf` fixed that. A lazy DFA would close the gap to Regulator; no workload needs it yet.

**Check.** Of 400,000 random token sequences, RE2/J accepted 131,760. Both engines gave the same match and first group on eight inputs each, except
that 153 patterns with a quantifier after another quantifier and an empty token, such as `a*(?m)*`, are now refused. `RegexTest` compares
20,000 random patterns with `java.util.regex`.

**Side effect.** Capturing only the requested groups makes memory linear, so `repeat('(a?)', 20000)` and 100,000 Unicode classes now work
instead of being refused. The test of oversized patterns uses a million repetitions.
