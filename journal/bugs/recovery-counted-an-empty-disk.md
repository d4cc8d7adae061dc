# A recovery counted an empty disk as intact

**Found by** an independent test of the operator's tools.

**Symptom.** Of five voters, the operator started a coordinator that had missed a change of the voters, then a worker with an empty
disk, then one that had missed the last append. `cluster recover` succeeded without `--abandon`, and the append was lost.

**Cause.** A voter without a log shows that it has lost its disk. But a node got an empty log in each group that it entered from another
group of the cluster. The empty worker first adopted the coordinator's outdated group, and so entered the current one with a log.
`cluster start` likewise took any disk with an earlier group as intact.

**Fix.** A node that starts without a log enters each group without one, until a group names its process. `cluster start` counts every
disk without a log as lost.

**Cost.** A node that joined with an empty disk, was chosen as a voter and stopped before it learned of that also counts as lost.

**Tests.** `CatalogRecoveryTest.anEmptyDiskThatFirstAdoptsAnEarlierGroupCountsAsNoLog` and `OfflineCatalogTest`.
