# A view's barrier blocked materialized views and lookups

**Found by** independent testing of the change (model-run), before any release. For a reader who may read only a plain view:

- 10 of 19 dashboard queries no longer used their materialized view: those with `lower(region) = ...`, a condition on a `month` column,
  `HAVING avg(...)` or a share of the total. The `month` condition skipped no files either.
- A view that joins a lookup table was `UNSUPPORTED` beside `lower(code) = ...` or `ON id = n + 1`.

**Cause.** The barrier stays if anything outside it can fail, and neither the view rewriter nor the join order looked through it.

**Fix.** The aggregation moves behind the barrier, grouped also by the columns that the reader's conditions read, and those conditions
see its groups. A condition is tested for leaks with the view's definitions in it, which makes that of `month` a range. `extract`
counts as leakproof. `LookupViewJoin` moves the join that supplies a view's lookup keys behind its barrier.

**Cost.** A condition that can fail, such as `to_char(day, 'YYYY') = '2026'`, still skips no files.

**Test.** `ViewAccessTest.aMaterializedViewServesAReaderWhoseConditionsCanFail` and `aViewThatJoinsALookupTableTakesItsReadersKeys`.
