# A materialized view of the previous release stayed invalid after a column was widened

**Found by** reading the code for [a related fix](view-blocked-going-back.md), before any release. A view of `e4b84e15` with `[[:punct:]]`,
`to_char` of a `DOUBLE` or an array cast "no longer means what it did at its creation" once an append had widened any column that it reads.

**Cause.** Such a view has no binding, and one was accepted only if the text gave exactly the stored expressions. The binder now gives others.

**Fix.** A binding is also accepted if the text gives one definition both with all current columns and with only those that the view reads,
and reads the same columns as before. No added column can then have changed it.

**Cost.** One more binding of the query when a type changes.

**Test.** `ViewDefinitionTest.anEarlierFormOfAFunctionIsBoundAgainWhenAColumnIsWidened`.
