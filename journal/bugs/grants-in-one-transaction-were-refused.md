# A transaction of 60 grants was refused

**Found by** independent testing of the [limit on open transactions](open-transactions-ended-the-coordinator.md) (model-run). With 300 tables,
`GRANT ALL ON ALL TABLES IN SCHEMA` for 60 roles in one transaction failed at statement 45 with `MEMORY_LIMIT_EXCEEDED`.

**Cause.** Each staged operation retained every entry written before it, and so each version of a table's list of grants. The heap and its charge
were quadratic in the statements.

**Fix.** A replay compares only relations, schemas and roles with its planned state, so that state no longer has the transaction's grants.
A transaction is charged for its latest version of each list.

**Cost.** One more pass over the written entries for each statement.

**Test.** `CatalogHeapTest.replacedGrantsAreNeitherRetainedNorChargedAgain`. On separate processes, the 60 statements now commit.
