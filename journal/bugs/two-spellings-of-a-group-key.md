# Subtotals lost a label that was spelled differently from its key

**Found by** an independent comparison of queries with PostgreSQL. `date(x)` was NULL in a set of `ROLLUP(x::date, x)`, and so was `extract(day ...)`
beside a key with `'day'`.

**Cause.** Keys are matched by their syntax tree, so the item was computed again from a column that is NULL in that set.

**Fix.** Both pairs of spellings give equal trees. It has no cost.

**Test.** `postgres/scopes-and-coercions.sql`, under "Two spellings of a key of grouping sets".
