# A second cluster was founded by accident

Found by an independent test of the operator's tools. A coordinator and one worker restarted with empty disks before the other
workers. After 15 s they founded a cluster, although `coordinator.minimum_workers` was 3. Even an append that failed with "does not
exist" made it permanent, so it refused the workers that had the tables.

## Fix

No cluster is founded with fewer than `coordinator.minimum_workers` workers, not even by `cluster recover`. A cluster was
provisional until its first commit, but every change commits its beginning before it is validated; now it stays so until its first
table. The cost is that a new cluster waits for all of those workers.

Tests: `NodeIdentityTest.noClusterIsFoundedWithFewerThanTheMinimumWorkers` and
`ReplicationTest.aNewClusterWithoutAChangeYieldsToTheExistingOne`.

## What cannot be fixed

Two cases remain. In each, the running nodes have exactly the disks, arguments and messages of a run in which they must serve, so no
rule can refuse one and accept the other.

| case | the identical run | test, expected to fail |
| --- | --- | --- |
| The coordinator and enough workers all have empty disks, and every node with a catalog is absent | The first start of a cluster | `NodeIdentityTest.emptyNodesDoNotHideTheTablesOfAbsentOnes` |
| All voters of an earlier group return with disks of that time, and every later voter is absent | A restart of the cluster at that time, or a restore of its backup | `CatalogRecoveryTest.anEarlierGroupServesNoOldVersionWhileALaterVoterIsAbsent` |

An explicit command to found a cluster would separate the first pair, but would break every documented way to start one. In both
cases the nodes yield to a returning node until they have a change of their own, and no file of the other history is deleted.
