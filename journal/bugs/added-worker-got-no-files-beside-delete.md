# An added worker got no files beside a delete

**Found by** an independent test of the fix that lets `add-worker` end beside appends; no release had it.

**Symptom.** A delete rewrote every file while the new worker copied its share. `add-worker` succeeded with 0 files.

**Cause.** The moves of rewritten files were skipped, but their table still counted as moved.

**Fix.** Such a table is planned again. After three incomplete attempts it is left out, so that steady rewrites cannot block the command.

**Cost.** Up to two more attempts for each table. If each of three attempts meets a rewrite, the share is smaller until the command is repeated.

**Test.** `CommitSafetyTest.anAddedWorkerGetsItsShareOfFilesThatWereRewrittenMeanwhile`.
