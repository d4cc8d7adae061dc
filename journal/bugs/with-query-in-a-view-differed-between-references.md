# The references to a WITH query disagreed inside a view

**Found by** a developer's test of [long chains](chained-with-queries-were-refused.md) through `CREATE VIEW` (model-run).

**Symptom.** Read through a plain view, a `WITH` query with `LIMIT`, a window with ties or `random()` gave other rows for each reference: joined with itself, it
had 0 of 1,000 rows. A correlated subquery with `random()` gave one value for all rows. The same text outside a view was right.

**Cause.** The binder finds such queries in one pass, and handles them in the next. It identifies them by their syntax nodes, but each pass parsed the view again.
`ARRAY(query)` had the same fault outside views, because each pass built its aggregation again.

**Fix.** All passes share the query of each reference to a view, and of each `ARRAY(query)`. Two references still have a query each, so they draw their own values and get no needless tie-breaking.

**Cost.** Such a view now has the sorts and snapshots that its query has by itself. Others are parsed at most as often as before.

**Test.** `ViewRepeatabilityTest`.
