# `--keep` counted a copied root, and released its lock before a late deletion

**Found by** independent testing of the operator's tools (model-run), from the code.

**Cause.** Retention took the name of a backup from the content of its root. A copy of `backups/NAME` therefore counted twice, and one
backup too many was deleted. Also, S3 may apply a `DELETE` after its timeout, even if a repetition has succeeded. The lock was then gone,
and the next backup could rely on that object.

**Fix.** Only the roots that are stored under their own names count. After any `DELETE` of the command without a response, or with 502 or 504, the lock
stays until it expires, as it does after a failed write of a root.

**Cost.** After such a request, backups and restores of the location wait for up to 10 minutes. A request that is delayed for longer is not covered.

**Test.** `BackupTest.aCopiedRootDoesNotCountAsAKeptBackup`, `S3BackupTest.aDeletionWithoutAResponseKeepsItsLock`.
