# Concurrent commits exceeded storage_limit

**Found by** independent testing of the core under faults (model-run), from the code.

**Symptom.** Two transactions of one user each created a table that fitted the limit, and both committed.

**Cause.** The limit was checked against the tables from which a commit was derived, and commits of different tables never conflict.

**Fix.** A commit that adds bytes for an owner with a limit expects and fences one key for that owner, and checks the limit before each attempt.
The log refuses an attempt that has not seen the previous such commit. A stored counter would have made the loser derive and store its
manifests again. No entry is stored, so the format is the same.

**Cost.** Simultaneous commits of one limited user to different tables enter the log one after another. Other users are unaffected. A coordinator
of the earlier release does not fence the key.

**Test.** `TransactionTest.concurrentCommitsToDifferentTablesShareTheStorageLimit`.
