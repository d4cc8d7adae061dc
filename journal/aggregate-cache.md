# The aggregate cache stays

**Question.** The cache of each split's partial aggregates predates the materialized views. Does it still gain anything?

One worker, 14 days of the miniature (28M sales) with `benchmarks/layout.sql`, on four cores of a busy host. The settings alternated three times, each with a restart
and the same 240 D1, 160 D2 and 24 A1 with random parameters. A figure is the mean `worker_cpu_ms` of a run's second half. All twelve runs of a query gave the same rows.

| query | views, cache off | views, cache on | no views, cache off | no views, cache on |
| --- | --- | --- | --- | --- |
| D1 | 1.7, 2.5, 2.6 | 1.4, 1.6, 1.4 | 35, 38, 38 | 3.5, 3.5, 3.2 |
| D2 | 1.3, 2.1, 1.8 | 1.9, 2.1, 1.9 | 8.0, 8.4, 8.7 | 8.2, 8.3, 7.6 |
| A1 | 18, 24, 22 | 26, 26, 21 | 159, 151, 145 | 151, 148, 147 |

**Decision.** It stays on. With a view it saves D1 about a millisecond, which nobody notices. But a dashboard without a view needs an eleventh of the CPU, with no declaration.
Queries whose results are large or whose filters never repeat have no hits, and their differences are within the noise.
