# Totals by a lookup key were partial after a left join, in a stored `WITH` query, a union or a window

**Found by** two independent tests of the release (model-run). A customer with 200 sales had counts such as 52 and 107 while profiles changed.

**Cause.** `GroupedLookups` protected a join only if it could prove that the group's keys determine the lookup key. This was the third
set of shapes that its proof did not cover. It also ran once for each stored `WITH` query, without seeing the consumers.

**Fix.** The burden of proof is reversed, and the rule sees the whole final plan: `LookupVersions` pins every join unless the plan uses its key only to join.
[One lookup row for each group](../one-lookup-row-per-group.md) has the options and the cost.

**Test.** `LookupVersionTest` compares generated shapes over a store that changes on every read.
