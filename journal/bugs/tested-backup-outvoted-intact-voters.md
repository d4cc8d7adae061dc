# A disk of a tested backup outvoted the intact voters

**Found by** an independent test of the operator's tools.

**Symptom.** After a full stop, the coordinator was restored from a backup that had been started once. Two of five voters had missed an
append, and started first. The two that had it then discarded their catalogs, and the append was lost.

**Cause.** Neither the lagging voters nor the copy knew of a commit after the branch, so the greater fingerprint won. If that was the
copy's, three of five voters had left the original group, which made the others yield.

**Fix.** Between two histories without a quorum, a voter stays in its own until it has met half of its group's voters in others. The
restored coordinator is then the one that yields.

It was also proposed never to give up commits for a history without any. One disk of a changed copy would then block the start of
an unchanged original.

**Limits.** If half of the voters, or more, have disks of the copy, it can still win.

**Tests.** `CatalogRecoveryTest.laggingVotersDoNotJoinTheDiskOfATestedBackup`.
