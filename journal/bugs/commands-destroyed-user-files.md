# Three commands destroyed a user's files

**Found.** An independent test of the operator's tools saw `bench faults` delete backups in the state directory's `snapshots/` and
the only copies of a table; a worker delete files in an existing directory's `derived/` and `spill/`; and `generate` overwrite one
table and add rows to another. `generate` with another `--stripes` mixed two runs into 80,440 rows instead of 60,000.

**Cause.** Each assumed that a path was its own. `bench faults` checked only the replica count that the cluster was started with.

**Fix.** The fault injector creates a directory with a unique name, and faults of workers' disks are refused unless every table
has two live copies at the start. A node refuses a directory without a lock file or a catalog if a subdirectory that it would
clean has entries. Refusing every directory that is not empty was rejected, because certificates and `--on-workers` sources may be
there. `generate` accepts only the files of an equal run or of the other shards of the same count, which it records.

**Cost.** `generate` leaves one more empty hidden file for each table. An interrupted `bench faults` leaves its
`fault-snapshots-*` directory.

**Tests.** `ClusterRefusalIT`, `NodeDirectoryLockTest`, and `DatasetGeneratorTest.refusesADirectoryThatHoldsAUsersTable` and
`aRepeatedRunNeedsTheSameStripesAndShardCount`.
