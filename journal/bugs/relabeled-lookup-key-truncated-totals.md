# `GROUP BY id::text` had partial totals if the lookup row changed

**Found by** independent testing of the change (model-run). Each of 20 runs had wrong totals while Redis had 1,000 changes a second.

**Cause.** `GroupedLookups` recognized only the lookup key itself among the keys of a group.

**Fix.** A key also determines what it relabels: by a widening cast, a concatenation, padding, `md5`, `coalesce` or arithmetic with a
constant, above or below the join. Keys such as `id % 10` combine many lookup keys, and stay read-committed row by row.

**Cost.** Those queries get the plans of [one lookup row for each group](../one-lookup-row-per-group.md).

**Test.** `GroupedLookupTest`.
