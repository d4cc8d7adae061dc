# A voter of a tested backup stopped the running cluster

**Found by** an independent test of the catalog fixes.

**Symptom.** A backup was started beside its cluster, got another worker and was changed. When that worker joined the original, 47 of 50
statements were `BUSY`, and so were changes.

**Cause.** The coordinator could not rule out that [its own group ran on old disks](added-voter-of-a-copy-replaced-catalog.md).

**Fix.** An incarnation now begins with the start time of its process, so each group records when its voters started, in the same
format as before. If the other history started most of this group's voters while they and the coordinator were running here, it used other
disks, and is a copy. The coordinator then continues, and the worker joins at the next change. All 50 statements now succeed.

**Limits.** A cluster that started after the copy, or whose copy ran an earlier release, has no such evidence and still answers `BUSY`.
That cannot be fixed safely. Take disks A, copy them, run and change the copy, and then start A. Now take disks A, back them up, run and
change A, and then start the backup. The started disks, the added voter and all start times are the same in both, but in the second the
voter has confirmed commits, and serving without them gives old rows. `CatalogRecoveryTest.anAddedVoterOfAnEarlierCopyDoesNotInterruptStatements`
is the first case and is expected to fail; `anEarlierGroupRefusesStatementsBesideALaterVoterUntilItsCatalogsAreDeleted` is the second.

**Cost.** An incarnation has 22 random bits for each millisecond. On old disks, a coordinator would miss a later voter if its clock and
those of most voters were set back to before the previous start.

**Test.** `CatalogRecoveryTest.anAddedVoterOfAConcurrentCopyDoesNotInterruptStatements`.
