# `DROP VIEW IF EXISTS` did not conflict with a new view

Independent testing of the change (model-run) used [the test of interleaved writes](../interleaved-writes-test.md). With seed 10, a transaction that had dropped an absent
view continued after another session had created it.

**Cause.** The operation depended only on the table of that name, and `BoundOperation` looked a name up only in the kind of its dependency.

**Fix.** A dependency on a table or a view covers both kinds, whether or not the name exists.

**Cost.** One more dependency for an absent name.

**Test.** `BoundObjectsTest.aCommitReachesNoObjectThatItsStatementHasNotSeen`.
