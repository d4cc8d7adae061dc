# A commit bound a materialized view to a column without a grant

**Found by** independent testing of the clients and access control (model-run). A user staged a materialized view with a list of column
aliases, and recreated one of its tables in a second session. At `COMMIT` an alias denoted a hidden column, and the error of its cast
quoted the value.

**Cause.** The commit checked only that the names of the tables existed, and then bound the text again without privileges.

**Fix.** `ViewCreator` checks the tables' identities, and the owner's privileges, since a revocation before the commit leaked values in
the same way. A statement that commits by itself is planned again after such a conflict.

**Cost.** A transaction that creates a materialized view conflicts with `table replace` of its tables.

**Test.** `ViewAccessTest.aCommitDoesNotBindAMaterializedViewToAHiddenColumn` and
`aCommitDoesNotBuildAMaterializedViewAfterARevocation`.
