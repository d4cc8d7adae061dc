# Baseline

The tag `baseline` is commit `095a44b22c58ec5da9d9b5a4fe4b28af0246144d`, the first on which `steady` ran from start to finish.

On `small`, on a shared machine (20 s of warm-up, 30 s measured, analysts closing after 20 s): no failure, no refusal, and
none of 128 checked answers wrong. Dashboard p50 and p99 were 62 and 256 ms.

On `host`, on an idle machine with 32 virtual cores, alternately with commit `9e34a84`; seeds 1, 2 and 3, each on a cold
cluster with 60 s of warm-up and 30 s measured:

| measure | baseline | `9e34a84` |
| --- | --- | --- |
| Dashboard p50, ms | 32, 29, 29 | 17, 21, 21 |
| Dashboard p99, ms | 120, 163, 119 | 42, 62, 62 |
| Analyst first page p99, s | 8.9, 4.0, 10.6 | 0.7, refusals, refusals |
| First D1 after the start, s | 6.6, 4.0, 4.0 | 4.6, 3.8, 4.4 |
| D1, D2, D3, D4 alone, median ms | 10.9, 11.7, 12.1, 11.5 | 7.6, 8.1, 12.3, 10.7 |
| A1, A2, A3 alone, median ms | 177, 169, 78 | 90, 166, 41 |

The refusals were a regression in worker admission; `scheduling.md` has the cause and the change.
