# A prepared statement kept stale parameter types outside the schema `public`

**Found by** independent testing of the clients (model-run). After a column changed from an integer to a `DOUBLE`, asyncpg stored and
compared 1.75 as 1, without the documented `0A000`.

**Cause.** The check for changes hashed the columns of the tables with the statement's simple names. That was a second name
resolution, which knew no schemas, views, temporary tables or uncommitted writes.

**Fix.** The types are inferred again, by the binder, whenever the session's version of the catalog, its search path or its
temporary schema has changed. The parser no longer collects table names.

**Cost.** The first execution after any commit plans the statement once more, if its client left a parameter's type open.

**Test.** `SessionStateTest.aParameterFollowsTheTypeOfAColumnInAnySchema`.
