# `DISTINCT ON` and windows ignored the order of a derived table

- **Found by** an independent comparison with PostgreSQL 15.
- **Symptom:** `SELECT DISTINCT ON (k) k, id FROM (SELECT * FROM t ORDER BY k, id DESC) s` returned arbitrary rows.
- **Cause:** every window with keys dropped the order of its input, so `row_number()` and `lag()` over `PARTITION BY k` did too.
- **Fix:** `WindowBuilder` makes that order the window's tie breakers.
- **Cost:** such a window sorts by the derived table's keys as well. It was not measured.
- **Beside another window:** `DISTINCT ON` read the output of that window, which has no order, and so still returned arbitrary rows of a
  table of 300,000. `WindowBinder` now keeps the order of its own input for all its windows.
- **Tests:** `PostgresDifferentialTest`, with `queries.sql`, and `ExpectedValueTest.distinctOnBesideAWindowReadsTheOrderOfADerivedTable`.
