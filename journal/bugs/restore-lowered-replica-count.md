# A restore during a worker's restart lowered every replica count

Independent testing of the operator's tools (model-run) restored while one of two workers was down. The tables stayed at one replica, and
one lost disk then lost them. The restore counted only the connected workers.

It now counts every worker of the catalog. If too few are connected, it assigns the remaining replicas to the absent ones, which copy them
when they return, and warns. The backup is the second copy until then.

The same testing noted that the default backup could be the one that the empty replacement had just written on its schedule. The default now
skips a cluster's own backups without tables or views.

**Cost.** Until the worker returns or is drained, writes lack a worker for their replicas, as in any cluster in that state.

**Test.** `BackupTest.aRestoreSkipsItsOwnEmptyBackupAndCountsAnAbsentWorker`.
