# A silent source cost a drain or a repair a timeout for each file

**Found by** independent testing of durability (model-run). The order of the copies and the restarted delay were known limits.

**Symptom.** With a paused source, a drain had copied 123 of 800 files after 60 s, although each had a live replica.

**Cause.** A worker tried the sources of each file in order, and remembered no failure. It copied files in no particular order. A new
coordinator counted `storage.restore_delay` from its own start.

**Fix.** A source that has not responded goes last for 5 minutes, and a repair skips it until the next round. Files with the fewest copies go
first, and a long round updates its list every 30 s. A new coordinator resumes the repair of a worker that already has substitutes after
10 s. The drain now ended 13 s after the fault, and the repair of 150 files after 14 s, on a shared machine.

**Cost.** None without a fault. A delay that had not ended yet still starts again with a sole coordinator.

**Tests.** `RepairOrderTest` and `RepairSourceTest.aRestartedCoordinatorContinuesARepairWithoutAnotherDelay`.
