# A deleted `catalog.log` counted as empty

**Found by** independent testing of durability (model-run).

**Symptom.** The file was deleted on one running voter after another. None wrote it again, and after a restart confirmed tables were gone.

**Cause.** The probe checked only that `catalog` exists. Each snapshot deleted the log, so a missing log looked normal.

**Fix.** A voter always has a log file, and a missing one is a lost log, like a damaged one: the node catches up before it votes, and offers
its snapshot to `cluster recover`. A tag in the snapshot's id tells such a disk from one of the previous release, which can still open it.
Each probe compares both files with the checksums of the last write, and the node writes them again. The reproduction passes.

**Cost.** Each probe reads both files, by default every 2.5 s.

**Tests.** `CatalogFileTest.aDeletedLogCountsAsLost` and `aDeletedOrDamagedFileIsDetectedAndWrittenAgain`, and
`MetadataRepairTest.idleNodesRepairTheirManifestsAndLogs`.
