# A suspension failed a sort if the coordinator's disk was full

**Found by** an independent test of [resumption by fingerprints](resumption-depended-on-row-order.md), which had caused it. Another program filled the
coordinator's disk. A drain then suspended an idle, partly read sort, which failed with `WORKER_LOST` at 740,000 of 1,200,000 rows.

**Cause.** The file in which a new attempt matches fingerprints was allocated only after the healthy attempt had ended, and again for each later one.

**Fix.** A query is suspended only once that file is allocated, and later attempts reuse it while it is large enough.

**Cost.** With a full disk, an idle sort keeps its workers and delays a drain, as in the previous release. A worker that preempts a sort does not ask first,
so that resumption still needs free space.

**Test.** `FingerprintLogTest.reservedSpaceSufficesWhenNoFileCanBeCreated`.
