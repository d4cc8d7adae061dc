# An import omitted the extra file of an absent worker

**Found by** an independent test of table changes, which confirmed a documented limit. The absent worker had one file more than
the others, and `add --on-workers` succeeded without it.

**Cause.** `ShardMerger` took equal files on the connected workers as proof of a shared directory.

**Fix.** The exception is removed: every undrained worker takes part.

**Cost.** An import from a shared file system is now refused while a worker is absent.

**Test.** `WorkerChangeTest.equalFilesOnTheOtherWorkersAreImportedOnlyOnceAWorkerThatDiedIsDrained`. It replaces the case that expected
the import to continue, and keeps that case's assertions for the import after the drain.
