# NOT IN over 100 rows looked up a whole table

An independent test of [the search for a matching key](lookups-failed-by-other-keys.md) counted 3 million Redis commands for a query that
selected 100 rows, none with a NULL key. An unparsable field of an unselected key failed it.

**Cause.** The search beyond the sample ran if any row of the stored table had a NULL key, whatever the query's filters.

**Fix.** `OuterNullKeys` looks for the NULL in the outer relation. If that cannot be evaluated on its own, for example because it has a
lookup or an expression that can fail, it looks in the stored table with the filters on that table's columns.

**Cost.** The outer relation is evaluated once more for its NULL keys; not measured.

**Test.** `RepeatedLookupTest.notInSearchesNoFurtherKeysUnlessASelectedKeyIsNull`.

## A NULL that the query handles

A later test found that `k IS NULL OR k NOT IN (lookup)` still searched: 320,100 commands for 101 rows. With the operands swapped, an empty table
was `UNSUPPORTED`. The search decided a value that the `OR` ignores. `NullBranches` now removes it there, and after `CASE WHEN k IS NULL`,
which leaves 100 commands. The test is `RepeatedLookupTest.notInSearchesNoKeysIfANullTestDecidesTheResult`.
