# The reload of a deleted partition stored nothing

**Found by** an independent test of [the fix for repeats after a drain](repeated-append-after-delete-and-drain.md). After `append --on-workers` of two
days and a delete of one, appending that day's directory printed "Nothing changed".

**Cause.** Files without rows count as part of an earlier append, so that a repeat without a drained worker's files is recognized. A reload has the same files.

**Fix.** The request is ambiguous, so it is refused, and the error names `--request-id`. The first fix refused only if no file had rows. Another
independent test then reloaded the parent directory of two appends, so now one file without rows suffices.

**Cost.** Such a reload needs an explicit id, and such a repeat fails instead of reporting that nothing changed.

**Test.** `RowChangeTest.anAppendOnTheWorkersIsRecognizedByItsDeletedFilesWhileItHasRows`, which had expected the repeat.
