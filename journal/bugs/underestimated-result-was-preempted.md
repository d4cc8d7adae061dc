# A result that was estimated at one row was preempted

**Found by** an independent test of the recovery fixes. Under a small spill limit, 9 of 116 sorts failed with `WORKER_LOST` without a fault.

**Cause.** A query counted as restartable if its result was estimated at one row. Six conjuncts gave that estimate for 600,000 rows, and the
attempt after a preemption ordered ties differently.

**Fix.** The plan's steps must also prove it: a global aggregate, or a limit of one row.

**Cost.** Fewer queries can be preempted once they emit rows; not measured.

**Test.** `ResultSequencesTest.anEstimateOfOneRowIsNoUpperBound`.
