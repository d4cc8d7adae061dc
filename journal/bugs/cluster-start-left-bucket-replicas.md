# `cluster start` changed a table's replica count, but not that of its buckets

Independent testing of the operator's tools (model-run) restarted one worker as three. `table list` showed two replicas, but an `INSERT` into a
hash-distributed table was stored once, and a lost disk lost it. With fewer workers, inserts or the start itself failed.

`DirectoryImport` reassigned the files, but later files take the workers of their bucket, whose lists kept their length.

`ReplicaCountChange` now changes buckets and files together, across racks. Each `cluster start` also repairs a table that an earlier release
has left in that state.

**Cost.** That repair copies the missing replicas before the command returns.

**Tests.** `ImportLayoutTest.newFilesOfABucketGetTheChangedReplicaCount` and `ReplicaCountChangeTest`.
