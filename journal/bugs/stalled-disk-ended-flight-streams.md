# A coordinator's stalled disk ended Flight streams

**Found by** an independent test of [the fix for blocked results](stalled-disk-blocked-results.md), which caused it. No release had the bug.

**Symptom.** With `spool.memory_limit=32MB`, an unread export and the coordinator's file system frozen for 25 s, three streams with
`zaffre-batch-rows: 100000` failed after 14 s with `PAGE_TOO_LARGE`.

**Cause.** During a stall, the spool refuses a page after `spool.page_timeout`, so that its client continues with smaller ones. A stream with a
fixed batch size cannot. The PostgreSQL cursor and streams without the header can.

**Fix.** A `PageRequest` has a `diskStallTimeout`: 5 minutes for such a stream, and zero otherwise. It applies only while the page lacks nothing
but the memory that a pending write or deletion frees, so fetches that wait for each other are refused as before. The refusal names the disk.
Assembling a batch from smaller pages was not tried: a waiting stream would hold its partial batch outside the quota of unsent batches.

**Result.** On a frozen ext4 image, all three streams return their 800,000 rows at the end of stalls of 25 s and 45 s, and in 2 s without a stall.

**Cost.** Such a stream makes no progress during the stall, and fails if it has waited for 5 minutes.

**Test.** `SpoolTest.aPageWaitsForAStalledDiskUntilItsDiskStallTimeout`.
