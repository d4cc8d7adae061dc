# A user's table replaced a system relation

**Found by** independent testing of the clients and access control (model-run). A user created `system.queries` and
`public.pg_stat_activity`, and administrators read the forged rows.

**Cause.** A name denoted a system relation only if no table had it, and the schema name `system` was not reserved.

**Fix.** `TableResolver` prefers system relations for every kind of statement, with PostgreSQL's order of the search path. `system` is
reserved. `runtime` stays a valid schema name, but no table in it may get the name of a system relation.

**Cost.** A table that has the name of a relation of `pg_catalog` needs its schema. An existing `system.queries` is reached by `SET
search_path = system`.

**Test.** `ViewAccessTest.noUserReplacesASystemRelation`.
