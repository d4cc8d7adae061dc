# Large lookup rows exceeded the memory limit

It was a known issue, which an independent test of the lookup connectors reproduced: a join of 4,000 rows of 100 KB failed with
`MEMORY_LIMIT_EXCEEDED`.

**Cause.** A join held the looked-up rows of a whole input batch, whatever their size, and copied a row for each repetition of its key.

**Fix.** It probes and emits a batch in ranges of about 4 MB. The size is unknown at first, so a block of rows stops at 16 MB and the range is
retried with a quarter of its rows. Prefetches that prove too large are deferred. A cache partition that has no room for new rows is emptied.

**Cost.** The keys of an abandoned range are requested again, and the ranges of one batch do not overlap their round trips. Not measured.

**Test.** `LookupFaultTest.largeRowsAreJoinedInRangesThatFitTheMemory`.
