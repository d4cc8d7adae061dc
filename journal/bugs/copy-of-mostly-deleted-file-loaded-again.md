# A copy of a mostly deleted file of stored format 3 or 4 was loaded again

**Found by** a model-run review of the documented exceptions, as the rest of [an earlier fix](converted-table-skipped-or-repeated-a-file.md).

**Symptom.** A file that was copied after the upgrade counted as new if the table had lost its 64 sampled rows, so its remaining rows were stored twice.

**Cause.** Those formats recorded neither files nor deletes, and only the sample was compared.

**Fix.** If the sample decides nothing and the file's bounds overlap rows of an earlier release, the node with the file hashes all its rows, and
the workers search the overlapping data files for those hashes. One equal row does not prove a copy, so the append is refused and
`--new-files-only` does not skip the file. The search of a worker now covers up to 64 files, because sending the hashes costs more than reading one.

**Options that lost.** A distributed semi join would be linear, but needs the file to be stored first, and then cannot name the file once a layout has mixed
its rows with others. Refusing every overlap would refuse all appends to a table without a rising column.

**Cost.** Only a file that overlaps such rows in every column pays: about 3 s for each million of its rows with one stored file, on a shared machine,
and one scan of the overlapping files for each 100,000 of its rows. A new file that shares a whole row with them by chance needs a `--request-id`.
A source on a worker that still runs the previous release is compared by its sample, as that release does.

**Tests.** `EarlierLoadsTest.aCopiedFileIsAmbiguousAlthoughTheTableLacksItsSampledRows` and `onlyAnEqualRowMakesALargeOverlappingFileAmbiguous`.
