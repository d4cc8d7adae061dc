# The live mix: checking it, and where its time goes

## Problem

`steady` reads tables that stand still, with the queries for which its views were made. `live` adds ad hoc queries and four kinds of change. With 40
concurrent writers, an answer may include any subset of the commits in flight, so the event log of `steady`, which has one sequence for each kind, cannot check it.

## The checker

| option | verdict |
| --- | --- |
| Evaluate the oracle for every subset | Exponential, and each evaluation scans up to 90 days |
| Take the commit order from `system.table_changes` | It keeps 2,000 rows, and the system under test would testify for itself |
| Solve for the subset from the answer's sums | Fails for top-N queries and partly read results |
| **Scan once, then add subsets in the order of their inversions of the confirmation order** | Chosen. A subset costs only its own rows and the final sort. After 5,000 states the answer counts as wrong, so the limit can cause a false alarm but cannot hide an error. No run below had one |

All changes commute except the product versions: no ingested or corrected sale has a customer who is to be erased. A correction adds a unit, so a repeated one shows.
The ad hoc oracle is a second, row-wise implementation of all 34 templates, limited to 8M selected sales. DuckDB would be shorter, but is only a test dependency.

A first `MERGE` of 12,000 whole rows had 1.3M characters, above the limit of a statement. Updates now carry only their changed numbers.

## Where the time goes on one host

`benchmarks/dense/one_host.py` with `--live-seconds 15 30` ran on `04b85a51`, **before appends were committed in groups and before `layout.sql` was revised**. The host had 32 virtual AMD EPYC cores, of which a coordinator and three workers
shared 16, with the `host` preset. Plain tables had no aggregate cache, took 4.9 GB and loaded in 27 to 30 s; the layout took 8.5 GB and 85 s. `steady` ran for 20 s after 45 s, and then `live` for 30 s after 15 s.

**What went wrong in the method.**

- The analysts started within two thirds of the warm-up, which is 30 s in `steady` and 10 s in `live` instead of 60 s. That burst of 570 queries probably lasted into the measurement, so the analysts' times and CPU in `live`, and the load beside its dashboards, are too high. The script now starts them over 60 s; that is not measured.
- Two of three runs with the layout passed the limit of 400 s that I had set, and gave no figures.
- Only one part of each run's breakdown was kept. There is none of `steady` with the layout, and no CPU table with it.
- The virtual cores waited 77 s for their host in the first plain run, and at most 3 s in the other three.

| ms | plain, three runs | layout, one run | bound |
| --- | --- | --- | --- |
| `steady`: dashboard p50 / p99 | 16 / 37, 13 / 33, 17 / 45 | 12 / 25 | p99 15: missed |
| `steady`: analysts' first page p99 | 779, 285, 9,551 | 254 | |
| `live`: dashboard p50 / p99 | 36 / 671, 31 / 694, 36 / 1,089 | 27 / 95 | p99 40 on one host: missed |
| Analysts' first page p99 | 22,340, 22,495, 28,825 | 28,493 | 3,000: missed |
| Ad hoc p50 / p95 | 55 / 146, 50 / 126, 58 / 201 | 41 / 118 | 5,000 / 30,000: met |
| Ingestion p99 | 17,741, 17,463, 17,538 | 12,316 | 2,000: missed |
| The slower of two product changes, 15 s apart | 93,420, 104,661, 103,401 | 152,307 | 60,000: missed |
| The slower correction | 6,940, 7,669, 7,607 | 10,977 | 30,000: met |
| The slower erasure | 11,724, 12,153, 12,628 | 25,755 | 600,000: met |

All 351 checked answers of `steady` and 62 of `live` were right, in 8 s of checking for each mix. Nothing failed. Four queries of the third plain `steady` were refused.

The limit is a round trip from the client, the echo under the same load, the query's CPU time with the kernel's share over 16 cores, and a round trip to the store if it has a lookup. The echo took 0.5 to 0.6 ms at the median and 5.8 to 6.5 ms at p99.
Phases are mean ms from the arrival, and the slowest 1% are often a single query. With three workers, 90% of them is the last one. "Before" is the time before the launch, and "start" that of the start message.

| run | query | time / limit | planned | launched | half / last worker ended | states, % | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady`, third plain | D1 | 16 / 2.3 | 5.7 | 6.0 | 12 / 14 | before 50, computing 17, start 16, queue 8 | start in transit |
|  | D1, slowest 1% | 43 / 8.7 | 15 | 16 | 34 / 47 | before 41, computing 21, queue 16, pause 8 | JVM pause |
|  | D2 | 16 / 1.7 | 4.9 | 5.4 | 12 / 15 | before 45, start 18, computing 14, queue 7 | start in transit |
|  | D2, slowest 1% | 83 / 10 | 5.3 | 5.7 | 80 / 86 | queue 36, computing 25, other workers 14, core taken 8 | queue |
|  | D3 | 17 / 7.4 | 5.4 | 5.8 | 14 / 16 | before 39, barrier 22, start 16, computing 10 | barrier |
|  | D3, slowest 1% | 47 / 12 | 20 | 20 | 28 / 45 | before 61, pause 17, start 8, barrier 5 | JVM pause |
|  | D4 | 16 / 6.9 | 4.7 | 5.5 | 11 / 15 | before 48, start 19, computing 9, preparing 7 | start in transit |
|  | D4, slowest 1% | 43 / 12 | 19 | 20 | 29 / 43 | before 62, pause 14, start 9, other workers 4 | JVM pause |
|  | A1 | 67 / 14 | 2.6 | 3.1 | 45 / 66 | computing 51, queue 34, before 6, start 2 | more work |
|  | A1, slowest 1% | 301 / 44 | 8.6 | 167 | 289 / 302 | before 58, queue 17, computing 14, image 3 | queue |
|  | A2 | 2,014 / 59 | 5.1 | 276 | 1,613 / 1,679 | queue 59, before 17, other workers 15, computing 4 | queue |
|  | A2, slowest 1% | 10,373 / 60 | 4.1 | 4,206 | 7,965 / 8,062 | before 53, other workers 28, queue 18, pause 1 | queue |
|  | A3 | 28 / 16 | 3.1 | 4.0 | 20 / 23 | computing 35, queue 28, before 20, start 6 | queue |
|  | A3, slowest 1% | 84 / 25 | 3.5 | 5.4 | 24 / 77 | queue 42, computing 16, before 13, pause 13 | queue |
| `live`, second plain | D1 | 29 / 1.9 | 11 | 12 | 21 / 26 | before 56, start 16, preparing 10, computing 8 | start in transit |
|  | D1, slowest 1% | 702 / 5.8 | 662 | 666 | 680 / 783 | before 93, preparing 4, start 1 | start in transit |
|  | D2 | 30 / 1.3 | 11 | 12 | 22 / 26 | before 54, start 14, preparing 9, computing 8 | start in transit |
|  | D2, slowest 1% | 696 / 5.2 | 140 | 140 | 481 / 704 | preparing 37, before 29, other workers 22, start 8 | preparation |
|  | D3 | 32 / 6.8 | 15 | 15 | 25 / 29 | before 59, start 12, barrier 10, preparing 6 | start in transit |
|  | D3, slowest 1% | 675 / 11 | 603 | 604 | 709 / 736 | before 88, start 10, queue 1 | start in transit |
|  | D4 | 32 / 6.4 | 15 | 20 | 27 / 30 | before 76, start 9, preparing 4, other workers 4 | start in transit |
|  | D4, slowest 1% | 694 / 10 | 697 | 713 | 727 / 739 | before 98, start 1 | start in transit |
|  | A1 | 6,695 / 13 | 12 | 6,368 | 7,162 / 7,507 | before 89, queue 8, other workers 1, sending 1 | queue |
|  | A1, slowest 1% | 22,495 / 17 | 1.9 | 24,830 | 25,247 / 25,374 | before 99, queue 1 | queue |
|  | A2 | 13,206 / 57 | 107 | 7,943 | 11,955 / 12,007 | before 66, queue 27, other workers 4, pause 1 | queue |
|  | A2, slowest 1% | 27,954 / 51 | 13 | 17,334 | 23,083 / 23,146 | before 75, queue 16, other workers 7, pause 1 | queue |
|  | A3 | 51 / 14 | 10 | 11 | 35 / 41 | before 33, queue 28, computing 19, preparing 9 | queue |
|  | A3, slowest 1% | 194 / 21 | 285 | 288 | 358 / 413 | before 77, queue 15, core taken 2, computing 2 | queue |
|  | ad hoc | 50 / 8.9 | 16 | 19 | 36 / 43 | before 50, computing 21, preparing 10, start 6 | more work |
|  | ad hoc, slowest 1% | 481 / 7.8 | 377 | 414 | 442 / 480 | before 92, core taken 2, computing 2, queue 2 | queue |
| `live`, layout | D1 | 27 / 1.9 | 11 | 12 | 20 / 25 | before 57, start 17, preparing 11, computing 6 | start in transit |
|  | D1, slowest 1% | 92 / 6.7 | 50 | 55 | 85 / 98 | before 64, start 18, preparing 12, queue 2 | start in transit |
|  | D2 | 29 / 1.7 | 10 | 12 | 26 / 27 | before 46, other workers 15, start 13, preparing 9 | start in transit |
|  | D2, slowest 1% | 105 / 6.5 | 46 | 50 | 100 / 104 | before 50, start 25, preparing 11, other workers 8 | start in transit |
|  | D3 | 26 / 7.0 | 8.6 | 9.5 | 20 / 24 | before 46, start 16, barrier 12, preparing 10 | start in transit |
|  | D3, slowest 1% | 95 / 12 | 37 | 37 | 85 / 96 | before 44, start 31, preparing 13, barrier 3 | start in transit |
|  | D4 | 28 / 6.5 | 8.2 | 14 | 23 / 26 | before 61, start 13, preparing 8, other workers 7 | start in transit |
|  | D4, slowest 1% | 72 / 11 | 35 | 46 | 84 / 91 | before 56, start 24, preparing 8, other workers 7 | start in transit |
|  | A1 | 7,003 / 14 | 6.4 | 6,718 | 7,726 / 7,934 | before 88, queue 9, other workers 1 | queue |
|  | A1, slowest 1% | 24,053 / 18 | 3.2 | 23,740 | 24,993 / 25,066 | before 96, queue 3, other workers 1 | queue |
|  | A2 | 13,336 / 27 | 7.3 | 3,273 | 13,806 / 13,809 | queue 39, before 24, other workers 15, sending 12 | queue |
|  | A2, slowest 1% | 29,480 / 44 | 8.0 | 10,676 | 28,238 / 28,287 | queue 46, before 44, other workers 4, sending 4 | queue |
|  | A3 | 42 / 13 | 5.7 | 7.0 | 24 / 33 | queue 33, before 28, computing 20, preparing 8 | queue |
|  | A3, slowest 1% | 95 / 22 | 6.1 | 6.5 | 38 / 66 | queue 41, before 15, computing 15, pause 11 | queue |
|  | ad hoc | 41 / 9.0 | 12 | 17 | 30 / 38 | before 54, computing 17, store 6, start 6 | more work |
|  | ad hoc, slowest 1% | 187 / 15 | 4.2 | 4.5 | 145 / 148 | queue 53, computing 20, core taken 13, other workers 7 | queue |

| cores of 16, first plain run | `steady` | `live` |
| --- | --- | --- |
| User; kernel; withheld; idle | 6.0; 0.8; 0.1; 9.0 | 13.1; 1.4; 0.4; 1.0 |
| The coordinator | 1.4 | 3.5, of which the collector's threads had 26% and the blocking pool 17% |
| The workers | 5.4 | 11.1, of which the I/O threads had 14% |
| Tasks of A2; of A1; of exports | 1.72; 0.79; 1.42 | 4.33; 1.34; 0.71 |
| Tasks of dashboards; of ad hoc queries | 0.51 | 0.51; 0.10 |
| Tasks of writes | | 1.05 |

In that run, the batches that waited grew from 370 to 551, and the files stayed between 478 and 523.

## The largest costs of `live`

1. **Commits.** The median recorded `INSERT` took 6.1 s for 1 ms of worker CPU.
2. **Product changes.** A `MERGE` took 54 s for 25 s of CPU, on 16 cores.
3. **The coordinator.** Half or more of a typical dashboard precedes its launch, and planning ends after 8 to 15 ms instead of 5. On plain tables the slowest D1, D3 and D4 were planned after 600 to 700 ms. The collector or a lock of the writes may be the cause; neither is shown.
4. **Analysts wait for their launch** while A2's tasks queue on the workers. The burst of the warm-up confounds this.
5. Ad hoc queries cost almost nothing at 274,000 sales a day, so this host says nothing about their cost at full size.

Even in `steady`, computing is only 9 to 17% of a typical dashboard, and 39 to 50% precedes its launch.

## Second measurement

`one_host.py` ran on `d979f417` with its defaults, on the same kind of host, **once** with the layout and then **once** with plain tables: `steady` for 30 s after 60 s, and `live` for 40 s after 60 s.
Product changes, corrections and erasures started 20 s apart. Both the build and the warm-up differ from the first measurement, so no gain can be attributed to one change.

**What went wrong.**

- The run with the layout reached my timeout of 470 s, after `bench live` had printed its report. Its `live` answers were not checked, and it has no breakdown. Its dashboard p50 and count of failed queries in `live` were not kept.
- The virtual cores waited 78 s for their host in that run, and 36 s in the plain run, which took 358 s.

| measure, ms | plain tables | `layout.sql` | bound |
| --- | --- | --- | --- |
| Dashboard p99 | 66 | 103 | 250: met; the target of 40 on one host: missed |
| Analyst first page p99 | 2,769 | 2,845 | 3,000: met |
| Ad hoc p50; p95 | 26; 73 | 36; 118 | 5,000; 30,000: met |
| Ad hoc refusals, count | 0 | 0 | 0: met |
| Ingestion p99 | 1,288 | 9,505 | 2,000: met on plain tables, missed with the layout |
| The slower of two product changes | 58,933 | 125,885 | 60,000: met on plain tables, missed with the layout |
| The slower of two corrections | 746 | 7,200 | 30,000: met |
| The slower of two erasures | 2,555 | 55,109 | 600,000: met |

On plain tables, the product change met its bound by 2% and the analysts by 8%; with the layout, the analysts met theirs by 5%. One run does not show that these hold.

| | plain tables | `layout.sql` |
| --- | --- | --- |
| `steady`: dashboard p50 / p99, ms; the target for p99 is 15 | 14 / 42: missed | 11 / 33: missed |
| `steady`: analysts' first page p50 / p99, ms | 41 / 512 | 37 / 233 |
| `steady`: checked answers; wrong; failed queries | 109 of 160; 0; 0 | 112 of 157; 0; 0 |
| `live`: checked answers; wrong; failed queries | 22 of 218; 0; 0 | None of 218; unknown; not kept |
| `live`: dashboard p50, ms | 23 | Not kept |
| `live`: the first; second product change, s | 43; 59 | 82; 126 |
| `live`: the first; second erasure, s | 2.0; 2.6 | 28; 55 |
| `live`: waiting batches, sampled every 4 s | 42 to 49 | 42 to 67, then 154 and 234 in the last two samples |
| `live`: files of sales; other files | 508 to 671; 20 | 806 to 1,004; 2,332 to 2,351 |
| `live`: cores of the coordinator; of the workers | 2.6; 9.2 | 2.4; 11.1 |

The breakdown of `live` on plain tables has the units of the first measurement.

| query | time / limit | planned | launched | half / last worker ended | states, % | why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| D1 | 23 / 2.3 | 5.6 | 6.1 | 16 / 21 | before 36, computing 17, start 14, queue 13 | start in transit |
| D1, slowest 1% | 66 / 8.4 | 13 | 14 | 49 / 73 | before 27, queue 23, preparing 14, computing 12 | queue |
| D2 | 23 / 1.7 | 4.9 | 5.3 | 17 / 21 | before 31, start 15, computing 13, queue 12 | start in transit |
| D2, slowest 1% | 64 / 7.6 | 21 | 24 | 62 / 71 | before 42, other workers 12, preparing 9, queue 9 | JVM pause |
| D3 | 22 / 7.2 | 5.5 | 6.0 | 17 / 20 | before 35, barrier 16, start 13, preparing 12 | barrier |
| D3, slowest 1% | 53 / 13 | 24 | 25 | 39 / 56 | before 58, start 13, queue 7, core taken 6 | start in transit |
| D4 | 25 / 6.7 | 5.3 | 14 | 20 / 24 | before 68, start 10, computing 6, preparing 5 | start in transit |
| D4, slowest 1% | 73 / 12 | 14 | 46 | 68 / 74 | before 70, start 8, other workers 7, queue 6 | start in transit |
| A1 | 60 / 18 | 3.2 | 5.4 | 48 / 61 | computing 59, queue 15, before 11, core taken 4 | more work |
| A1, slowest 1% | 438 / 40 | 9.0 | 9.5 | 368 / 505 | queue 67, computing 20, core taken 5, pause 3 | queue |
| A2 | 291 / 72 | 4.1 | 161 | 272 / 284 | before 59, computing 16, queue 13, other workers 4 | more work |
| A2, slowest 1% | 2,822 / 73 | 2.5 | 1,521 | 2,769 / 2,812 | before 55, queue 23, other workers 17, computing 2 | queue |
| A3 | 29 / 16 | 2.9 | 3.7 | 18 / 23 | computing 37, queue 21, before 20, start 9 | queue |
| A3, slowest 1% | 101 / 23 | 3.1 | 3.5 | 103 / 113 | queue 59, computing 21, core taken 9, before 4 | queue |
| ad hoc | 26 / 9.3 | 6.4 | 8.2 | 19 / 23 | before 42, computing 28, start 9, store 6 | more work |
| ad hoc, slowest 1% | 96 / 11 | 8.2 | 44 | 135 / 138 | before 33, queue 33, computing 12, core taken 7 | image |

Of the 16 cores, `live` on plain tables used 9.7 in user mode and 2.1 in the kernel, and left 3.7 idle. Tasks of A2 took 1.93, of table writes 0.78 and of image builds 0.38.
The median recorded `INSERT` took 113 ms for 1 ms of worker CPU, and a `MERGE` 39 s for 25 s of CPU. A typical D4 was planned after 5.3 ms but launched after 14 ms; in `steady` those were 4.3 and 5.2 ms.
