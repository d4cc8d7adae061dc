# Deferred results waited for claims that nothing used

**Found** by an independent test of [the claims of spill space](../results-above-the-spool.md) (model-run). One client read three results in turn, and the third had no first page while the others were open.
It happened on full disks, and beside a result above `execution.spill_limit`, although all operators fitted in memory. Before claims existed, each first page came within 7 s.

**Cause.** A result whose output could not be buffered claimed eight times its input, up to 90% of the spill space, which excluded the next one. On a full disk it claimed one byte for that purpose.

**Fix.** A sort, and an aggregation without waiting partitions, need no further space once they emit rows. They claim none, and buffer no output. A full disk has no space to claim. Five results on full disks now have their first pages together.

**Cost.** Results that still grow on a full disk share only memory, which claims do not cover.

Windows and partitioned joins [had the same fault](windows-claimed-all-spill-space.md).

**Tests.** `SpillSpaceTest` and `DeferredResultTest`.
