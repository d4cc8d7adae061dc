# One damaged manifest blob stopped the copying of the others

**Found by** independent testing of durability (model-run).

**Symptom.** After one flipped bit on a sole coordinator, a worker with a new disk got few or no manifests, while `/health` was 200 and
`table list` showed all replicas. A second replaced disk and a restart lost the table.

**Cause.** Blobs were verified only at a start and by their receiver. The receiver stopped at the first damaged one, asked only coordinators,
and ignored the failure. The scrubber did not read the indexes of data files either.

**Fix.** Every node verifies a blob that it serves, and about 1 MB of blobs with each probe. A receiver goes on after a bad blob, and asks the
other voters. A starting voter is healthy once it has the blobs, or after `storage.recovery_timeout`. `table list` asks the nodes about blobs
that seem to be missing, a drain waits until most voters have all blobs, and the scrubber checks each index. The reproduction passes.

**Cost.** A served blob is read twice. A voter with an empty disk took 39 s to become healthy with 60,012 blobs, on a shared machine.

**Tests.** `MetadataRepairTest` and `ScrubberTest.passWritesADamagedIndexAgain`.
