# Appends to a source failed statements whose order nobody could observe

**Found by** independent testing of writes (model-run), as a cost of [reserving no source that a user may only read](../table-reservations.md#sources-that-a-user-may-only-read).

**Symptom.** An `UPDATE` of a temporary table from a table with steady appends failed with `WRITE_CONFLICT` after 20 attempts. So did a joined `DELETE` that matched no row.

**Cause.** The commit required unchanged sources, although no other session can tell whether such a statement has preceded an append.

**Fix.** The only statement of a transaction does not validate its sources if it changes no row, or a temporary table. A change of a permanent table can still fail; the design shows why.

**Cost.** None. It saves the repetition, for which appends to a writable source waited.

**Test.** `WriteStarvationTest.aStatementWithoutAVisibleEffectSucceedsBesideAppendsToAnySource`.
