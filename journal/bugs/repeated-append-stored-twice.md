# A repeated append was stored twice after a new column or a drain

**Found by** independent tests of table changes and of imports.

**Cause.** The default request id hashed file names whose partition directories depended on the table's current columns, and
with `--on-workers` the files of the current workers.

**Fix.** The partition directories at the end of the source always belong to the names (`PartitionPaths`). Rows from the workers
also record their source file, so `AppendIdentity` recognizes a subset as a repeat and refuses a partial overlap. While a table
has rows that the previous release appended, a request is also hashed under each naming that this release could have used.
Taking only the trailing directories was not enough: `day=6/batch` would have lost its value. An earlier directory therefore
counts if it names a partition column, and the request is hashed with and without it.

**Cost.** Each further naming reads the source once more; not measured. An append of the previous release has no record of its
source files, so it is recognized only with the same set of them. A coordinator of the previous release does not recognize
the appends of this one.

**Tests.** `RowChangeTest.aPartitionDirectoryGivesItsValuesAndItsIdentityWhateverTheSchema` and `anAppendOnTheWorkersIsNotStoredAgainAfterADrain`;
`UpgradeTest.anAppendOfThePreviousReleaseIsRecognized`, on directories that the previous release wrote.
