# A stored hash key regained its hashed type

**Found by** independent testing of the change (model-run). A later review (model-run) reopened the case that the first fix had left.

**Symptom.** The previous release had narrowed the DECIMAL hash key of an empty table to INTEGER, and an append widened it again, before or
after the upgrade. `GROUP BY` then returned 30,120 groups for 20,000 keys, and `k = N` omitted rows for 18 of 20 keys.

**Cause.** Loads no longer narrow a hash key, but stored tables may already have one. Its files have buckets of the narrow type, and
they were trusted as soon as the column had the hashed type again.

**First fix.** The revision that restores the hashed types starts a new layout. That missed a key that the previous release had also widened
again, which this file called unrecognizable. Such a table need not be recognized: it suffices to trust only those that cannot be one.

| evidence | why it proves no table intact |
| --- | --- |
| The types in a file's index, or the text of its bounds (`5` against `5.00`) | A compaction or a delete writes the rows again in the wide type, and keeps their bucket |
| The hashes of a file's bounds | They are two of its rows, and a merged file has rows of both types |
| The load history | It has no types |
| Hashing every key in the background | It would, but the buckets need distrusting until it ends, and `ALTER TABLE SET` is already such a pass |

**Fix.** Buckets are ignored if the previous release declared the layout, the table has no owner and was modified, and a hash column is a
`DOUBLE`, a `NUMERIC`, or a `DECIMAL` with a scale or over 18 digits. No other type has a narrower one with other hashes. That release refuses a
manifest with a new component, so this one marks its layouts by a `layoutId` from 2^20 on, which survives a downgrade.

**Cost.** Intact tables of that kind also shuffle and read all buckets, from their first modification until one `ALTER TABLE SET` rewrites them.

**What remains.** The previous release could still empty, narrow and widen a marked table, if all of that runs on its coordinators after this
release has declared the layout.

**Test.** `ManifestRevisionTest` and `ColumnTypeResolverTest`. With real processes, a `DECIMAL(12,2)` and a `DOUBLE` table that `e4b84e15` had
damaged gave 30,120 and 29,840 groups before the fix, and 20,000 after it, after `ALTER TABLE SET` and after a downgrade.
