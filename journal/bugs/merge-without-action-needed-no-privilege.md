# A `MERGE` with only `DO NOTHING` needed no privilege

Independent testing of the change (model-run) ran one on a table in a schema that the user could not use. It succeeded, and revealed no value.

**Cause.** Each action checked its own privilege, and `DO NOTHING` had none. Before [row ids](../row-ids.md), reading the target had needed `SELECT`.

**Fix.** As in PostgreSQL, `DO NOTHING` needs `SELECT` on any column.

**Cost.** None.

**Test.** `GrantsTest.aMergeThatDoesNothingNeedsSelect`.
