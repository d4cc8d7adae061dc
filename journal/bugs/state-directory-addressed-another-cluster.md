# `--state-dir` addressed another cluster

**Found.** An independent test of the operator's tools dropped a running cluster's table through the state directory of a stopped
one with the same port. A second test did so through a copy, and saw `restart-node` found an empty cluster at the earlier path of
a renamed directory.

**Cause.** Commands used the addresses and absolute paths in `cluster.json`, whether or not that cluster's process ran there.

**Fix.** `ClusterState` derives the paths from the state directory. `table`, `cluster` and `bench` use only a coordinator whose
process runs in that directory. Comparing cluster ids was considered, but a copy has the original's id. A node whose directory is
renamed while it runs is recognized by its open lock file, so `stop` still ends it.

**Cost.** Not measured. `bench --state-dir` omits a coordinator that is stopped when it starts.

**Tests.** `StateDirectoryTest`.
