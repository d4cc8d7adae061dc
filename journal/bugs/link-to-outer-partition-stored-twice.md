# An append through a link to an outer partition lost its value, and was stored twice

**Found by** an independent test of [the fix for identical files](identical-files-of-another-partition-skipped.md).

**Symptom.** With `latest -> day=3`, an append of `latest/batch` stored a NULL `day`, as in every release. Since that fix, an append of
`day=3/batch` then stored the rows again, or was refused under the same `--request-id`.

**Cause.** Links were followed only for the partition directories at the end of the source. The outer ones, and those in the tag, came from the
text of the path.

**Fix.** The node that has the files adds the partition directories of each link's target to the path (`PartitionPaths.expandLinks`), so each
worker follows its own links. Each earlier naming states which directories it omits, and matches a tag that records those.

The new value changes the names of files that were appended without it, so their repeat after a drain would have been stored again. The
files of the workers are therefore also looked up under every earlier naming. That also covers an outer directory that became a partition later.

**Cost.** One `lstat` for each component of the source, and two more fields in an import's request and in its response. With `--on-workers`,
the coordinator reads the names of all files in the manifest to find the partition columns; not measured. Stored NULLs stay.

**Tests.** `RowChangeTest.aLinkToAnOuterPartitionHasTheValuesAndTheIdentityOfItsTarget` and the three after it.
