# Two drains beside appends left too few workers

**Found by** an independent test of the fix that lets a drain end beside appends; no release had it.

**Symptom.** With three workers and two replicas, two concurrent drains were both committed. Every later append failed.

**Cause.** A table whose parts were moved was left out of later attempts, so it could not refuse the drain after the other one had committed.

**Fix.** Every table is examined again when the set of drained workers has changed.

**Cost.** One more pass over those tables for each concurrent drain. The refused drain may have moved some files.

**Test.** `CommitSafetyTest.aDrainBesideAnAppendIsRefusedAfterAConcurrentDrain`.
