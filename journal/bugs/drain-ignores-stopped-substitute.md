# A drain succeeded for a stopped worker with a file's last copy

**Found by** an independent test of the operator's tools, after both assigned workers of the file had been lost and replaced by
substitutes.

**Cause.** Only a worker's reports show that it is a substitute, and a stopped worker sends none.

**Fix.** The drain of an absent worker also covers each file that lacks a live copy and has an absent assigned worker. It
restores that file's replicas, or is refused with its name.

**Cost.** While a file has no live copy, no absent worker can be drained until the file returns or its table is dropped.

**Test.** `CommitSafetyTest.aStoppedWorkerThatMayBeASubstituteWithTheLastCopyIsNotDrained`.
