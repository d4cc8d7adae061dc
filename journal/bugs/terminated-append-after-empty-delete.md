# A terminated append committed after a delete that found no row

**Found by** an independent test of [the fix for terminated commands](terminated-command-undid-identical-change.md).

**Symptom.** An append was killed while a partition held its commit. A delete of its rows on another coordinator reported 0 rows, and the append then took effect.

**Cause.** A delete that finds no row commits nothing, so the pending commit has no conflict and does not probe its client again.

**Not changed; this is an analysis, not an attempt.** The history is serial: the delete, then the append, which had no response and so no end.
Every response agrees with that order, and no confirmed row is lost or restored. An operator who cleans up after a killed command may still expect the opposite order.

The delete could commit the unchanged manifest with a new nonce. It would then need disk space on the coordinator and on a majority of the voters,
conflict with concurrent changes, and mark an imported table as changed, after which `cluster start` no longer imports its source.

**Test.** `TerminatedCommandTest.aPendingChangeDoesNotCommitAfterADeleteThatFoundNoRow`, which is expected to fail.
