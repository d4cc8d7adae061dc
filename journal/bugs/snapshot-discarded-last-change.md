# One disk of a started snapshot discarded the last confirmed change

**Found by** an independent test of the catalog fixes.

**Symptom.** A snapshot was taken during an append, started once, and later restored one worker of the stopped cluster. The append
was lost, although three of four voters had it. Without `cluster start`, its files were deleted too.

**Cause.** A restarted node knows only the predecessor of its last version to be committed. The snapshot had that predecessor, so
it counted as a continuation.

**Fix.** A branch that has not shown a quorum includes another only if it has that one's last version, compared by generation and
value. Otherwise the rules for diverged branches apply. A fenced node still follows its own recovery.

**Cost.** A node with a really uncommitted last version waits for a quorum of the successor, or for a majority of its own voters,
and in the second case keeps its unknown files. Not measured.

**Tests.** `CatalogRecoveryTest.theLastCommitSurvivesACopyThatLacksOnlyThatCommit`.
