# The catalog hid a WITH query, and regclass missed capital letters

An independent test of the clients found two faults of the PostgreSQL catalog's emulation.

- `WITH pg_type AS (...) SELECT ... FROM pg_type` returned the catalog's rows, because every such name in `FROM` was expanded. The parser of
  catalog queries now leaves a name alone where a `WITH` query is in scope, unless it is qualified with `pg_catalog`.
- `'"Orders"'::regclass` said that the table does not exist. Only one side of the comparison was in lower case.

The cost was not measured. `PostgresClientsTest.aWithQueryHidesACatalogRelationInItsScope` and `regclassFindsATableWithCapitalLetters` show them.
