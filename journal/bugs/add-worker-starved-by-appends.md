# `add-worker` and `drain` never ended beside appends of several files

**Found** as a lead, and confirmed by an independent test of the operator's tools and by a test that appends before each commit.

**Symptom.** `add-worker` of a drained worker was repeated for as long as the appends continued. So was a drain, if each append gave
its worker a file.

**Cause.** The set of drained workers changed only with the last commit. Until then, each append placed its files by the old set, so
[the next attempt](drain-starved-by-appends.md) had files of that table to move, and conflicted with the next append. The commits of
single parts even took the moved files off the added worker again, because it was still drained.

**Fix.** A table whose moves were committed part by part is left out of later attempts, so the set changes without a conflict. After a
conflict, `add-worker` cancels the drain before it commits parts. The `drain` command already repeats its request until the worker has no files, and later appends avoid that worker.

**Cost.** An added worker may get no share of the files that were appended during the command.

**Tests.** `CommitSafetyTest.anAdditionOfAWorkerEndsAlthoughAnAppendPrecedesEachOfItsCommits` and
`aDrainEndsAlthoughEachAppendAssignsFilesToItsWorker`.
