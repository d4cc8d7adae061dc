# The previous release appended a snapshot's files again

**Found by** independent testing of upgrades (model-run).

**Symptom.** Before `cluster finalize`, two daily appends of a Delta table ran on the new release, and the third on `e4b84e15`. With a
`--request-id`, that one exited with 0 and left 600 rows instead of 400.

**Cause.** The new release recorded the files only under their [new keys](../source-identity.md), so the previous one took them for new.

**Fix.** At cluster version 10, an append also records the earlier keys. Those are equal for different files of the same name and size, so a
further item marks them, and the new release ignores them. Without that mark, it would have skipped such a file.

**Cost.** Three more items for each file that is appended before `finalize`.

**Test.** `SourceScannerTest.theEarlierKeyOfANewLoadCountsOnlyForTheEarlierRelease`.
