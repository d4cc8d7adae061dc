# A second link made a repeated append store its rows again

**Found by** an independent test of the fix that counts several links to one file once; no release had it.

**Symptom.** `incoming/monday` was appended with `--on-workers`. After `incoming/latest` was linked to the same directory, the repeat stored every row again.

**Cause.** The first link in the order of names gives a file its id, so the stored name was no longer among those of the request.

**Fix.** If the table has a file under one of the links that are left out, the request is a partial overlap and is refused, as it was before.
Without `--on-workers`, a source with another file name remains a new request.

**Cost.** One hash for each source file of an append on the workers.

**Test.** `RowChangeTest.aSecondLinkToAnAppendedDirectoryDoesNotStoreItAgain`.
