# A short regular expression exhausted the heap

**Found by** an independent stress test: `'a' ~ '((a{1000}){1000}){1000}'` ended the coordinator, and on a column every worker.

**Cause.** RE2/J bounds each repetition count, but not their product, and expands all of them when it compiles.

**Fix.** `RegexPattern` measures the library's own syntax tree before it compiles, refuses a pattern above an estimated 64 MB, and charges
smaller ones to the [operators' heap](operator-heap.md). The estimate includes Unicode classes, and the group bounds that the matcher keeps for
each partial match. A stack overflow in the library is `INVALID_VALUE`. Scanning the text for counts was rejected: any disagreement with the real
parser, such as over `(a{1000})(?i){1000}`, would reopen the hole.

The first estimate assumed a partial match at every instruction, and an independent test found that it refused 350 alternatives with groups. A literal now
counts only the recurrences of its first character. That test also kept a thread busy with 40,000 case-insensitive ranges, so their number is limited.

**Cost.** Each task parses its pattern twice. Errors quote only 200 characters of a pattern.

**Test.** `ExpressionLimitsIT.oversizedExpressionsFailAlone`.
