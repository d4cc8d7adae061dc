# A group had a part of its total if its lookup row changed

**Found by** independent testing of the lookups (model-run). `GROUP BY id HAVING id IN (SELECT id FROM profile WHERE ...)` gave
totals of 2 for 150 in a third of the runs, while Redis had 1,000 changes a second.

**Cause.** `LookupBeforeMerge` looked each partial group up before the merge, so only some of a key's parts passed the filter. A
lookup of each fact row, below an aggregation by its key, had the same effect.

**Fix.** That rewrite is removed. An aggregation whose keys determine the lookup key now always precedes the lookup, and
`GroupedLookups` handles those that cannot. [One lookup row for each group](../one-lookup-row-per-group.md) has the options and the cost.

**Test.** `GroupedLookupTest`.
