# Two references to a small WITH query exceeded the memory limit

An independent test of [repeated evaluation](repeated-evaluation.md) referred twice to a `WITH` query that aggregates 2 million looked-up
rows into 4. It failed with `MEMORY_LIMIT_EXCEEDED`, although the previous release answered it.

**Cause.** `LookupSnapshots` broadcast every looked-up row, before the filter and the aggregation.

**Fix.** If those rows are estimated above 4 MB, the query is bound again with `WithSnapshots`, which stores the result of each repeated
`WITH` query that aggregates or limits its lookups. The plan with the smaller estimated snapshots runs.

**Rejected.** Always storing the result: a reference's filter would no longer reach the scan, so a point query would look up every key.

**Cost.** Such a query is optimized two or three times; not measured. Other repeated lookups still store their looked-up rows.

**Test.** `RepeatedLookupTest.aSmallWithQueryOverManyKeysIsEvaluatedOnce`.

## Other repeated lookups

Those that neither aggregate nor limit still failed once their rows exceeded `broadcast.max_size` or a worker's memory.

**Cause.** A snapshot had the limits of a broadcast image, although it is only read in order, and the joins above it can be partitioned.

**Fix.** The builder applies neither limit to a snapshot. One above an eighth of `worker.memory_limit` is read from its files.

**Rejected.** Running again without snapshots: the copies could then disagree about a changing row.

**Cost.** With 600,000 rows of 500 bytes and two workers of 128MB on three shared cores, a correlated inequality took 29 s. Without snapshots,
an earlier release took 12 s. One worker writes a snapshot, and one task reads it for each copy.

**Tests.** `RepeatedLookupTest.aLargeWithQueryOverManyKeysFinishes` and `ImageStoreTest.snapshotMayExceedTheMaximumSizeAndTheMemoryLimit`.

## Many references

An independent test found that 64 references to a `WITH` query with two lookups exceeded 1,000 fragments, because each copy of a lookup has a snapshot.

**Fix.** Above 64 copies of lookups, every repeated, uncorrelated `WITH` query with a lookup is stored once.

**Cost.** The filters of its references then do not reach its scans; not measured.

**Test.** `RepeatedLookupTest.manyReferencesStayWithinTheFragmentLimit`.
