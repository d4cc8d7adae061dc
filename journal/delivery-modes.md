# Streamed and deferred results

**Problem.** Every plan shape was [made to resume](bugs/resumption-depended-on-row-order.md) after a worker's loss. That took row fingerprints on the coordinator's
disk, pinned limits, hidden columns, seeds for `random()`, added sorts with fallback plans, and a second queue of result rows. It had one wrong answer and
seven other known bugs, and [slowed window exports](cost-of-the-fixes.md) that met no fault.

**Decision.** Only results whose rows have fixed positions stream. All others stay in the spool until they are complete, so a new attempt replaces them.
`Determinism` derives the mode from the plan. The only change to a plan is `TieBreaker`'s further keys for the final sort.
A deferred result that fills the spool is delivered early, and may then fail with `WORKER_LOST`.

## Sorts that select lookup columns

The retail sorts select a profile's segment, which may change between attempts. Hashes must omit it. But two rows that differ only in that column can then
swap places unnoticed, and a client would get one twice.

| option | why not |
| --- | --- |
| Defer these sorts | E2's first page would come at `SPOOLED`: after 1,075 ms instead of 154 ms below |
| Sort by the lookup keys too | Hidden columns again, through every shuffle. Not built |
| A second hash with the lookup columns, used within a tie | Sound, but resumption is then uncertain, so an idle sort could never be suspended. Not built |
| **Withhold the last tie, and truncate it at a retry** | Chosen. The coordinator decodes the last eight rows of each frame |

Both modes thereby use one mechanism: a checkpoint, before which the spool delivers rows, and to which it truncates.

## Other choices

- An overflowed result still tries to resume by hash, which needs no further code. Full and right joins to a table resumed in 3 of 3 faults that way.
  Windows and unions of limits failed in 9 of 9.
- Workers exempt an attempt from preemption before its first early page, and not after it. Otherwise another query's spill could fail it without any fault.
- A retry keeps a streamed result's complete splits even if no row was delivered.
- The fallback plans for oversized images and for failing `WITH` snapshots stay, because they are not about resumption.
- **Undone:** an idle overflowed result expired after 30 s while other queries waited for its workers. That drops an admitted query because the spool is full,
  so it was removed in the commit "Let an idle overflowed result keep its workers". Large queries wait for such results; dashboards do not (`DeferredResultTest`).

## The spool's reserves

Small results [took the reserve for pages](bugs/small-results-took-the-page-reserve.md), and the first fix let pages take that of small results. Both were thresholds on
one total. Each result now records the bytes that it got for a waiting fetch, and small results leave the unused part of that reserve free.

## Measured

20M sales, 500,000 products and 1M customers (seed 11), without faults. One coordinator, two workers, the simulator and the client shared four cores of a
machine with a load average of about 20. The builds alternated, each with a newly started cluster. Each figure is the median of three queries after two
others; for A3, of 30 after 20. Only the row counts of these runs were compared. The new build also had unrelated changes to tables' metadata.

| query | rows | first page, `64e145e1`, ms | now | `SPOOLED`, `64e145e1`, ms | now |
| --- | --- | --- | --- | --- | --- |
| Running sum by customer | 5.0M | 326 / 337 / 346 | 824 / 803 / 848 | 947 / 993 / 1,138 | 828 / 806 / 851 |
| `row_number()` by store, with ties | 5.0M | 396 / 395 / 458 | 695 / 643 / 705 | 1,177 / 1,217 / 1,291 | 698 / 646 / 708 |
| Unordered aggregation | 4.1M | 224 / 204 / 237 | 360 / 338 / 391 | 654 / 582 / 668 | 361 / 339 / 392 |
| Sort by store, with ties | 5.0M | 60 / 62 / 59 | 70 / 68 / 63 | 1,047 / 1,140 / 1,101 | 549 / 543 / 561 |
| E1 | 5.0M | 22 / 23 / 26 | 25 / 21 / 22 | 389 / 359 / 403 | 414 / 371 / 434 |
| E2 | 5.0M | 144 / 135 / 154 | 154 / 152 / 154 | 945 / 923 / 1,040 | 1,036 / 1,080 / 1,075 |
| A3 | 75,000 | 38 / 39 / 44 | 43 / 42 / 43 | 62 / 64 / 70 | 68 / 66 / 68 |

In one run of `72eaf68`, which had no fingerprints, the two windows were spooled after 815 and 642 ms, so their regression is undone.

E2 is 14% slower at the median, and was 6% slower in a fourth pair. I suspected its five further keys, but `EXPLAIN ANALYZE` gave the sort 1,019 and 1,059 ms
instead of 993 and 1,002 ms. The remainder is unexplained; the decoding of each frame's last rows is the next candidate. E1, whose plan is unchanged, differs by 6%.
