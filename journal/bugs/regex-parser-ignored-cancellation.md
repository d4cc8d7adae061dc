# The parsing of a long pattern ignored cancellation

**Found by** a developer, while fixing [patterns with many classes](regex-classes-held-workers.md). After a query with 150,000 `\s` was deleted, the
next request waited for 30 s.

**Cause.** RE2/J's parser takes quadratic time, has no callback, and ran on every execution thread.

**Fix.** A pattern of more than 1,000 characters is parsed on a pool with one thread for each core, and the task checks for cancellation every 10 ms
while it waits. The next query took 0.06 and 0.13 s. A lower limit on the length was rejected, because lists of thousands of words work today.

**Cost.** An abandoned parse runs to its end, sharing a core with queries, and its heap is not accounted meanwhile. The pool bounds both. Another
long pattern may wait for it: an independent test measured 44 s behind three patterns of 390,000 characters.

**Test.** `RegexClassesTest.cancellationDoesNotWaitForTheParser`. The parser is still quadratic, so
`longPatternsAreParsedInLinearTime` is expected to fail.
