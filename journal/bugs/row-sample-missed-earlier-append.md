# The row sample missed appends of an earlier release

**Found by** an independent test of the [row sample](earlier-append-repeated-after-drain.md).

**Symptom.** After a delete of `store_id = 0`, where `store_id` was `id % 8`, a repeat with its `--request-id` was refused, and one without an id
was stored again after a drain. The former also happened without a delete if a column had the NaT of pandas or infinite nanosecond timestamps.

**Cause.** The sample had a fixed stride, which selected one value of the periodic column. `72eaf68` stored those timestamps as finite ones, so no hash matched.

**Fix.** The sample takes a pseudo-random row from each stride. A timestamp column is not compared in a split where it has a NULL or an infinity.

**Cost.** Rows that differ only in such a column count as equal, so a reused id is a repeat, and an append after a drain may need an id.
That [was fixed later](null-timestamp-refused-new-append.md).

**Test.** `RowSampleTest`.
