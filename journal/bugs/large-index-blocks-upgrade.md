# A large file index stopped an upgraded worker

**Found by** an independent test of upgrades, as a suspicion from the code. Both earlier releases stored a file of 500 text columns and
250 row groups on a worker with a 160 MB heap. Its index inflates to about 30 MB, and the upgraded worker refused to start.

**Cause.** The [limit on inflated metadata](malformed-metadata.md), an eighth of the heap, is below what those releases could store.

**Fix.** Metadata is refused only if it also inflates to over 128 times its stored size. Those indexes, whose values were all equal, had
ratios of 26 and 48. The limit on Parquet footers applies only to imports, because a stored copy is read through its index.

**Cost.** Metadata that is too large for the heap, but has a valid checksum and a lower ratio, can exhaust the heap.

**Test.** `StoredFormatTest.anIndexAboveTheInflationLimitIsDecoded`.
