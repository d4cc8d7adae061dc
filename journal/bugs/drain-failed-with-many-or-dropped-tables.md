# A drain failed with many tables, or beside a dropped one

**Found by** independent testing of the operator's tools (model-run).

**Symptom.** With 1,500 tables and slow syncs, every `drain` timed out. Beside sessions that dropped or renamed tables, `drain` and
`add-worker` failed with "Table t does not exist".

**Cause.** All moved manifests were sent in one call with a timeout of 30 s. A table that had changed was committed by itself, by a method
that throws if the table is gone.

**Fix.** Blobs are sent in calls of 256, and moves are committed for 500 tables at a time. The reproduction with 1,500 tables passes. The
move of a table that is gone is skipped, and the next pass finds a renamed one.

**Cost.** A drain of more than 500 tables that fails may have moved some of them.

**Tests.** `CatalogSizeTest.aDrainMovesMoreTablesThanFitOneCommit` and `ConcurrentDropTest`.
