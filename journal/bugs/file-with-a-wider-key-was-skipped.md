# A new file with a wider key was skipped after a migration

**Found by** independent testing of recent fixes (model-run); `e4b84e15` has it too. A table from stored format 4 had `INTEGER` ids and a status. `--new-files-only`
skipped a file of new `BIGINT` ids, and reported success.

**Cause.** The comparison with earlier loads omitted each column whose type in the file is wider than in the table, so an equal status was an equal row.

**Fix.** An integer or decimal column is compared in the file's type if that is wider: its bounds, its sample and the hashes of its rows. A scan already reads stored
values as a wider type. Counting every such file as new would have stored a second export of the same rows twice.

**What remains.** A column is still omitted if it is a REAL and the file has DOUBLEs, or if neither type includes the other. Such a file
[is refused](file-with-an-uncompared-value-was-skipped.md) if its other columns match.

**Cost.** The same scans read one more column.

**Test.** `EarlierLoadsTest.aColumnWithAWiderTypeInTheFileIsCompared`.
