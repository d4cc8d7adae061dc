# Patterns with many `\w` held workers after their cancellation

**Found by** an independent test of the change that made [`\w` match Unicode](ascii-classes-and-row-count-spellings.md). After a timeout of 1 s on
1,999 alternatives of `\w`, the next query waited 13 to 20 s. `\pL` had the same weakness before. A `CASE` of 200 `~*` patterns was ten times slower.

**Cause.** Each task parses its pattern twice, and RE2/J's parser cannot be cancelled. It copies all earlier alternative classes to merge one more,
and folds the case of `\w` one code point at a time.

**Fix.** `RegexClasses` disables case folding around the common classes that have all letters or none. Above 50 wide classes it appends `{1}` to each,
which prevents the merge. Cancellation is checked before each parse. When case is ignored, `[[:upper:]]` and `[[:lower:]]` become `[[:alpha:]]`,
as in PostgreSQL; they had missed letters without case.

| two workers on four cores | before | after |
| --- | --- | --- |
| The next query after 1,999 `\w` | 12.7 s | 0.74 s |
| after 900 `\w*keyword\w*` that ignore case | 4.1 s | 0.11 s |
| after 1,999 `\pL` | 4.6 s | 0.04 s |
| The `CASE`, which took 0.25 s with ASCII classes | 1.6 s | 0.36 s |

**Cost.** Above 50 wide classes, alternatives are matched one by one, and each class counts as three instructions in the estimate of the heap.

**Remainder.** The parser copies the rest of the pattern at each escape and member of a class, so any very long pattern takes quadratic time: 150,000 `\s`
took 10 s of CPU time, 20,000 alternatives of `\s` 5.7 s, and 300,000 plain letters more than 15 s of wall time. Other wide classes are still folded: 1,999 `[\Wa]` took 3.3 s.
Cancellation [no longer waits for that](regex-parser-ignored-cancellation.md).

**Tests.** `RegexClassesTest` and `postgres/queries.sql`.
