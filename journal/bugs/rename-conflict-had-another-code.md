# A conflict between a rename and a materialized view had another error code

**Found by** model-run testing of transactions. The second commit was `UNSUPPORTED` or `INVALID_SQL`, so clients did not repeat it.

**Cause.** The replay of a transaction did not treat `UNSUPPORTED` as the result of a concurrent change, and the view's commit did not
check its table's id.

**Fix.** Both are `WRITE_CONFLICT`.

**Cost.** None.

**Test.** `TransactionTest.aTableRenameConflictsWithAConcurrentMaterializedView` and
`aMaterializedViewConflictsWithAConcurrentColumnRename`.
