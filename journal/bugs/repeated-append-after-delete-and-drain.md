# A repeated append changed rows after a delete and a drain

**Found by** an independent test of the storage fixes.

**Symptom.** The repeat of an `append --on-workers` restored deleted rows or, with `--replace-where`, removed those from the
drained worker.

**Cause.** A table knew a source file only while it had rows of that file.

**Fix.** The manifest's header keeps the ids of deleted source files until their append has no rows left.

**Cost.** One more header field, with an id for each such file. A delete that affects them, or any delete while some exist, visits
every manifest entry; not measured.

**Tests.** `RowChangeTest.anAppendOnTheWorkersIsRecognizedByItsDeletedFilesWhileItHasRows`.
