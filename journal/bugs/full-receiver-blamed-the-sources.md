# A full receiver reported its sources as unavailable

**Found by** CI, where `RackRewriteTest.nothingMovesRowsOutOfAFullRack` failed now and then. It had been seen once before and left unexplained.

**Symptom.** A rewrite that a full second rack could not store failed with `DATA_UNAVAILABLE` and "no source of the file worked", instead of the
documented `DISK_FULL`.

**Cause.** The coordinator knows a worker's free space from the last probe of its disk. If the disk had filled since, the coordinator sent the copy.
The worker then tried every source, counted its own full disk as a failure of each, and returned the general code for storage errors.

**Fix.** A refusal for space has its own exception. It ends the attempt at the first source, and the copy fails with `DISK_FULL`.

**Test.** `RackRewriteTest.aDiskThatHasFilledSinceItsLastProbeIsReportedAsFull` makes probes rare, and so always takes this path.
