# Upgraded tables trusted footer bounds, and lost a partition column

**Found by** independent tests of imports and of the upgrade. With incorrect footer bounds, queries and deletes missed rows of a
table of stored format 3. A partition column `Year` got the values of the stored column `year`.

**Cause.** The migration kept the writer's bounds. `FileIndex` matched names in any letter case, which format 3 did not.

**Fix.** Entries, parts and indexes of Parquet copies have unknown bounds, also in manifests that the previous release has
already migrated. The sample keeps them for estimates. In a Parquet copy, a partition directory of the exact spelling wins.

**Cost.** Such files are pruned only by partition values, on the workers, until they are converted; not measured. A file that the
previous release has already converted with the wrong column must be imported again.

**Tests.** `UpgradeTest`, which now requires that only segment files are pruned, and its `aPartitionColumnOfFormat3IsNotHiddenByAnotherLetterCase`.
