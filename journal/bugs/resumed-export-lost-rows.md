# A resumed export lost rows

**Found by** an independent test of the core under faults. After one worker's loss, while the coordinator's memory was short, exports ended
as `SPOOLED` with 2,074 to 16,010 of 450,943 rows missing.

**Cause.** For a frame that is partly in the spool already, `SpoolTarget` recorded the new rows in the ledger and then encoded them. Encoding
allocates, and can throw `BUSY`. The next attempt dropped those rows as spooled, and their hash matched.

**Fix.** Rows enter the ledger only after the spool has them. The remainder of a frame is encoded in parts of at most 512 KB, because a
dictionary column expands to its flat size in the encoder's buffer. Before a result ends, the ledger's row count must equal the spool's;
otherwise the query fails with `INTERNAL_ERROR`.

**Cost.** The rows of one frame per resumed sequence are hashed on the coordinator. Not measured.

**Tests.** `SpoolTargetTest.aResumedResultIsExactWhicheverAllocationFails` resumes under 127 memory limits; before the fix it got 10 of 20,000
rows. `aSpoolWithFewerRowsThanTheLedgerFailsTheQuery` covers the final comparison.

**The same mistake elsewhere.** Retained outputs and `CommitSink` copy a frame before they count it. A temporary patch made one allocation fail in
30% of all attempts, at a random index up to 600, while `DifferentialTest`, `ExpectedValueTest` and `HedgingTest` ran. All results were exact after
3,648 failures at 116 places. Failed spill writes and allocations of caches were not injected.
