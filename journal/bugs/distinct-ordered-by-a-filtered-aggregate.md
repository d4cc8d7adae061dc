# `DISTINCT` could not be ordered by an aggregate with `FILTER`

- **Found by** an independent comparison with PostgreSQL 15.
- **Symptom:** `SELECT DISTINCT k, count(*) FILTER (WHERE id > 4) AS n ... ORDER BY n` failed with "is not in the select clause".
- **Cause:** Calcite looks for the aggregate among the select items without its `FILTER` clause.
- **Fix:** `NameValidator.expandOrderExpr` compares the whole key with the select items.
- **Cost:** none at run time.
- **Test:** `PostgresDifferentialTest`, with `queries.sql`.
