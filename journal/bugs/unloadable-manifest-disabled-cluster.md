# One manifest made every table unreadable

Found by an independent test of table changes. A column name of 60,000 characters is a JSON key in the manifest, which Jackson writes
but refuses to read. After the commit, no coordinator could load the catalog, so none had a lease, and `drop` needs one.

## Cause

The publisher ignored failed preparations, and a version of the catalog was loaded whole or not at all.

## Fix

The writer loads the proposed tables from their blobs before the commit, and refuses the change if that fails. The preparation reuses
the result. A stored manifest that cannot be decoded becomes a table version that fails its queries, like that of a failed import, so
`drop` and `replace` work on it. A missing blob does the same after 8 s, and is then fetched again twice a second. The delay keeps
the usual short absence a retryable `BUSY`.

The files of such a table look unreferenced, so workers get no deletions, and a drain is refused, until the table is mended.
Raising Jackson's limit was rejected as the fix, since any other cause would have had the same effect.

## Cost

No disk space is freed while a table is unloadable. Speed was not measured.

## Tests

`ReplicationTest.aManifestThatCannotBeDecodedIsNotCommitted`, `aStoredManifestThatCannotBeDecodedFailsOnlyItsTable` and
`aMissingManifestFailsOnlyItsTableWhoseFilesStayUntilItReturns`.
