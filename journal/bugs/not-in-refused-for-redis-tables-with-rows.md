# NOT IN with a NULL was refused for a Redis table that has rows

It was the recorded cost of [no longer trusting `row_count`](lookup-keys-of-other-types.md). An independent test of that change showed that
it also hit casts, `k + 1`, unions and conditions of `CASE`, although other keys matched.

**Cause.** Only an infallible key of one stored table could show that the lookup table has a row.

**Fix.** There are three parts.

- Casts in the key become `TRY_CAST`. For any other key, the outer relation is evaluated again until its first match.
- A condition of `CASE` does not distinguish NULL from false, so it needs no such row.
- For an unfiltered table, a worker looks for one of its keys among 8, then 512, replies to `RANDOMKEY`, and confirms it as any lookup does.
  The plan reads that result as a lookup table named `TABLE?probe`, so it has the retries and the freshness of other lookups.

**What remains.** A sample cannot show that a table is empty, and may miss one that has under 1% of the server's keys. If no outer key matches
either, the query is `UNSUPPORTED`, never wrong. Only `SCAN` could decide those, and the store is never scanned.

**Cost.** Such a query sends up to 520 more commands, even if it meets no NULL, and may evaluate its outer relation twice. Not measured.
Workers must be upgraded before coordinators.

**Tests.** `RedisQueryTest.aComputedMatchingKeyDecidesNotInForNull` and `nullIsComparedWithoutAMatchingOuterKey`, and
`RedisSourceTest.existenceProbeFindsTheOnlyRowOfACluster`.

**Why the rest stays open.** Take two servers that differ in one hash of the table, whose key the query does not have. The right answers
differ, but only a command that returns that key's name tells which server holds the row: `DBSIZE` does not tell whose keys it counts.
An exact answer must therefore enumerate the server's keys, which is a scan. Always refusing would be deterministic, but would fail
queries that work today. With 428 of 300,428 keys in the table, four of six runs were right and two were `UNSUPPORTED`.
`RedisQueryTest.nullIsNotInAnEmptyTable` is expected to fail.
