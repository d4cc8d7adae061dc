# A stored hash key regained its hashed type

**Found by** independent testing of the change (model-run).

**Symptom.** The previous release had narrowed the DECIMAL hash key of an empty table to INTEGER. After the upgrade, an append widened
it again. `GROUP BY` then returned 33,310 groups for 20,001 keys, and `k = N` omitted rows for 33 of 40 keys.

**Cause.** Loads no longer narrow a hash key, but stored tables may already have one. Its files have buckets of the narrow type, and
they were trusted as soon as the column had the hashed type again.

**Fix.** The revision that restores the hashed types starts a new layout, so that every scan reads the earlier files.

**Cost.** Those files have no buckets until `ALTER TABLE SET` rewrites them. A table whose key the previous release also widened again
cannot be recognized, because a manifest has no types of files; it needs `table replace`.

**Test.** `ManifestRevisionTest`.
