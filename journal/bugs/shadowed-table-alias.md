# A subquery's alias hid the columns of an outer table

**Found by** an independent test of queries. `SELECT (SELECT x + n FROM (VALUES (2)) t(x)) FROM numbers t` was `INVALID_SQL`.

**Cause.** Calcite finds `n` in the outer table, rewrites it as `t.n`, and resolves that again, now in the inner `t`.

**Fix.** `ShadowingAliases` gives each such inner table a unique name before the validation, and rewrites the qualified names in its scope.
Error messages keep the original name. Overriding Calcite's scopes was rejected, because it creates them in private methods.

**Cost.** One more pass over a statement whose tree is not cached; not measured.

**Test.** `ExpectedValueTest.subqueryReadsAColumnOfAShadowedTableAlias`.
