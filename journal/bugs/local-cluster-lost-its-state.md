# A local cluster ignored `--replicas`, forgot drains and left nodes running

**Found.** Independent tests of the operator's tools found four faults. A start with a higher `--replicas` left a changed table
with one copy. A start gave a drained worker files again. A simulated power loss emptied `cluster.json`. `cluster stop` missed the
last node of an interrupted start.

**Cause.** The import returned a changed table as it was, and wrote an empty set of drained ids. `cluster.json` was not synced,
and has a pid only after the launch.

**Fix.** A `--replicas` above that of the previous start copies the files of every table with fewer. An unchanged one keeps the
count that `table add --replicas` chose. Drained ids are kept and skipped. `cluster.json` and its directory are synced, before the
first launch too. `stop` waits for a concurrent start's launches, and finds the nodes by their command lines.

**Cost.** Two syncs for each launched node, and one pass over `/proc` for each stop; not measured.

**Tests.** `LocalImportTest.aRaisedReplicaCountAppliesToTablesWithoutASource` and `aDrainedWorkerStaysDrained`,
`ClusterRefusalIT`, and `StateDirectoryTest.stopEndsANodeWhosePidWasNotRecorded` and `theStateFileAndItsDirectoryAreSynced`.
