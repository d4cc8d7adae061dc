# Rewrites moved earlier rows out of a full rack

**Found by** independent testing of the core under faults (model-run).

**Symptom.** 5,000 rows of a range table were in two racks. Rack b filled, 800 rows were appended, and the background merged all files into
rack a. Its loss lost the earlier rows.

**Cause.** A write replaces a full or absent worker by any other. [An earlier fix](compaction-left-rows-in-one-rack.md) checked the racks in one
of the callers, the merge of small files. The distribution of a tail, `ALTER TABLE SET`, `RENAME COLUMN`, row changes and drains had no check.

**Fix.** The commit of any replaced file copies it to a second rack or is refused, and so is a move; see [the design](../rack-policy.md).

**Cost.** While every other rack is full, row changes and rewrites of files that span racks fail with `DISK_FULL`. While none is connected,
`ALTER TABLE SET` and `RENAME COLUMN` fail with `DATA_UNAVAILABLE`.

**Tests.** `RackRewriteTest.nothingMovesRowsOutOfAFullRack` and `onlyRowChangesContinueWhileTheSecondRackIsAbsent`.
