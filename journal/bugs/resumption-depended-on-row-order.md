# Resumption depended on the order of rows

**Found by** independent tests of the recovery fixes, as several bugs with one cause: [results that did not resume](unordered-results-did-not-resume.md),
[added sorts that failed a union](added-sort-failed-streamed-results.md), and [idle results that kept their space](idle-sorts-blocked-large-queries.md).
An independent test of the core found that windows without `PARTITION BY` did not resume either.

**Cause.** A new attempt dropped its first rows, so it had to repeat the order of the spooled ones.

**Fix.**

- The coordinator keeps a seeded 64-bit fingerprint of each spooled row (`SpooledRows`), and a new attempt drops the rows that match, wherever
  they come. The ledger's independent hash sum still checks them. `RepeatableValues` proves from the plan that they recur; such a query may be suspended and preempted.
- A window or partitioned join without that proof first runs once without adding rows. Otherwise a client could get two versions of one row before the error.
- An unordered limit below other steps takes its rows in table order (`PinnedLimits`, `SplitSelector`). Filtered splits are counted first.
- `random()` over a scan has a seed, and a large partitioned window breaks its ties by all columns.

With one of three workers killed after 60,000 rows, 14 of 22 such statements failed before, and 1 does now.

**Rejected.** Sorting below a limit scans the whole table. Omitting `random()` columns or floating-point sums from the fingerprints is unsound:
in `SELECT store_id, sale_id + random()` the remaining column does not identify a row.

**A regression on the way.** As restartable queries, sorts lost the last tenth of the spill limit, and one that needed it failed.
A query that emits rows now gets it if it needs it by itself.

**Cost.** The coordinator decodes these results, and writes 8 bytes for each row, and 16 more while it resumes. Milliseconds to `SPOOLED` for a
table of 1.2M rows, with a coordinator and two workers on three cores, as the median of seven runs:

| statement | before | after |
| --- | --- | --- |
| `ORDER BY` | 432 | 687 |
| `GROUP BY` | 279 | 450 |
| `row_number()` without ties | 337 | 471 |
| `row_number()` with ties only | 193 | 356 |
| A filter above the limit of a filtered scan | 113 | 226 |

**Limits of aggregations.** If more than projections follow such a limit, its groups are now sorted first. A filter above `DISTINCT ... LIMIT 500000`
failed after a worker was killed, and now returns its 428,572 distinct rows. The cost of the sort was not measured.

**Scalar subqueries.** A generated statement of the independent test of the core did not resume in the previous release. With fingerprints it does, but `RepeatableValues` rejected the `ANY_VALUE` of
a scalar subquery, although it is read only for groups of one row. It now accepts it.

**Still open.** Steps above an unordered limit whose input is a lookup join, another filtered limit, or an aggregation, window or partitioned join
without an added sort. A sort cannot make lookups repeatable, and in a union it [failed streamed results](added-sort-failed-streamed-results.md). If the coordinator's disk is full, it drops
the fingerprints, and only the earlier order resumes.

**Tests.** `SpoolTargetTest.shuffledAttemptsSpoolEachDuplicateOnce`, `RecoveryTest.aPartlyDeliveredUnorderedResultResumes`, `SortBoundariesTest`.
`ResultSequencesTest` has the expected failure.
