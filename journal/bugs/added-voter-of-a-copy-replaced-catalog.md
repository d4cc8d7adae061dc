# A worker that was added to a backup replaced the running catalog

**Found by** an independent test of the catalog fixes.

**Symptom.** A backup was started, got another worker, and had a table dropped. That worker joined the original, which dropped the
table too. `cluster add-worker` undid a restore in the same way, by reusing a directory.

**Cause.** A cluster without new commits followed any later voter that it had never met, so that old disks of an earlier group
would yield. Both cases have the same disks and messages.

**Fix.** The coordinator answers `BUSY` beside such a voter, and follows only if the other history's voters outnumber its own.
Continuing to serve was rejected: on old disks, it gives outdated rows, and the next commit discards confirmed ones. `cluster
add-worker` renames the catalog of a directory that `cluster.json` does not list.

**Cost.** One such node stops all statements until the operator stops it or discards a history,
[unless the copy ran beside the cluster](voter-of-a-copy-stopped-statements.md). Old disks no longer yield to a
minority without the operator.

**Tests.** `CatalogRecoveryTest.oneAddedVoterOfAChangedCopyDoesNotReplaceTheCatalog`,
`anEarlierGroupRefusesStatementsBesideALaterVoterUntilItsCatalogsAreDeleted` and
`anEarlierGroupWithoutCommitsYieldsToMoreLaterVoters`; `ClusterRefusalIT`.
