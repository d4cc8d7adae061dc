# A damaged table of fingerprints looped forever

**Found by** a review of the code, with a second lead that did not hold.

**Cause.** A search of `FingerprintMultiset` ended only at the fingerprint or at an empty slot. An intact table always has an empty slot, so a full table
is no trigger. A mapped file that the disk overwrites entirely with, say, text has none.

**Fix.** The search ends after one pass with `DATA_CORRUPT`. The cost, a counter, was not measured. The case was not run on real processes.

**Test.** `FingerprintMultisetTest.aDamagedTableWithoutAnEmptySlotFailsTheSearch` times out without the fix.

**The other lead** was that a satisfied limit skips `checkAllDropped`. A sequence that resumes by position adds no row before its spooled ones have recurred, and
one that resumes by fingerprint has the proof of `RepeatableValues`. So the skip gives wrong rows only through an error in that proof, like
[two](limit-cut-unordered-matches.md) [earlier ones](signed-zeros-duplicated-resumed-rows.md), and reading it showed no third. A worker was killed in each of 11 statements with `LIMIT 400000` over
floating-point sums, `random()`, window ties, `string_agg` and sort ties. Seven resumed, four failed with `WORKER_LOST`, and none had a key twice.
