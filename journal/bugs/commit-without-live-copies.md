# A change committed files that no worker had

**Found by** two independent tests. A worker was stopped and drained during a slow `table add`. During a long `table delete`, two
workers lost their disks one after the other. Both commands succeeded, and files were lost.

**Cause.** Drains and repairs cover only committed files, and a change never checked its copies again.

**Fix.** Before each attempt to commit, `WorkerCalls.evacuateFiles` stores again each new file that an assigned, eligible worker
does not hold, and fails the change if it has no live copy. A drain conflicts with a table commit. If the table commits first,
the drain of an absent worker repeats until that worker has no assigned file.

**Cost.** A change whose only copy is lost fails with a retryable error; it does not convert or rewrite the file again.

**Test.** `CommitSafetyTest.aTableIsNotCommittedToAWorkerThatWasStoppedAndDrained`.
