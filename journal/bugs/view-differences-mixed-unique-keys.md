# A view kept the rows of a deleted duplicate key

**Found by** independent testing of the views' maintenance (model-run), before any release had it. After a dimension lost its second row
with one key, a view that reads only that key still counted the matching fact rows twice. Each repetition added to the error.

**Cause.** The difference of a dimension is one plan that joins both of its versions. A planning run kept its answers about unique keys by
the table's name, because no other plan reads two versions. Once an image had shown the new version's key to be unique, the old one's join
was removed or became a semi join too, and the difference was empty. The differential test had no view that reads only a dimension's key.

**Fix.** The answers are kept by name and version. The planner's other answers by name are estimates, or unused in such a plan.

**Test.** `ViewPatchTest.aDimensionGainsAndLosesADuplicateKey`, and a view of that kind in `ViewPatchDifferentialTest`.
