# `cluster start` discarded confirmed changes

**Found.** An independent test of the operator's tools lost a table by starting only the two of five nodes that had missed its
commit. It also lost an append after a start that was refused because the nodes already ran under a service manager.

**Cause.** The start read only the directories of the nodes that it was about to launch, and began a new era from any number of
them. It wrote that era without the directories' locks, which only the launched nodes took.

**Fix.** It first locks the directory of every previous and every new node. It reads the catalog from all of them, and refuses if
a majority of the voters has no log. A voter with an earlier group counts as having one; otherwise a start that was interrupted
after its first node could never be repeated.

**Cost.** After the loss of most voters' directories, `cluster start` no longer recovers by itself; `restart-node` and `cluster
recover` do.

**Tests.** `LocalImportTest.fewerNodesDoNotDiscardAChangeThatTheyMissed` and `anImportWithoutTheLogsOfAMajorityIsRefused`;
`ClusterRefusalIT`.
