# A materialized view with `[[:punct:]]` differed from its table after an upgrade

**Found by** independent testing of the change (model-run). A view of `regexp_replace(s, '[[:punct:]]', '')` from the previous release
answered `€a`, and the table `a`. Later appends added groups of the new meaning to the same view.

**Cause.** The class was extended beyond ASCII in the evaluator, so a stored expression kept its identity and changed its results.
Workers of both releases would also have disagreed within one query.

**Fix.** The binder marks such a pattern, and an unmarked one keeps its meaning. The old view then matches no new query, as with the
other functions whose results changed. Read by name, it keeps the old meaning until it is created again.

**Tests.** `RegexTest` and `postgres/queries.sql`.
