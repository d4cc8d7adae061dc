# Values that SQL had stored in a REAL column changed when it widened

**Found by** independent testing of the clients (model-run): after `COPY`, 19.99 read as 19.989999771118164 once an append of `DOUBLE`s
had widened the inferred column.

**Cause.** Only the `table` commands declared a `REAL` column that took decimal numbers.

**Fix.** A write names the columns whose values it may have converted, and declares the `REAL` ones that got a value. It conflicts if
a load has widened such a column before its commit.

**Cost.** `VALUES`, `SET` and `COPY` declare the column even if their values were `REAL`s already, because their casts are inside
the query. A later file of `DOUBLE`s must then fit `REAL`. Tables that earlier releases wrote to stay inferred.

**Later.** A `SELECT` whose values were `REAL`s did not declare the column, although `coalesce(price, 19.99)` or a copy from another
table has rounded numbers too. Now every `INSERT` of a value declares it. And a `REAL` without values, which `ADD COLUMN` of
`e4b84e15` left undeclared, took the type of the first loaded values, so after a file of integers an `INSERT` rounded 0.5. It now only
widens to `DOUBLE`. Keeping it a `REAL` had been tried, and refused later files with more digits.

**Tests.** In `ColumnTypeResolverTest`: `aRealColumnWithDecimalNumbersOfAStatementNeverWidens` and
`roundedValuesAreNotCommittedAfterTheirColumnHasWidened`.
