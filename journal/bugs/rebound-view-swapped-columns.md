# A materialized view of the previous release swapped its columns

**Found by** independent testing of upgrades (model-run), before any release. A view over `t AS x(s, a)` stayed right when `table replace`
reordered the two columns. After an append had widened one, it grouped by the amounts and summed the shops.

**Cause.** [The recovery of a binding](earlier-view-was-not-bound-again.md) accepted any that read the same set of columns.

**Fix.** Unless the text gives exactly the stored definition, it must also give one definition when the columns are rotated. Comparing their
order with the stored one is not enough, because each new definition lists them in the table's order of that time.

**Cost.** One more binding of the query in that case. A view that names reordered columns by position is invalid, as it was before that change.

**Test.** `ViewDefinitionTest.definitionWithoutABindingDoesNotSwapColumnsThatAReplacementHasReordered`.
