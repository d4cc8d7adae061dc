# `1` differed from `1.0` in JSONB, and a regular expression took its first alternative

**Found by** a design review (model-run). Both were documented differences from PostgreSQL, and both changed ordinary results without an error.

**JSONB.** A value is its text, so equality was that of texts. Removing trailing zeros on input would have changed stored prices such as `12.50`.
`ComparisonKeys` instead gives a JSONB a key without them, as it gives an interval its length. Comparisons, joins, groups, set operations,
partitions and the search of arrays use that key.

**Regular expressions.** `regexp_replace('abc', 'a|ab', '#')` gave `#bc`. `regexp_replace` and `substring` now mark a pattern that has an alternative or a
repeated group, for which both searches continue after a match while a longer one can start at the same index. Other patterns keep their plans and their speed,
because their first match is the longest. Alternatives [of fixed lengths](jsonb-duplicates-and-regex-groups.md) are tried from the longest, so that `(Mr|Mrs)(.*)` divides its match as PostgreSQL does. That is not
POSIX's full rule for groups, which needs a second pass over each match.

Both wait for cluster version 12. A materialized view from before keeps its expressions, also when a wider column binds it again, so it no longer answers such
queries.

**Cost.** Medians of five executions over 1M short values with a fraction, on one worker of a busy machine, before and after: a JSONB equality 103 and 363 ms,
`count(DISTINCT)` of JSONB 216 and 1,009 ms, and `regexp_replace` with `Mr|Mrs` 349 and 361 ms. The key decoded each value to a Java string.

`JsonKeyKernel` replaced that: it reads the bytes, and copies only a value that changes. Over 4M values on two workers of a busy machine, as medians of 15 alternating
executions, `count(DISTINCT)` of 50,000 values fell from 4.9 to 1.9 times the time without a key. With 1M values, a vector search for the point then gave 1.8 instead of 2.1.
An equality with a new constant still takes 3 to 5 times as long (123 and 130 ms, against 23 and 40); its cause was not profiled. Comparing the column itself with a
constant that has no number would avoid the key, but a view that groups by the key would no longer match.

**Tests.** `arrays-and-json.sql`, `queries.sql`, `RegexTest.aMarkedPatternFindsTheLongestOfTheLeftmostMatches` and `VersionedFunctionTest`.
