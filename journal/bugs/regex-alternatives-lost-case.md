# `N/?A|[Nn]one` did not match `none`

**Found by** an independent comparison of regular expressions with PostgreSQL. `^([Yy]es|Y)$` also matched `y`.

**Cause.** RE2/J parses `[Nn]` as the letter `N` with a flag that ignores case. It merges equal first terms of adjacent alternatives, and
does not compare that flag.

**Fix.** In a pattern with alternatives, `RegexClasses` puts an empty group, which is never merged, before each small bracket expression and
each group with flags, and before each alternative that follows a change of flags.

**Cost.** Such alternatives are matched one by one. A thousand like `[Ww]ord` took 9 to 19 times as long.

**Test.** `RegexClassesTest.alternativesKeepTheirOwnCaseSensitivity`, which also compares 5,000 seeded patterns with `java.util.regex`.
