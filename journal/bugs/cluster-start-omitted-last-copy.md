# `cluster start` with fewer workers omitted the last copy of a file

**Found by** an independent test of the catalog fixes.

**Symptom.** After one worker had lost its directory, a start without another succeeded, and queries failed with
`DATA_UNAVAILABLE`.

**Cause.** The check read the assignments in the manifest, not the disks.

**Fix.** The start is also refused if only omitted workers have a file.

**Cost.** A start with fewer workers reads the indexes of the omitted workers' files; not measured.

**Tests.** `LocalImportTest.aWorkerWithTheLastCopyOfAFileIsNotOmitted`.
