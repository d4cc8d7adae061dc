# The grant on a column outlived the column

**Found by** independent testing of the clients (model-run).

**Symptom.** After `table replace` had removed a granted column, no catalog listed the grant and `REVOKE` failed. A later column of that name was
readable without a `GRANT`.

**Cause.** Grants name their columns, and only `RENAME COLUMN` ended those of a former one.

**Fix.** Every commit that replaces a table ends the grants on columns that it lacks. The previous release leaves such grants behind, so a commit
that adds a column ends them too.

**Cost.** A column whose letter case a replacement changes needs a new grant. Moving the grant was rejected, because a table can have both spellings.

**Test.** `GrantsTest.theGrantOnAColumnEndsWithTheReplacementThatRemovesIt`.
