# One lost worker failed ALTER TABLE SET

**Found by** independent testing of the core under faults (model-run).

**Symptom.** A change to a layout without a shuffle failed with "No live worker has a copy", although every file had one.

**Cause.** Small files are merged in groups with the same first worker, and one task reads a group. Without that worker, their other copies
were on different workers.

**Fix.** If no usable worker holds a whole group, `DistributedWrite.writeFile` divides it by the files' holders. That happens at the failure, so it
also covers a worker that is lost meanwhile or is full, and background merges. The error of a statement that has committed a batch now says
that the table has the new properties; it used to say that no table was changed.

**Cost.** The files of the lost worker are merged into a few files instead of one.

**Tests.** `RackRewriteTest.aLayoutChangeMergesFilesWhoseFirstWorkerIsLost` and `AlterTableFaultTest.aRewriteThatFailsForLackOfWorkersLosesNothing`.
