# Layout changes were refused although no rack was lost

**Found by** independent testing of backups and racks (model-run).

**Symptom.** `ALTER TABLE SET` and `RENAME COLUMN` failed with `DATA_UNAVAILABLE` 3 s into a restart of the second rack's only worker. They also
failed in a cluster of one rack, if a worker was absent and the coordinator had restarted since.

**Cause.** The [rack policy](../rack-policy.md) refused at once. A coordinator kept the racks only in memory, and an unknown rack counts as another one.

**Fix.** A rewrite waits for the first 16 s of an outage, after writing its files and before taking the table's commit lock. A coordinator stores the
racks in its `racks` file. A catalog entry would also serve new coordinators, but needs a format change and a commit for each change of a rack.

**Cost.** A refusal takes up to 16 s longer. A rack that is lost between the wait and the commit, as in an open transaction, still fails the rewrite at once.

**Tests.** `RackRewriteTest.aRewriteWaitsForARestartOfTheSecondRackWithoutDelayingInserts` and
`RedundancyTest.aRestartedCoordinatorKnowsTheRackOfAnAbsentWorker`.
