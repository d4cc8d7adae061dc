# A renamed view got the units of the view that it replaced

**Found by** independent testing of the views' maintenance (model-run), before any release had it. One transaction dropped or renamed a
view, gave its name to another view, and deleted a fact row. The second view then lacked most of its groups.

**Cause.** The commit found the earlier version of a view by its name. So it patched the units of the first view, and stored them as the
second one's. Most such patches failed on their counts or lacked a state file, but a unit without states passed.

**Fix.** The earlier version must have the same entry id. A view that takes a used name is revised like one that takes a new name.

**Test.** `ViewPatchTest.aViewThatTakesTheNameOfAnotherGetsNoneOfItsUnits`.
