# A new file that differed only in uncompared values was skipped

**Found by** a review of [the previous fix](file-with-a-wider-key-was-skipped.md) (model-run). In a table from stored format 3 or 4, `--new-files-only` skipped a file
whose `DECIMAL(6,4)` or REAL prices differed from the stored `DECIMAL(9,2)` ones, and a file of new ids of which one was NULL. Both appends reported success.

**Cause.** A sampled row that matched counted as a loaded row, although the sample omits a column whose type the table's cannot be read as, and a NULL or a
string of over 256 characters matches any value.

**Fix.** Such a match no longer permits a skip. With an omitted column, the append is refused and names the column and the options. With ignored values, the
hashes of the file's rows decide: without an equal row, the append is refused too.

**What remains.** A worker that still runs `e4b84e15` cannot hash rows, so for its files the sample decides, as in that release.

**Cost.** A repeated file with a sampled NULL or long string takes at least one more scan of the matching data files in each append that lists it. A repeat with
an incomparable column must be removed from the source.

**Tests.** `EarlierLoadsTest.aFileWithAColumnThatCannotBeComparedIsNotSkipped` and `aSampledNullDoesNotMakeANewFileSkippable`.
