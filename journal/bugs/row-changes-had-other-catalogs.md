# UPDATE, DELETE and MERGE had other catalogs than their session

Independent testing of the clients and of access control (model-run) found three symptoms. `DELETE ... WHERE name = current_schema()` deleted the rows of `public`, and
`to_regclass(name) IS NULL` every row. `system.tables` was empty in a subquery. And an `UPDATE` of a temporary table copied the catalogs as an administrator sees them.

**Cause.** The filter was planned with a catalog of one table, and the new rows with one that had neither privileges nor system rows. Only their row counts were compared.

**Fix.** The statement is [bound once](../row-ids.md), with its user's catalog. `table delete` had the same fault for views and schemas. The catalog of a command's predicate now
refuses to list objects, and `table delete` then runs as a SQL `DELETE`.

**Cost.** See the figures of that entry. `--replace-where` refuses a function that lists the catalog.

**Tests.** `writes.sql` in `WriteDifferentialTest`, `RowDecisionTest`, and `GrantsTest.aRowChangeReadsTheCatalogsAsItsUser`.
