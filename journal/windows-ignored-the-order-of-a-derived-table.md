# `DISTINCT ON` and windows ignored the order of a derived table

- **Found by** an independent comparison with PostgreSQL 15.
- **Symptom:** `SELECT DISTINCT ON (k) k, id FROM (SELECT * FROM t ORDER BY k, id DESC) s` returned arbitrary rows.
- **Cause:** every window with keys dropped the order of its input, so `row_number()` and `lag()` over `PARTITION BY k` did too.
- **Fix:** `WindowBuilder` makes that order the window's tie breakers.
- **Cost:** such a window sorts by the derived table's keys as well. It was not measured.
- **Not covered:** `DISTINCT ON` in a query that also has a window with keys reads the output of that window, which has no order.
- **Test:** `PostgresDifferentialTest`, with `queries.sql`.
