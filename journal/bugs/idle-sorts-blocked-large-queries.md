# Idle sorts blocked large queries

**Found** while suspension was designed, and reproduced with one coordinator and two workers: `worker.memory_limit=32MB`,
`execution.spill_limit=48MB`, `spool.memory_limit=32MB`, `spool.disk_limit=4MB` and 900,000 sales. Six clients in turn read one page of

```sql
SELECT sale_id % 5000 AS bucket, sale_id, md5(note) FROM sales WHERE sale_id * 0 = 0 AND quantity * 0 = 0 ORDER BY bucket
```

The third got no row in 45 s. Without the filters, which make the estimate too low, the spool refuses it at submission.

**Cause.** A partly delivered sort was never suspended, because another attempt may order ties differently. It kept its spill files until it expired.

**Fix.** The ledger compares the spooled rows as a multiset, so ties matter only at the last row. The sink now appends rows until a sort key
changes (`SortBoundaries`), and suspends there. A query whose spool is full no longer resumes without a fetch, since its age would let it
take the space back. All six clients get a page within 11 s, and later every row once.

**Cost.** A suspended sort runs again. The spool takes up to 2 MB beyond its limit for one that is being suspended.

**Second fix.** Boundaries did not cover aggregations, unselected keys, long ties or `random()`. [Fingerprints](resumption-depended-on-row-order.md) replaced
them. Of five sorts by an unselected key, one had a page after 30 s before, and all five have one within 21 s now.

**Still open.** Sorts and aggregations over lookups or floating-point sums hold their space: [no other copy of their rows can be made](spills-failed-admitted-queries.md).

**Tests.** `SpoolTargetTest.anIdleSortIsSuspendedAndResumesWithOtherTies`. `SortBoundariesTest` has the expected failure.
