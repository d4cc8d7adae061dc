# A CASE without an alias had another name than in PostgreSQL

**Found by** an independent comparison of queries with PostgreSQL. `ORDER BY quantity` sorted by the table's column instead of `CASE ... ELSE
quantity END`.

**Cause.** `ColumnNames` always gave `case`, whereas PostgreSQL takes the name of the column or function after `ELSE`.

**Fix.** A `CASE` is named like a cast. A client that read such a column as `case` needs an alias.

**Test.** `postgres/scopes-and-coercions.sql`, under "CASE has the name of its ELSE".
