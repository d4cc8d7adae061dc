# The second run on 300 machines

This is `9aa21e9a`, with the size, the data and the [method](time-breakdown.md) of [the first run](time-on-300-machines.md), whose distortions still apply. Every figure is from one run.
The machines were held for 64 minutes, or 373 core-hours, and none was lost. They were other machines than the first time: the hosts withheld 24 to 46% of the first coordinator's CPU in the first runs, and up to 35% of a worker's.
All changes ran together, so the gain of each is only in its own entry.

## Summary

The runs are in their order, and the first began on cold caches.

| run | seconds | dashboards p50 / p99, ms | dashboards refused or failed | analysts' first page p50 / p99, s | the first run's p99: dashboards; analysts |
| --- | --- | --- | --- | --- | --- |
| `steady`, cold | 200 | 128 / failed | 55 of 1,000, all in the first minute | 1.1 / refused | 313 of 1,200 failed |
| **`steady`**, from minute 4 | 120 | **78 / 287** | 0 | 0.67 / 1.3 | 322; 3.0, from minute 18 |
| Dashboards alone, 200 a second | 40 | 78 / 2,566 | 0 of 8,000 | | A fifth refused |
| Four times the rates | 45 | 68 / 282 | 0 | 26 / refused | 307; refused |
| A rack cut off for 25 s | 80 | 78 / 367 | 0 | 0.54 / 2.3 | 1,038; 11 |
| Beside the first half of a load | 120 | 83 / 527 | 0 | 0.94 / 13 | 1,571; 15 |
| Three racks restarted, one a minute, beside the rest of that load | 170 | 109 / 732 | 0 | 2.0 / 21 | Not comparable |
| Beside a whole load, which took 260 s | 270 | 94 / 591 | 0 | 0.81 / 8.4 | 1,571; 15 |

No worker ran out of memory; the first run lost 12. A `count(*)` of the whole table ran during the warm-up of `steady`, before its measured period.

## Targets

| target | measured | what stands in the way |
| --- | --- | --- |
| Dashboard p99 within twice the limit, and 250 ms | **Missed:** 287 ms. D1 to D4 are at 1.1, 1.6, 2.2 and 3.2 times their limits | The last worker. A typical D3 ends on half, 90% and the last of its workers at 50, 83 and 171 ms, and computes for 6% of that. In each of the slowest D3 and D4, the last worker lacked its core. The bare echo's p99 is 128 ms |
| 200 dashboards a second with a p99 under 1 s | **Missed:** all completed, but the p99 of each 10 s was 4.4, 1.5, 0.52 and 0.87 s | After the step from 5 to 200 a second, the slowest D3 waited 2.8 s for planning on the coordinators. The median worker was 48% idle, and the busiest 14% |
| Analysts' first page p99 of 3 s | **Met:** 1.3 s | |
| 6 s during a load | **Missed:** 8.4 and 13 s | The slowest A1 ends on half of its workers at 0.44 s and on the last at 8.9 s. That one lacked its core, or waited for an image |
| 30 s from a start, with no dashboard refused | **Missed:** 60 s, with 40 refused and 15 timed out | The slowest D2 and D4 spend 69% of their time waiting for an image of `product`; each worker receives 547 MB of images. The slowest D3 waits 21 s for a worker without a free core. The compilers take 20% of the workers' CPU time, and the lookup caches' copies 16% |
| The same during a rolling restart | **Missed:** none refused, but the dashboards' p99 was 732 ms and the analysts' 21 s | The slowest A1 ends on 90% of its workers at 0.48 s, and on the last at 23 s, which lacked its core. A load ran too |
| A cut-off rack: worst p99 of 2 s; release within 5 s | **Met:** 0.42 s; 3.7 s, as the coordinators report it | |

**The limits are generous for the small queries.** The idle echo was again measured right after the views' creation: 19 ms through 16 workers and 14 ms to one, against 9 and 6 ms under load. With the latter, the typical D1, D2 and D4 are at 2.2, 3.3 and 2.9 times their limits.

**At four times the rates,** 58% of A1 were refused, and the others queued for 12 s while the median worker was 48% idle. Two workers were the last of 89% of the typical A1, and one of them was 7% idle: admission follows the slowest worker.

**A load** alone took 163 to 198 s, against 153 to 178 s in the first run. I cannot say how much of that is the machines. Its workers have no task for 37% of the time, while files are copied and phases change.

**A load beside repeated faults did not finish.** A view's unit has only one copy until it ends, so a lost worker repeats all of it, and the largest takes over two minutes beside the mix. After nine minutes and four lost racks, that unit was in its third attempt when its coordinator was killed.
The table was unchanged, and the repeated command loaded the day in 260 s. I had not noticed that this load outlived its mix, which confounds the run with the restarts.

## The history under faults

For 320 s, `bench faults` ran the mix over HTTP, CSV and Flight SQL, and `benchmarks/dense/history.py` ran beside it. The faults came one at a time:

| fault | failed queries | dashboard p99 of the next 10 s, ms |
| --- | --- | --- |
| None | 0 | 513 |
| A rack killed, and started 15 s later | 0 | 392 |
| A coordinator killed, and started 10 s later | 34, with a lost connection or result | 324 |
| A rack paused for 12 s | 0 | 649 |
| A lookup shard paused for 8 s | 0 | 9,888 |
| A coordinator cut off from all but the clients for 15 s | 0 | 18,313 |
| A rack's outgoing packets dropped for 20 s | 0 | 318 |

- `bench check-history` passed ten of its eleven rules over 4,012 queries, including 853 reads of changing profiles. It had no table changes and no oracle, so its three rules on changes had nothing to check, and it compared no values but the profiles'.
  The eleventh reported one open query after the run. That was a failed `INSERT`, which `history.py` had not deleted; it now does.
- `history.py` found no difference in 679 answers, against references that were read from the base tables before the faults. Each of 1,014 reads had every earlier one of 746 confirmed inserts, once.
  Its 28 connection errors were all of the killed coordinator, and six inserts on the cut-off one were `BUSY` and absent. The references are Zaffre's own, so this shows that faults and views change no answer, and not that they are right.
- The oracle checked ten of the 72 sampled answers of `steady`, those with the fewest days of each dashboard and of E1, and all were right. No analyst's answer was checked against it.

The killed nodes kept their page caches, so this tested no lost write.

## `steady`

120 s, with the summaries of 300 of 300 workers.

Totals in ms from the scheduled arrival, to a dashboard's last row or an analyst's first page:

| query | request | count | refused or failed | timelines | p50 or p99 | limit | ratio | client + echo + CPU + store | workers | echo under load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 161 | 0 | 33 | 31 | 24 | 1.3 | 2.0 + 19 + 2.5 + 0.0 | 5 | 9.4 |
| D1 | slowest 1% | 161 | 0 | 2 | 101 | 89 | 1.1 | 2.0 + 83 + 3.9 + 0.0 | 5 | 41 |
| D2 | typical | 147 | 0 | 31 | 57 | 27 | 2.1 | 2.0 + 19 + 6.0 + 0.0 | 16 | 9.4 |
| D2 | slowest 1% | 147 | 0 | 2 | 150 | 92 | 1.6 | 2.0 + 83 + 7.1 + 0.0 | 16 | 41 |
| D3 | typical | 141 | 0 | 29 | 173 | 48 | 3.6 | 2.0 + 30 + 9.2 + 7.1 | 299 | 32 |
| D3 | slowest 1% | 141 | 0 | 2 | 333 | 151 | 2.2 | 2.0 + 128 + 13 + 7.1 | 300 | 124 |
| D4 | typical | 151 | 0 | 31 | 96 | 41 | 2.3 | 2.0 + 14 + 18 + 7.1 | 1 | 5.8 |
| D4 | slowest 1% | 151 | 0 | 2 | 256 | 81 | 3.2 | 2.0 + 46 + 26 + 7.1 | 2 | 36 |
| A1 | typical | 399 | 0 | 81 | 714 | 43 | 16.6 | 2.0 + 30 + 11 + 0.0 | 299 | 32 |
| A1 | slowest 1% | 399 | 0 | 4 | 1,366 | 137 | 10.0 | 2.0 + 128 + 7.0 + 0.0 | 298 | 124 |
| A2 | typical | 92 | 0 | 20 | 456 | 94 | 4.9 | 2.0 + 30 + 55 + 7.1 | 299 | 32 |
| A2 | slowest 1% | 92 | 0 | 1 | 891 | 179 | 5.0 | 2.0 + 128 + 42 + 7.1 | 300 | 124 |
| A3 | typical | 19 | 0 | 5 | 291 | 49 | 5.9 | 2.0 + 30 + 11 + 7.1 | 300 | 32 |
| A3 | slowest 1% | 19 | 0 | 1 | 599 | 146 | 4.1 | 2.0 + 128 + 9.3 + 7.1 | 298 | 124 |

When each phase ended, in mean ms from the arrival; on workers, for half / 90% / the last of them:

| query | request | planning began | planned | launched | start arrived | scans ended | all tasks ended | root ended | answered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 5.0 | 8.6 | 9.7 | 12 / 15 / 15 | 15 / 23 / 23 | 15 / 23 / 23 | 29 | 31 |
| D1 | slowest 1% | 27 | 37 | 39 | 46 / 49 / 49 | 49 / 57 / 57 | 49 / 57 / 57 | 91 | 110 |
| D2 | typical | 4.6 | 10 | 11 | 15 / 16 / 19 | 24 / 38 / 49 | 26 / 43 / 52 | 55 | 58 |
| D2 | slowest 1% | 5.5 | 16 | 17 | 25 / 27 / 28 | 32 / 69 / 127 | 35 / 71 / 132 | 147 | 154 |
| D3 | typical | 5.0 | 17 | 19 | 27 / 31 / 56 | 47 / 75 / 166 | 50 / 83 / 171 | 169 | 172 |
| D3 | slowest 1% | 4.8 | 15 | 18 | 28 / 36 / 51 | 87 / 139 / 287 | 92 / 163 / 302 | 319 | 385 |
| D4 | typical | 5.5 | 8.9 | 11 | 14 / 14 / 14 | 66 / 77 / 77 | 88 / 90 / 90 | 93 | 97 |
| D4 | slowest 1% | 4.8 | 12 | 17 | 21 / 21 / 21 | 132 / 270 / 270 | 276 / 282 / 282 | 287 | 290 |
| A1 | typical | 4.7 | 12 | 15 | 22 / 28 / 54 | 140 / 248 / 581 | 146 / 305 / 709 | 710 | 715 |
| A1 | slowest 1% | 5.4 | 12 | 13 | 23 / 28 / 46 | 102 / 173 / 542 | 104 / 692 / 1,465 | 1,472 | 1,481 |
| A2 | typical | 4.4 | 5.6 | 11 | 19 / 25 / 60 | 101 / 182 / 392 | 147 / 468 / 484 | 452 | 456 |
| A2 | slowest 1% | 2.1 | 3.8 | 21 | 38 / 43 / 68 | 206 / 351 / 731 | 258 / 857 / 871 | 836 | 891 |
| A3 | typical | 6.8 | 20 | 120 | 128 / 131 / 149 | 134 / 146 / 226 | 135 / 160 / 481 | 490 | 290 |
| A3 | slowest 1% | 3.4 | 10 | 263 | 269 / 271 / 286 | 281 / 299 / 551 | 282 / 309 / 596 | 598 | 599 |

The first 90% of a query's workers, in % of the time until they had finished:

| query | request | before the launch | sending the start | computing | preparing | JVM pause | sending rows | disk | wait: core | wait: queue | wait: barrier | wait: store | wait: image | wait: children | wait: memory | wait: other | finished |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 42 | 13 | 3 | 10 | 0 | 0 | 0 | 4 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 28 |
| D1 | slowest 1% | 68 | 12 | 1 | 5 | 0 | 0 | 0 | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 10 |
| D2 | typical | 27 | 8 | 8 | 6 | 0 | 2 | 0 | 8 | 5 | 0 | 0 | 0 | 0 | 0 | 0 | 35 |
| D2 | slowest 1% | 24 | 11 | 5 | 3 | 0 | 2 | 0 | 6 | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 47 |
| D3 | typical | 22 | 10 | 6 | 4 | 0 | 0 | 0 | 4 | 2 | 5 | 5 | 0 | 1 | 0 | 0 | 38 |
| D3 | slowest 1% | 11 | 7 | 5 | 3 | 0 | 0 | 0 | 9 | 17 | 0 | 0 | 0 | 2 | 0 | 0 | 44 |
| D4 | typical | 12 | 3 | 19 | 8 | 0 | 0 | 0 | 25 | 9 | 1 | 10 | 5 | 6 | 0 | 0 | 1 |
| D4 | slowest 1% | 6 | 1 | 9 | 2 | 0 | 0 | 0 | 28 | 25 | 0 | 1 | 2 | 25 | 0 | 0 | 1 |
| A1 | typical | 5 | 3 | 3 | 2 | 0 | 0 | 0 | 11 | 23 | 0 | 0 | 0 | 1 | 0 | 0 | 52 |
| A1 | slowest 1% | 2 | 2 | 1 | 1 | 0 | 0 | 0 | 3 | 7 | 0 | 0 | 0 | 0 | 0 | 0 | 85 |
| A2 | typical | 2 | 2 | 6 | 1 | 0 | 1 | 0 | 6 | 14 | 0 | 0 | 0 | 0 | 0 | 0 | 67 |
| A2 | slowest 1% | 3 | 2 | 3 | 1 | 0 | 0 | 0 | 8 | 14 | 0 | 0 | 0 | 0 | 0 | 0 | 69 |
| A3 | typical | 75 | 5 | 2 | 1 | 0 | 0 | 0 | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 15 |
| A3 | slowest 1% | 85 | 2 | 2 | 1 | 0 | 0 | 0 | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 8 |

Why the last worker was last, and means from `system.queries`:

| query | request | reasons | most often last | attempts | retries | queued, ms | CPU, ms | disk, ms | lookup, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | waiting: preparation 45%; slower machine: core taken 33%; waiting: start in transit 21% | worker-279 45%; worker-148 18% | 1.0 | 0.0 | 0.7 | 4.1 | 0.0 | 0.0 |
| D1 | slowest 1% | waiting: preparation 100% | worker-148 50%; worker-279 50% | 1.0 | 0.0 | 2.3 | 4.2 | 0.0 | 0.0 |
| D2 | typical | waiting: preparation 35%; slower machine: core taken 23%; waiting: queue 19% | worker-269 16%; worker-15 13% | 1.0 | 0.0 | 0.4 | 80.3 | 8.5 | 0.0 |
| D2 | slowest 1% | waiting: queue 50%; slower machine: core taken 50% | worker-151 50%; worker-53 50% | 1.0 | 0.0 | 1.4 | 119.5 | 3.8 | 0.0 |
| D3 | typical | waiting: preparation 45%; slower machine: core taken 24%; waiting: barrier 14% | worker-94 21%; worker-280 14% | 1.7 | 0.0 | 0.5 | 2,281.2 | 367.8 | 2,949.4 |
| D3 | slowest 1% | slower machine: core taken 100% | worker-280 50%; worker-285 50% | 1.5 | 0.0 | 0.9 | 3,581.2 | 44.5 | 155.2 |
| D4 | typical | slower machine: core taken 61%; more work 23%; waiting: store 6% | worker-51 6%; worker-112 3% | 1.0 | 0.0 | 0.7 | 35.6 | 46.4 | 11.1 |
| D4 | slowest 1% | slower machine: core taken 100% | worker-220 50%; worker-90 50% | 1.0 | 0.0 | 0.4 | 68.7 | 97.0 | 4.8 |
| A1 | typical | slower machine: core taken 80%; waiting: queue 10%; waiting: sending 5% | worker-90 6%; worker-226 5% | 1.7 | 0.0 | 1.0 | 4,058.7 | 12.7 | 0.0 |
| A1 | slowest 1% | slower machine: core taken 100% | worker-207 50%; worker-148 50% | 2.0 | 0.0 | 0.8 | 2,530.2 | 12.7 | 0.0 |
| A2 | typical | waiting: sending 90%; waiting: preparation 5%; slower machine: core taken 5% | worker-98 15%; worker-299 10% | 1.5 | 0.0 | 0.9 | 11,041.5 | 21.6 | 45.9 |
| A2 | slowest 1% | waiting: sending 100% | worker-7 100% | 2.0 | 0.0 | 0.5 | 11,523.4 | 0.0 | 0.0 |
| A3 | typical | waiting: sending 80%; slower machine: core taken 20% | worker-93 20%; worker-72 20% | 2.0 | 0.0 | 1.9 | 29,377.0 | 5,534.9 | 2,848.1 |
| A3 | slowest 1% | slower machine: core taken 100% | worker-218 100% | 2.0 | 0.0 | 1.0 | 30,741.1 | 13,149.7 | 811.8 |

Machines, in % of their cores:

| machine | node's process, % | all programs, % | kernel, % | withheld, % | idle for disk, % | idle, % | switches/s | sent, MB/s | read, MB/s | written, MB/s | time of a fixed loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median: worker-96 | 12 | 12 | 10 | 5 | 0 | 76 | 3,132 | 1.4 | 1.8 | 0.0 | 0.95 |
| 90%: worker-2 | 15 | 15 | 14 | 8 | 0 | 65 | 3,034 | 0.8 | 1.7 | 0.0 | 0.98 |
| busiest: worker-94 | 14 | 13 | 14 | 30 | 0 | 43 | 1,965 | 0.8 | 1.0 | 0.0 | 1.22 |
| busiest process: worker-267 | 22 | 21 | 16 | 2 | 0 | 64 | 2,400 | 0.9 | 2.9 | 0.0 | 1.28 |
| most withheld: worker-94 | 14 | 13 | 14 | 30 | 0 | 43 | 1,965 | 0.8 | 1.0 | 0.0 | 1.22 |
| client-0 | 0 | 3 | 9 | 3 | 0 | 86 | 24,767 | 38.2 | 0.0 | 0.0 | 1.12 |
| coordinator-0 | 8 | 5 | 16 | 24 | 0 | 55 | 21,634 | 27.3 | 0.0 | 0.0 | 1.01 |
| coordinator-1 | 8 | 6 | 13 | 6 | 0 | 76 | 30,096 | 28.8 | 0.0 | 0.0 | 1.07 |
| coordinator-2 | 6 | 5 | 11 | 2 | 0 | 84 | 36,220 | 30.8 | 0.0 | 0.0 | 1.01 |
| coordinator-3 | 4 | 3 | 10 | 3 | 0 | 86 | 34,661 | 28.3 | 0.0 | 0.0 | 1.08 |
| lookup-0 | 3 | 2 | 7 | 10 | 0 | 83 | 9,093 | 0.4 | 0.0 | 0.0 | 0.94 |
| lookup-1 | 3 | 3 | 8 | 3 | 0 | 89 | 9,410 | 0.4 | 0.0 | 0.0 | 1.14 |

The workers' CPU time by thread pool: execution 60%, zaffre-rpc 13%, C2 CompilerThre 10%, blocking 4%, zaffre-lookup-c 3%, timeouts 2%. Workers with a fault: none. Clocks are aligned within 1.6 ms. The probe took 0.8% of a core.

## A day's load

198 s, with the summaries of 300 of 300 workers.

The load took 198.4 s. Its limit is 22.2 s, the tasks' CPU time on all workers' cores: a ratio of 8.9.

Phases, in s from the start:

| operators | attempts | workers | first launch | ended: half / 90% / last | CPU of a worker | why the last was last | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| FileRead FinalAggregate | 2700 | 300 | 12.5 | 14.1 / 14.8 / 15.0 | 0.0 | waiting: start in transit 93%; slower machine: core taken 6% | worker-59 0% |
| FileRead FinalAggregate Limit Project | 6 | 300 | 18.8 | 164.4 / 164.4 / 164.5 | 0.1 | waiting: start in transit 50%; slower machine: core taken 33% | worker-77 17% |
| FileRead PartitionColumn Project RandomColumn | 1 | 300 | 20.4 | 21.0 / 21.3 / 21.8 | 0.2 | slower machine: core taken 100% | worker-124 100% |
| FileRead GroupSort Image PartitionColumn Project TableWrite | 1 | 300 | 23.9 | 73.6 / 75.2 / 78.4 | 10.4 | slower machine: core taken 100% | worker-210 100% |
| FinalAggregate PartialAggregate Project Scan TableWrite | 3 | 300 | 102.3 | 153.3 / 154.6 / 156.9 | 7.3 | slower machine: core taken 100% | worker-267 67% |
| FinalAggregate Image PartialAggregate Project TableWrite | 2 | 300 | 102.3 | 131.5 / 133.7 / 133.8 | 1.8 | slower machine: core taken 100% | worker-94 50% |
| FileRead GroupSort PartitionColumn Project TableWrite | 5 | 300 | 125.4 | 175.7 / 176.3 / 177.5 | 2.4 | slower machine: core taken 100% | worker-129 20% |

The workers until 90% had finished, in %:

| computing | preparing | JVM pause | sending rows | disk | wait: core | wait: queue | wait: barrier | wait: store | wait: image | wait: children | wait: memory | wait: other | no task |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 13 | 0 | 0 | 24 | 0 | 14 | 0 | 0 | 0 | 0 | 12 | 0 | 0 | 37 |

Machines, in % of their cores:

| machine | node's process, % | all programs, % | kernel, % | withheld, % | idle for disk, % | idle, % | switches/s | sent, MB/s | read, MB/s | written, MB/s | time of a fixed loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median: worker-259 | 19 | 17 | 18 | 4 | 0 | 63 | 6,116 | 5.0 | 1.1 | 4.3 | 0.91 |
| 90%: worker-196 | 15 | 11 | 15 | 27 | 0 | 48 | 5,271 | 5.0 | 1.1 | 4.0 | 1.14 |
| busiest: worker-94 | 26 | 20 | 27 | 26 | 0 | 27 | 5,105 | 5.3 | 1.1 | 4.6 | 1.22 |
| busiest process: worker-267 | 31 | 25 | 30 | 16 | 0 | 29 | 5,420 | 5.4 | 1.3 | 4.6 | 1.19 |
| most withheld: worker-139 | 20 | 16 | 22 | 31 | 0 | 31 | 5,054 | 5.0 | 1.1 | 3.9 | 1.20 |
| client-0 | 0 | 0 | 0 | 0 | 0 | 100 | 135 | 0.0 | 0.0 | 0.0 | 1.11 |
| coordinator-0 | 5 | 3 | 11 | 46 | 0 | 40 | 15,589 | 0.9 | 0.0 | 0.0 | 1.04 |
| coordinator-1 | 3 | 3 | 7 | 2 | 0 | 90 | 17,853 | 0.3 | 0.0 | 0.0 | 1.11 |
| coordinator-2 | 2 | 2 | 7 | 4 | 0 | 89 | 18,473 | 0.3 | 0.0 | 0.0 | 1.00 |
| coordinator-3 | 2 | 1 | 5 | 1 | 0 | 96 | 19,100 | 0.3 | 0.0 | 0.0 | 1.12 |
| lookup-0 | 1 | 1 | 3 | 0 | 0 | 98 | 5,370 | 0.0 | 0.0 | 0.0 | 0.96 |
| lookup-1 | 1 | 2 | 6 | 3 | 0 | 92 | 5,159 | 0.0 | 0.0 | 0.0 | 1.05 |

The workers' CPU time by thread pool: execution 64%, zaffre-rpc 21%, C2 CompilerThre 2%, storage 2%, Native Heap Tri 2%, timeouts 2%. Workers with a fault: none. Clocks are aligned within 2.4 ms. The probe took 0.8% of a core.

## One host with missing lookup rows

The other targets are for `host` with `worker.lookup_cache_limit=5MB`. `e4b84e15` and `8a5431d5` ran `steady` alternately on an idle machine, for 20 s after 45 s (seed 21). None of 429 checked answers was wrong.

| measure | `e4b84e15` | `8a5431d5` | target |
| --- | --- | --- | --- |
| D1 p99, ms | 78, 42, 38 | 29, 34, 29 | Within 1.25 times a warm cache, whose dashboards have 28 to 37 ms: met |
| D2 p99, ms | 109, 35, 30 | 25, 36, 31 | The same: met |
| All dashboards' p99, ms | 118, 57, 50 | 32, 41, 38 | |
| Analysts' first page p50, s | Refused, 3.8, refused | 0.065, 0.074, 0.070 | |
| Their p99, s | Refused, 20, refused | 20, 20, 20 | Twice what the store allows: not shown |
| Lookup cache hits | 20 to 23% | 42% | |

The same limit now gives more hits, so the later build does not have the brief's 90% of misses. Its slowest analysts all wait about 20 s, which is the end of the measured period, so that figure is only a lower bound.
The simulator used two of its four cores, so its throughput is probably not the limit; I did not find what is.
