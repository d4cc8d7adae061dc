# An export without its lookup key did not resume

**Found by** an independent test of the core, as the remainder of [an earlier bug](changed-lookups-failed-filtered-exports.md). If the store changed and a worker was lost,
a partly read `SELECT sale_id, segment FROM sales JOIN customer_profile USING (customer_id)` ended with `WORKER_LOST`.

**Cause.** Without the key, equal rows may belong to different keys, so fingerprints could not be used, and the export resumed only by position.

**Fix.** `HiddenColumns` carries each missing key and operand to the end of the rows. The coordinator fingerprints them, and spools only the selected columns.

With 20 of 20,000 Redis keys deleted before a worker was killed, a join, a filter with another operand and `NOT EXISTS` all failed before. They now finish without a duplicate.

**Cost.** Workers send the hidden columns, and the coordinator decodes and encodes these results. Reading 600,000 rows took 491 ms instead of 451, as the median of seven
runs on a loaded machine; the ranges overlap. With a hidden operand of 1,920 bytes, an independent test measured 8.8 s instead of 3.1 s.

**Test.** `ResumedLookupTest.anExportWithoutTheKeyHasEachRowOfAnUnchangedKeyOnce`. All four cases fail without the fix.
