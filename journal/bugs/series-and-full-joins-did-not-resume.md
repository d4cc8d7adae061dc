# Results over a series or a full join did not resume

**Found by** an independent test of the core, which killed a worker during generated statements. `random()`, and a sort above an unordered `LIMIT`, gave
`WORKER_LOST` over `generate_series` and over a full join. The documents named neither as an exception.

**Cause.** A series is sorted by its value alone, so the other columns looked like ties at the limit. `random()` had a seed only over a scan.

**Fix.** `RepeatableValues` accepts a sort whose other columns are expressions of its keys, unless those are floating-point numbers. `random()` above such a sort of
constants has a seed. Of 900,000 rows with `random()`, a client got 110,000 before a restart of the workers failed the query, and now gets all.

**Still open: full joins.** The unmatched rows come from the image, in a fragment without splits. A seed or a pinned limit would rely on the order of an image that
may have been rebuilt, and a wrong proof gives silent duplicates under a limit. A sort below the limit would compute the whole join. A [later fix](nested-limits-and-outer-joins-did-not-resume.md) covers most of them.

**Tests.** `ResultSequencesTest.aLimitOrRandomValuesOverASeriesResume`.
