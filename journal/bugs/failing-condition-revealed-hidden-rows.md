# A failing condition revealed the rows that a view excludes

**Found by** model-run development; the README listed it as a limit. `WHERE code::int > 0` on a view with a join quoted the code of a
row without a match.

**Cause.** The optimizer moved a reader's condition into the scan, below the view's join.

**Fix.** `ViewBarriers`; see [hidden rows](../view-binding.md#hidden-rows).

**Cost.** Such a condition skips no files. A scan of 5M rows took 7% longer.

**Test.** `ViewAccessTest.aConditionThatCanFailSeesOnlyTheRowsOfTheView` and `noRewriteOfALargeQueryMakesItFailForAnExcludedRow`.
